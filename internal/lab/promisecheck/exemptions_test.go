package promisecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

func countViolations(r *record, check func(*checker)) int {
	return newChecker(r).runCheck(promise{check: check}).ViolationCount
}

func TestTentativeRetryMayFollowOnlyItsTentativeRejection(t *testing.T) {
	for _, test := range []struct {
		reason      string
		predecessor int64
		expected    int
	}{{"AM04", 1, 0}, {"AM04", 0, 1}, {"AC01", 1, 1}, {"", 1, 1}} {
		r := newCorrectRecord()
		first, retry := r.streams[0].events[0], r.streams[0].events[0]
		first.reason, retry.position, retry.predecessor = test.reason, 1, test.predecessor
		r.streams[0].events = []event{first, retry}
		require.Equal(t, test.expected, countViolations(r, (*checker).checkTentativeStates), "%+v", test)
	}
}

func TestRetryWithEqualContentNeverConflicts(t *testing.T) {
	r := newCorrectRecord()
	appendRepeat(r, rejectedResponse).isRetry = true
	conflict := appendRepeat(r, rejectedResponse)
	conflict.node, conflict.isRetry = 3, true
	replaceWithProblem(conflict, client.CodeIDConflict)
	require.Equal(t, 1, countViolations(r, (*checker).checkIDs))
}

func TestFinalRepeatMayBeRefusedOnlyBeforeAProvenEpoch(t *testing.T) {
	const detail = "the node is syncing: catching up from epoch 11 to epoch 18"
	for name, test := range map[string]struct {
		problem  client.Problem
		expected int
	}{
		"before a proven epoch": {client.Problem{Code: client.CodeSyncing, IsRetryable: true, Detail: detail}, 0},
		"not retryable":         {client.Problem{Code: client.CodeSyncing, Detail: detail}, 1},
		"another code":          {client.Problem{Code: client.CodeStalled, IsRetryable: true, Detail: detail}, 1},
		"another cause":         {client.Problem{Code: client.CodeSyncing, IsRetryable: true, Detail: "catching up: 9s behind the latest known checkpoint"}, 1},
	} {
		r := newCorrectRecord()
		repeat := appendRepeat(r, paidResponse)
		repeat.state, repeat.problem = state{}, &test.problem
		require.Equal(t, test.expected, countViolations(r, (*checker).checkIDs), name)
	}
}

func TestMemoMayBeMissingOnlyForAKeyAfterItsRevocation(t *testing.T) {
	for name, test := range map[string]struct {
		revocation     labnet.Fault
		hasRetiringKey bool
		expected       int
	}{
		"revoked key":      {labnet.Fault{AtSeconds: 1, Members: []int{0}}, true, 0},
		"current key":      {labnet.Fault{AtSeconds: 1, Members: []int{0}}, false, 1},
		"later revocation": {labnet.Fault{AtSeconds: 9, Members: []int{0}}, true, 1},
		"another member":   {labnet.Fault{AtSeconds: 1, Members: []int{1}}, true, 1},
	} {
		r := newCorrectRecord()
		test.revocation.Action = labnet.ActionRevoke
		r.faults = []labnet.Fault{test.revocation}
		r.responses[paidResponse].hasRetiringKey, r.responses[paidResponse].state.memoChecksum = test.hasRetiringKey, 0
		require.Equal(t, test.expected, countViolations(r, (*checker).checkMemos), name)
	}
}
