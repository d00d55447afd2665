package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReplayAcceptsOnlyOverdueTimeouts(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewVersion2Fixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	policy := protocoltest.NewPolicy(1, 2, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 20})
	h.addDiff(h.chain.CommitOperations(policy, protocoltest.NewTransfer(1, 1, 2, 5, 0), protocoltest.NewTransfer(2, 1, 2, 5, 0)))
	// A stall lets an acceptance apply after its deadline in ledger time.
	acceptance := protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(h.entries[1].Operation, 1), nil)
	h.addDiff(h.chain.CommitBlock(1000, h.chain.SignBatch(acceptance)))
	h.chain.AnchorSlot = 1050
	h.addDiff(h.chain.CommitBlock(100))
	early, repeated := h.entries[4], h.entries[4]
	early.Slot, repeated.Slot = 101, 2000
	for expected, entries := range map[string][]ledger.Entry{
		"decode receipt":      h.entries, // The replay passed.
		"position 4: timeout": {h.entries[0], h.entries[1], h.entries[2], {Slot: 2, Operation: h.entries[3].Operation, Outcome: protocol.OutcomeApplied}, early},
		"position 5: timeout": append(slices.Clone(h.entries), repeated),
	} {
		_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(entries, []byte("none")))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestReplayRequiresTheTimeoutAfterSettleBy(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewFixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	policy, reserved := protocoltest.NewPolicy(1, 2, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 7200}), protocoltest.NewTransfer(1, 1, 2, 5, 0)
	reserved.SetSettleByMs(h.chain.Network.GetSlotTimeMs(500))
	h.addDiff(h.chain.CommitOperations(policy, reserved))
	h.addDiff(h.chain.CommitBlock(1000, h.chain.SignBatch(protocoltest.NewTransfer(2, 1, 3, 5, 0))))
	late, next := h.entries[2], h.entries[3]
	late.Position, late.Slot, next.Position = 3, late.Slot+1, 2
	for expected, entries := range map[string][]ledger.Entry{
		"decode receipt": h.entries, // The replay passed.
		"the reservation at position 1 is past its settle_by": {h.entries[0], h.entries[1], next, late},
	} {
		_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(entries, []byte("none")))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}
