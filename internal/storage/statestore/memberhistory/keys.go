package memberhistory

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/dchest/siphash"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// keySchemeVersion must rise with every change to the keys of an existing entry. The next start then
// rebuilds the index from the log.
const keySchemeVersion = 2

// The first byte of an index key.
const (
	accountKeyPrefix      = 'a'
	backfillKeyPrefix     = 'b' // Every backfill record, with or without entries.
	counterpartyKeyPrefix = 'c'
	entryKeyPrefix        = 'e' // Every record with an entry.
	categoryKeyPrefix     = 'g'
	operationKeyPrefix    = 'o'
	referenceKeyPrefix    = 'r'
)

// References defines the keys by which FindByReference finds entries, such as an EndToEndId.
type References struct {
	// Version must change whenever Extract would give other keys for a stored entry. The next start then
	// rebuilds the index, which takes time in proportion to the history.
	Version string
	// Extract returns the keys of entry. It is called concurrently, and during commits. Only keyed
	// hashes of its results are stored. Nil means that no entry has any.
	Extract func(entry ledger.Entry) []string
	// ExtractVersion3, unless nil, replaces Extract for the entries that may have been signed before protocol version 4.
	// The owner of the history applies it.
	ExtractVersion3 func(entry ledger.Entry) []string
	// Secret keys those hashes, and must change only with Version. It is never stored, unlike the index's own hash key.
	Secret [16]byte
}

func (r References) listKeys(entry ledger.Entry) []string {
	if r.Extract == nil {
		return nil
	}
	return r.Extract(entry)
}

// minParallelItemCount is the number of items per goroutine from which listAllKeys is worth its start.
const minParallelItemCount = 256

// listAllKeys returns the keys of each record. A debtor can make each Extract cost a key agreement, so a large commit uses every core.
func (r References) listAllKeys(records []*record, itemCount int) [][]string {
	keys, workerCount := make([][]string, len(records)), min(runtime.GOMAXPROCS(0), 1+itemCount/minParallelItemCount)
	extractShare := func(firstIndex int) {
		for index := firstIndex; index < len(records); index += workerCount {
			keys[index] = r.listRecordKeys(records[index])
		}
	}
	var workers sync.WaitGroup
	for firstIndex := 1; firstIndex < workerCount; firstIndex++ {
		workers.Go(func() { extractShare(firstIndex) })
	}
	extractShare(0)
	workers.Wait()
	return keys
}

func (r References) listRecordKeys(stored *record) (keys []string) {
	for _, current := range stored.items {
		keys = append(keys, r.listKeys(current.Entry)...)
	}
	return keys
}

// category is what a listing can select besides the counterparty. An entry has exactly one.
type category struct {
	kind      protocol.OperationKind
	status    Status
	direction Direction
}

// classifyEntry returns the category of an entry of member, and its other party.
func classifyEntry(member protocol.MemberIndex, entry ledger.Entry) (category, protocol.MemberIndex) {
	operation, status := entry.Operation.GetAttempt(), StatusRejected
	switch entry.Outcome {
	case protocol.OutcomeApplied:
		status = StatusApplied
	case protocol.OutcomeReserved:
		status = StatusReserved
	case protocol.OutcomeExpiredEntry:
		status = StatusExpired
	}
	if operation.Member == member {
		return category{operation.Kind, status, DirectionOutgoing}, operation.GetCounterparty()
	}
	return category{operation.Kind, status, DirectionIncoming}, operation.Member
}

func (h *History) hashPrefix(prefix byte) uint64 { return h.index.HashKey([]byte{prefix}) }

func hashName[T string | []byte](h *History, prefix byte, name T) uint64 {
	key := append(make([]byte, 0, 1+protocol.MaxAccountNameBytes), prefix)
	return h.index.HashKey(append(key, name...))
}

func (h *History) hashReference(reference string) uint64 {
	secret := &h.config.References.Secret
	digest := siphash.Hash(binary.LittleEndian.Uint64(secret[:8]), binary.LittleEndian.Uint64(secret[8:]), []byte(reference))
	return hashName(h, referenceKeyPrefix, binary.BigEndian.AppendUint64(make([]byte, 0, 8), digest))
}

func (h *History) hashOperationKey(key protocol.OperationKey) uint64 {
	encoded := append(make([]byte, 0, len(key.ID)+2), key.ID[:]...)
	return hashName(h, operationKeyPrefix, binary.BigEndian.AppendUint16(encoded, uint16(key.Member)))
}

// hashCategory returns the key of the entries of c, with any counterparty if counterparty is nil.
func (h *History) hashCategory(c category, counterparty *protocol.MemberIndex) uint64 {
	key := []byte{categoryKeyPrefix, byte(c.kind), byte(c.status), byte(c.direction), 0, 0}
	if counterparty != nil {
		key[0] = counterpartyKeyPrefix
		binary.BigEndian.PutUint16(key[4:], uint16(*counterparty))
	}
	return h.index.HashKey(key)
}

// appendKeys appends the hash of each key of stored, with repeats.
func (h *History) appendKeys(keys []uint64, stored *record, references []string) []uint64 {
	if stored.recordType == backfillRecordType {
		keys = append(keys, h.hashPrefix(backfillKeyPrefix))
	}
	if len(stored.items) > 0 {
		keys = append(keys, h.hashPrefix(entryKeyPrefix))
	}
	for _, current := range stored.items {
		entryCategory, counterparty := classifyEntry(h.config.Member, current.Entry)
		keys = append(keys, h.hashOperationKey(current.Operation.GetKey()), h.hashCategory(entryCategory, nil), h.hashCategory(entryCategory, &counterparty))
		for index := range current.lines {
			keys = append(keys, hashName(h, accountKeyPrefix, current.lines[index].Posting.Account))
		}
	}
	for _, reference := range references {
		keys = append(keys, h.hashReference(reference))
	}
	return keys
}
