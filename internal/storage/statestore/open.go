package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/bits"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/arrayfile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// The names in the store's directory.
const (
	lockFileName           = "lock"
	chainLogDirectory      = "chain"
	savepointFileName      = "savepoint"
	heightFileName         = "heights.v1"
	merkleFileName         = "merkle.v1"
	idIndexDirectory       = "ids"
	memberHistoryDirectory = "history.v2"
	coverageFileName       = "coverage"
	earlierRangesFileName  = "earlier-ranges"
	archiveDirectory       = "archive"
	// format1HistoryDirectory exists only until the migration to disk format 2.
	format1HistoryDirectory = "history"
	// HistoryIndexDirectory is rebuilt if it is absent, on a pruned node too.
	HistoryIndexDirectory = memberHistoryDirectory + "/" + memberhistory.IndexDirectory
)

// FindRebuildTrigger returns the entry of the store's directory whose removal makes Open rebuild the
// entry damagedName from the chain log, or "" if damagedName is not derived from that log.
func FindRebuildTrigger(damagedName string) string {
	switch damagedName {
	case savepointFileName, heightFileName, merkleFileName:
		return savepointFileName
	case idIndexDirectory, decisionDirectory, memberHistoryDirectory, format1HistoryDirectory:
		return damagedName
	}
	return ""
}

// limits are the sizes that tests reduce, to reach every code path with little data.
type limits struct {
	segmentSizeBytes          int
	memtableEntryCount        int
	minSavepointIntervalBytes int
	adoptedPageSizeBytes      int
	// Zero selects the default of these.
	historyMemtableElementCount, historyLargeRunElementCount int
}

var defaultLimits = limits{
	segmentSizeBytes:          recordlog.DefaultSegmentSizeBytes,
	memtableEntryCount:        1 << 18,
	minSavepointIntervalBytes: 32 << 20,
	adoptedPageSizeBytes:      8 << 20,
}

// Open opens the store, or creates it from the opening balances. It adds every stored epoch to the
// Network, and rebuilds a missing derived file from the chain log.
func Open(config Config) (*Store, error) { return openWithLimits(config, defaultLimits) }

func openWithLimits(config Config, limits limits) (*Store, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	store := newStore(config, limits)
	startTime := time.Now()
	err := store.openFiles()
	if err == nil {
		err = store.loadDisputedRanges()
	}
	if err == nil {
		err = store.recoverState()
	}
	if err == nil {
		err = store.checkOldestChainBlock()
	}
	if err == nil {
		err = store.history.StartIndexing()
	}
	if err == nil {
		err = store.checkExtents()
	}
	if err == nil {
		err = store.shortenGaps()
	}
	if err == nil {
		err = store.removeGapBalances(store.GetCoverage().Gaps)
	}
	if err == nil {
		err = store.metrics.registerCollectors(config.Registerer)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open state store %s: %w", config.Directory, err), store.Close())
	}
	head := store.GetHead()
	config.Logger.Info("opened the state store", "height", head.Height, "ledger_size", head.Checkpoint.LedgerSize,
		"account_count", store.accounts.GetCount(), "duration", time.Since(startTime))
	return store, nil
}

func (s *Store) openFiles() (err error) {
	fs := s.config.FS
	if err := durablefile.CreateDirectory(fs, s.config.Directory); err != nil {
		return err
	}
	if s.directoryLock, err = fs.Lock(s.getPath(lockFileName)); err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	if s.log, err = recordlog.Open(fs, s.getPath(chainLogDirectory), recordlog.Options{SegmentSizeBytes: s.limits.segmentSizeBytes}); err != nil {
		return err
	}
	if s.heights, err = arrayfile.Open(fs, s.getPath(heightFileName), heightEntrySizeBytes); err != nil {
		return err
	}
	if s.merkleNodes, err = arrayfile.Open(fs, s.getPath(merkleFileName), len(protocol.Hash{})); err != nil {
		return err
	}
	references, err := s.loadReferences()
	if err != nil {
		return err
	}
	historyConfig := memberhistory.Config{
		FS: fs, Directory: s.getPath(memberHistoryDirectory), Member: s.config.Self, References: references, MemtableElementCount: s.limits.historyMemtableElementCount,
		LargeRunElementCount: s.limits.historyLargeRunElementCount, CorrectSlot: s.readCorrectedSlot, ReportError: s.cancel,
	}
	if err := s.repairHistory(historyConfig); err != nil {
		return err
	}
	s.history, err = memberhistory.Open(historyConfig)
	return err
}

func (s *Store) recoverState() error {
	head, imageHeight, err := s.readSavepoint()
	needsSavepoint := errors.Is(err, os.ErrNotExist)
	if needsSavepoint {
		head, err = s.loadOpeningBalances()
	}
	if err == nil {
		err = s.loadPrunedCoverage()
	}
	if err == nil {
		err = s.loadUnverifiedIDs()
	}
	if err == nil {
		err = s.openEarlierRanges()
	}
	if err == nil {
		s.ids, err = idindex.Open(s.getIDIndexConfig(s.GetCoverage(), head.GetWindowStart(s.config.Network.Timing)))
	}
	if err == nil {
		err = s.finishInstallation()
	}
	if err != nil {
		return err
	}
	decisionIndexSize, err := s.readDecisionIndexSize(head.Summary)
	if err != nil {
		return err
	}
	isComplete := s.areDerivedFilesComplete(head.Summary) && decisionIndexSize >= head.Checkpoint.LedgerSize
	if baseHeight := s.GetCoverage().BaseHeight; head.Height < baseHeight || (baseHeight > 0 && !isComplete) {
		return fmt.Errorf("%w: a file is missing or short, and the chain log up to height %d is not held to rebuild it", ErrCorrupt, baseHeight)
	}
	if head.Height > 0 && !isComplete {
		s.config.Logger.Warn("a derived file is missing or short; replaying the whole chain log")
		// Replay sets every account that ever changed, so the loaded table serves as the start.
		head, needsSavepoint = &headState{Head: Head{Summary: ledger.NewGenesisSummary(s.config.Network, nil)}}, true
	}
	if err := s.replayLog(head, imageHeight); err != nil {
		return err
	}
	if err := s.checkSupply(); err != nil || !needsSavepoint {
		return err
	}
	s.bytesSinceLastSavepoint = 0
	return s.writeSavepoint(s.head.Load())
}

func (s *Store) areDerivedFilesComplete(summary *ledger.Summary) bool {
	ledgerSize := summary.Checkpoint.LedgerSize
	merkleNodeCount := max(s.merkleNodes.GetInitialCount(), countStoredMerkleNodes(s.GetCoverage().FirstPosition))
	if _, err := s.config.FS.Stat(s.getPath(archiveDirectory)); err != nil && s.GetCoverage().BaseHeight > 0 {
		return false
	}
	return s.heights.GetInitialCount() >= summary.Height && merkleNodeCount >= countStoredMerkleNodes(ledgerSize) &&
		s.ids.GetLedgerSize() >= ledgerSize && s.history.GetLedgerSize() >= ledgerSize
}

// loadOpeningBalances fills the account table and returns the head at genesis.
func (s *Store) loadOpeningBalances() (*headState, error) {
	file, err := s.config.OpenBalances()
	if err != nil {
		return nil, fmt.Errorf("open the opening balances: %w", err)
	}
	defer file.Close()
	supply := map[protocol.CurrencyCode]uint64{}
	s.accounts, err = accounttable.Build(func(addAccount func(ledger.AccountChange)) error {
		return s.config.Network.ReadOpeningBalances(file, func(row protocol.OpeningBalance) error {
			sum, carry := bits.Add64(supply[row.Currency], row.Balance, 0)
			if carry != 0 {
				return fmt.Errorf("the supply of %s exceeds 2^64 - 1 minor units", row.Currency)
			}
			supply[row.Currency] = sum
			addAccount(ledger.AccountChange{Member: row.Member, Name: row.Account, Account: ledger.Account{Currency: row.Currency, Balance: row.Balance}})
			return nil
		})
	})
	if duplicate, isDuplicate := errors.AsType[*accounttable.DuplicateError](err); isDuplicate {
		err = fmt.Errorf("account %q of member %q is listed twice", duplicate.Name, s.config.Network.Configuration.Members[duplicate.Member].Name)
	}
	if err != nil {
		return nil, fmt.Errorf("load the opening balances: %w", err)
	}
	return &headState{Head: Head{Summary: ledger.NewGenesisSummary(s.config.Network, supply)}}, nil
}

// replayLog publishes start and applies every later commit.
func (s *Store) replayLog(start *headState, imageHeight uint64) (err error) {
	savedLedgerSize := max(s.ids.GetLedgerSize(), s.history.GetLedgerSize())
	start.superseded = make(chan struct{})
	if start.references, err = s.readReferences(start.Height); err != nil {
		return err
	}
	s.head.Store(start)
	if err := s.log.Scan(start.location, s.replayRecord); err != nil {
		return err
	}
	if head := s.GetHead(); head.Height < imageHeight || head.Checkpoint.LedgerSize < savedLedgerSize {
		return fmt.Errorf("%w: %s ends at height %d and ledger size %d, but the savepoint has height %d and the indexes have %d entries",
			ErrCorrupt, s.getPath(chainLogDirectory), head.Height, head.Checkpoint.LedgerSize, imageHeight, savedLedgerSize)
	}
	return nil
}

func (s *Store) replayRecord(location recordlog.Location, payload []byte) error {
	if isChainRecord(payload) {
		return nil
	}
	record, err := codec.Decode(payload, readCommitRecord)
	if err != nil {
		return s.describeInvalidRecord(location, err)
	}
	if expected := s.GetHead().Checkpoint.Block; record.parent != expected {
		return s.describeInvalidRecord(location, fmt.Errorf("the commit has parent %s, expected %s", record.parent, expected))
	}
	if record.configuration != nil {
		record.configuration.Members = record.configuration.Members.ShareEqualMembers(s.GetHead().Configuration.Members)
		s.config.Network.AddEpoch(record.configuration)
	}
	summary, err := ledger.DecodeSummary(record.summary, s.config.Network)
	if err == nil {
		summary.Records, err = s.GetHead().Records.ApplyFrame(record.recordChanges)
	}
	if err != nil {
		return s.describeInvalidRecord(location, err)
	}
	last, err := s.readChainRecordAt(record.changes[len(record.changes)-1].location)
	if err != nil {
		return err
	}
	return s.applyCommit(record, location, Head{summary, last.Certificate}, s.accounts.Replay, func(index int) (iter.Seq[ledger.Entry], error) {
		chainRecord, err := s.readChainRecordAt(record.changes[index].location)
		if err != nil {
			return nil, err
		}
		entries, err := s.appendEntries(nil, &chainRecord, 0, math.MaxUint64)
		return slices.Values(entries), err
	})
}
