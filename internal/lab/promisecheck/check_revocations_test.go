package promisecheck

import (
	"testing"
	"unique"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Positions in the ledger of newRevocationRecord.
const (
	keyRevocationPosition = iota
	tokenRevocationPosition
	keylessMarkerPosition
	keyRotationPosition
	retryPosition
)

// Indexes into its responses.
const (
	keylessResponse = iota
	validTokenResponse
	revokedTokenResponse
)

// newRevocationRecord returns a history of one member with two nodes. It revokes its payment key and a token, an attempt
// expires before the key is replaced, and its retry is paid.
func newRevocationRecord() *record {
	own := unique.Make(accountName{"member-000", "a", "USD"})
	transfer, other := content{id: uuid.UUID{1}, debit: own, credit: own}, content{id: uuid.UUID{2}, debit: own, credit: own}
	r := &record{loadStart: testStart, nodeCount: 2, memberCount: 1, honestMembers: []int{0}, rotationSizes: map[int]int64{0: retryPosition}}
	for position, kind := range []string{kindGovernance, kindTokenRevocation, kindExpiryMarker, kindGovernance} {
		operation := content{id: uuid.UUID{3, byte(position)}, debit: own, credit: own, details: unique.Make(details{kind: kind})}
		r.ledger = append(r.ledger, entry{state: state{content: operation, position: int64(position), executedAtMs: getTime(4 * position).UnixMilli()}})
	}
	r.ledger[keylessMarkerPosition].isExpiryMarker, r.ledger[keylessMarkerPosition].id = true, transfer.getMarkedID()
	paid := state{content: transfer, status: client.StatusFinal, position: retryPosition}
	r.ledger = append(r.ledger, entry{state: paid})
	r.responses = []response{
		keylessResponse:      {origin: newOrigin(0, 1), request: other, state: state{content: other, status: client.StatusPending, expiresAtMs: getTime(3).UnixMilli()}},
		validTokenResponse:   {origin: newOrigin(1, 0), request: transfer, state: state{content: transfer, status: client.StatusPending}},
		revokedTokenResponse: {origin: newOrigin(1, 18), request: other, problem: &client.Problem{Code: client.CodeUnauthenticated}},
	}
	r.responses[validTokenResponse].secret, r.responses[revokedTokenResponse].secret = "secret", "secret"
	r.tokens = []tokenReport{{secret: "secret", revocationSentAt: getTime(4), revocation: newOrigin(0, 5), revokedSize: tokenRevocationPosition + 1}}
	nameRevocation := r.ledger[tokenRevocationPosition]
	nameRevocation.id, nameRevocation.position = uuid.UUID{4}, int64(len(r.ledger))
	r.ledger, r.tokens[0].nameRevocationIDs = append(r.ledger, nameRevocation), []uuid.UUID{nameRevocation.id}
	for node := range r.nodeCount {
		r.checkpoints = append(r.checkpoints, checkpointReport{newOrigin(node, 10), client.Checkpoint{LedgerSize: keyRotationPosition, Time: getTime(9), IsCurrent: true}})
	}
	return r
}

// acceptRevokedToken makes node acknowledge the token's last payment at seconds.
func acceptRevokedToken(r *record, node, seconds int) {
	payment := &r.responses[revokedTokenResponse]
	payment.origin, payment.problem, payment.state.status = newOrigin(node, seconds), nil, client.StatusPending
	payment.secret = "secret"
}

var plantedRevocationFaults = map[string]map[string]func(*record){
	"tokens": {
		"no entry for the name":         func(r *record) { r.ledger = r.ledger[:len(r.ledger)-1] },
		"accepted after 12 s":           func(r *record) { r.checkpoints = nil; acceptRevokedToken(r, 1, 18) },
		"accepted after the entry":      func(r *record) { acceptRevokedToken(r, 1, 11) },
		"accepted by the revoking node": func(r *record) { acceptRevokedToken(r, 0, 6) },
		"paid without a response":       func(r *record) { r.responses[revokedTokenResponse].request = r.ledger[retryPosition].content },
		"lost before the revocation":    func(r *record) { r.tokens[0].revocationSentAt, r.tokens[0].revocation = getTime(20), nil },
		"no entry":                      func(r *record) { r.ledger[tokenRevocationPosition].details = unique.Make(details{kind: kindPolicy}) },
		"no entry from an only node": func(r *record) {
			r.memberCount, r.responses, r.ledger = r.nodeCount, nil, r.ledger[:tokenRevocationPosition]
			r.checkpoints = append(r.checkpoints, checkpointReport{newOrigin(0, 23), client.Checkpoint{Time: getTime(22), IsCurrent: true}})
		},
		"entry without a request": func(r *record) { r.tokens = nil },
	},
	"revoked-key": {"no marker": func(r *record) { r.ledger[keylessMarkerPosition].isExpiryMarker = false }},
}

func TestRevocationRecordExercisesAndKeepsItsPromises(t *testing.T) {
	r := newRevocationRecord()
	acceptRevokedToken(r, 1, 6) // Node 1 lacks the entry, and its checkpoint is still current.
	for _, item := range promises {
		if plantedRevocationFaults[item.name] == nil {
			continue
		}
		if verdict := newChecker(r).runCheck(item); verdict.CheckCount == 0 || verdict.ViolationCount > 0 {
			t.Errorf("expected checks and no violation, actual %+v", verdict)
		}
	}
}

func TestResultLinesMustCoverEachItemOnce(t *testing.T) {
	const first, second = `{"index":0,"transfer":{}}` + "\n", `{"index":1,"error":{}}` + "\n"
	for document, expected := range map[string]bool{second + first: true, first: false, first + first: false, first + second + second: false, first + `{"index":1}`: false} {
		_, err := decodeResultLines([]byte(document), 2)
		if (err == nil) != expected {
			t.Errorf("document %q: expected validity %t, actual error %v", document, expected, err)
		}
	}
}
