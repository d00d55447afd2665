package promisecheck

import (
	"fmt"
	"strings"
	"unique"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// The operation types of docs/ledger.md.
const (
	kindTransfer        = "transfer"
	kindGovernance      = "governance"
	kindExpiryMarker    = "expiry_marker"
	kindPolicy          = "account_policy"
	kindAcceptance      = "acceptance"
	kindRefusal         = "refusal"
	kindTimeout         = "timeout"
	kindReturn          = "return"
	kindRecall          = "recall"
	kindRecallRefusal   = "recall_refusal"
	kindTokenRevocation = "token_revocation"
	kindFence           = "fence"
	kindCancellation    = "cancellation"
)

// statedReasons has the reason in each applied operation of a type.
var statedReasons = map[string]string{kindRefusal: "BE01", kindTimeout: "AB05", kindReturn: "FOCR", kindRecall: "DUPL", kindRecallRefusal: "CUST"}

// details are the fields that a transfer lacks.
type details struct {
	kind           string
	originalDebtor string
	originalID     uuid.UUID
	incoming       string
	timeoutSeconds int64
}

func (c content) isTransfer() bool { return c.details == unique.Handle[details]{} }

func (c content) getDetails() details {
	if c.isTransfer() {
		return details{kind: kindTransfer}
	}
	return c.details.Value()
}

func (c content) getKind() string { return c.getDetails().kind }

func (c content) isDecision() bool {
	kind := c.getKind()
	return kind == kindAcceptance || kind == kindRefusal || kind == kindTimeout
}

func (c content) movesMoney() bool {
	return c.isTransfer() || c.isDecision() || c.getKind() == kindReturn
}

// buildLinked returns the operation of kind for the transfer c, as docs/reference/api.md says that a node describes it.
func (c content) buildLinked(kind string, id uuid.UUID) content {
	linked := content{id, c.credit, c.debit, c.amount, unique.Make(details{kind: kind, originalDebtor: c.getDebtor(), originalID: c.id})}
	switch kind {
	case kindRecall:
		linked.debit, linked.credit = c.debit, c.credit
	case kindAcceptance:
		linked.credit = c.credit
	}
	if linked.isDecision() { // It shows only the account that it credits.
		linked.debit = unique.Make(accountName{member: c.getCreditor(), currency: c.credit.Value().currency})
	}
	return linked
}

func buildPolicy(id uuid.UUID, target account, incoming string, timeoutSeconds int64) content {
	member := target.Value().member
	return content{
		id, unique.Make(accountName{member: member}), unique.Make(accountName{member: member, name: target.Value().name}), -1,
		unique.Make(details{kind: kindPolicy, incoming: incoming, timeoutSeconds: timeoutSeconds}),
	}
}

// buildCancellation returns the cancellation of c, as a node that does not know c describes it.
func (c content) buildCancellation() content {
	return content{c.id, unique.Make(accountName{member: c.getDebtor()}), unique.Make(accountName{}), -1, unique.Make(details{kind: kindCancellation})}
}

func formatAmount(amount int64) string { return fmt.Sprintf("%d.%02d", amount/100, amount%100) }

// buildListRequest returns the path of a single request, and the body that lists all operations of s, which have one type.
func (s submission) buildListRequest() (path string, body any) {
	items, single := make([]any, len(s.transfers)), s
	for index := range items {
		single.transfers = s.transfers[index : index+1]
		path, items[index] = single.buildSingleRequest()
	}
	return path, map[string][]any{strings.TrimPrefix(path, "/v1/"): items}
}

// buildSingleRequest returns the path and the body that have a node sign the only operation of s.
func (s submission) buildSingleRequest() (path string, body any) {
	operation := s.transfers[0]
	fields := operation.getDetails()
	id, originalID, reason := operation.id.String(), fields.originalID.String(), statedReasons[fields.kind]
	switch fields.kind {
	case kindPolicy:
		request := client.AccountPolicyRequest{ID: id, Account: operation.credit.Value().name, Incoming: fields.incoming}
		if fields.timeoutSeconds != 0 {
			request.TimeoutSeconds = &fields.timeoutSeconds
		}
		return "/v1/account-policies", request
	case kindCancellation:
		return "/v1/cancellations", client.CancellationRequest{ID: id}
	case kindAcceptance:
		return "/v1/acceptances", client.AcceptanceRequest{ID: id, OriginalDebtor: fields.originalDebtor, OriginalID: originalID}
	case kindRefusal:
		return "/v1/refusals", client.RefusalRequest{ID: id, OriginalDebtor: fields.originalDebtor, OriginalID: originalID, Reason: reason}
	case kindRecallRefusal:
		return "/v1/refusals", client.RefusalRequest{ID: id, OriginalDebtor: fields.originalDebtor, OriginalID: s.recallID.String(), Reason: reason}
	case kindReturn:
		return "/v1/returns", client.ReturnRequest{
			ID: id, OriginalDebtor: fields.originalDebtor, OriginalID: originalID, Amount: formatAmount(operation.amount), Reason: reason, Memo: operation.getMemo(),
		}
	case kindRecall:
		return "/v1/recalls", client.RecallRequest{ID: id, OriginalID: originalID, Reason: reason, Memo: operation.getMemo()}
	}
	return "/v1/transfers", s.buildRequests()[0]
}
