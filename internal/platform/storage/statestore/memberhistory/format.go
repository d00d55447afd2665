package memberhistory

import (
	"encoding/binary"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The keys and values. Positions in keys are big-endian, so that key order is ledger order.
//
//	'a', account, 0, position, posting index -> balance after the posting
//	'e', position                            -> slot, outcome, operation
//	'p'                                      -> format version, member, ledger size covered
const (
	formatVersion     = 1
	postingKeyPrefix  = 'a'
	entryKeyPrefix    = 'e'
	progressKeyPrefix = 'p'
	// postingSuffixSizeBytes is the size of a posting key's position and posting index.
	postingSuffixSizeBytes = 9
)

// Line is one posting of a statement.
type Line struct {
	Entry   ledger.Entry
	Posting ledger.Posting
	Balance uint64 // After the posting.
}

// GetBalanceBefore returns the balance of the account before the posting.
func (l *Line) GetBalanceBefore() uint64 { return undoPosting(l.Balance, &l.Posting) }

func undoPosting(balance uint64, posting *ledger.Posting) uint64 {
	if posting.IsDebit {
		return balance + posting.Amount
	}
	return balance - posting.Amount
}

func appendEntryKey(buffer []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, entryKeyPrefix), position)
}

func appendPostingKey(buffer, account []byte, position uint64, postingIndex int) []byte {
	buffer = append(append(append(buffer, postingKeyPrefix), account...), 0)
	return append(binary.BigEndian.AppendUint64(buffer, position), byte(postingIndex))
}

func appendEntryValue(buffer []byte, entry *ledger.Entry) []byte {
	return entry.Operation.AppendTo(codec.AppendUint(codec.AppendUint(buffer, entry.Slot), entry.Outcome))
}

func decodeEntry(position uint64, value []byte) (ledger.Entry, error) {
	return codec.Decode(value, func(reader *codec.Reader) ledger.Entry {
		entry := ledger.Entry{Position: position, Slot: protocol.ReadSlot(reader), Outcome: protocol.Outcome(reader.ReadBounded("outcome", math.MaxUint8))}
		operation := protocol.ReadOperation(reader)
		entry.Operation = &operation
		return entry
	})
}

func encodeProgress(member protocol.MemberIndex, ledgerSize uint64) []byte {
	return codec.AppendUint(codec.AppendUint([]byte{formatVersion}, member), ledgerSize)
}

func decodeProgress(member protocol.MemberIndex, value []byte) (ledgerSize uint64, err error) {
	return codec.Decode(value, func(reader *codec.Reader) uint64 {
		if version := reader.ReadUint("format version"); version != formatVersion {
			reader.Fail("format version is %d, expected %d", version, formatVersion)
		}
		if owner := protocol.ReadMemberIndex(reader); owner != member {
			reader.Fail("the history belongs to member %d, but this node is member %d", owner, member)
		}
		return reader.ReadUint("ledger size")
	})
}
