package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The log does not hold the reference for which the ledger rejects a deciding vote.
func TestReplayReproducesAVoteWithAnOutdatedReference(t *testing.T) {
	for name, lifetimeMs := range map[string]int64{"maximum lifetime": protocol.GetDefaultTiming().MaxLifetimeMs, "short lifetime": 60_050} {
		t.Run(name, func(t *testing.T) {
			h := &history{t: t, fixture: protocoltest.NewVersion3Fixture(4, 4, 4)}
			h.chain = chaintest.NewChain(t, h.fixture)
			h.chain.CommitBlock(100_000)
			signVote := func(member protocol.MemberIndex, id byte, movedMember string) *protocol.Batch {
				change := &governance.Change{Updates: []governance.MemberUpdate{{Member: movedMember, Update: governance.Update{Address: "127.0.0.1:100"}}}}
				expiresAtMs := h.chain.Network.GetSlotTimeMs(h.chain.State.GetHead().Checkpoint.Slot) + lifetimeMs
				return h.chain.SignBatch(governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, protocol.OperationID{id}, expiresAtMs))
			}
			commitVotes := func(expected protocol.Outcome, batches ...*protocol.Batch) {
				diff := h.chain.CommitBlock(1, batches...)
				h.addDiff(diff)
				require.Equal(t, expected, diff.Outcomes[len(diff.Outcomes)-1])
			}
			commitVotes(protocol.OutcomeApplied, signVote(0, 1, "member-002"), signVote(1, 1, "member-002"), signVote(0, 2, "member-003"), signVote(1, 2, "member-003"))
			concurrentVote := signVote(3, 2, "member-003")
			commitVotes(protocol.OutcomeApplied, signVote(2, 1, "member-002"))
			commitVotes(protocol.OutcomeInvalidOperation, concurrentVote)
			commitVotes(protocol.OutcomeApplied, signVote(3, 3, "member-003"))
			require.EqualValues(t, 2, h.chain.State.GetHead().Configuration.Number)
			_, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, []byte("none")))
			require.ErrorContains(t, err, "decode receipt") // The replay passed.
		})
	}
}
