package api_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// readRemovalExpiries removes a member whose two nodes have the pending transfers with the digits of pendingNumbers as their IDs.
// It returns those digits for a stream that reads one event at each of nodeIndexes.
func readRemovalExpiries(t *testing.T, pendingNumbers [2]string, nodeIndexes ...int) (numbers string) {
	testLedger := apitest.NewLedgerWithSecondaryFrom(t, time.Now(), protocoltest.NewFixture(5, 5, 5))
	const idPrefix = "00000000-0000-4000-8000-00000000000"
	for index, node := range testLedger.Nodes {
		for _, number := range pendingNumbers[index] {
			row := newRowRequest("1")
			row.ID = idPrefix + string(number)
			must(node.Client.SubmitTransfer(t.Context(), row, client.Options{}))
		}
	}
	change := &governance.Change{Remove: []string{"member-000"}}
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := range protocol.MemberIndex(4) {
			testLedger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member+1, uuid.New(), 0))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var cursor string
	for _, nodeIndex := range nodeIndexes {
		for event, err := range testLedger.Nodes[nodeIndex].Client.StreamEvents(ctx, client.EventQuery{Cursor: cursor}) {
			require.NoError(t, err)
			require.Equal(t, client.EventExpiry, event.Event)
			numbers, cursor = numbers+strings.TrimPrefix(event.ID, idPrefix), event.Cursor
			break
		}
	}
	return numbers
}

func TestStreamOfARemovedMemberResumesAtEachOfItsNodes(t *testing.T) {
	t.Parallel()
	require.Equal(t, "142536", readRemovalExpiries(t, [2]string{"123", "456"}, 0, 1, 0, 1, 0, 1), "distinct IDs")
	require.Equal(t, "1234", readRemovalExpiries(t, [2]string{"1234", "1234"}, 0, 1, 0, 1), "equal IDs")
	require.Equal(t, "132", readRemovalExpiries(t, [2]string{"13", "23"}, 0, 0, 1), "an equal ID at the same index")
}

func TestKnownIssueExpiryOfAnIDAtTwoRemovedNodesIsRepeated(t *testing.T) {
	t.Parallel()
	testtier.RequireKnownIssue(t, "expiry-at-two-removed-nodes-repeats", readRemovalExpiries(t, [2]string{"12", "23"}, 0, 0, 1) == "122")
}

func TestAnotherMembersNodeKeepsTheExpiryTagsOfACursor(t *testing.T) {
	t.Parallel()
	testLedger := apitest.NewLedger(t, 2)
	testLedger.CommitOperations(protocoltest.NewTransfer(1, 0, 1, 5, 0))
	const tags = "-971323252755030693"
	for event, err := range testLedger.Nodes[1].Client.StreamEvents(t.Context(), client.EventQuery{Cursor: "0" + tags, Member: "member-000"}) {
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(event.Cursor, "1"+tags+"-"), event.Cursor)
		break
	}
}
