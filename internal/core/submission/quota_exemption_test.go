package submission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func (h *harness) newExemptOperation(kind protocol.OperationKind) protocol.Operation {
	base := h.newTransfer(routingMember, 0)
	operation := protocol.Operation{Kind: kind, Member: routingMember, Creditor: routingMember, Payload: []byte(`{"type":"revoke_payment_key"}`)}
	if kind.IsDecision() {
		transfer := protocoltest.NewTransfer(1, 6, routingMember, 1, 1)
		operation = protocoltest.NewLinked(2, kind, protocol.NewOriginal(&transfer, 0), nil)
	}
	operation.ID, operation.ExpiresAtMs = base.ID, base.ExpiresAtMs
	return operation
}

func TestEmptyQuotaHoldsBackOnlyPayments(t *testing.T) {
	const transferCount = 3000
	h := newHarness()
	for _, queue := range h.queues {
		queue.quotas.chargeBytes(h.now, routingMember, 2*quotaBurstBytes)
	}
	for round := 1; round <= 3; round++ { // In the first, the router has no notice yet, and mixes them with payments.
		h.submitTransfers(1, 400)
		for _, kind := range []protocol.OperationKind{protocol.KindAcceptance, protocol.KindTokenRevocation} {
			h.router.AddOperation(new(h.newExemptOperation(kind)))
		}
		h.submitTransfers(transferCount-1, 400)
		h.router.AddRows([]protocol.Operation{h.newExemptOperation(protocol.KindRefusal)}, nil)
		h.router.AddBatch(signBatch(t, h.network, protocoltest.GetSigner(routingMember, "administration"), h.newExemptOperation(protocol.KindGovernance)))
		h.runFor(9 * time.Second)
		require.Equal(t, 4*round, len(h.latencies), "round %d", round)
		require.Equal(t, transferCount*round, len(h.submitTimes))
	}
	require.LessOrEqual(t, h.includedCount, 2*len(h.latencies))
	require.Less(t, slices.Max(h.latencies[4:]), 2*time.Second)
}

func TestExemptBucketsAreBoundedAndSeparate(t *testing.T) {
	f, transfer := newQuotaQueueFixture(t), protocoltest.NewTransfer(1, 6, 5, 1, 1)
	f.quotas.chargeBytes(f.network.GetSlotTime(100), 5, 2*quotaBurstBytes)
	acceptance := protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(&transfer, 0), nil)
	signer := protocoltest.GetSigner(5, "payment")
	require.True(t, f.offerBatch(5, signBatch(t, f.network, signer, acceptance, protocoltest.NewTransfer(3, 5, 6, 1, 1))).IsRefused)
	decisions := signBatch(t, f.network, signer, slices.Repeat([]protocol.Operation{acceptance}, 1000)...)
	for range exemptBurstBytes / len(decisions.Encoded) {
		require.False(t, f.offerBatch(5, decisions).IsRefused)
	}
	require.True(t, f.offerBatch(5, decisions).IsRefused)
	action := protocol.Operation{Kind: protocol.KindGovernance, Member: 5, Payload: make([]byte, 100)}
	require.False(t, f.offerBatch(5, signBatch(t, f.network, protocoltest.GetSigner(5, "administration"), action)).IsRefused)
}
