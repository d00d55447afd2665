package memberhistory

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// keySchemeVersion must rise with every change to the keys of an existing entry, other than its references. The next start then
// rebuilds the index from the log.
const keySchemeVersion = "2"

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
	secret := &h.referenceSecret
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
