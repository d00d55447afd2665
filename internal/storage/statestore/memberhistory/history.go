// Package memberhistory stores the ledger entries in which one member is a party, whole, with their
// postings and running balances.
//
// An append-only log holds the entries in small records. One derived index maps every key (ID,
// account, status, counterparty, reference) to the records that have it. journal/decisions/storage/member-history.md
// has the reasons.
package memberhistory

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory/keyindex"
)

const (
	logDirectory = "log"
	// IndexDirectory is the history's subdirectory that is rebuilt from the log if it is absent.
	IndexDirectory = "index"

	// targetRecordSizeBytes bounds what a look-up decodes. The entries of a record share index elements.
	targetRecordSizeBytes = 8 << 10
	// maxUnloggedEntryCount bounds the other members' entries whose blocks are read again after a crash.
	maxUnloggedEntryCount       = 1 << 15
	defaultMemtableElementCount = 1 << 16
)

// Config configures a History.
type Config struct {
	FS         vfs.FS
	Directory  string
	Member     protocol.MemberIndex
	References References
	// CorrectSlot, unless nil, returns the true slot of the entry that the log has at position with slot.
	CorrectSlot func(position uint64, slot protocol.Slot) (protocol.Slot, error)
	// LargeRunElementCount is that of keyindex.Config.
	LargeRunElementCount int
	// MemtableElementCount is that of keyindex.Config. Zero selects the default.
	MemtableElementCount int
	// ReportError, unless nil, receives the error that ends the indexing in the background.
	ReportError func(error)
}

// History is the history of one member. It is safe for concurrent use.
type History struct {
	config     Config
	log        *recordlog.Log
	index      *keyindex.Index
	ledgerSize atomic.Uint64
	cache      recordCache
	tail       tail
	missCount  atomic.Uint64

	referenceSecret [16]byte
	reindexing      reindexing

	writeMutex sync.Mutex
	loggedSize uint64 // The member has no entry from here up to ledgerSize.
	isIndexing bool
	buffer     []byte
	keys       []uint64
}

// Open opens the history, and creates it if absent. Reads need StartIndexing first.
func Open(config Config) (*History, error) {
	fs := config.FS
	log, err := openLog(config)
	if err != nil {
		return nil, err
	}
	index, err := keyindex.Open(keyindex.Config{
		FS: fs, Directory: fs.PathJoin(config.Directory, IndexDirectory), Scheme: keySchemeVersion,
		MemtableElementCount: cmp.Or(config.MemtableElementCount, defaultMemtableElementCount), LargeRunElementCount: config.LargeRunElementCount, SyncLog: log.Sync,
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	history := &History{config: config, log: log, index: index}
	if history.loggedSize, err = history.readLoggedSize(); err != nil {
		return nil, errors.Join(err, index.Close(), log.Close())
	}
	history.ledgerSize.Store(history.loggedSize)
	history.tail.firstPosition = history.loggedSize
	return history, nil
}

// ReadLedgerSize returns the number of ledger entries that the closed history in directory covers.
func ReadLedgerSize(fs vfs.FS, directory string) (ledgerSize uint64, _ error) {
	log, err := openLog(Config{FS: fs, Directory: directory})
	if err != nil {
		return 0, err
	}
	err = log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		ledgerSize = readRecordHeader(codec.NewReader(payload)).ledgerSize
		return nil
	})
	return ledgerSize, errors.Join(err, log.Close())
}

func (h *History) readLoggedSize() (uint64, error) {
	lastLocation := h.index.GetLastLocation()
	err := h.log.Scan(lastLocation, func(location recordlog.Location, _ []byte) error {
		lastLocation = location
		return nil
	})
	if err != nil || lastLocation == (recordlog.Location{}) {
		return 0, err
	}
	last, err := h.readRecordAt(lastLocation)
	if err != nil {
		return 0, err
	}
	return last.ledgerSize, nil
}

func (h *History) readRecordAt(location recordlog.Location) (*record, error) {
	return h.readRecordWith(h.log.Read, location)
}

func (h *History) readRecordWith(readPayload func(recordlog.Location) ([]byte, error), location recordlog.Location) (*record, error) {
	payload, err := readPayload(location)
	if err != nil {
		return nil, err
	}
	stored, err := h.decodeRecord(payload)
	if err == nil {
		stored.location = location
	}
	for index := 0; err == nil && index < len(stored.items); index++ {
		current := &stored.items[index]
		err = h.correctSlot(&current.Entry)
		for lineIndex := range current.lines {
			current.lines[lineIndex].Entry.Slot = current.Slot
		}
	}
	return stored, err
}

func (h *History) correctSlot(entry *ledger.Entry) (err error) {
	if h.config.CorrectSlot != nil {
		entry.Slot, err = h.config.CorrectSlot(entry.Position, entry.Slot)
	}
	return err
}

func (h *History) decodeRecord(payload []byte) (*record, error) {
	stored, err := codec.Decode(payload, readRecord)
	if err != nil {
		return nil, durablefile.NewPathError("read", h.config.Directory, fmt.Errorf("%w: %w", durablefile.ErrCorrupt, err))
	}
	if stored.member != h.config.Member {
		return nil, fmt.Errorf("the history in %s belongs to member %d, but this node is member %d", h.config.Directory, stored.member, h.config.Member)
	}
	return stored, nil
}

// StartIndexing indexes the records that the index lacks, and from then on each new one. It is apart from
// Open because References.Extract may need the epochs that the owner's recovery adds. The references that
// the index lacks of older records follow in the background.
func (h *History) StartIndexing() error {
	if err := h.indexLogTail(); err != nil {
		return err
	}
	return h.startReindexing()
}

func (h *History) indexLogTail() error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.isIndexing = true
	if err := h.loadReferenceStateLocked(); err != nil {
		return err
	}
	unindexed := h.reindexing.state.unindexed
	return h.log.Scan(h.index.GetLastLocation(), func(location recordlog.Location, payload []byte) error {
		stored, err := h.decodeRecord(payload)
		if err != nil {
			return err
		}
		var references []string
		if stored.FirstPosition < unindexed.FirstPosition || stored.EndPosition > unindexed.EndPosition {
			references = h.config.References.listRecordKeys(stored)
		}
		return h.indexRecordLocked(stored, references, location)
	})
}

func (h *History) indexRecordLocked(stored *record, references []string, location recordlog.Location) error {
	var maxTimeMs uint64
	h.keys, maxTimeMs = h.appendOwnIDKeys(h.appendKeys(h.keys[:0], stored, references), stored, true)
	return h.index.Add(h.keys, maxTimeMs, stored.EndPosition-1, location)
}

// GetLedgerSize returns the number of ledger entries that the history covers, including its gaps.
func (h *History) GetLedgerSize() uint64 { return h.ledgerSize.Load() }

// Add appends the member's part of the next chain block: its entries, the accounts that they post to
// and the ledger size after them. It skips the positions that the history covers.
func (h *History) Add(entries iter.Seq[ledger.Entry], accounts []ledger.AccountChange, ledgerSize uint64) error {
	items, err := h.buildItems(entries, h.collectBalances(accounts), func(account []byte) (RunningBalance, error) {
		return RunningBalance{}, fmt.Errorf("an entry before position %d posts to account %q, which is not among the given accounts", ledgerSize, account)
	})
	if err != nil {
		return err
	}
	return h.addItems(items, ledgerSize)
}

// collectBalances copies the balances of the member's accounts, with one allocation for all names and one for all values.
func (h *History) collectBalances(accounts []ledger.AccountChange) map[string]*RunningBalance {
	var changes []*ledger.AccountChange
	var names strings.Builder
	for index := range accounts {
		if change := &accounts[index]; change.Member == h.config.Member {
			changes = append(changes, change)
			names.Write(change.Name)
		}
	}
	balances, values, remainingNames := make(map[string]*RunningBalance, len(changes)), make([]RunningBalance, len(changes)), names.String()
	for index, change := range changes {
		values[index].Balance = change.Balance
		balances[remainingNames[:len(change.Name)]], remainingNames = &values[index], remainingNames[len(change.Name):]
	}
	return balances
}

func (h *History) addItems(items []item, ledgerSize uint64) (err error) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	items = slices.DeleteFunc(items, func(candidate item) bool { return candidate.Position < h.loggedSize })
	if len(items) > 0 || ledgerSize >= h.loggedSize+maxUnloggedEntryCount {
		err = h.extendLogLocked(items, ledgerSize)
	}
	if err == nil {
		h.tail.addItems(items)
		h.ledgerSize.Store(max(ledgerSize, h.GetLedgerSize()))
	}
	return err
}

func (h *History) extendLogLocked(items []item, ledgerSize uint64) error {
	var indexed References
	if h.isIndexing {
		indexed = h.config.References
	}
	records := splitRecords(items, Range{FirstPosition: h.loggedSize, EndPosition: ledgerSize})
	for index, references := range indexed.listAllKeys(records, len(items)) {
		if err := h.appendRecordLocked(records[index], references, forwardRecordType); err != nil {
			return err
		}
	}
	return nil
}

func (h *History) logRecordLocked(next *record, recordType uint8) (recordlog.Location, error) {
	next.recordType, next.member, next.ledgerSize = recordType, h.config.Member, max(h.loggedSize, next.EndPosition)
	h.buffer = next.appendTo(h.buffer[:0])
	location, err := h.log.Append(h.buffer)
	if err == nil {
		h.loggedSize = next.ledgerSize
	}
	return location, err
}

func (h *History) appendRecordLocked(next *record, references []string, recordType uint8) error {
	location, err := h.logRecordLocked(next, recordType)
	if err != nil {
		return err
	}
	if recordType == forwardRecordType {
		h.tail.addRecord(next.FirstPosition, location)
	} else {
		h.tail.excludePositionsBefore(next.EndPosition)
	}
	if !h.isIndexing {
		return nil
	}
	return h.indexRecordLocked(next, references, location)
}

// buildItems selects the member's entries, and derives the running balances backward from those after the
// last entry. readBalance supplies each that balances lacks.
func (h *History) buildItems(entries iter.Seq[ledger.Entry], balances map[string]*RunningBalance, readBalance func(account []byte) (RunningBalance, error)) (items []item, _ error) {
	items = make([]item, 0, 2*len(balances)) // An estimate, since busy accounts have several entries.
	for entry := range entries {
		if IsParty(h.config.Member, entry.Operation) {
			items = append(items, item{Entry: entry})
		}
	}
	var postings []ledger.Posting
	lines := make([]Line, 0, len(items)) // Most entries have one.
	for index := range slices.Backward(items) {
		current, lineOffset := &items[index], len(lines)
		postings = current.AppendPostings(postings[:0])
		for _, posting := range slices.Backward(postings) {
			if posting.Member != h.config.Member {
				continue
			}
			balance := balances[string(posting.Account)]
			if balance == nil {
				value, err := readBalance(posting.Account)
				if err != nil {
					return nil, err
				}
				balance = &value
				balances[string(posting.Account)] = balance
			}
			line := Line{current.Entry, posting, *balance}
			lines, balance.Balance = append(lines, line), line.GetBalanceBefore()
		}
		current.lines = lines[lineOffset:]
		slices.Reverse(current.lines)
	}
	return items, nil
}

// splitRecords returns at least one record. Together they cover exactly covered.
func splitRecords(items []item, covered Range) []*record {
	last := &record{recordHeader: recordHeader{Range: covered}, items: items}
	records, sizeBytes, itemCount := []*record{last}, 0, 0
	for _, current := range items {
		if sizeBytes >= targetRecordSizeBytes {
			next := &record{recordHeader: recordHeader{Range: Range{current.Position, covered.EndPosition, current.Slot}}, items: last.items[itemCount:]}
			last.EndPosition, last.items = current.Position, last.items[:itemCount]
			records, last = append(records, next), next
			sizeBytes, itemCount = 0, 0
		}
		sizeBytes += current.estimateSizeBytes()
		itemCount++
	}
	return records
}

// Sync makes everything that was added durable.
func (h *History) Sync() (err error) {
	h.writeMutex.Lock()
	if ledgerSize := h.GetLedgerSize(); ledgerSize > h.loggedSize {
		err = h.extendLogLocked(nil, ledgerSize)
	}
	h.writeMutex.Unlock()
	return cmp.Or(err, h.log.Sync())
}

// Close syncs and closes the history.
func (h *History) Close() error {
	h.reindexing.stopWorker()
	err := h.Sync()
	h.tail.excludePositionsBefore(math.MaxUint64)
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return errors.Join(err, h.index.Close(), h.log.Close())
}
