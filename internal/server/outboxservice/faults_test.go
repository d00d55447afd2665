package outboxservice

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/writemonitor"
)

func TestBlockedSyncIsAFaultAndEndsWaitingRequests(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	var isBlocking atomic.Bool
	released := make(chan struct{})
	f := newFixture(t, func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && isBlocking.CompareAndSwap(true, false) {
				select {
				case <-released:
				case <-t.Context().Done():
				}
			}
			return nil
		}))
	})
	isBlocking.Store(true)
	transfer, results := newTransfer(1, 5, 0), make(chan []outbox.Result, 1)
	go func() { results <- f.submitOperations(transfer) }()
	requireResults(t, receiveValue(t, results), outbox.ErrInterrupted)
	requireError(t, writemonitor.ErrBlocked, f.CheckWrites())
	_, _, err := f.GetState(transfer.GetKey())
	requireError(t, outbox.ErrInterrupted, err)
	f.SubmitConcurrently(t.Context(), []protocol.Operation{transfer}, outbox.SubmitOptions{}, func(_ int, result outbox.Result) {
		requireError(t, outbox.ErrInterrupted, result.Err)
	}, func() {})

	close(released)
	require.Eventually(t, func() bool { return f.CheckWrites() == nil }, testTimeout, time.Millisecond)
	requireResults(t, f.submitOperations(transfer), outbox.StatusPending)
}

func TestMissingPaymentKeyIsRetryableOnlyIfAnotherNodeCanPay(t *testing.T) {
	for name, test := range map[string]struct {
		hasSecondary, isRevoked bool
		expected                error
	}{
		"secondary": {true, false, outbox.ErrUndetermined},
		"only node": {false, false, outbox.ErrUnauthorized},
		"revoked":   {true, true, outbox.ErrUnauthorized},
	} {
		f := newFixture(t, func(config *Config) {
			config.PaymentSigner = protocoltest.GetSigner(0, "retired payment")
			members := &config.Store.GetHead().Configuration.Members
			if test.hasSecondary {
				*members = append(*members, new((*members)[0].NewSecondary(1, "127.0.0.1:1", protocol.PublicKey{1}, protocol.PublicKey{2})))
			}
			if test.isRevoked {
				(*members)[0].Keys.Payment = protocol.PublicKey{}
			}
		})
		requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), test.expected)
		require.Equal(t, name == "secondary", f.CheckAdmission() != nil, name)
	}
}

func TestUndeliveredBatchesAreAFaultUntilOneIsFinal(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	f := newFixture(t)
	requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
	batch := receiveValue(t, f.sent)
	network := f.config.Network
	for number, deadline := uint64(2), time.Now().Add(testTimeout); f.CheckDelivery() == nil; number++ {
		require.True(t, time.Now().Before(deadline), "no fault while the ledger advances without the node's batches")
		f.submitOperations(newTransfer(number, 5, 0))
		time.Sleep(100 * time.Millisecond)
		f.commitBatches(network.GetSlotAt(time.Now()) - f.GetHead().Checkpoint.Slot)
	}
	f.commitBatches(1, batch)
	require.Eventually(t, func() bool { return f.CheckDelivery() == nil }, deliveryFaultDuration/2, time.Millisecond)
}

func TestOnlyResendsThatTheLedgerPassesAreADeliveryFault(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	start := network.GetSlotTime(0)
	for name, test := range map[string]struct {
		member                    protocol.MemberIndex
		sendSeconds               []int
		ledgerSeconds             int
		isPaidElsewhere, expected bool
	}{
		"resends":                {0, []int{0, 1, 2, 3}, 4, false, true},
		"paid by the other node": {0, []int{0, 1, 2, 3}, 4, true, true},
		"stall":                  {0, []int{0, 1, 2, 3, 8, 12}, 1, false, false},
		"one redundant resend":   {0, []int{0}, 10, false, false},
		"sends far apart":        {0, []int{0, 10, 20}, 21, false, false},
		"another member's batch": {1, []int{0, 1, 2, 3}, 4, false, false},
	} {
		var monitor deliveryMonitor
		var now time.Time
		for _, seconds := range test.sendSeconds {
			now = start.Add(time.Duration(seconds) * time.Second)
			monitor.recordSend(now, 0, []*protocol.Batch{{Member: test.member, Digest: protocol.Hash{1}}})
		}
		diff := &ledger.Diff{Summary: &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: network.GetSlotAt(start.Add(time.Duration(test.ledgerSeconds) * time.Second))}}}
		if test.isPaidElsewhere {
			diff.Blocks = []*protocol.Block{{Batches: []*protocol.Batch{{Digest: protocol.Hash{2}}}}}
		}
		monitor.recordCommit(network, 0, []*ledger.Diff{diff})
		require.Equal(t, test.expected, monitor.isFailing(now), name)
		require.False(t, monitor.isFailing(now.Add(deliveryFaultDuration)), name)
	}
}

func TestDeliveryFaultStillEndsWithoutADelivery(t *testing.T) {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	var monitor deliveryMonitor
	now := network.GetSlotTime(0)
	for range 4 {
		now = now.Add(time.Second)
		monitor.recordSend(now, 0, []*protocol.Batch{{Digest: protocol.Hash{1}}})
	}
	monitor.recordCommit(network, 0, []*ledger.Diff{{Summary: &ledger.Summary{Checkpoint: protocol.Checkpoint{Slot: network.GetSlotAt(now.Add(time.Second))}}}})
	require.True(t, monitor.isFailing(now))
	testtier.RequireKnownIssue(t, "mtu-fault-recurs", !monitor.isFailing(now.Add(time.Minute)))
}

// blockingOutcomeStore calls block before it stores unknown outcomes.
type blockingOutcomeStore struct {
	Store
	block func()
}

func (s blockingOutcomeStore) StoreUnknownOutcomes(keys []protocol.OperationKey) error {
	if len(keys) > 0 {
		s.block()
	}
	return s.Store.StoreUnknownOutcomes(keys)
}

func TestBlockedWriteOfAnOutcomeHoldsNoRequest(t *testing.T) {
	for name, isUnknown := range map[string]bool{"expiry": false, "unknown outcome": true} {
		t.Run(name, func(t *testing.T) {
			var isBlocking atomic.Bool
			blocked, released := make(chan struct{}), make(chan struct{})
			blockOnce := func() {
				if isBlocking.CompareAndSwap(true, false) {
					close(blocked)
					select {
					case <-released:
					case <-t.Context().Done():
					}
				}
			}
			missing := &statestore.PrunedError{}
			var isAdmitted atomic.Bool
			f := newFixture(t, func(config *Config) {
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.Contains(operation.Path, expiryDirectoryName) {
						blockOnce()
					}
					return nil
				}))
				if isUnknown {
					config.Store.(*fixture).adjustResolution = func(resolution *ledger.IDResolution) {
						if resolution.Key.ID == newTransfer(1, 5, 0).ID && isAdmitted.Load() {
							resolution.Missing, resolution.FirstKnownPosition, resolution.FirstKnownSlot = missing, 1, 1000
						}
					}
				}
				config.Store = blockingOutcomeStore{config.Store, blockOnce}
			})
			transfer := protocoltest.NewTransfer(1, 0, 0, 5, f.getExpiryMs(10))
			submit := f.submitOperations
			if isUnknown { // A node gives up only on another member's attempt.
				transfer.Member, submit = 2, f.submitSigned
			}
			results := submit(transfer)
			requireResults(t, results, outbox.StatusPending)
			isAdmitted.Store(true)
			diff := f.buildDiff(11)
			if !isUnknown { // A node stores the expiries of a removed member itself.
				diff.Configuration = new(*diff.Configuration)
				diff.Configuration.Members = diff.Configuration.Members.Clone()
				diff.Configuration.Members[0].State = protocol.MemberRemoved
			}
			isBlocking.Store(true)
			f.HandleCommit([]*ledger.Diff{f.storeDiff(diff)})
			receiveValue(t, blocked)

			responses := make(chan []outbox.Result, 1)
			go func() {
				repeat := transfer
				repeat.ExpiresAtMs = f.getExpiryMs(5000)
				waiting := outbox.SubmitOptions{WaitTimeout: time.Millisecond}
				responses <- append(f.Submit(t.Context(), []protocol.Operation{protocoltest.NewTransfer(2, 0, 0, 5, 0)}, waiting), submit(repeat)...)
			}()
			requireResults(t, receiveValue(t, responses), map[bool][]any{
				false: {outbox.ErrUnauthorized, outbox.StatusPending}, true: {outbox.StatusPending, missing},
			}[isUnknown]...)
			expiries, err := f.ReadExpiries(0, 10)
			require.NoError(t, err)
			require.Empty(t, expiries, "the expiry is not durable")
			require.NotEqual(t, outbox.StatusExpired, f.lookUpOperation(transfer)[0].Status)

			close(released)
			if isUnknown {
				requireResults(t, f.waitForResults(results), missing)
				return
			}
			requireResults(t, f.waitForResults(results), outbox.StatusExpired)
			expiries, err = f.ReadExpiries(0, 10)
			require.NoError(t, err)
			require.Len(t, expiries, 1)
		})
	}
}
