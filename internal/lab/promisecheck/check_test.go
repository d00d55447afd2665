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
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var testStart = time.Unix(1_800_000_000, 0)

func getTime(seconds int) time.Time { return testStart.Add(time.Duration(seconds) * time.Second) }

func newOrigin(node, seconds int) *origin {
	return &origin{node: node, sentAt: getTime(seconds), receivedAt: getTime(seconds).Add(time.Millisecond)}
}

// Indexes into the responses of newCorrectRecord.
const (
	paidResponse = iota
	rejectedResponse
	expiredResponse
	refusedResponse
	absentResponse
)

const markerPosition = 2

// newCorrectRecord returns a history of four nodes in which member 0 pays 60 of its 100 twice.
// Nodes 2 and 3 are down from 20 s to 80 s, so no node has a quorum.
func newCorrectRecord() *record {
	debit, credit := unique.Make(accountName{"member-000", "a", "USD"}), unique.Make(accountName{"member-001", "a", "USD"})
	newState := func(id byte, status client.Status, reason string, position int64) state {
		transfer := content{id: uuid.UUID{id}, debit: debit, credit: credit, amount: 60}
		return state{
			content: transfer, status: status, reason: reason, position: position,
			expiresAtMs: getTime(5).UnixMilli(), executedAtMs: getTime(1).UnixMilli(), memoChecksum: computeChecksum(transfer.getMemo()),
		}
	}
	paid, rejected := newState(1, client.StatusFinal, "", 0), newState(2, client.StatusRejected, "AM04", 1)
	expired, tentative := newState(3, client.StatusExpired, "", -1), newState(2, client.StatusTentative, "", 0)
	refusal, connection := client.Problem{Status: 503, Code: client.CodeStalled, IsRetryable: true}, newOrigin(0, 0)
	r := &record{
		loadStart: testStart, loadEnd: getTime(90), refusesInStall: true, nodeCount: 4, memberCount: 4, signerCount: 4,
		honestNodes: []int{0, 1, 2, 3}, honestMembers: []int{0, 1, 2, 3},
		faults:          []labnet.Fault{{AtSeconds: 20, Action: labnet.ActionKill, Members: []int{2, 3}}, {AtSeconds: 80, Action: labnet.ActionRestart, Members: []int{2, 3}}},
		openingBalances: map[account]int64{debit: 100, credit: 0},
		ledger:          []entry{{state: paid, leafHash: [32]byte{1}}, {state: rejected, leafHash: [32]byte{2}}}, settledSize: 2,
		responses: []response{
			paidResponse:     {origin: newOrigin(0, 2), request: paid.content, state: paid},
			rejectedResponse: {origin: newOrigin(0, 2), request: rejected.content, state: rejected},
			expiredResponse:  {origin: newOrigin(0, 6), request: expired.content, state: expired},
			refusedResponse:  {origin: newOrigin(0, 60), request: newState(4, "", "", -1).content, problem: &refusal},
			absentResponse:   {origin: newOrigin(1, 1), request: rejected.content, isLookup: true, problem: &client.Problem{Code: client.CodeNotFound, IsRetryable: true, Checkpoint: &client.Checkpoint{LedgerSize: 1}}},
		},
		balances:   []balanceReport{{newOrigin(1, 3), debit, 40, 2, 0}, {newOrigin(1, 3), credit, 60, 2, 0}},
		statements: []statementReport{{newOrigin(0, 3), debit, 0, 2, 100, 40, []posting{{0, -60, 40}}, true}},
		cursors:    []cursorReport{{newOrigin(0, 3), client.CursorLatest, "id: 2\ndata:{}\n\n", true}, {origin: newOrigin(0, 3), cursor: "9"}},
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
	r.histories = map[int]*historyReport{1: {stream: stream{slices.Clone(r.streams[1].events), 2}}}
	r.responses[rejectedResponse].state.retryID = protocol.DeriveRetryID(rejected.id)
	r.streams[0].position = appendMarker(r).position + 1
	root := computeLogRoots(r.ledger, 2)[2]
	r.checkpoints = []checkpointReport{{newOrigin(0, 40), client.Checkpoint{LedgerSize: 2, LogRoot: root, Time: getTime(19)}}}
	for node := range r.nodeCount {
		r.checkpoints = append(r.checkpoints, checkpointReport{newOrigin(node, 92), client.Checkpoint{LedgerSize: 2, LogRoot: root, Time: getTime(91), IsCurrent: true}})
	}
	return r
}

func TestCorrectRecordExercisesAndKeepsEveryPromise(t *testing.T) {
	remittanceVerdicts := checkRecord(newRemittanceRecord())
	for index, verdict := range checkRecord(newCorrectRecord()) {
		isExercised := verdict.CheckCount+remittanceVerdicts[index].CheckCount > 0 || plantedRevocationFaults[verdict.Name] != nil
		if verdict.ViolationCount > 0 || !isExercised {
			t.Errorf("expected checks and no violation, actual %+v", verdict)
		}
	}
}

// appendRepeat appends a copy of a response, from the same node at 10 s.
func appendRepeat(r *record, index int) *response {
	r.responses = append(r.responses, r.responses[index])
	repeat := &r.responses[len(r.responses)-1]
	repeat.origin = newOrigin(repeat.node, 10)
	return repeat
}

func replaceWithProblem(item *response, code string) {
	item.state, item.problem = state{}, &client.Problem{Code: code, Checkpoint: &client.Checkpoint{}}
}

// appendMarker appends the expiry marker of the expired transfer to the ledger.
func appendMarker(r *record) *entry {
	marker := entry{state: r.responses[expiredResponse].state, isExpiryMarker: true}
	marker.id, marker.status, marker.position = marker.getMarkedID(), client.StatusFinal, int64(len(r.ledger))
	marker.details = unique.Make(details{kind: kindExpiryMarker})
	marker.debit = unique.Make(accountName{member: marker.getDebtor()})
	marker.credit = unique.Make(accountName{})
	marker.executedAtMs, marker.memoChecksum = getTime(6).UnixMilli(), 0
	r.ledger = append(r.ledger, marker)
	return &r.ledger[marker.position]
}

// appendExpiryRefusal appends the response to a repeat of the expired transfer that requires an explicit expiry.
func appendExpiryRefusal(r *record) {
	repeat := appendRepeat(r, expiredResponse)
	repeat.state, repeat.problem = state{}, &client.Problem{Code: client.CodeInvalidField, Reason: "DT01"}
}

// appendEarlierExpiry makes the paid transfer an explicit second attempt, and reports its first one as expired at seconds.
func appendEarlierExpiry(r *record, seconds int) {
	first := appendRepeat(r, paidResponse)
	first.origin, first.state.status, first.state.position, first.state.expiresAtMs = newOrigin(0, seconds), client.StatusExpired, -1, testStart.UnixMilli()
	r.responses[paidResponse].requestedExpiryMs = r.ledger[0].expiresAtMs
}

// appendRetry appends a second entry with the ID of the one at position.
func appendRetry(r *record, position int64) {
	retry := r.ledger[position]
	retry.position = int64(len(r.ledger))
	r.ledger = append(r.ledger, retry)
}

func wipeDebtor(r *record) {
	r.faults = append([]labnet.Fault{{AtSeconds: 7, Action: labnet.ActionWipe, Members: []int{0}}, {AtSeconds: 8, Action: labnet.ActionRestart, Members: []int{0}}}, r.faults...)
}

func deleteEvent(r *record, member, index int) {
	r.streams[member].events = slices.Delete(r.streams[member].events, index, index+1)
}

var plantedFaults = map[string]map[string]func(*record){
	"finality": {
		"moved":           func(r *record) { r.responses[paidResponse].state.position = 1 },
		"lost":            func(r *record) { r.responses[paidResponse].state.position = 3 },
		"changed outcome": func(r *record) { r.responses[rejectedResponse].state.status = client.StatusFinal },
		"changed event":   func(r *record) { r.streams[1].events[0].amount++ },
	},
	"prefix": {
		"other root":    func(r *record) { r.ledger[1].leafHash[0]++ },
		"longer ledger": func(r *record) { r.checkpoints[0].LedgerSize++ },
		"gap":           func(r *record) { r.ledger[1].position++ },
	},
	"no-rollback": {
		"shorter ledger": func(r *record) { r.checkpoints[1].LedgerSize-- },
		"pending again":  func(r *record) { appendRepeat(r, paidResponse).state.status = client.StatusPending },
	},
	"no-double-spend": {
		"overdraft":       func(r *record) { r.ledger[1].status, r.ledger[1].reason = client.StatusFinal, "" },
		"wrong rejection": func(r *record) { r.openingBalances[r.ledger[0].debit] = 120 },
	},
	"tentative": {
		"no reversal":          func(r *record) { deleteEvent(r, 0, 1) },
		"unannounced reversal": func(r *record) { deleteEvent(r, 0, 0) },
		"overtaken by an expiry": func(r *record) {
			events := r.streams[0].events
			r.streams[0].events = slices.Insert(events, 1, event{events[0].origin, client.EventExpiry, events[4].state})
			r.streams[0].events[1].position = 0
		},
		"announced twice":       func(r *record) { r.streams[0].events[1].kind = client.EventTentative },
		"pending with position": func(r *record) { r.responses[paidResponse].state.status = client.StatusPending },
	},
	"stall": {
		"finalized": func(r *record) { r.checkpoints[0].Time = getTime(30) },
		"accepted":  func(r *record) { r.responses[refusedResponse].state.status = client.StatusPending },
	},
	"acknowledged": {
		"marker that no node reports": func(r *record) { r.responses[expiredResponse].state.status = client.StatusPending },
		"never terminal": func(r *record) {
			r.responses[expiredResponse].state.status, r.ledger = client.StatusPending, r.ledger[:markerPosition]
		},
		"forgotten": func(r *record) { replaceWithProblem(appendRepeat(r, paidResponse), client.CodeNotFound) },
	},
	"exactly-once": {
		"paid twice":              func(r *record) { r.ledger = append(r.ledger, r.ledger[0]) },
		"refused but executed":    func(r *record) { replaceWithProblem(&r.responses[paidResponse], client.CodeStalled) },
		"other content accepted":  func(r *record) { appendRepeat(r, paidResponse).request.amount++ },
		"conflict without cause":  func(r *record) { replaceWithProblem(appendRepeat(r, paidResponse), client.CodeIDConflict) },
		"marker without transfer": func(r *record) { r.ledger[1].isExpiryMarker = true },
		"retry of a rejection":    func(r *record) { appendRetry(r, 1) },
		"retry of a payment":      func(r *record) { appendRetry(r, 0); r.responses[paidResponse].hasRetryOf = true },
		"two markers":             func(r *record) { appendMarker(r) },
		"repeat refused":          func(r *record) { replaceWithProblem(appendRepeat(r, paidResponse), client.CodeStalled) },
	},
	"expiry": {
		"expired but executed": func(r *record) { appendRepeat(r, paidResponse).state.status = client.StatusExpired },
		"no marker":            func(r *record) { r.ledger = r.ledger[:markerPosition] },
		"early marker":         func(r *record) { r.ledger[markerPosition].executedAtMs = getTime(4).UnixMilli() },
		"rejected marker":      func(r *record) { r.ledger[markerPosition].status = client.StatusRejected },
		"marker of an executed attempt": func(r *record) {
			appendMarker(r).id = r.ledger[0].getMarkedID()
		},
		"executed late": func(r *record) { r.ledger[0].executedAtMs = getTime(6).UnixMilli() },
		"expired early": func(r *record) { r.responses[expiredResponse].origin = newOrigin(0, 2) },
	},
	"one-outcome": {
		"expired and then paid":        func(r *record) { appendEarlierExpiry(r, 1) },
		"expired after the payment":    func(r *record) { appendEarlierExpiry(r, 15) },
		"another expiry":               func(r *record) { appendRepeat(r, expiredResponse).state.expiresAtMs++ },
		"another content in the event": func(r *record) { r.streams[0].events[4].amount++ },
		"another reason":               func(r *record) { appendRepeat(r, rejectedResponse).state.reason = "DS02" },
	},
	"retry-id": {
		"another ID":   func(r *record) { r.responses[rejectedResponse].state.retryID[15]++ },
		"of a payment": func(r *record) { r.responses[paidResponse].state.retryID = deriveRetryID(r.ledger[0].id) },
		"absent in version 4": func(r *record) {
			r.initialVersion, r.responses[rejectedResponse].state.retryID = protocol.Version4, uuid.Nil
		},
	},
	"conservation": {"money created": func(r *record) { r.balances[1].balance++ }},
	"cursors": {
		"beyond the ledger":   func(r *record) { r.cursors[0].cursor = "9" },
		"latest without data": func(r *record) { r.cursors[0].firstMessage = "id: 2\n\n" },
	},
	"history": {
		"remaining gap":           func(r *record) { r.histories[1].stream = stream{} },
		"lost credit":             func(r *record) { r.histories[1].events = r.histories[1].events[1:] },
		"lost memo":               func(r *record) { r.histories[1].events[0].memoChecksum = 0 },
		"no statement":            func(r *record) { r.histories[1].statementErr = errors.New("HTTP 410") },
		"503 with an intact disk": func(r *record) { r.problems[0].Code = client.CodeOutcomeUnknown },
		"410 with an intact disk": func(r *record) { r.problems[0].Code = client.CodeHistoryPruned },
	},
	"freshness": {
		"old checkpoint":       func(r *record) { r.checkpoints[0].IsCurrent = true },
		"behind after restart": func(r *record) { r.checkpoints[3].LedgerSize-- },
		"404 after an expiry marker": func(r *record) {
			absent := &r.responses[absentResponse]
			absent.request, absent.problem.Checkpoint.LedgerSize = r.responses[expiredResponse].request, markerPosition+1
		},
		"false 404": func(r *record) { r.responses[absentResponse].problem.Checkpoint.LedgerSize++ },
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
			marker := &r.ledger[markerPosition]
			marker.memoChecksum = computeChecksum(marker.getMemo())
			r.reports = append(r.reports, report{newOrigin(0, 7), *marker})
		},
		"disclosed": func(r *record) { r.responses[paidResponse].node = 2 },
		"changed":   func(r *record) { r.streams[1].events[0].memoChecksum++ },
	},
	"errors": {
		"no Retry-After":               func(r *record) { r.problems[0].hasRetryAfter = false },
		"internal error":               func(r *record) { r.problems[0].Code = client.CodeInternalError },
		"rounded amount":               func(r *record) { r.responses[paidResponse].isMalformed = true },
		"valid request refused":        func(r *record) { r.responses[refusedResponse].problem.IsRetryable = false },
		"DT01 with an intact disk":     func(r *record) { appendExpiryRefusal(r) },
		"DT01 after a lost disk":       func(r *record) { wipeDebtor(r); appendExpiryRefusal(r) },
		"DT01 without a marker":        func(r *record) { r.ledger = r.ledger[:markerPosition]; wipeDebtor(r); appendExpiryRefusal(r) },
		"key refused without a change": func(r *record) { replaceWithProblem(&r.responses[refusedResponse], client.CodeKeyNotAuthorized) },
		"key refused after its replacement": func(r *record) {
			r.faults, r.rotationSizes = append(r.faults, labnet.Fault{AtSeconds: 1, Action: labnet.ActionRotate, Members: []int{0}}), map[int]int64{0: 2}
			replaceWithProblem(&r.responses[refusedResponse], client.CodeKeyNotAuthorized)
		},
		"node exit": func(r *record) { r.nodeExits = []error{errors.New("exit status 2")} },
	},
	"recovery": {
		"node behind":     func(r *record) { r.checkpoints[4].Time = getTime(19) },
		"stream behind":   func(r *record) { r.streams[2].position-- },
		"no expiry event": func(r *record) { deleteEvent(r, 0, 4) },
	},
}

func TestEveryCheckCatchesItsPlantedFaults(t *testing.T) {
	for _, item := range promises {
		if len(plantedFaults[item.name])+len(plantedRemittanceFaults[item.name])+len(plantedRevocationFaults[item.name]) == 0 {
			t.Errorf("promise %s has no planted fault", item.name)
		}
		requireViolations(t, item, newCorrectRecord, plantedFaults[item.name])
		requireViolations(t, item, newRemittanceRecord, plantedRemittanceFaults[item.name])
		requireViolations(t, item, newRevocationRecord, plantedRevocationFaults[item.name])
	}
}

func requireViolations(t *testing.T, item promise, newRecord func() *record, faults map[string]func(*record)) {
	t.Helper()
	for name, plantFault := range faults {
		r := newRecord()
		plantFault(r)
		if newChecker(r).runCheck(item).ViolationCount == 0 {
			t.Errorf("promise %s: expected a violation from the fault %q", item.name, name)
		}
	}
}

func requireNoViolation(t *testing.T, r *record) {
	t.Helper()
	for _, verdict := range checkRecord(r) {
		if verdict.ViolationCount > 0 {
			t.Errorf("expected no violation, actual %+v", verdict)
		}
	}
}

func TestMarkerAndRepeatAfterLostDiskKeepEveryPromise(t *testing.T) {
	r := newCorrectRecord()
	r.reports = append(r.reports, report{newOrigin(0, 7), r.ledger[markerPosition]})
	wipeDebtor(r)
	appendRepeat(r, expiredResponse)
	requireNoViolation(t, r)
}
