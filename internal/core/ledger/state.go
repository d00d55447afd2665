// Package ledger executes the ordered operations: accounts, outcomes and the Merkle log.
//
// The result of a chain block is a pure function of its selected chain. It does not depend on what
// was committed, cached or reorganized before.
package ledger

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Account is the currency and balance, in minor units, of one account.
type Account struct {
	Currency protocol.CurrencyCode
	Balance  uint64
}

// Consumption is the entry that consumed an operation key.
type Consumption struct {
	Position uint64
	Slot     protocol.Slot // The slot of the executing chain block.
}

// FinalState is the committed state. Commits of finalized diffs may run concurrently with its methods.
type FinalState interface {
	// GetAccount returns an account. It does not retain name.
	GetAccount(member protocol.MemberIndex, name []byte) (Account, bool)
	// FindConsumption returns the latest consumption of key. It may omit one that precedes the
	// committed head's Summary.GetWindowStart.
	FindConsumption(key protocol.OperationKey) (Consumption, bool, error)
	// HasChainBlock reports whether reference has the hash and slot of genesis or of a committed chain
	// block. It may omit one that is more than the maximum lifetime older than the committed head.
	HasChainBlock(reference protocol.Reference) bool
	// ReadFinalBlock returns a block that a committed chain block after the last snapshot point has executed.
	ReadFinalBlock(hash protocol.Hash) (*protocol.Block, error)
}

// timeoutRecorder is the FinalState of a replay of the log. The log has no anchors, so the replay cannot tell
// how long stalls postponed a timeout. It applies the recorded timeouts that are overdue in ledger time.
type timeoutRecorder interface {
	// ListTimeouts returns the keys of the transfers that timed out in slot.
	ListTimeouts(slot protocol.Slot) []protocol.OperationKey
}
