package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestRemovedMemberLearnsThatItsReservationCannotBePaid(t *testing.T) {
	for version, newFixture := range map[int]func(int, int, int) *protocoltest.Fixture{
		3: protocoltest.NewVersion3Fixture, 4: protocoltest.NewVersion4Fixture, 5: protocoltest.NewVersion5Fixture,
	} {
		for _, removedMember := range []protocol.MemberIndex{debtorMember, creditorMember} {
			t.Run(fmt.Sprintf("version %d, member %d", version, removedMember), func(t *testing.T) {
				s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, newFixture(5, 5, 5)))
				s.requireAcceptance()
				transfer, removed := newScenarioTransfer(1, 500), s.Nodes[removedMember]
				reserved := s.commitOperation(transfer)
				s.enactChange(&governance.Change{Remove: []string{removed.Member}}, governance.ActionPropose, governance.ActionReady)
				detail := s.requireLookup("410 consumed", transfer, removed).problem.Detail

				acceptance := protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(reserved.Operation, reserved.Position), nil)
				isPaid := slices.ContainsFunc(s.CommitOperations(acceptance), func(entry ledger.Entry) bool { return entry.Outcome == protocol.OutcomeApplied })
				require.Equal(t, version == 3 && removedMember == debtorMember, isPaid)
				require.Equal(t, !isPaid, strings.Contains(detail, "will not be paid"), detail)
				require.Equal(t, isPaid, strings.Contains(detail, "do not pay again"), detail)
			})
		}
	}
}

func TestRemovedMemberStatesNoOutcomeOfOtherMembersReservation(t *testing.T) {
	s := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewFixture(5, 5, 5)))
	s.requireAcceptance()
	transfer := newScenarioTransfer(1, 500)
	reserved := s.commitOperation(transfer)
	s.enactChange(&governance.Change{Remove: []string{s.archive.Member}}, governance.ActionPropose, governance.ActionReady)
	require.Contains(t, s.requireLookup("410 consumed", transfer, s.archive).problem.Detail, "do not pay again")
	acceptance := protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(reserved.Operation, reserved.Position), nil)
	require.Equal(t, protocol.OutcomeApplied, s.commitOperation(acceptance).Outcome)
}
