package promisecheck

import (
	"slices"
	"testing"
	"unique"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The positions of the two rejected transfers in newFenceRecord.
const fencedPosition, cutOffPosition = 3, 6

// newFenceRecord returns a history in which a fence ends one pending transfer, and a revocation of the payment key another.
func newFenceRecord() *record {
	own := unique.Make(accountName{"member-000", "a", "USD"})
	r := &record{loadStart: testStart, nodeCount: 2, memberCount: 1, honestMembers: []int{0}, rotationSizes: map[int]int64{0: cutOffPosition}}
	r.faults = []labnet.Fault{{Action: labnet.ActionRevoke, Members: []int{0}}}
	for position, kind := range []string{kindCancellation, kindFence, kindTokenRevocation, kindTransfer, kindGovernance, kindGovernance, kindTransfer} {
		item := state{content: content{id: uuid.UUID{byte(position)}, debit: own, credit: own}, position: int64(position), executedAtMs: getTime(5 * position).UnixMilli()}
		if kind == kindTransfer {
			item.status, item.reason = client.StatusRejected, "DS02"
			r.responses = append(r.responses, response{origin: newOrigin(0, 3), request: item.content, state: state{content: item.content, status: client.StatusPending}})
		} else {
			item.details = unique.Make(details{kind: kind})
		}
		r.ledger = append(r.ledger, entry{state: item})
	}
	r.initialVersion, r.ledger[1].encoding = protocol.Version4, string(protocol.NewCredential("payroll", 1).AppendTo(nil))
	r.responses[0].secret = "secret"
	r.tokens = []tokenReport{{name: "payroll", secret: "secret", revocationSentAt: getTime(4), revocation: newOrigin(0, 11), revokedSize: fencedPosition}}
	r.checkpoints = []checkpointReport{{newOrigin(0, 1), client.Checkpoint{LedgerSize: 1, Time: getTime(0), IsCurrent: true}}}
	return r
}

func TestPaymentAfterItsFenceOrCutoffIsAViolation(t *testing.T) {
	tokens := promises[slices.IndexFunc(promises, func(item promise) bool { return item.name == "tokens" })]
	require.Zero(t, newChecker(newFenceRecord()).runCheck(tokens).ViolationCount)
	requireViolations(t, tokens, newFenceRecord, map[string]func(*record){
		"paid after the fence":   func(r *record) { r.ledger[fencedPosition].status = client.StatusFinal },
		"paid after the cutoff":  func(r *record) { r.ledger[cutOffPosition].status = client.StatusReserved },
		"fence of another token": func(r *record) { r.tokens[0].name = "treasury" },
		"no fence":               func(r *record) { r.ledger[1].details = unique.Make(details{kind: kindPolicy}) },
	})
}

func TestDS02NeedsAFenceOfItsTokenOrACutoff(t *testing.T) {
	r := newFenceRecord()
	for _, expected := range []bool{true, false} {
		for _, position := range []int{fencedPosition, cutOffPosition} {
			require.Equal(t, expected, newChecker(r).mayBeRevoked(&r.ledger[position]), "position %d", position)
		}
		r.responses[0].secret, r.faults = "", nil
	}
}

func TestDS02OfAnAcceptanceNeedsARevocationAfterItsTransfer(t *testing.T) {
	// The token sent the transfer at fencedPosition, and the key's revocation lies between that and the transfer at cutOffPosition.
	for name, test := range map[string]struct {
		originalPosition        int
		kind                    string
		hasFence, hasCutoff     bool
		isExpectedToBeExplained bool
	}{
		"cutoff":                    {fencedPosition, kindAcceptance, false, true, true},
		"fence":                     {fencedPosition, kindAcceptance, true, false, true},
		"neither":                   {fencedPosition, kindAcceptance, false, false, false},
		"both precede the transfer": {cutOffPosition, kindAcceptance, true, true, false},
		"a refusal is not rejected": {fencedPosition, kindRefusal, true, true, false},
	} {
		r := newFenceRecord()
		r.initialVersion = protocol.Version5
		decision := state{content: r.ledger[test.originalPosition].content, position: int64(len(r.ledger)), status: client.StatusRejected, reason: "DS02"}
		decision.id, decision.details = uuid.UUID{0xff}, unique.Make(details{kind: test.kind, originalID: decision.id})
		r.ledger = append(r.ledger, entry{state: decision})
		if !test.hasFence {
			r.tokens = nil
		}
		if !test.hasCutoff {
			r.faults = nil
		}
		require.Equal(t, test.isExpectedToBeExplained, newChecker(r).mayBeRevoked(&r.ledger[decision.position]), name)
	}
}

func TestRevokedTransferExplainsDS02OfAnAcceptanceOnlyFromVersion5(t *testing.T) {
	const noActivation, lastPosition = -1, cutOffPosition
	for name, test := range map[string]struct {
		activationPosition             int
		isInActivatingBlock, hasCutoff bool
		isExpectedToBeExplained        bool
	}{
		"cutoff on version 4":              {noActivation, false, true, false},
		"fence on version 4":               {noActivation, false, false, false},
		"cutoff before the activation":     {lastPosition, false, true, true},
		"cutoff, in the activating block":  {lastPosition, true, true, false},
		"fence, reserved before version 5": {lastPosition, false, false, false},
		"fence, reserved on version 5":     {fencedPosition - 1, false, false, true},
	} {
		r := newFenceRecord()
		decision := state{content: r.ledger[fencedPosition].content, position: lastPosition + 1, status: client.StatusRejected, reason: "DS02"}
		decision.id, decision.details = uuid.UUID{0xff}, unique.Make(details{kind: kindAcceptance, originalID: decision.id})
		if decision.executedAtMs = r.ledger[lastPosition].executedAtMs; !test.isInActivatingBlock {
			decision.executedAtMs++
		}
		r.ledger = append(r.ledger, entry{state: decision})
		if test.activationPosition != noActivation {
			activation := &r.ledger[test.activationPosition]
			activation.status, activation.encoding = client.StatusFinal, `{"protocol_version":5}`
		}
		if test.hasCutoff {
			r.tokens = nil
		} else {
			r.faults = nil
		}
		require.Equal(t, test.isExpectedToBeExplained, newChecker(r).mayBeRevoked(&r.ledger[decision.position]), name)
	}
}

func TestOnlyFencesOfDifferentMembersMayShareAnID(t *testing.T) {
	countWithFence := func(member string, id uuid.UUID) int {
		r := newFenceRecord()
		r.honestMembers = []int{0, 1}
		fence := r.ledger[1]
		fence.id, fence.debit = id, unique.Make(accountName{member, "a", "USD"})
		r.ledger = append(r.ledger, fence)
		return countViolations(r, (*checker).checkIDs)
	}
	usedID, unusedID := uuid.UUID{1}, uuid.UUID{99}
	for member, expected := range map[string]int{"member-000": 1, "member-001": 0} {
		require.Equal(t, expected, countWithFence(member, usedID)-countWithFence(member, unusedID), member)
	}
}
