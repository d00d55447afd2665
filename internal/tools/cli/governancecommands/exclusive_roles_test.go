package governancecommands

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

func newRolesState(version uint32) *administration.State {
	current := &protocoltest.NewVersion1Fixture(9, 8, 8).Genesis.Configuration
	current.ProtocolVersion = version
	return &administration.State{Current: current}
}

func prepareChange(t *testing.T, state *administration.State, flags changeFlags) (plain, prepared *governance.Change) {
	plain, err := flags.buildChange(state.Current)
	require.NoError(t, err)
	action, err := governance.DecodeAction(governance.Action{Type: governance.ActionPropose, Change: state.PrepareProposal(plain)}.Encode(), state.Current.ProtocolVersion)
	require.NoError(t, err)
	return plain, action.Change
}

func TestLedgerEnactsOneOfTwoRemovalsOfARoleBeforeVersion3(t *testing.T) {
	removals := []changeFlags{
		{removedSigners: []string{"member-004"}}, {removedProducers: []string{"member-005"}}, {suspended: []string{"member-006"}}, {removed: []string{"member-007"}},
	}
	for _, version := range []uint32{protocol.Version1, protocol.Version2, protocol.Version3} {
		state := newRolesState(version)
		for firstIndex, firstFlags := range removals {
			plain, first := prepareChange(t, state, firstFlags)
			expected, err := plain.Apply(state.Current, protocol.GetDefaultTiming())
			require.NoError(t, err)
			next, err := first.Apply(state.Current, protocol.GetDefaultTiming())
			require.NoError(t, err)
			require.Equal(t, expected, next)
			for secondIndex, secondFlags := range removals {
				_, second := prepareChange(t, state, secondFlags)
				if _, err := second.ApplyUnchecked(next); secondIndex != firstIndex {
					require.Equal(t, version < protocol.Version3, err != nil, "version %d, removals %d and %d: error %v", version, firstIndex, secondIndex, err)
				}
			}
		}
	}
}

func TestProposalListsOtherRolesOnlyIfItIsANewRemoval(t *testing.T) {
	state := newRolesState(protocol.Version2)
	for _, flags := range []changeFlags{{addedSigners: []string{"member-008"}}, {suspended: []string{"member-008"}}} {
		plain, prepared := prepareChange(t, state, flags)
		require.Equal(t, plain.ComputeHash(), prepared.ComputeHash())
	}
	removal := changeFlags{removedSigners: []string{"member-004"}}
	plain, prepared := prepareChange(t, state, removal)
	require.Len(t, prepared.Roles, 8)
	state.Proposals = []client.Proposal{{Hash: prepared.ComputeHash().String(), Change: prepared.Encode()}}
	require.Equal(t, "  New roles of member-004: producer true, signer false\n", formatChangedRoles(state, state.Proposals[0].Hash))

	state.Proposals = []client.Proposal{{Hash: plain.ComputeHash().String()}}
	_, prepared = prepareChange(t, state, removal)
	require.Equal(t, plain.ComputeHash(), prepared.ComputeHash(), "the proposal of an earlier release gets the vote")
}
