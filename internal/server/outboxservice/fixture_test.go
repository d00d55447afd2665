package outboxservice

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const testTimeout = 30 * time.Second

// fixture is member 0's service, with a ledger that the test advances by hand. It is the service's
// Store and PeerView.
type fixture struct {
	*Service
	t             testing.TB
	config        Config
	fs            *vfs.MemFS
	sent          chan *protocol.Batch
	confirmations chan protocol.Message
	stopService   func() error

	// adjustResolution, unless nil, changes each result of ResolveID. Set it before the service runs.
	adjustResolution func(*ledger.IDResolution)
	// unknownOutcomeWrites has the keys of each StoreUnknownOutcomes that had any. storeMutex guards it.
	unknownOutcomeWrites [][]protocol.OperationKey

	isSyncing, hasGap atomic.Bool

	storeMutex sync.Mutex
	balances   map[string]uint64 // An absent account has unlimited funds.
	head       *ledger.Summary
	entries    map[protocol.OperationKey]ledger.Entry
	// canReportExpiries is set once the node has applied a commit of a cluster while ready and without a history gap.
	canReportExpiries bool
}

func newFixture(t testing.TB, adjustments ...func(*Config)) *fixture {
	genesis := protocoltest.NewFixture(4, 4, 4).Genesis
	genesis.StartTime, genesis.Timing.SlotMs = time.Now().Truncate(time.Second), 20
	network := protocol.NewNetwork(genesis)
	f := &fixture{
		t: t, fs: vfs.NewCrashableMem(), head: ledger.NewGenesisSummary(network, nil),
		entries: map[protocol.OperationKey]ledger.Entry{},
	}
	keyring, err := memo.NewKeyring(network, 0, [][32]byte{protocoltest.GetSeed(0, "memo")})
	requireError(t, nil, err)
	f.config = Config{
		Settings: outbox.Settings{
			GetTime: time.Now, IsReady: func() bool { return !f.isSyncing.Load() },
			Network: network, PaymentSigner: protocoltest.GetSigner(0, "payment"), IdentitySigner: protocoltest.GetSigner(0, "identity"), Keyring: keyring, Peers: f,
		},
		Directory: "outbox", FS: f.fs, Store: f, Logger: slog.New(slog.DiscardHandler),
	}
	for _, adjust := range adjustments {
		adjust(&f.config)
	}
	f.startService()
	return f
}

func (f *fixture) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	resolution := ledger.IDResolution{Key: key, IsPermanent: f.GetHead().Configuration.IsVersion4()}
	for _, entryKey := range []protocol.OperationKey{key, key.ToggleExpiryMarker()} {
		if entry, isFound, _ := f.FindEntry(entryKey); isFound {
			resolution.AddEntry(entry)
		}
	}
	if f.adjustResolution != nil {
		f.adjustResolution(&resolution)
	}
	return resolution, nil
}

func (f *fixture) StoreUnknownOutcomes(keys []protocol.OperationKey) error {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	if len(keys) > 0 {
		f.unknownOutcomeWrites = append(f.unknownOutcomeWrites, keys)
	}
	return nil
}

func (f *fixture) CountGaps() int {
	if f.hasGap.Load() {
		return 1
	}
	return 0
}

func (f *fixture) CheckIDCoverage(protocol.MemberIndex) error {
	if f.hasGap.Load() {
		return &statestore.PrunedError{}
	}
	return nil
}

func (f *fixture) GetAccount(_ protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	balance, isLimited := f.balances[string(name)]
	if !isLimited {
		balance = math.MaxUint64
	}
	return ledger.Account{Balance: balance}, true
}

func (f *fixture) startService() {
	sent := make(chan *protocol.Batch, 4096)
	confirmations := make(chan protocol.Message, 1)
	f.sent, f.confirmations, f.config.Send = sent, confirmations, func(envelope protocol.Envelope) {
		if envelope.Message.GetType() == TypeConfirmation {
			confirmations <- envelope.Message
			return
		}
		for _, batch := range envelope.Message.(*submission.BatchMessage).Batches {
			select {
			case sent <- batch:
			default:
			}
		}
	}
	f.openService()
}

// openService is startService with the current config.Send.
func (f *fixture) openService() {
	service, err := Open(f.config)
	requireError(f.t, nil, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- service.Run(ctx) }()
	stopService := sync.OnceValue(func() error { cancel(); return receiveValue(f.t, result) })
	f.Service, f.stopService = service, stopService
	f.t.Cleanup(func() { _ = stopService() })
}

// restartAfterPowerLoss drops every unsynced write.
func (f *fixture) restartAfterPowerLoss() {
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	requireError(f.t, nil, f.stopService())
	f.config.FS = f.fs
	f.startService()
}

func (f *fixture) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, true
}

func (f *fixture) GetHead() statestore.Head {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	return statestore.Head{Summary: f.head}
}

func (f *fixture) FindEntry(key protocol.OperationKey) (ledger.Entry, bool, error) {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	entry, isFound := f.entries[key]
	return entry, isFound, nil
}

func (f *fixture) HasChainBlock(reference protocol.Reference) bool {
	return reference.Block == f.config.Network.GenesisHash
}

// buildDiff returns a chain block slotCount after the head, in which an amount of 0 is rejected.
func (f *fixture) buildDiff(slotCount protocol.Slot, batches ...*protocol.Batch) *ledger.Diff {
	summary := *f.GetHead().Summary
	diff := &ledger.Diff{Summary: &summary, FirstPosition: summary.Checkpoint.LedgerSize, Blocks: []*protocol.Block{{Header: &protocol.Header{}, Batches: batches}}}
	summary.Height, summary.Checkpoint.Slot = summary.Height+1, summary.Checkpoint.Slot+slotCount
	for _, batch := range batches {
		for index := range batch.Operations {
			outcome := protocol.OutcomeApplied
			if _, isFound, _ := f.FindEntry(batch.Operations[index].GetKey()); isFound {
				outcome = protocol.OutcomeDuplicate
			} else if summary.Checkpoint.LedgerSize++; f.isLate(&batch.Operations[index], batch) {
				outcome = protocol.OutcomeExpiredEntry
			} else if batch.Operations[index].Amount == 0 {
				outcome = protocol.OutcomeZeroAmount
			}
			diff.Outcomes = append(diff.Outcomes, outcome)
		}
	}
	return diff
}

// storeDiff commits diff without telling the service.
func (f *fixture) storeDiff(diff *ledger.Diff) *ledger.Diff {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	f.head = diff.Summary
	for entry := range diff.GetEntries() {
		f.entries[entry.Operation.GetKey()] = entry
	}
	return diff
}

func (f *fixture) commitBatches(slotCount protocol.Slot, batches ...*protocol.Batch) {
	commitSignal := f.GetCommitSignal()
	f.HandleCommit([]*ledger.Diff{f.storeDiff(f.buildDiff(slotCount, batches...))})
	receiveValue(f.t, commitSignal)
}

func (f *fixture) getExpiryMs(slot protocol.Slot) int64 { return f.config.Network.GetSlotTimeMs(slot) }

func (f *fixture) signBatch(operations ...protocol.Operation) *protocol.Batch {
	genesisHash := f.config.Network.GenesisHash
	batch, err := protocol.SignBatch(genesisHash, protocoltest.GetSigner(operations[0].Member, "payment"), protocol.Reference{Block: genesisHash}, operations)
	requireError(f.t, nil, err)
	return batch
}

func (f *fixture) submitOperations(operations ...protocol.Operation) []outbox.Result {
	return f.Submit(f.t.Context(), operations, outbox.SubmitOptions{})
}

func (f *fixture) submitSigned(operations ...protocol.Operation) []outbox.Result {
	return f.SubmitBatch(f.t.Context(), f.signBatch(operations...), outbox.SubmitOptions{})
}

func (f *fixture) waitForResults(results []outbox.Result) []outbox.Result {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	f.WaitUntilTerminal(ctx, results, nil)
	requireError(f.t, nil, ctx.Err())
	return results
}

func receiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatal("timed out")
		panic("unreachable")
	}
}

// requireBeforeDeadline bounds a loop. The timeout of receiveValue does not, because the router resends a batch until it is final.
func requireBeforeDeadline(t testing.TB, deadline time.Time) {
	t.Helper()
	if time.Now().After(deadline) {
		t.Fatalf("the loop exceeded its deadline %v", deadline)
	}
}

func requireError(t testing.TB, expected, actual error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

// requireResults compares each result with a Status or an error.
func requireResults(t testing.TB, results []outbox.Result, expected ...any) {
	t.Helper()
	for index, actual := range results {
		if err, isError := expected[index].(error); isError && errors.Is(actual.Err, err) {
			continue
		}
		if actual.Err != nil || actual.Status != expected[index] {
			t.Fatalf("result %d: expected %v, actual status %v and error %v", index, expected[index], actual.Status, actual.Err)
		}
	}
}

func newTransfer(number, amount uint64, expiresAtMs int64) protocol.Operation {
	return protocoltest.NewTransfer(number, 0, 1, amount, expiresAtMs)
}

func (f *fixture) GetLastVersion3Block() protocol.Reference { return protocol.Reference{} }
