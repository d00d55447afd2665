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
