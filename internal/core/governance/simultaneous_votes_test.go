package governance_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const cooperativeMemberCount = 400

func newCooperativeHarness(t *testing.T) *harness {
	genesis := protocoltest.NewVersion2Fixture(cooperativeMemberCount, 50, 100).Genesis
	genesis.Configuration.ProtocolVersion = protocol.Version3
	network := protocol.NewNetwork(genesis)
	return &harness{t: t, network: network, configuration: &network.Configuration, countsPositions: true}
}

func newAdmission(candidateCount int) *governance.Change {
	change := &governance.Change{}
	for index := range protocol.MemberIndex(candidateCount) {
		change.Admit = append(change.Admit, protocoltest.NewMember(cooperativeMemberCount+index))
	}
	return change
}

// voteInOneBlock applies the votes of members until change is enacted, and returns the members that were rate-limited.
func (h *harness) voteInOneBlock(change *governance.Change, members []protocol.MemberIndex) (limited []protocol.MemberIndex) {
	payload := newAction(governance.ActionVote, change).Encode()
	h.runBlock(func(session *governance.Session) {
		for _, member := range members {
			if err := session.ApplyAction(member, h.takePosition(), payload); errors.Is(err, governance.ErrRateLimited) {
				limited = append(limited, member)
			} else if err != nil {
				require.ErrorContains(h.t, err, "is not open")
			}
		}
	})
	return limited
}

// proposeToCooperative opens a proposal of member 0, and returns the other members.
func (h *harness) proposeToCooperative(change *governance.Change) (voters []protocol.MemberIndex) {
	h.applyActions(governance.ActionPropose, change, 0)
	for member := range protocol.MemberIndex(cooperativeMemberCount - 1) {
		voters = append(voters, member+1)
	}
	return voters
}

func TestSimultaneousVotesOfAllMembersAreWithinThePayloadLimits(t *testing.T) {
	for _, candidateCount := range []int{1, 30} { // The second is just below a member's reserved payload bytes.
		h, change := newCooperativeHarness(t), newAdmission(candidateCount)
		require.Empty(t, h.voteInOneBlock(change, h.proposeToCooperative(change)), "rate-limited votes for %d candidates", candidateCount)
		h.assertEpoch(1)
	}
}

func TestRateLimitedVotesForALargeChangeCanBeRepeated(t *testing.T) {
	const retryIntervalMs, maxRoundCount = 10_000, 14
	h, change := newCooperativeHarness(t), newAdmission(100)
	limited := h.voteInOneBlock(change, h.proposeToCooperative(change))
	require.NotEmpty(t, limited)
	for roundCount := 1; h.configuration.Number == 0; roundCount++ {
		require.Less(t, roundCount, maxRoundCount)
		h.timeMs += retryIntervalMs
		limited = h.voteInOneBlock(change, limited)
	}
}
