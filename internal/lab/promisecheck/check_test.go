package promisecheck

import (
	"errors"
	"slices"
	"testing"
	"time"
	"unique"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
)

var testStart = time.Unix(1_800_000_000, 0)

func getTime(seconds int) time.Time { return testStart.Add(time.Duration(seconds) * time.Second) }

func newOrigin(node, seconds int) *origin {
	return &origin{node, getTime(seconds), getTime(seconds).Add(time.Millisecond)}
}

// Indexes into the answers of newCorrectRecord.
const (
	paidAnswer = iota
	rejectedAnswer
	expiredAnswer
	refusedAnswer
	absentAnswer
)

// newCorrectRecord returns a history of four nodes in which member 0 pays 60 of its 100 twice.
// Nodes 2 and 3 are down from 20 s to 80 s, so no node has a quorum.
func newCorrectRecord() *record {
	debit, credit := unique.Make(accountName{"member-000", "a", "USD"}), unique.Make(accountName{"member-001", "a", "USD"})
	newState := func(id byte, status client.Status, reason string, position int64) state {
		transfer := content{uuid.UUID{id}, debit, credit, 60}
		return state{transfer, status, reason, position, getTime(5).UnixMilli(), getTime(1).UnixMilli(), computeChecksum(transfer.getMemo()), 0}
	}
	paid, rejected := newState(1, client.StatusFinal, "", 0), newState(2, client.StatusRejected, "AM04", 1)
	expired, tentative := newState(3, client.StatusExpired, "", -1), newState(2, client.StatusTentative, "", 0)
	refusal, connection := client.Problem{Status: 503, Code: client.CodeStalled, IsRetryable: true}, newOrigin(0, 0)
	r := &record{
		loadStart: testStart, loadEnd: getTime(90), refusesInStall: true, nodeCount: 4, signerCount: 4, honestNodes: []int{0, 1, 2, 3},
		faults:          []labnet.Fault{{AtSeconds: 20, Action: labnet.ActionKill, Members: []int{2, 3}}, {AtSeconds: 80, Action: labnet.ActionRestart, Members: []int{2, 3}}},
		openingBalances: map[account]int64{debit: 100, credit: 0},
		ledger:          []entry{{paid, [32]byte{1}, false, false}, {rejected, [32]byte{2}, false, false}}, settledSize: 2,
		answers: []answer{
			paidAnswer:     {origin: newOrigin(0, 2), request: paid.content, state: paid},
			rejectedAnswer: {origin: newOrigin(0, 2), request: rejected.content, state: rejected},
			expiredAnswer:  {origin: newOrigin(0, 6), request: expired.content, state: expired, isClientSigned: true},
			refusedAnswer:  {origin: newOrigin(0, 60), request: newState(4, "", "", -1).content, problem: &refusal},
			absentAnswer:   {origin: newOrigin(1, 1), request: rejected.content, isLookup: true, problem: &client.Problem{Code: client.CodeNotFound, IsRetryable: true, Checkpoint: &client.Checkpoint{LedgerSize: 1}}},
		},
		balances:   []balanceReport{{newOrigin(1, 3), debit, 40, 2}},
		statements: []statementReport{{newOrigin(0, 3), debit, 0, 2, 100, 40, []posting{{0, -60, 40}}, true}},
		proofs:     []proofReport{{origin: newOrigin(1, 3)}},
		problems:   []problemReport{{newOrigin(0, 60), refusal, true}},
		streams: map[int]*stream{
			0: {position: 2, events: []event{
				{connection, client.EventTentative, tentative}, {connection, client.EventReversal, tentative}, {connection, client.EventDebit, paid},
				{connection, client.EventRejection, rejected}, {newOrigin(0, 6), client.EventExpiry, expired},
			}},
			1: {position: 2, events: []event{{newOrigin(1, 2), client.EventCredit, paid}, {newOrigin(1, 3), client.EventRejection, rejected}}},
			2: {position: 2}, 3: {position: 2},
		},
	}
	root := computeLogRoots(r.ledger, 2)[2]
	r.checkpoints = []checkpointReport{{newOrigin(0, 40), client.Checkpoint{LedgerSize: 2, LogRoot: root, Time: getTime(19)}}}
	for node := range r.nodeCount {
		r.checkpoints = append(r.checkpoints, checkpointReport{newOrigin(node, 92), client.Checkpoint{LedgerSize: 2, LogRoot: root, Time: getTime(91), IsCurrent: true}})
	}
	return r
}

func TestCorrectRecordExercisesAndKeepsEveryPromise(t *testing.T) {
	for _, verdict := range checkRecord(newCorrectRecord()) {
		if verdict.ViolationCount > 0 || verdict.CheckCount == 0 {
			t.Errorf("expected checks and no violation, actual %+v", verdict)
		}
	}
}

// appendRepeat appends a copy of an answer, from the same node at 10 s.
func appendRepeat(r *record, index int) *answer {
	r.answers = append(r.answers, r.answers[index])
	repeat := &r.answers[len(r.answers)-1]
	repeat.origin = newOrigin(repeat.node, 10)
	return repeat
}

func replaceWithProblem(item *answer, code string) {
	item.state, item.problem = state{}, &client.Problem{Code: code, Checkpoint: &client.Checkpoint{}}
}

// appendMarker makes the expired transfer node-signed, and appends its expiry marker to the ledger.
func appendMarker(r *record) *entry {
	r.answers[expiredAnswer].isClientSigned = false
	marker := entry{state: r.answers[expiredAnswer].state, isExpiryMarker: true}
	marker.id, marker.status, marker.position = marker.getMarkedID(), client.StatusFinal, int64(len(r.ledger))
	marker.debit = unique.Make(accountName{member: marker.getDebtor()})
	marker.credit = unique.Make(accountName{})
	marker.executedAtMs, marker.memoChecksum = getTime(6).UnixMilli(), 0
	r.ledger = append(r.ledger, marker)
	return &r.ledger[marker.position]
}

// appendExpiryRefusal appends the answer to a repeat of the expired transfer that requires an explicit expiry.
func appendExpiryRefusal(r *record) {
	repeat := appendRepeat(r, expiredAnswer)
	repeat.state, repeat.problem = state{}, &client.Problem{Code: client.CodeInvalidField, Reason: "DT01"}
}

func wipeDebtor(r *record) {
	r.faults = append([]labnet.Fault{{AtSeconds: 7, Action: labnet.ActionWipe, Members: []int{0}}, {AtSeconds: 8, Action: labnet.ActionRestart, Members: []int{0}}}, r.faults...)
}

func deleteEvent(r *record, member, index int) {
	r.streams[member].events = slices.Delete(r.streams[member].events, index, index+1)
}

var plantedFaults = map[string]map[string]func(*record){
	"finality": {
		"moved":           func(r *record) { r.answers[paidAnswer].state.position = 1 },
		"lost":            func(r *record) { r.answers[paidAnswer].state.position = 2 },
		"changed outcome": func(r *record) { r.answers[rejectedAnswer].state.status = client.StatusFinal },
		"changed event":   func(r *record) { r.streams[1].events[0].amount++ },
	},
	"prefix": {
		"other root":    func(r *record) { r.ledger[1].leafHash[0]++ },
		"longer ledger": func(r *record) { r.checkpoints[0].LedgerSize++ },
		"gap":           func(r *record) { r.ledger[1].position++ },
	},
	"no-rollback": {
		"shorter ledger": func(r *record) { r.checkpoints[1].LedgerSize-- },
		"pending again":  func(r *record) { appendRepeat(r, paidAnswer).state.status = client.StatusPending },
	},
	"no-double-spend": {
		"overdraft":       func(r *record) { r.ledger[1].status, r.ledger[1].reason = client.StatusFinal, "" },
		"wrong rejection": func(r *record) { r.openingBalances[r.ledger[0].debit] = 120 },
	},
	"tentative": {
		"no reversal":           func(r *record) { deleteEvent(r, 0, 1) },
		"unannounced reversal":  func(r *record) { deleteEvent(r, 0, 0) },
		"announced twice":       func(r *record) { r.streams[0].events[1].kind = client.EventTentative },
		"pending with position": func(r *record) { r.answers[paidAnswer].state.status = client.StatusPending },
	},
	"stall": {
		"finalized": func(r *record) { r.checkpoints[0].Time = getTime(30) },
		"accepted":  func(r *record) { r.answers[refusedAnswer].state.status = client.StatusPending },
	},
	"acknowledged": {
		"never terminal": func(r *record) { r.answers[expiredAnswer].state.status = client.StatusPending },
		"forgotten":      func(r *record) { replaceWithProblem(appendRepeat(r, paidAnswer), client.CodeNotFound) },
	},
	"exactly-once": {
		"paid twice":              func(r *record) { r.ledger = append(r.ledger, r.ledger[0]) },
		"refused but executed":    func(r *record) { replaceWithProblem(&r.answers[paidAnswer], client.CodeStalled) },
		"other content accepted":  func(r *record) { appendRepeat(r, paidAnswer).request.amount++ },
		"conflict without cause":  func(r *record) { replaceWithProblem(appendRepeat(r, paidAnswer), client.CodeIDConflict) },
		"marker without transfer": func(r *record) { r.ledger[1].isExpiryMarker = true },
		"two markers":             func(r *record) { appendMarker(r); appendMarker(r) },
		"repeat refused":          func(r *record) { replaceWithProblem(appendRepeat(r, paidAnswer), client.CodeStalled) },
	},
	"expiry": {
		"expired but executed": func(r *record) { appendRepeat(r, paidAnswer).state.status = client.StatusExpired },
		"no marker":            func(r *record) { r.answers[expiredAnswer].isClientSigned = false },
		"early marker":         func(r *record) { appendMarker(r).executedAtMs = getTime(4).UnixMilli() },
		"rejected marker":      func(r *record) { appendMarker(r).status = client.StatusRejected },
		"marker of an executed attempt": func(r *record) {
			appendMarker(r).id = r.ledger[0].getMarkedID()
			r.answers[expiredAnswer].isClientSigned = true
		},
		"executed late": func(r *record) { r.ledger[0].executedAtMs = getTime(6).UnixMilli() },
		"expired early": func(r *record) { r.answers[expiredAnswer].origin = newOrigin(0, 2) },
	},
	"freshness": {
		"old checkpoint":       func(r *record) { r.checkpoints[0].IsCurrent = true },
		"behind after restart": func(r *record) { r.checkpoints[3].LedgerSize-- },
		"false 404":            func(r *record) { r.answers[absentAnswer].problem.Checkpoint.LedgerSize++ },
	},
	"balances": {
		"wrong balance":         func(r *record) { r.balances[0].balance++ },
		"omitted posting":       func(r *record) { r.statements[0].postings = nil },
		"wrong opening balance": func(r *record) { r.statements[0].openingBalance++ },
	},
	"events": {
		"gap":          func(r *record) { deleteEvent(r, 1, 0) },
		"omitted last": func(r *record) { deleteEvent(r, 1, 1) },
		"repeat":       func(r *record) { r.streams[1].events = append(r.streams[1].events, r.streams[1].events[1]) },
		"wrong type":   func(r *record) { r.streams[1].events[1].kind = client.EventCredit },
	},
	"receipts": {"invalid": func(r *record) { r.proofs[0].err = errors.New("the certificate is invalid") }},
	"memos": {
		"on a marker": func(r *record) {
			marker := appendMarker(r)
			marker.memoChecksum = computeChecksum(marker.getMemo())
			r.reports = append(r.reports, report{newOrigin(0, 7), *marker})
		},
		"disclosed": func(r *record) { r.answers[paidAnswer].node = 2 },
		"changed":   func(r *record) { r.streams[1].events[0].memoChecksum++ },
	},
	"errors": {
		"no Retry-After":           func(r *record) { r.problems[0].hasRetryAfter = false },
		"internal error":           func(r *record) { r.problems[0].Code = client.CodeInternalError },
		"rounded amount":           func(r *record) { r.answers[paidAnswer].isMalformed = true },
		"valid request refused":    func(r *record) { r.answers[refusedAnswer].problem.IsRetryable = false },
		"DT01 with an intact disk": func(r *record) { appendMarker(r); appendExpiryRefusal(r) },
		"DT01 without a marker":    func(r *record) { wipeDebtor(r); appendExpiryRefusal(r) },
		"node exit":                func(r *record) { r.nodeExits = []error{errors.New("exit status 2")} },
	},
	"recovery": {
		"node behind":     func(r *record) { r.checkpoints[4].Time = getTime(19) },
		"stream behind":   func(r *record) { r.streams[2].position-- },
		"no expiry event": func(r *record) { deleteEvent(r, 0, 4) },
	},
}

func TestEveryCheckCatchesItsPlantedFaults(t *testing.T) {
	for _, item := range promises {
		if len(plantedFaults[item.name]) == 0 {
			t.Errorf("promise %s has no planted fault", item.name)
		}
		for name, plantFault := range plantedFaults[item.name] {
			r := newCorrectRecord()
			if plantFault(r); newChecker(r).runCheck(item).ViolationCount == 0 {
				t.Errorf("promise %s: expected a violation from the fault %q", item.name, name)
			}
		}
	}
}

func TestMarkerAndRefusedRepeatAfterLostDiskKeepEveryPromise(t *testing.T) {
	r := newCorrectRecord()
	r.reports = append(r.reports, report{newOrigin(0, 7), *appendMarker(r)})
	wipeDebtor(r)
	appendExpiryRefusal(r)
	for _, verdict := range checkRecord(r) {
		if verdict.ViolationCount > 0 {
			t.Errorf("expected no violation, actual %+v", verdict)
		}
	}
}
