package audit

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The log holds neither the references nor the anchors on which these outcomes depend.
func TestReplayReproducesCutoffsOutdatedUpdatesAndSettleBy(t *testing.T) {
	const member, name = 4, "member-004"
	h := &history{t: t, fixture: protocoltest.NewFixture(5, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	startSlot := h.chain.CommitBlock(100_000).Checkpoint.Slot
	commitBatch := func(expected protocol.Outcome, batch *protocol.Batch) {
		t.Helper()
		diff := h.chain.CommitBlock(1, batch)
		h.addDiff(diff)
		require.Equal(t, []protocol.Outcome{expected}, diff.Outcomes)
	}
	signUpdate := func(id byte, address string) *protocol.Batch {
		action := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: address}}
		return h.chain.SignBatch(action.BuildOperation(member, protocol.OperationID{id}, 0))
	}
	policy := protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600}
	commitBatch(protocol.OutcomeApplied, h.chain.SignBatch(protocoltest.NewPolicy(1, 0, policy)))
	reserved := protocoltest.NewTransfer(1, member, 0, 5, 0)
	reserved.SetSettleByMs(h.chain.Network.GetSlotTimeMs(startSlot + 100))
	commitBatch(protocol.OutcomeReserved, h.chain.SignBatch(reserved))

	// Its ID is dated after its expiry, so the ID limits the reference.
	dated, expiresAtMs := protocoltest.NewTransfer(2, member, 1, 5, 0), h.chain.Network.GetSlotTimeMs(startSlot+50)
	dated.ID, dated.ExpiresAtMs = protocol.NewDatedID(), expiresAtMs
	copy(dated.ID[:6], binary.BigEndian.AppendUint64(nil, uint64(expiresAtMs+60_000))[2:])
	stolen, stranded := h.chain.SignBatch(dated), signUpdate(1, "127.0.0.1:100")
	commitBatch(protocol.OutcomeApplied, signUpdate(2, "127.0.0.1:101"))
	commitBatch(protocol.OutcomeInvalidOperation, stranded)
	for index, change := range []governance.Change{{Suspend: []string{name}}, {Reinstate: []string{name}}} {
		for voter := range protocol.MemberIndex(4 - index) {
			action := governance.Action{Type: governance.ActionPropose, Change: &change}
			commitBatch(protocol.OutcomeApplied, h.chain.SignBatch(action.BuildOperation(voter, protocol.OperationID{byte(1 + index)}, 0)))
		}
	}
	commitBatch(protocol.OutcomeCutOff, stolen)
	// The earliest reference that its expiry allows precedes the cutoff.
	row := protocoltest.NewTransfer(3, member, 1, 5, 0)
	row.ExpiresAtMs = expiresAtMs
	row.SetFingerprint(protocol.Fingerprint{KeyGeneration: 1, CheckedSlot: startSlot})
	commitBatch(protocol.OutcomeOutdatedFingerprint, h.chain.SignBatch(row))
	diff := h.chain.CommitBlock(100)
	h.addDiff(diff)
	require.Len(t, diff.Timeouts, 1)
	_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, []byte("none")))
	require.ErrorContains(t, err, "decode receipt") // The replay passed.
}
