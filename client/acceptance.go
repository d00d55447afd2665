package client

import (
	"context"
	"fmt"
	"net/url"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// SetAccountPolicy sets how an account of the node's member receives.
func (c *Client) SetAccountPolicy(ctx context.Context, policy AccountPolicyRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/account-policies", &policy, options)
}

// AcceptTransfer settles a reserved transfer. The acceptance is rejected if the transfer is no longer reserved.
// Concurrent calls share HTTP requests, as do those of RefuseTransfer.
func (c *Client) AcceptTransfer(ctx context.Context, acceptance AcceptanceRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/acceptances", &acceptance, options)
}

// RefuseTransfer releases a reserved transfer to its debtor, or declines a recall.
func (c *Client) RefuseTransfer(ctx context.Context, refusal RefusalRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/refusals", &refusal, options)
}

// AcceptTransfers sends any number of acceptances, with the requests, retries and results of SubmitTransfers.
func (c *Client) AcceptTransfers(ctx context.Context, acceptances []AcceptanceRequest, options Options) ([]Result, error) {
	return submitBulk(ctx, c, "acceptances", acceptances, options)
}

// RefuseTransfers sends any number of refusals, with the requests, retries and results of SubmitTransfers.
func (c *Client) RefuseTransfers(ctx context.Context, refusals []RefusalRequest, options Options) ([]Result, error) {
	return submitBulk(ctx, c, "refusals", refusals, options)
}

// ReturnTransfer pays back all or part of a final transfer.
func (c *Client) ReturnTransfer(ctx context.Context, payment ReturnRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/returns", &payment, options)
}

// RecallTransfer asks the creditor of a final transfer to return it. No money moves.
func (c *Client) RecallTransfer(ctx context.Context, recall RecallRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/recalls", &recall, options)
}

// ListReservations returns a page of the transfers that await a decision of the node's member. cursor is
// empty, or the NextCursor of the previous page.
func (c *Client) ListReservations(ctx context.Context, cursor string) (ReservationPage, error) {
	return fetchJSON[ReservationPage](ctx, c, request{path: "/v1/reservations", query: url.Values{"cursor": {cursor}}})
}

// GetOriginalProof returns the input with which a Signer refers to a transfer or a recall.
func (c *Client) GetOriginalProof(ctx context.Context, debtor, id string) (OriginalProof, error) {
	return fetchJSON[OriginalProof](ctx, c, request{path: formatTransferPath(debtor, id) + "/proof"})
}

// SignAccountPolicy signs an account policy.
func (s *Signer) SignAccountPolicy(policy AccountPolicyRequest) (SignedBatch, error) {
	return s.completeAndSign(operationbuilder.BuildPolicy(s.timing, s.member, operationbuilder.PolicyFields(policy)))
}

// SignAcceptance signs an acceptance. proof is a result of Client.GetOriginalProof.
func (s *Signer) SignAcceptance(acceptance AcceptanceRequest, proof OriginalProof) (SignedBatch, error) {
	return s.signLinked(protocol.KindAcceptance, operationbuilder.AcceptanceFields(acceptance).ConvertFields(), proof)
}

// SignRefusal signs the refusal of a reserved transfer or of a recall.
func (s *Signer) SignRefusal(refusal RefusalRequest, proof OriginalProof) (SignedBatch, error) {
	return s.signLinked(protocol.KindRefusal, operationbuilder.RefusalFields(refusal).ConvertFields(), proof)
}

// SignReturn signs a return.
func (s *Signer) SignReturn(payment ReturnRequest, proof OriginalProof) (SignedBatch, error) {
	return s.signLinked(protocol.KindReturn, operationbuilder.LinkedFields(payment), proof)
}

// SignRecall signs a recall.
func (s *Signer) SignRecall(recall RecallRequest, proof OriginalProof) (SignedBatch, error) {
	return s.signLinked(protocol.KindRecall, operationbuilder.RecallFields(recall).ConvertFields(s.epoch.GetMemberName(s.member)), proof)
}

func (s *Signer) signLinked(kind protocol.OperationKind, fields operationbuilder.LinkedFields, proof OriginalProof) (SignedBatch, error) {
	key, err := operationbuilder.ParseOriginalKey(s.epoch, kind, fields)
	if err != nil {
		return SignedBatch{}, err
	}
	basis, err := protocol.DecodeEntryProof(proof.Encoded)
	if err != nil {
		return SignedBatch{}, fmt.Errorf("decode the proof: %w", err)
	}
	// The proof of an accepted transfer has its acceptance.
	original, err := basis.Operation.GetOriginal(basis.Position)
	if err != nil || (basis.Operation.GetKey() != key && original.GetKey() != key) {
		return SignedBatch{}, fmt.Errorf("the proof is for %s %s, expected %s/%s", basis.Operation.Kind, basis.Operation.ID, fields.OriginalDebtor, fields.OriginalID)
	}
	operation, err := operationbuilder.BuildLinked(s.epoch, kind, s.member, fields, &basis)
	if kind == protocol.KindReturn && proof.CheckedSlot > 0 {
		operation.SetReturnedTotal(proof.ReturnedMinorUnits)
		operation.SetFingerprint(protocol.Fingerprint{Digest: protocol.GetReturnDigest(original.Position), CheckedSlot: protocol.Slot(proof.CheckedSlot), AllowsEqual: true})
	}
	return s.completeAndSign(operation, err)
}
