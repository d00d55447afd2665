package promisecheck

import (
	"testing"
	"time"
	"unique"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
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

func TestOutdatedSignatureNeedsAnExpiredBatchUnderAChangedKey(t *testing.T) {
	for name, edit := range map[string]func(r *record, sent, lookup *response){
		"explained":           func(*record, *response, *response) {},
		"unchanged key":       func(r *record, _, _ *response) { r.faults = nil },
		"batch under new key": func(_ *record, sent, _ *response) { sent.hasRetiringKey = false },
		"unexpired batch":     func(_ *record, sent, _ *response) { sent.requestedExpiryMs += 60_000 },
		"other node":          func(_ *record, sent, _ *response) { sent.node = 0 },
		"debtor's node":       func(_ *record, sent, lookup *response) { sent.node, lookup.node = 0, 0 },
	} {
		r := newCorrectRecord()
		r.faults = []labnet.Fault{{Action: labnet.ActionRevoke, AtSeconds: 1, Members: []int{0}}}
		transfer := r.responses[paidResponse].request
		sent, lookup := response{origin: newOrigin(1, 0), request: transfer}, response{origin: newOrigin(1, 9), request: transfer, isLookup: true}
		sent.hasRetiringKey, sent.requestedExpiryMs = true, lookup.sentAt.UnixMilli()
		edit(r, &sent, &lookup)
		r.responses = append(r.responses, sent)
		require.Equal(t, name == "explained", newChecker(r).hasOutdatedBatch(&lookup), name)
	}
}

func TestFinalRepeatMayBeRefusedOnlyInAnUndecodedBulkRequest(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkIDs, func() *record {
		r := newCorrectRecord()
		r.responses[expiredResponse].origin = newOrigin(0, 8) // The node serves this request beside the refusal.
		repeat := appendRepeat(r, paidResponse)
		repeat.path, repeat.state = "/v1/transfers/bulk"+waitQuery, state{}
		repeat.problem = &client.Problem{Code: client.CodeOverloaded, IsRetryable: true, Detail: "the request got no CPU time within 2s"}
		repeat.receivedAt = repeat.sentAt.Add(minCPUWait)
		return r
	}, map[string]func(*record){
		"nothing served": func(r *record) { r.responses[expiredResponse].origin = newOrigin(0, 4) },
		"served later":   func(r *record) { r.responses[expiredResponse].origin = newOrigin(0, 18) },
		"no wait":        func(r *record) { getLastResponse(r).receivedAt = getLastResponse(r).sentAt },
		"not retryable":  func(r *record) { getLastResponse(r).problem.IsRetryable = false },
		"another code":   func(r *record) { getLastResponse(r).problem.Code = client.CodeStalled },
		"another cause":  func(r *record) { getLastResponse(r).problem.Detail = "its member has used up its byte quota" },
		"single request": func(r *record) { getLastResponse(r).path = "/v1/transfers" },
		"signed batch":   func(r *record) { getLastResponse(r).path = "/v1/batches" },
		"executed":       func(r *record) { r.responses[paidResponse] = *getLastResponse(r) },
	})
}

func TestFairShareExcusesARefusedRepeatOnlyBesideRefusedNewWork(t *testing.T) {
	for name, edit := range map[string]func(r *record, other *response){
		"explained":      func(*record, *response) {},
		"other node":     func(_ *record, other *response) { other.node++ },
		"nothing served": func(r *record, _ *response) { r.responses[expiredResponse].node++ },
		"other time":     func(_ *record, other *response) { other.origin = newOrigin(other.node, 20) },
		"same request":   func(r *record, other *response) { other.origin = getLastResponse(r).origin },
		"other refusal":  func(_ *record, other *response) { replaceWithProblem(other, client.CodeStalled) },
		"other repeat":   func(r *record, other *response) { other.request = getLastResponse(r).request },
	} {
		r := newCorrectRecord()
		r.responses[expiredResponse].origin = newOrigin(0, 8) // The node serves this request beside the refusal.
		repeat := appendRepeat(r, paidResponse)
		repeat.path, repeat.state = "/v1/transfers/bulk", state{}
		repeat.problem = &client.Problem{Code: client.CodeOverloaded, IsRetryable: true, Detail: "this member exceeds its fair share"}
		refusal, other := *repeat, *repeat
		other.origin, other.request.id = newOrigin(repeat.node, 11), uuid.New()
		edit(r, &other)
		r.responses = append(r.responses, other)
		require.Equal(t, name == "explained", newChecker(r).isUndecodedBulkRequest(&refusal), name)
	}
}

func TestLackOfFundsMayOmitItsPositionOnlyBeforeTheActivation(t *testing.T) {
	for name, test := range map[string]struct {
		initialVersion   uint32
		activationStatus client.Status
		isExempt         bool
	}{
		"version 4 from the start": {protocol.Version4, client.StatusRejected, false},
		"after the activation":     {protocol.Version3, client.StatusFinal, false},
		"no activation":            {protocol.Version3, client.StatusRejected, true},
	} {
		r := newCorrectRecord()
		activation, unpaid := &r.ledger[0], &r.ledger[1]
		r.initialVersion, activation.status, activation.encoding = test.initialVersion, test.activationStatus, `{"protocol_version":4}`
		unpaid.executedAtMs = activation.executedAtMs + 200
		require.Equal(t, "AM04", unpaid.reason)
		path := "/v1/transfers/member-000/" + unpaid.id.String()
		require.Equal(t, test.isExempt, newChecker(r).findRetriableOutcome(path) != nil, name)
		unpaid.executedAtMs = activation.executedAtMs // The activating chain block still executes version 3.
		require.Equal(t, test.initialVersion == protocol.Version3, newChecker(r).findRetriableOutcome(path) != nil, name)
	}
}

func TestRetentionExcusesOnlyOldEntriesOfOtherMembers(t *testing.T) {
	const debtorNode, creditorNode, otherNode = 0, 1, 2
	newRecord := func() *record {
		r := newCorrectRecord()
		r.retention = time.Minute
		problem := &client.Problem{Code: client.CodeHistoryPruned, Position: new(uint64(0))}
		r.responses = append(r.responses, response{origin: newOrigin(otherNode, 62), request: r.ledger[0].content, isLookup: true, problem: problem})
		r.problems[0].Problem, r.problems[0].origin = client.Problem{Code: client.CodeHistoryPruned}, newOrigin(debtorNode, 62)
		r.problems[0].path = "/v1/ledger?from=1&limit=50"
		return r
	}
	requireNarrowExemption(t, (*checker).checkHistories, newRecord, map[string]func(*record){
		"no retention":           func(r *record) { r.retention = 0 },
		"within the retention":   func(r *record) { getLastResponse(r).origin = newOrigin(otherNode, 59) },
		"own debit":              func(r *record) { getLastResponse(r).node = debtorNode },
		"own credit":             func(r *record) { getLastResponse(r).node = creditorNode },
		"position of another ID": func(r *record) { *getLastResponse(r).problem.Position = 1 },
		"no position":            func(r *record) { getLastResponse(r).problem.Position = nil },
		"unknown outcome":        func(r *record) { getLastResponse(r).problem.Code = client.CodeOutcomeUnknown },
		"recent page":            func(r *record) { r.problems[0].path = "/v1/ledger?from=2&limit=50" },
		"own statement":          func(r *record) { r.problems[0].path = "/v1/accounts/member-000/a/statement?cursor=0" },
	})
}

func TestPrunedOutcomeLacksItsPositionOnlyIfVersion3AllowedARetry(t *testing.T) {
	for _, index := range []int{rejectedResponse, expiredResponse} {
		requireNarrowExemption(t, (*checker).checkHistories, func() *record {
			r := newCorrectRecord()
			r.retention = time.Minute
			r.problems[0].Problem, r.problems[0].origin = client.Problem{Code: client.CodeHistoryPruned, IsRetryable: true}, newOrigin(2, 70)
			r.problems[0].path = getTransferPath(r.responses[index].request) + "/receipt" + waitQuery
			return r
		}, map[string]func(*record){
			"not retryable":        func(r *record) { r.problems[0].IsRetryable = false },
			"within the retention": func(r *record) { r.retention *= 2 },
			"debtor's node":        func(r *record) { r.problems[0].node = 0 },
			"paid ID":              func(r *record) { r.problems[0].path = getTransferPath(r.responses[paidResponse].request) },
			"unused ID":            func(r *record) { r.problems[0].path = getTransferPath(r.responses[refusedResponse].request) },
			"version 4":            func(r *record) { r.ledger[0].details = unique.Make(details{kind: kindFence}) },
		})
	}
}

// newKeyChangeRecord returns the record of newFenceRecord in which the last transfer has the only submission, a batch under the revoked key at node 1.
func newKeyChangeRecord() *record {
	r := newFenceRecord()
	r.defaultLifetimeMs, r.responses = time.Minute.Milliseconds(), r.responses[1:]
	sent := &r.responses[0]
	sent.origin, sent.requestedExpiryMs = newOrigin(1, 3), getTime(28).UnixMilli()
	sent.hasRetiringKey, sent.state.expiresAtMs = true, sent.requestedExpiryMs
	return r
}

func TestOnlyALaterAttemptMayPayAfterACutoff(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkCutoffs, func() *record {
		r := newKeyChangeRecord()
		paid := &r.ledger[cutOffPosition]
		paid.status, paid.reason, paid.expiresAtMs = client.StatusFinal, "", getTime(26+60).UnixMilli()
		r.responses = append(r.responses, response{origin: newOrigin(0, 26), request: paid.content, state: paid.state})
		return r
	}, map[string]func(*record){
		"no later submission": func(r *record) { getLastResponse(r).isLookup = true },
		"refused":             func(r *record) { replaceWithProblem(getLastResponse(r), client.CodeStalled) },
		"under the old key":   func(r *record) { getLastResponse(r).hasRetiringKey = true },
		"before the new key":  func(r *record) { getLastResponse(r).origin = newOrigin(0, 21) },
		"another content":     func(r *record) { getLastResponse(r).request.amount++ },
		"another expiry":      func(r *record) { getLastResponse(r).requestedExpiryMs = 1 },
		"admitted earlier":    func(r *record) { r.ledger[cutOffPosition].expiresAtMs = getTime(24 + 60).UnixMilli() },
		"the acknowledged attempt": func(r *record) {
			expiresAtMs := r.responses[0].requestedExpiryMs
			r.ledger[cutOffPosition].expiresAtMs, getLastResponse(r).requestedExpiryMs = expiresAtMs, expiresAtMs
		},
	})
}

func TestOutdatedSignatureAllowsOnlyTheExpiryOfABatchFromBeforeTheKeyChange(t *testing.T) {
	checkLastEntry := func(c *checker) {
		c.assertTrue(c.isExpiryOfOutdatedBatch(&c.ledger[cutOffPosition]), nil, "the entry has no submission")
	}
	newRecord := func() *record {
		r := newKeyChangeRecord()
		replaceWithProblem(&r.responses[0], client.CodeOutdatedSignature)
		expired := &r.ledger[cutOffPosition]
		expired.status, expired.expiresAtMs = client.StatusExpired, r.responses[0].requestedExpiryMs
		return r
	}
	requireNarrowExemption(t, checkLastEntry, newRecord, map[string]func(*record){
		"paid":            func(r *record) { r.ledger[cutOffPosition].status = client.StatusFinal },
		"another expiry":  func(r *record) { r.ledger[cutOffPosition].expiresAtMs++ },
		"another content": func(r *record) { r.ledger[cutOffPosition].amount++ },
		"another refusal": func(r *record) { r.responses[0].problem.Code = client.CodeKeyNotAuthorized },
		"look-up":         func(r *record) { r.responses[0].isLookup = true },
		"after the revocation": func(r *record) {
			r.checkpoints = []checkpointReport{{newOrigin(1, 2), client.Checkpoint{LedgerSize: cutOffPosition - 1}}}
		},
	})
	refused := newRecord()
	refused.responses[0].problem.Code = client.CodeKeyNotAuthorized
	require.Equal(t, countViolations(refused, (*checker).checkIDs)-1, countViolations(newRecord(), (*checker).checkIDs))
}

func TestMarkerIsDueUntilTheActivation(t *testing.T) {
	for name, test := range map[string]struct {
		version4Position, checkpointSize int64
		expected                         int
	}{
		"due before the activation": {keylessMarkerPosition, keylessMarkerPosition - 1, 1},
		"due after the activation":  {keylessMarkerPosition, keylessMarkerPosition, 0},
		"version 4 from the start":  {0, keylessMarkerPosition, 0},
	} {
		r := newRevocationRecord()
		r.ledger[keylessMarkerPosition].isExpiryMarker, r.checkpoints[0].LedgerSize = false, uint64(test.checkpointSize)
		c := newChecker(r)
		c.version4Position = test.version4Position
		require.Equal(t, test.expected, c.runCheck(promise{check: (*checker).checkMarkersWithoutKey}).ViolationCount, name)
	}
}

func TestOnlyAnEarlierReleaseMayEndATentativeEventWithAnExpiry(t *testing.T) {
	requireNarrowExemption(t, (*checker).checkTentativeStates, func() *record {
		r := newCorrectRecord()
		tentative := r.streams[0].events[0]
		expiry := tentative
		expiry.kind, expiry.status = client.EventExpiry, client.StatusExpired
		r.hasReleasedNodes, r.streams[0].events = true, []event{tentative, expiry}
		return r
	}, map[string]func(*record){
		"no earlier release": func(r *record) { r.hasReleasedNodes = false },
		"another position":   func(r *record) { r.streams[0].events[1].position++ },
	})
}
