package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// requireSignedStatus sends operation under its member's key to node 0, and waits for its terminal status.
func (c *testCluster) requireSignedStatus(expected client.Status, keyPurpose string, operation protocol.Operation) {
	c.t.Helper()
	batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(operation.Member, keyPurpose), c.getFinalReference(), []protocol.Operation{operation})
	requireNoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	results, err := c.nodes[0].SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{Wait: true})
	requireNoError(c.t, err)
	if actual := results[0]; actual.Error != nil || actual.Status != expected {
		c.t.Fatalf("expected the status %s, actual %+v and error %v", expected, actual.Operation, actual.Error)
	}
}

func newTransferRequest(id string) client.TransferRequest {
	return client.TransferRequest{ID: id, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1.00", Currency: "USD"}
}

// stopFinality stops two signers until the returned function is called.
func (c *testCluster) stopFinality() (resumeFinality func()) {
	members := []protocol.MemberIndex{2, 3}
	for _, member := range members {
		c.nodes[member].stopNode()
	}
	return func() {
		for _, member := range members {
			c.nodes[member] = c.startNode(member, c.nodes[member].config)
		}
	}
}

func TestMemberRemovedWhileItsNodeIsDownLearnsItsOutcomes(t *testing.T) {
	testtier.RequireFull(t)
	c, expiresAtMs := startCluster(t, nil), time.Now().Add(time.Minute).UnixMilli()
	removed, paid := c.nodes[testPlainMember], protocoltest.NewTransfer(1, testPlainMember, 1, 100, expiresAtMs)
	resumeFinality := c.stopFinality()
	_, err := removed.SubmitTransfer(t.Context(), newTransferRequest(paid.ID.String()), client.Options{})
	requireNoError(t, err)
	removed.stopNode()
	c.nodes = c.nodes[:testPlainMember]
	resumeFinality()
	c.waitUntilReady()
	c.requireSignedStatus(client.StatusFinal, "payment", paid)
	for member := range protocol.MemberIndex(testSignerCount) {
		action := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Remove: []string{removed.config.Member}}}
		c.requireSignedStatus(client.StatusFinal, "administration", protocol.Operation{Kind: protocol.KindGovernance, Member: member, ID: uuid.New(), Payload: action.Encode(), ExpiresAtMs: expiresAtMs})
	}
	c.requireSignedStatus(client.StatusFinal, "payment", protocoltest.NewTransfer(2, 0, 1, 100, expiresAtMs))

	removed = c.startNode(testPlainMember, removed.config)
	c.nodes = []*testNode{removed}
	c.waitForStatus("the ledger up to the removal, and no peer", func(status client.StatusReport) bool {
		return status.Checkpoint.Epoch == 1 && status.Checkpoint.LedgerSize == 1+testSignerCount && status.Peers.ConnectedCount == 0
	})
	actual, err := removed.GetTransfer(t.Context(), removed.config.Member, paid.ID.String(), client.Options{})
	if err != nil || actual.Status != client.StatusFinal {
		t.Errorf("expected the status final, actual %q and error %v", actual.Status, err)
	}
}

func TestAttemptThatExpiredAtAnotherNodeIsNotPaidByARepeat(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	resumeFinality := c.stopFinality()
	// No later block can execute it, and the stopped finality keeps the node from refusing it.
	transfer := protocoltest.NewTransfer(1, testPlainMember, 1, 100, time.Now().UnixMilli())
	batch, err := protocol.SignBatch(c.network.GenesisHash, protocoltest.GetSigner(testPlainMember, "payment"), c.getFinalReference(), []protocol.Operation{transfer})
	requireNoError(t, err)
	_, err = c.nodes[0].SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{})
	requireNoError(t, err)
	resumeFinality()
	c.requireSignedStatus(client.StatusExpired, "payment", transfer)
	c.waitForFinality(0)
	actual, err := c.nodes[testPlainMember].SubmitTransfer(t.Context(), newTransferRequest(transfer.ID.String()), client.Options{Wait: true})
	if err != nil || actual.Status != client.StatusExpired {
		t.Errorf("expected the status expired at the debtor's node, actual %q and error %v", actual.Status, err)
	}
}

func TestTransfersInFlightAtARevocationBecomeFinalInVersion3(t *testing.T) {
	checkTransfersInFlightAtARevocation(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount), client.StatusFinal)
}

func TestTransfersInFlightAtARevocationAreRejected(t *testing.T) {
	checkTransfersInFlightAtARevocation(t, protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount), client.StatusRejected)
}

// newBatchFilter returns a Hooks.WrapSend that drops every batch with the operation id until isReleased is set.
func newBatchFilter(id protocol.OperationID, isReleased *atomic.Bool) func(func(protocol.Envelope)) func(protocol.Envelope) {
	hasOperation := func(batch *protocol.Batch) bool {
		return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool { return operation.ID == id })
	}
	return func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			if message, hasBatches := envelope.Message.(*submission.BatchMessage); hasBatches && !isReleased.Load() {
				batches := slices.DeleteFunc(slices.Clone(message.Batches), hasOperation)
				if len(batches) == 0 {
					return
				}
				envelope.Message = &submission.BatchMessage{Slot: message.Slot, Batches: batches}
			}
			send(envelope)
		}
	}
}

// checkTransfersInFlightAtARevocation requires inFlightStatus for each transfer that has no entry when the payment key is revoked.
func checkTransfersInFlightAtARevocation(t *testing.T, fixture *protocoltest.Fixture, inFlightStatus client.Status) {
	testtier.RequireFull(t)
	rotatedSeed := [32]byte{7}
	// One transfer reaches no producer until the revocation, because a slow sender may have no other in flight then.
	withheldID := uuid.New()
	var isReleased atomic.Bool
	c := startFixtureCluster(t, fixture, func(_ protocol.MemberIndex, config *Config) {
		config.Keys.Rotated.Payment, config.Hooks.WrapSend = [][32]byte{rotatedSeed}, newBatchFilter(withheldID, &isReleased)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	newAction := func(action governance.Action) protocol.Operation {
		return protocol.Operation{Kind: protocol.KindGovernance, ID: uuid.New(), Payload: action.Encode(), ExpiresAtMs: time.Now().Add(time.Minute).UnixMilli()}
	}
	acknowledged := []client.TransferRequest{newTransferRequest(withheldID.String())}
	_, err := c.nodes[0].SubmitTransfer(ctx, acknowledged[0], client.Options{})
	requireNoError(t, err)
	var load sync.WaitGroup
	load.Go(func() {
		for {
			request := newTransferRequest(uuid.NewString())
			if _, err := c.nodes[0].SubmitTransfer(ctx, request, client.Options{}); err != nil {
				return
			}
			acknowledged = append(acknowledged, request)
		}
	})
	c.requireSignedStatus(client.StatusFinal, "administration", newAction(governance.Action{Type: governance.ActionRevokePaymentKey}))
	load.Wait()
	isReleased.Store(true)
	withheld, err := c.nodes[0].SubmitTransfer(ctx, acknowledged[0], client.Options{})
	if err != nil || withheld.Status.IsTerminal() {
		t.Fatalf("expected a transfer in flight at the revocation, actual status %q and error %v", withheld.Status, err)
	}
	revoked, err := c.nodes[0].GetGovernance(ctx)
	requireNoError(t, err)
	update := &governance.Update{PaymentKey: protocol.NewSigner(rotatedSeed).GetPublicKey()}
	update.AddProofs(c.network.GenesisHash, "member-000", protocol.NewSigner(rotatedSeed))
	c.requireSignedStatus(client.StatusFinal, "administration", newAction(governance.Action{Type: governance.ActionUpdate, Update: update}))
	for _, request := range acknowledged {
		actual, err := c.nodes[0].GetTransfer(ctx, "member-000", request.ID, client.Options{Wait: true})
		requireNoError(t, err)
		expected := inFlightStatus
		if *actual.Position < revoked.Checkpoint.LedgerSize {
			expected = client.StatusFinal
		}
		if actual.Status != expected {
			t.Fatalf("transfer %s: expected the status %s, actual %q", request.ID, expected, actual.Status)
		}
	}
}
