package finality

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Chain is the signer's view of the DAG and the ledger. The block of an anchor may be missing.
type Chain interface {
	// SelectNomination returns the highest block of the selected chain that was held at heldSince,
	// within the caps. It may be the anchor's block.
	SelectNomination(now time.Time, anchor protocol.Anchor, heldSince time.Time) (protocol.Hash, bool)
	// EvaluateNomination requires block to extend anchor, and to be within the caps, executed and not in the future.
	// Unless the own candidate is capped, block must also reach the blue score of the highest own
	// chain block that was held at heldSince. It starts a fetch from nominator if block is missing.
	EvaluateNomination(now time.Time, anchor protocol.Anchor, block protocol.Hash, nominator protocol.MemberIndex,
		heldSince time.Time) (protocol.Checkpoint, Verdict)
}

// Verdict is the result of Chain.EvaluateNomination.
type Verdict uint8

// The verdicts.
const (
	VerdictAccepted Verdict = iota
	// VerdictPending means that data is missing. The next Advance asks again.
	VerdictPending
	VerdictRejected
)

// Nonce binds restart replies to one start of the process.
type Nonce = [16]byte

// Config holds the dependencies of a Machine.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	// Signer holds the consensus key. The machine votes only in epochs that list its public key.
	Signer    protocol.Signer
	Chain     Chain
	SlotChain SlotChain
	Peers     protocol.PeerView
	// GetFinalSlot, unless nil, returns the slot of the last block that the node has finalized.
	GetFinalSlot func() protocol.Slot
	// FindEpochEnd, unless nil, returns the stored finalization that ends the epoch with number, or nil.
	FindEpochEnd func(number uint32) *protocol.Certificate
	// Nonce must differ at every start.
	Nonce Nonce
	// CompactionRecordCount is the number of appended records after which the vote log is compacted.
	// Zero selects the default.
	CompactionRecordCount int
}

// Output holds the effects that the caller must perform. Its contents are immutable.
type Output struct {
	// Certificates has each notarization and finalization when it is first held, also for old views.
	// A finalization also proves the notarization of its view, which may never be output.
	Certificates []*protocol.Certificate
	// Messages are sent at once.
	Messages []protocol.Envelope
	// LogRecords are appended to the vote log. They need no fsync until SyncedMessages has an entry.
	LogRecords [][]byte
	// ReplacesLog means that LogRecords atomically replace the whole log.
	ReplacesLog bool
	// SyncedMessages are sent after LogRecords, all earlier records and all accepted blocks are fsynced.
	//
	// The recipients of votes INCLUDE Config.Self, and the caller must deliver that copy to
	// HandleMessage after the fsync. A signer counts its own vote only then, so no certificate that it
	// stores, reports or forwards can contain a vote that a power loss would make it forget.
	SyncedMessages []protocol.Envelope
}
