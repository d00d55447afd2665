package promisecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func countViolations(r *record, check func(*checker)) int {
	return newChecker(r).runCheck(promise{check: check}).ViolationCount
}

// requireNarrowExemption requires no violation of check in newRecord, and one after each of faults.
func requireNarrowExemption(t *testing.T, check func(*checker), newRecord func() *record, faults map[string]func(*record)) {
	t.Helper()
	require.Zero(t, countViolations(newRecord(), check))
	requireViolations(t, promise{name: t.Name(), check: check}, newRecord, faults)
}

func getLastResponse(r *record) *response { return &r.responses[len(r.responses)-1] }

func TestTentativeRetryMayFollowOnlyItsTentativeRejection(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkTentativeStates, func() *record {
		r := newCorrectRecord()
		first, retry := r.streams[0].events[0], r.streams[0].events[0]
		first.reason, first.position, retry.position, retry.predecessor = "AM04", 1, 2, 2
		r.streams[0].events, r.ledger[1].isVersion2 = []event{first, retry}, true
		return r
	}, map[string]func(*record){
		"no predecessor":        func(r *record) { r.streams[0].events[1].predecessor = 0 },
		"another reason":        func(r *record) { r.streams[0].events[0].reason = "AC01" },
		"tentative payment":     func(r *record) { r.streams[0].events[0].reason = "" },
		"protocol version 1":    func(r *record) { r.ledger[1].isVersion2 = false },
		"final payment":         func(r *record) { r.ledger[1].reason = "" },
		"another final ID":      func(r *record) { r.ledger[1].id[1]++ },
		"rejection never final": func(r *record) { r.ledger = r.ledger[:1] },
	})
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
	requireNarrowExemption(t, (*checker).checkIDs, func() *record {
		r := newCorrectRecord()
		repeat := appendRepeat(r, paidResponse)
		repeat.state, repeat.problem = state{}, &client.Problem{Code: client.CodeSyncing, IsRetryable: true, Detail: "the node is syncing: catching up from epoch 11 to epoch 18"}
		r.checkpoints[0].Epoch = 18
		return r
	}, map[string]func(*record){
		"not retryable": func(r *record) { getLastResponse(r).problem.IsRetryable = false },
		"another code":  func(r *record) { getLastResponse(r).problem.Code = client.CodeStalled },
		"another cause": func(r *record) {
			getLastResponse(r).problem.Detail = "catching up: 9s behind the latest known checkpoint"
		},
		"equal epochs":          func(r *record) { getLastResponse(r).problem.Detail = "catching up from epoch 18 to epoch 18" },
		"epoch never reported":  func(r *record) { r.checkpoints[0].Epoch = 17 },
		"epoch reached earlier": func(r *record) { r.checkpoints[0].origin = newOrigin(0, 9) },
	})
}

func TestRetryMayBeRefusedOnlyUntilItIsPaid(t *testing.T) {
	for index, expected := range map[int]int{rejectedResponse: 0, paidResponse: 1} {
		r := newCorrectRecord()
		repeat := appendRepeat(r, index)
		repeat.isRetry = true
		replaceWithProblem(repeat, client.CodeStalled)
		require.Equal(t, expected, countViolations(r, (*checker).checkIDs), "response %d", index)
	}
}

func TestAbsenceMayFollowOnlyAMarkerThatWasBuiltInVersion1(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkFreshness, func() *record {
		r := newCorrectRecord()
		absent := &r.responses[absentResponse]
		absent.request, absent.problem.Checkpoint.LedgerSize = r.responses[expiredResponse].request, markerPosition+1
		r.ledger[1].isVersion2, r.ledger[markerPosition].isVersion2 = true, true
		return r
	}, map[string]func(*record){
		"marker with its attempt": func(r *record) { r.ledger[markerPosition].hasAttemptCopy = true },
		"late marker":             func(r *record) { r.ledger[markerPosition].expiresAtMs = getTime(14).UnixMilli() },
		"no activation":           func(r *record) { r.ledger[0].isVersion2 = true },
	})
}

func TestAttemptCopyIsReadFromTheEncodingOfAMarker(t *testing.T) {
	attempt := protocoltest.NewTransfer(1, 0, 1, 60, 0)
	for _, isVersion2 := range []bool{false, true} {
		marker := attempt.BuildExpiryMarker(0, isVersion2)
		source := client.Entry{Operation: client.Operation{Type: kindExpiryMarker, ID: marker.ID.String()}, Encoded: marker.AppendTo(nil)}
		require.Equal(t, isVersion2, convertEntry(&source).hasAttemptCopy)
	}
}

func TestCanceledAttemptMustBeReportedByItsNode(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkAcknowledgements, func() *record {
		r := newCorrectRecord()
		canceled := appendRepeat(r, expiredResponse)
		canceled.origin, canceled.state.status, canceled.state.expiresAtMs = newOrigin(1, 4), client.StatusPending, getTime(300).UnixMilli()
		appendRepeat(r, expiredResponse).origin = newOrigin(1, 10)
		r.ledger[markerPosition].isVersion2 = true
		return r
	}, map[string]func(*record){
		"never reported":      func(r *record) { r.responses = r.responses[:len(r.responses)-1] },
		"still pending":       func(r *record) { getLastResponse(r).state.status = client.StatusPending },
		"another node":        func(r *record) { getLastResponse(r).node = 0 },
		"reported before":     func(r *record) { getLastResponse(r).origin = newOrigin(1, 3) },
		"protocol version 1":  func(r *record) { r.ledger[markerPosition].isVersion2 = false },
		"follows that marker": func(r *record) { r.responses[len(r.responses)-2].state.predecessor = markerPosition + 1 },
	})
}

// newSupersededExpiryRecord returns a record whose expired transfer is paid by a later attempt. Node 1 sends the
// event of that payment, and no node that of the expiry.
func newSupersededExpiryRecord() *record {
	r := newCorrectRecord()
	payment := &r.streams[0].events[4]
	payment.origin, payment.kind, payment.status, payment.expiresAtMs = newOrigin(1, 8), client.EventDebit, client.StatusFinal, getTime(300).UnixMilli()
	return r
}

func TestExpiryEventMayBeOmittedOnlyAfterItsPaymentAtAnotherNode(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkExpiryEvents, newSupersededExpiryRecord, map[string]func(*record){
		"payment at the same node": func(r *record) { r.streams[0].events[4].node = 0 },
		"rejection":                func(r *record) { r.streams[0].events[4].kind = client.EventRejection },
		"same attempt":             func(r *record) { r.streams[0].events[4].expiresAtMs = getTime(5).UnixMilli() },
		"no payment event":         func(r *record) { deleteEvent(r, 0, 4) },
		"marker with its attempt": func(r *record) {
			r.ledger[markerPosition].isVersion2, r.ledger[markerPosition].hasAttemptCopy = true, true
		},
		"expiry after the payment": func(r *record) {
			r.streams[0].events = append(r.streams[0].events, event{newOrigin(0, 9), client.EventExpiry, r.responses[expiredResponse].state})
		},
	})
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
