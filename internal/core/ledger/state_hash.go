package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// hashBufferSizeBytes amortizes the calls of the hash function and stays in the processor's cache.
const hashBufferSizeBytes = 2048

// completeCheckpoint sets the checkpoint fields of protocol version 2, once diff has executed on parent.
func completeCheckpoint(parent *Summary, diff *Diff) {
	if !parent.Configuration.IsVersion2() {
		return
	}
	if !parent.Checkpoint.IsVersion2() || parent.Checkpoint.EndsEpoch() || diff.Checkpoint.EndsEpoch() {
		diff.Checkpoint.RosterHash = parent.Configuration.ComputeRosterHash(diff.Configuration)
	}
	if !parent.Checkpoint.IsVersion2() || diff.Checkpoint.LedgerSize > diff.FirstPosition || len(diff.RecordChanges) > 0 {
		diff.Checkpoint.StateHash = hashWrites(parent.Checkpoint.StateHash, diff)
	}
}

// hashWrites extends parentHash by every value that diff writes. Its cost is proportional to the diff and not
// to the state, so no vote waits for it (journal/decisions/ledger/state-commitment.md).
func hashWrites(parentHash protocol.Hash, diff *Diff) protocol.Hash {
	hasher := sha256.New()
	buffer := codec.AppendUint(parentHash.AppendTo(make([]byte, 0, 2*hashBufferSizeBytes)), len(diff.Accounts))
	for index := range diff.Accounts {
		account := &diff.Accounts[index]
		buffer = codec.AppendBytes(codec.AppendUint(buffer, account.Member), account.Name)
		buffer = binary.BigEndian.AppendUint64(append(buffer, account.Currency[:]...), account.Balance)
		if len(buffer) >= hashBufferSizeBytes {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
	}
	hasher.Write(diff.appendTotalsAndGovernance(buffer))
	hasher.Write(diff.RecordChanges)
	return protocol.Hash(hasher.Sum(buffer[:0]))
}
