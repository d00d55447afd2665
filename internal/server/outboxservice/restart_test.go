package outboxservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// listSentOperations returns the operations that the node sends within a second.
func (f *fixture) listSentOperations() (operations []protocol.Operation) {
	time.Sleep(time.Second)
	for len(f.sent) > 0 {
		operations = append(operations, (<-f.sent).Operations...)
	}
	return operations
}

// replayLedger restarts own with its outbox and an empty ledger. It must send nothing until it has replayed every commit and is ready.
func (c *cluster) replayLedger(own *fixture) {
	image := own.captureImage()
	image.head, image.entries = c.genesis, nil
	own.restoreImage(image)
	c.inTransit = nil
	require.Empty(c.t, own.listSentOperations())
	c.deliverDiffs(own)
	require.Empty(c.t, own.listSentOperations())
	own.isSyncing.Store(false)
}

func TestRowsKeepTheirOrderWhenTheLedgerIsOlderThanTheOutbox(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		c.commitBlock(nil)
		rows := own.newOrderedRows(2)
		rows[0].ExpiresAtMs += clusterBlockMs // Genesis is too old a reference for it.
		requireResults(t, own.submitOperations(rows...), outbox.StatusPending, outbox.StatusPending)
		c.replayLedger(own)
		c.commitInReverse(8)
		for index := range rows {
			require.EqualValues(t, index, c.ledger.entries[rows[index].GetKey()].Position)
		}
		own.requireEmpty()
	})
}

func TestReplayedCutoffDoesNotDropALaterTransfer(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *cluster, own *fixture) {
		// The cutoff is set by hand, because the fixture follows no change of keys.
		revocation := governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(0, protocol.OperationID{1}, 0)
		cutoff := c.chain.CommitOperations(revocation)
		diff := own.buildDiff(cutoff.Checkpoint.Slot)
		diff.Governance = cutoff.Governance
		c.diffs = []*ledger.Diff{diff}
		c.deliverDiffs(own)
		transfer := newTransfer(1, 5, own.getExpiryMs(9999))
		requireResults(t, own.submitOperations(transfer), outbox.StatusPending)
		c.replayLedger(own)
		sent := own.listSentOperations()
		require.NotEmpty(t, sent)
		require.Equal(t, protocol.KindTransfer, sent[0].Kind)
	})
}

func TestPaidAttemptIsNotSentBeforeTheTrustedEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		requireResults(t, f.submitOperations(newTransfer(1, 5, 0)), outbox.StatusPending)
		f.commitBatches(1, receiveValue(t, f.sent))
		network := f.config.Network
		trusted := network.Configuration
		trusted.Number = 1
		network.SetProvenEpochs(&protocol.ProvenEpochs{Last: protocol.NewEpoch(network.GenesisHash, &trusted)})
		f.restartAfterPowerLoss()
		require.Empty(t, f.listSentOperations())
	})
}

func TestPaidAttemptIsNotSignedAgainWithAShortDuplicateWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next := protocoltest.GetSeed(0, "rotated payment")
		signer := protocol.NewKeySet(protocoltest.GetSeed(0, "payment"), next)
		f := newFixture(t, func(config *Config) {
			config.PaymentSigner, config.Network.Timing.DuplicateWindowMs = signer, config.Network.Timing.MaxLifetimeMs
		})
		paid, unpaid := newTransfer(1, 5, f.getExpiryMs(9999)), newTransfer(2, 5, f.getExpiryMs(9999))
		requireResults(t, f.submitOperations(paid, unpaid), outbox.StatusPending, outbox.StatusPending)
		receiveValue(t, f.sent)
		f.commitBatches(1, f.signBatch(paid)) // Another node of the member has sent it.
		key := protocoltest.GetSigner(0, "rotated payment").GetPublicKey()
		f.commitPaymentKey(key)
		batch := receiveValue(t, f.sent)
		for batch.Key != key {
			batch = receiveValue(t, f.sent)
		}
		require.Len(t, batch.Operations, 1)
		require.Equal(t, unpaid.ID, batch.Operations[0].ID)
	})
}

func TestRowsFollowAClientSignedOperationAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		funding, row := newTransfer(1, 5, f.getExpiryMs(9999)), newTransfer(2, 5, f.getExpiryMs(9999))
		foreign := protocoltest.NewTransfer(3, 1, 0, 5, f.getExpiryMs(9999))
		requireResults(t, append(f.submitSigned(funding), f.submitSigned(foreign)...), outbox.StatusPending, outbox.StatusPending)
		requireResults(t, f.Submit(t.Context(), []protocol.Operation{row}, outbox.SubmitOptions{After: funding.ID}), outbox.StatusPending)
		f.restartAfterPowerLoss()
		isRow := func(operation protocol.Operation) bool { return operation.ID == row.ID }
		require.False(t, slices.ContainsFunc(f.listSentOperations(), isRow))
		f.commitBatches(1, f.signBatch(funding))
		require.True(t, slices.ContainsFunc(f.listSentOperations(), isRow), "another member's batch holds no row back")
	})
}

func newAcceptance(number uint64) protocol.Operation {
	incoming := protocoltest.NewTransfer(number, 1, 0, 5, 0)
	return protocoltest.NewLinked(number, protocol.KindAcceptance, protocol.NewOriginal(&incoming, 0), nil)
}

// requireUnorderedDecision requires a batch that starts with an acceptance and has no sequence.
func (f *fixture) requireUnorderedDecision() {
	for deadline := time.Now().Add(testTimeout); ; requireBeforeDeadline(f.t, deadline) {
		batch := receiveValue(f.t, f.sent)
		if _, hasSequence := batch.GetSequence(); !hasSequence && batch.Operations[0].Kind == protocol.KindAcceptance {
			return
		}
	}
}

func TestDecisionsJoinNoSharedSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		rows := f.newOrderedRows(4)
		f.submitOperations(rows[:2]...)
		f.submitOperations(rows[2], rows[0], rows[3])
		f.submitOperations(newAcceptance(10), newAcceptance(11))
		f.requireUnorderedDecision()
	})
}

func TestRestoredDecisionsOvertakePaymentsThatAreOverTheByteQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.submitOperations(f.newOrderedRows(40)...)
		f.submitOperations(newAcceptance(100), newAcceptance(101))
		f.restartAfterPowerLoss()
		var notices []submission.QuotaNotice
		for producer := range protocol.MemberIndex(4) {
			notices = append(notices, submission.QuotaNotice{Producer: producer, QuotaMessage: submission.QuotaMessage{Delay: time.Minute}})
		}
		f.HandleConditions(submission.Conditions{}, notices)
		synctest.Wait()
		f.commitBatches(1)
		f.requireUnorderedDecision()
	})
}
