package duplicatecheck

import (
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// ErrUnavailable is wrapped by every reason for which the node cannot check a payment yet.
var ErrUnavailable = errors.New("this node cannot tell whether an equal payment was paid")

var (
	errNeedsVersion4 = fmt.Errorf("%w until the members activate protocol version 4; before that, state an id, UETR or RtrId", ErrUnavailable)
	// ErrHistoryGap lasts until the backfill has closed every gap.
	ErrHistoryGap = fmt.Errorf("%w while it lacks a part of its member's history; repeat the request when history.member_gaps in its status is empty", ErrUnavailable)
)

// Payment is an earlier payment that is final, or reserved and undecided.
type Payment struct {
	ledger.Entry
	IsReserved bool
	// HasOrigin is false if the equal operation had no fingerprint.
	HasOrigin bool
	// RetriedID is the equal operation if the payment is a retry of it, which can have any content.
	RetriedID string
	// HasStatedID is set if both the equal operation and the checked one state their own ID.
	HasStatedID bool
	// MayBeSeparate is set if they also share neither a reference nor a MsgId.
	MayBeSeparate bool
	// FilePositions has the positions of the latest equal entries with the origin of the equal operation, if MayBeSeparate is set.
	FilePositions []uint64
	// Earlier has the latest equal payments that precede this one and count too, if HasStatedID is set.
	Earlier []*Payment
	// Entries has the latest equal entries with a stated ID that count, if HasStatedID is set.
	Entries []EqualEntry
	// IsUnpaid marks an attempt under another stated ID that refuses nothing, but can show that a file is repeated.
	IsUnpaid bool
	// exemptRetryIDs has the retry IDs of the later attempts that passed this payment, if it may be separate.
	exemptRetryIDs map[protocol.OperationID]bool
}

// EqualEntry is an attempt of an equal row that states its ID.
type EqualEntry struct {
	ID       protocol.OperationID
	Position uint64
	Slot     protocol.Slot
	protocol.Fingerprint
	// Payment is the attempt or its retry, or nil if all of them are unpaid.
	Payment *Payment
}

// Check checks the operations of one request against one checkpoint. It is not safe for concurrent use.
type Check struct {
	Index
	network *protocol.Network
	store   *statestore.Store
	head    statestore.Head
	gaps    []statestore.Gap
	// predecessors is nil unless the ledger is a successor.
	predecessors *predecessorids.Index

	// The first transfer sets these.
	fingerprinter *memo.Fingerprinter
	memoKeysErr   error
	// missingKeyEndSlot is the last slot in which the memo key that memoKeysErr names was the newest, or 0 if it still is.
	missingKeyEndSlot protocol.Slot
	// paymentsByQuery spares the identical rows of a request the repeats of a long search.
	paymentsByQuery map[query]*Payment
}

// NewCheck returns a check against the head of store, which must index its entries by index.ListKeys.
func NewCheck(index Index, network *protocol.Network, store *statestore.Store, predecessors *predecessorids.Index) *Check {
	head := store.GetHead() // The gaps that are read afterwards include those of this head.
	return &Check{Index: index, network: network, store: store, head: head, gaps: store.GetCoverage().Gaps, predecessors: predecessors}
}

// isWithin reports whether slot is at most window older than the checkpoint.
func (c *Check) isWithin(window time.Duration, slot protocol.Slot) bool {
	return slot+c.network.Timing.CountSlots(window.Milliseconds()) >= c.head.Checkpoint.Slot
}

// checkMemoKeys fails if the keyring lacks the newest memo key, or one that was the newest within messageWindow. It names the latest
// such key, and sets c.missingKeyEndSlot.
func (c *Check) checkMemoKeys() error {
	configuration := c.head.Configuration
	keys := configuration.Members[c.Self].Keys.Memo
	if newest := keys[len(keys)-1]; !c.Keyring.HasKey(newest) {
		return fmt.Errorf("%w, because it lacks the member's memo key %s; install that key, or allow equal payments", ErrUnavailable, newest)
	}
	for configuration.Number > 0 && c.isWithin(messageWindow, c.store.GetEpochEndSlot(configuration.Number-1)) {
		previous, err := c.network.GetEpoch(configuration.Number - 1)
		if err != nil {
			return err
		} else if int(c.Self) >= len(previous.Members) {
			break
		}
		for _, key := range keys[len(previous.Members[c.Self].Keys.Memo)-1:] {
			if !c.Keyring.HasKey(key) {
				c.missingKeyEndSlot = c.store.GetEpochEndSlot(previous.Number)
				return fmt.Errorf("%w, because it lacks the member's memo key %s; install that key, or %s", ErrUnavailable, key, c.formatExemption(c.missingKeyEndSlot))
			}
		}
		configuration = previous.Configuration
	}
	return nil
}

// formatExemption returns the advice that exempts the payments through lastSlot, and keeps the check of all later ones.
func (c *Check) formatExemption(lastSlot protocol.Slot) string {
	return "allow equal payments before " + c.network.GetSlotTime(lastSlot).Add(time.Millisecond).UTC().Format(time.RFC3339Nano)
}
