package promisecheck

import (
	"testing"
	"unique"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Positions in the ledger of newRemittanceRecord.
const (
	policyPosition = iota
	acceptedPosition
	undecidedPosition
	acceptancePosition
	lateRefusalPosition
	recallPosition
	returnPosition
	excessReturnPosition
	timeoutPosition
)

// newRemittanceRecord returns a history in which member 0 sends two transfers of 40 to an account with a timeout of 4 s.
// One is accepted, recalled and returned in part, and the other times out.
func newRemittanceRecord() *record {
	debit, credit := unique.Make(accountName{"member-000", "a", "USD"}), unique.Make(accountName{"member-001", "a", "USD"})
	accepted, undecided := content{id: uuid.UUID{1}, debit: debit, credit: credit, amount: 40}, content{id: uuid.UUID{2}, debit: debit, credit: credit, amount: 40}
	r := &record{loadStart: testStart, nodeCount: 2, memberCount: 2, honestMembers: []int{0, 1}, openingBalances: map[account]int64{debit: 100, credit: 100}}
	appendEntry := func(operation content, status client.Status, reason string, seconds int) {
		position, timeMs := int64(len(r.ledger)), getTime(seconds).UnixMilli()
		if operation.getKind() == kindReturn {
			operation.amount = 30
		}
		r.ledger = append(r.ledger, entry{state: state{content: operation, status: status, reason: reason, position: position, expiresAtMs: timeMs, executedAtMs: timeMs}})
		r.responses = append(r.responses, response{origin: newOrigin(0, seconds), request: operation})
	}
	appendEntry(buildPolicy(uuid.UUID{3}, credit, client.IncomingRequireAcceptance, 4), client.StatusFinal, "", 0)
	appendEntry(accepted, client.StatusReserved, "", 1)
	appendEntry(undecided, client.StatusReserved, "", 1)
	appendEntry(accepted.buildLinked(kindAcceptance, uuid.UUID{4}), client.StatusFinal, "", 2)
	appendEntry(accepted.buildLinked(kindRefusal, uuid.UUID{5}), client.StatusRejected, "NOOR", 2)
	appendEntry(accepted.buildLinked(kindRecall, uuid.UUID{6}), client.StatusFinal, statedReasons[kindRecall], 3)
	appendEntry(accepted.buildLinked(kindReturn, uuid.UUID{7}), client.StatusFinal, statedReasons[kindReturn], 4)
	appendEntry(accepted.buildLinked(kindReturn, uuid.UUID{8}), client.StatusRejected, "AM09", 4)
	appendEntry(undecided.buildLinked(kindTimeout, uuid.UUID{9}), client.StatusFinal, statedReasons[kindTimeout], 8)
	r.settledSize = int64(len(r.ledger))
	current := r.ledger[acceptedPosition].state
	current.status, current.decisionPosition, current.returnedAmount, current.memoChecksum = client.StatusFinal, acceptancePosition, 30, computeChecksum(accepted.getMemo())
	r.responses[acceptedPosition].state = current
	r.balances = []balanceReport{{newOrigin(0, 2), debit, 20, recallPosition, 40}, {newOrigin(1, 2), credit, 140, recallPosition, 0}}
	r.reservations = []reservationReport{{newOrigin(1, 2), recallPosition, []int64{undecidedPosition}}}
	r.checkpoints = []checkpointReport{{newOrigin(0, 3), client.Checkpoint{LedgerSize: recallPosition, LogRoot: computeLogRoots(r.ledger, recallPosition)[recallPosition]}}}
	return r
}

// applyRejected turns the rejected entry at position into an applied one.
func applyRejected(r *record, position int) {
	item := &r.ledger[position]
	item.status, item.reason = client.StatusFinal, statedReasons[item.getKind()]
}

var plantedRemittanceFaults = map[string]map[string]func(*record){
	"decisions": {
		"two decisions":      func(r *record) { applyRejected(r, lateRefusalPosition) },
		"first one rejected": func(r *record) { r.ledger[acceptancePosition].status = client.StatusRejected },
		"other amount":       func(r *record) { r.ledger[timeoutPosition].amount++ },
		"other account":      func(r *record) { r.ledger[timeoutPosition].credit = r.ledger[undecidedPosition].credit },
		"early timeout":      func(r *record) { r.ledger[timeoutPosition].executedAtMs = getTime(5).UnixMilli() },
		"late timeout":       func(r *record) { r.ledger[excessReturnPosition].executedAtMs = getTime(7).UnixMilli() },
		"late acceptance":    func(r *record) { r.ledger[acceptancePosition].executedAtMs = getTime(7).UnixMilli() },
		"refused as overloaded": func(r *record) {
			r.responses[timeoutPosition].origin = newOrigin(1, 2)
			replaceWithProblem(&r.responses[timeoutPosition], client.CodeOverloaded)
		},
		"omitted reservation": func(r *record) { r.reservations[0].positions = nil },
	},
	"returns": {
		"above the original": func(r *record) { applyRejected(r, excessReturnPosition) },
		"of an unpaid transfer": func(r *record) {
			r.ledger[returnPosition].content = r.ledger[undecidedPosition].buildLinked(kindReturn, uuid.UUID{7})
		},
		"wrong total": func(r *record) { r.responses[acceptedPosition].state.returnedAmount++ },
	},
	"no-double-spend": {"policy ignored": func(r *record) { r.ledger[undecidedPosition].status = client.StatusFinal }},
	"finality":        {"other decision": func(r *record) { r.responses[acceptedPosition].state.decisionPosition = lateRefusalPosition }},
	"conservation":    {"reservation lost": func(r *record) { r.balances[0].reservedAmount = 0 }},
	"balances":        {"wrong reserved amount": func(r *record) { r.balances[0].reservedAmount++ }},
	"recovery":        {"never decided": func(r *record) { r.ledger = r.ledger[:timeoutPosition] }},
	"errors": {
		"active version refused": func(r *record) { replaceWithProblem(&r.responses[returnPosition], client.CodeVersionNotActive) },
		"paid original refused":  func(r *record) { replaceWithProblem(&r.responses[returnPosition], client.CodeNotFinal) },
	},
}

func TestRemittanceRecordKeepsEveryPromise(t *testing.T) {
	requireNoViolation(t, newRemittanceRecord())
}
