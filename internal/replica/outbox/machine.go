// Package outbox holds the replica's two machines for submission. Machine admits operations, decides
// when they may be acknowledged and sent, and follows each until it is terminal. Router sends them.
// Neither has a goroutine, clock or file: the node and the simulator both drive them.
package outbox

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// LedgerReader reads the final ledger. An error of ResolveID or StoreUnknownOutcomes stops the machine. The router calls ResolveID concurrently.
type LedgerReader interface {
	ResolveID(protocol.OperationKey) (ledger.IDResolution, error)
	StoreUnknownOutcomes([]protocol.OperationKey) error
	CheckIDCoverage(protocol.MemberIndex) error
	CountGaps() int
	GetAccount(protocol.MemberIndex, []byte) (ledger.Account, bool)
	HasChainBlock(protocol.Reference) bool
	GetEpochEndSlot(number uint32) protocol.Slot
	// GetLastVersion3Block returns the chain block that activated protocol version 4, or zero.
	GetLastVersion3Block() protocol.Reference
}

// Store is the final ledger. It may be ahead of the commits that the machine has applied.
type Store interface {
	LedgerReader
	GetHead() *ledger.Summary
}

// ExpiryStore keeps expired attempts. Expiries are rare, so a commit waits for their write.
type ExpiryStore interface {
	FindExpiry(protocol.OperationKey) (State, bool, error)
	// StoreExpiries durably and atomically stores that the checkpoint proved the operations expired.
	StoreExpiries([]*protocol.Operation, protocol.Checkpoint) error
}

// Settings are the dependencies that do not depend on the driver.
type Settings struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	// IsSecondary is that of submission.RouterConfig.
	IsSecondary bool
	// PaymentSigner is nil on a node that accepts only client-signed batches.
	PaymentSigner protocol.Signer
	// CheckSigner, unless nil, fails while the external signer of key cannot sign in time. It must not call the machine.
	CheckSigner func(key protocol.PublicKey) error
	// IdentitySigner signs the token revocations of such a node, and of one whose payment key is revoked or replaced.
	IdentitySigner protocol.Signer
	Keyring        *memo.Keyring
	Peers          protocol.PeerView
	// IgnoresStalls turns off the refusal while finality is behind, so that a partitioned node accepts
	// operations up to the size limits. It is off because accepted operations then have no latency
	// bound; turn it on to test long partitions. See journal/decisions/submission/admission-control.md.
	IgnoresStalls bool
	// MinCapacity is that of submission.RouterConfig.
	MinCapacity float64
	// MaxOperationCount bounds the operations that are not terminal. Zero selects the default.
	MaxOperationCount int
	Registerer        prometheus.Registerer
	// GetTime returns the node's time, which never steps.
	GetTime func() time.Time
	// IsReady reports whether the node has caught up and finality advances. It must not call the machine.
	IsReady func() bool
	// IsCredentialRevoked and IsBatchOutdated, unless nil, select restored attempts that must expire unsent. They are called
	// once the node is current, and must not call the machine.
	IsCredentialRevoked func(protocol.Credential) bool
	IsBatchOutdated     func(*protocol.Batch) bool
	// CheckPredecessorID, unless nil, fails for an ID of the member that may have an entry on a preceding ledger. The machine
	// applies it to the batches that peers forward. The caller must apply it to requests.
	CheckPredecessorID func(protocol.OperationID) error
}

// Config connects the machines to a driver.
type Config struct {
	Settings
	Store    Store
	Expiries ExpiryStore
	Observer Observer // Optional.
	// RunWrite, unless nil, runs the synchronous writes of New and ApplyCommit. During those of ApplyCommit, the driver
	// may call any method other than ApplyCommit and ShareOperations, so that a blocked disk holds no request.
	RunWrite func(write func() error) error
}

// Observer learns of the start and the end of each attempt. It must not call the machine.
type Observer interface {
	ObserveAttempt(now time.Time, operation *protocol.Operation, isRestored bool)
	ObserveResolution(operation *protocol.Operation, resolution Result)
}

// LogScanner passes each durable record of the log to visit, in order.
type LogScanner func(visit func(segment uint32, payload []byte) error) error

// Signal identifies an event that requests wait for. The machine never uses the channel: it lists the
// signal in Effects once, and the driver then closes it.
type Signal chan struct{}

// Effects is the work that the machine has released. Its parts may run at once and in any order.
type Effects struct {
	// Write is nil or the only incomplete write.
	Write *Write
	// Items are for Router.AddItems.
	Items     []Item
	Envelopes []protocol.Envelope
	Signals   []Signal
}

// Machine is the state of a node's outbox. The driver serializes its calls unless stated, and follows
// each group of them with Advance.
type Machine struct {
	*ledgerView
	table     *recordTable
	writes    *writeQueue
	limiter   *loadLimiter
	ids       *idClassifier
	sequencer *rowSequencer
	resolver  *recordResolver
	restored  restoredLog

	// restoredEnvelopes is nil once no entry can need them.
	restoredEnvelopes atomic.Pointer[restoredEnvelopes]

	metrics *metrics
	router  *Router // Only its published status is read.
	effects Effects
}

// New resumes both machines from the log. Machine.Advance must follow.
func New(config Config, scanLog LogScanner) (*Machine, *Router, error) {
	final := config.Store.GetHead()
	router := newRouter(config.Settings, final.Checkpoint)
	router.store, router.lastVersion3Block = config.Store, config.Store.GetLastVersion3Block()
	router.hasVersion3Attempts.Store(!config.Network.Configuration.IsVersion4())
	m := newMachine(config, final, router)
	return m, router, m.restoreRecords(scanLog)
}

func newMachine(config Config, final *ledger.Summary, router *Router) *Machine {
	view := &ledgerView{config: config, final: final}
	m := &Machine{ledgerView: view, metrics: newMetrics(config.Registerer, router), router: router}
	m.table = &recordTable{ledgerView: view, effects: &m.effects, records: map[protocol.OperationKey]*record{}, segmentCounts: map[uint32]int{}}
	m.writes = &writeQueue{ledgerView: view, effects: &m.effects, router: router, openGroup: newWriteGroup(0)}
	m.limiter = &loadLimiter{ledgerView: view, table: m.table, router: router}
	m.ids = &idClassifier{ledgerView: view, table: m.table}
	m.sequencer = &rowSequencer{ledgerView: view, table: m.table, effects: &m.effects, metrics: m.metrics}
	m.resolver = &recordResolver{ledgerView: view, table: m.table, ids: m.ids, effects: &m.effects, metrics: m.metrics, router: router}
	return m
}

// GetDeadline returns when Advance is next needed without any input, or zero if never.
func (m *Machine) GetDeadline() time.Time {
	deadline := m.writes.getDeadline()
	if m.resolver.isAwaitingBackfill() && (deadline.IsZero() || m.resolver.gapCheckTime.Before(deadline)) {
		deadline = m.resolver.gapCheckTime
	}
	if m.restored.isHeld() && (deadline.IsZero() || m.restored.nextCheckTime.Before(deadline)) {
		return m.restored.nextCheckTime
	}
	return deadline
}

// CheckFairShare returns an ErrOverloaded while the member may add no load.
func (m *Machine) CheckFairShare() error { return m.limiter.checkFairShare() }

// Advance starts the write that is due, and returns the effects since the last call. After an error the
// node must stop.
func (m *Machine) Advance() (Effects, error) {
	if m.err == nil {
		m.releaseRestoredIfCurrent()
		if err := m.resolver.sweepAfterBackfill(); err != nil {
			m.Stop(err)
		}
		m.writes.startWriteIfDue()
	}
	effects := m.effects
	effects.Items = m.removeCutOffItems(effects.Items)
	m.effects = Effects{}
	return effects, m.err
}

// Stop makes every later request fail with the first err, without a read of the stores.
func (v *ledgerView) Stop(err error) { v.err = cmp.Or(v.err, err) }

// CountPending returns the number of accepted operations that are not terminal.
func (m *Machine) CountPending() int { return len(m.table.records) }

// ObserveBlock reports a block that the DAG accepted. It may run concurrently with the other methods.
func (m *Machine) ObserveBlock(block *protocol.Block) {
	if uint64(block.Slot) > m.newestSlot.Load() {
		m.newestSlot.Store(uint64(block.Slot))
	}
}

// ObserveTentativeChain reports the executed chain above the last commit, in ascending order. The caller
// must not modify chain afterwards. It may run concurrently with the other methods.
func (m *Machine) ObserveTentativeChain(chain []*ledger.Diff) { m.tentativeChain.Store(&chain) }

// SelectCounterLegKey returns the key that may sign the counter leg of exchange, or the reason to refuse it.
func (m *Machine) SelectCounterLegKey(exchange *protocol.Operation) (protocol.PublicKey, error) {
	if m.err != nil {
		return protocol.PublicKey{}, fmt.Errorf("%w: %w", ErrInterrupted, m.err)
	}
	currentMs := m.getLedgerTimes().currentMs
	expiryErr := checkExpiry(exchange.ExpiresAtMs, currentMs, currentMs+m.config.Network.Timing.MaxLifetimeMs)
	return m.getSigningKey(), cmp.Or(m.checkNodeIsListed(), m.checkAuthority(exchange.Kind), expiryErr)
}
