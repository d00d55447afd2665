// Package history checks what clients saw during a run against the final order. It replays the order
// with its own accounting and its own Merkle tree, and shares no execution code with the node.
package history

import (
	"fmt"
	"maps"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// Outcome is the last byte of an entry's Merkle leaf.
type Outcome uint8

// The outcomes that a workload can cause.
const (
	OutcomeApplied               Outcome = 1
	OutcomeInsufficientFunds     Outcome = 2
	OutcomeReserved              Outcome = 14
	OutcomeNotReserved           Outcome = 17
	OutcomeOriginalNotProven     Outcome = 18
	OutcomeReturnExceedsOriginal Outcome = 19
	OutcomeExpired               Outcome = 22
)

func (o Outcome) String() string {
	switch o {
	case OutcomeApplied:
		return "final"
	case OutcomeReserved:
		return "reserved"
	default:
		return "rejected"
	}
}

// Status is what a client knows about one request.
type Status uint8

// The request statuses.
const (
	// StatusNotSent means that no byte of the request left the client.
	StatusNotSent Status = iota
	// StatusUnknown means that the request may have been accepted.
	StatusUnknown
	// StatusRefused means that a node responded that it did not accept the request.
	StatusRefused
	// StatusConflict means that a node responded that the ID has other content.
	StatusConflict
	// StatusAcknowledged means that a node responded with pending or tentative.
	StatusAcknowledged
	// StatusCommitted means that a node responded with final or rejected, with a position.
	StatusCommitted
	// StatusExpired means that a node responded that the transfer can never be applied.
	StatusExpired
)

// Response is a node's statement about one transfer. Position and Outcome belong to StatusCommitted.
// Positions fit 32 bits because a workload is smaller than that.
type Response struct {
	Position uint32
	Status   Status
	Outcome  Outcome
	// Link is the decision in a response with OutcomeReserved, and the type of the entry in an event.
	Link Link
}

// Event is a committed or expired transfer, or an operation linked to one, in a member's event stream.
type Event struct {
	Response
	Number uint32
}

// Entry is one element of the final order.
type Entry struct {
	workload.Content
	Position      uint64
	Number        uint32
	Outcome       Outcome
	Link          Link // Unless LinkNone, Number is that of the original transfer.
	OperationHash [32]byte
	LeafSlot      uint64
}

// CheckpointSample is a checkpoint that an honest node reported.
type CheckpointSample struct {
	Node       int
	LedgerSize uint64
	LogRoot    [32]byte
}

// BalanceSample is a final balance that an honest node reported, with the size of its ledger then.
type BalanceSample struct {
	Node       int
	LedgerSize uint64
	Member     uint16
	Account    uint32
	Balance    uint64
}

// EntrySample is a ledger entry that an honest node reported.
type EntrySample struct {
	Node int
	Entry
}

// PositionSample is the position that a node reported for an ID whose entry it lacks.
type PositionSample struct {
	Number   uint32
	Position uint64
}

// Record is everything that clients saw. Its methods are safe for concurrent use. Each element of
// Responses and Events has one writer at a time, and all writers stop before Check.
type Record struct {
	Workload *workload.Workload
	// Responses has the latest response to each of the workload's requests.
	Responses []Response
	// Events has each member's event stream from the start of the ledger.
	Events [][]Event
	// HasGovernance and HasNewAccounts say that clients also send those operations, whose entries the replay only hashes.
	HasGovernance, HasNewAccounts bool
	// HasPolicies says that the hot accounts require acceptance from before the first transfer.
	HasPolicies bool

	mutex       sync.Mutex
	checkpoints []CheckpointSample
	balances    []BalanceSample
	entries     []EntrySample
	positions   []PositionSample
	eventGaps   []eventGap
	violations  Violations
}

// NewRecord returns the record of a run in which nothing has been sent yet.
func NewRecord(load *workload.Workload) *Record {
	return &Record{Workload: load, Responses: make([]Response, len(load.Requests)), Events: make([][]Event, load.MemberCount)}
}

// RequiresAcceptance reports whether transfers to the account with that index are reserved.
func (r *Record) RequiresAcceptance(account uint32) bool {
	return r.HasPolicies && account < workload.HotAccountCount
}

// AddCheckpoint records a sample.
func (r *Record) AddCheckpoint(sample CheckpointSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoints = append(r.checkpoints, sample)
}

// AddBalance records a sample.
func (r *Record) AddBalance(sample BalanceSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.balances = append(r.balances, sample)
}

// AddEntry records a sample.
func (r *Record) AddEntry(sample EntrySample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = append(r.entries, sample)
}

// AddPosition records a sample.
func (r *Record) AddPosition(sample PositionSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.positions = append(r.positions, sample)
}

// AddViolation records a violation. Clients call it for those that need no replay.
func (r *Record) AddViolation(rule Rule, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.violations == nil {
		r.violations = Violations{}
	}
	group := r.violations[rule]
	if group.Count++; len(group.Examples) < maxExampleCount {
		group.Examples = append(group.Examples, fmt.Sprintf(format, arguments...))
	}
	r.violations[rule] = group
}

// GetViolations returns the violations recorded so far.
func (r *Record) GetViolations() Violations {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.violations)
}
