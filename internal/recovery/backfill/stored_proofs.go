package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// A counterparty that has skipped a later part of the ledger cannot prove its entries in the requester's head. It still has each
// in the checkpoint of its receipt. The requester cannot link that to its own log, so it relies on the signatures.

// buildStoredProofResponse returns the first entries between member and the node's own member that one stored checkpoint proves.
func (s *Service) buildStoredProofResponse(request *Request, member protocol.MemberIndex) (*Response, error) {
	builder := memberPageBuilder{Response: Response{ID: request.ID, NextPosition: request.EndPosition}}
	for position := request.FirstPosition; position < request.EndPosition && builder.heldCount == 0; position = builder.NextPosition {
		entries, err := s.State.ReadMemberEntriesIn(position, request.EndPosition, memberReadEntryCount)
		if err != nil {
			return nil, err
		} else if builder.NextPosition = request.EndPosition; isReadCut(entries) {
			builder.NextPosition = entries[len(entries)-1].Position + 1
		}
		builder.addEntries(member, entries)
	}
	if builder.heldCount == 0 {
		return &builder.Response, nil
	}
	proof, err := s.State.ProveEntry(builder.Page.Entries[0].Position)
	if err != nil {
		return nil, err
	}
	ledgerSize, page := proof.Certificate.Checkpoint.LedgerSize, &builder.Page
	for page.Entries[len(page.Entries)-1].Position >= ledgerSize {
		page.Entries = page.Entries[:len(page.Entries)-1]
	}
	builder.NextPosition, builder.Certificates = min(builder.NextPosition, ledgerSize), []*protocol.Certificate{proof.Certificate}
	page.Hashes, err = s.readHashes(statestore.ListProofNodes(page.Entries, ledgerSize), ledgerSize)
	return &builder.Response, err
}

// fetchStoredProofs stages the entries in positions that selected proves in its stored checkpoints. Each page must have one.
func (s *Service) fetchStoredProofs(ctx context.Context, selected *source, positions statestore.Gap) error {
	for !selected.hasFailed && positions.FirstPosition < positions.EndPosition {
		response := s.fetchResponse(ctx, selected.node, Request{messageType: TypeMemberRequest, FirstPosition: positions.FirstPosition, EndPosition: positions.EndPosition})
		if selected.hasFailed = response == nil; selected.hasFailed || len(response.Page.Entries) == 0 || len(response.Certificates) == 0 {
			return nil
		}
		certificate, bounds := response.Certificates[0], positions
		bounds.EndPosition = min(bounds.EndPosition, response.NextPosition, certificate.Checkpoint.LedgerSize)
		if err := s.verifyUnretiredFinalization(certificate); err != nil {
			s.Logger.Debug("a counterparty's stored proof is not used", "peer", selected.node, "error", err)
		} else if _, err := s.State.StageEntries(statestore.MemberPage(response.Page), bounds, certificate); errors.Is(err, statestore.ErrInvalidPage) {
			selected.hasFailed = true
			s.reportFalsePage(selected.node, err)
		} else if err != nil {
			return err
		} else {
			positions.FirstPosition = bounds.EndPosition
			continue
		}
		return nil
	}
	return nil
}

// verifyUnretiredFinalization requires that a quorum of the current signers has signed certificate with their current keys.
// Retired keys could otherwise invent a checkpoint, or complete the honest votes for one that was never final.
func (s *Service) verifyUnretiredFinalization(certificate *protocol.Certificate) error {
	signedIn, err := s.Network.GetEpoch(certificate.View.Epoch)
	if err != nil {
		return err
	}
	current := s.Network.GetPeerEpoch()
	unretired := slices.DeleteFunc(slices.Clone(certificate.Signatures), func(signature protocol.VoteSignature) bool {
		return !current.IsSigner(signature.Signer) || current.GetMemberKeys(signature.Signer).Consensus != signedIn.GetMemberKeys(signature.Signer).Consensus
	})
	if certificate.Kind != protocol.VoteFinalize || len(unretired) < current.Quorum {
		return fmt.Errorf("the %s certificate has %d signatures by current keys, expected a finalization with %d", certificate.Kind, len(unretired), current.Quorum)
	}
	return s.Network.Verify(certificate)
}
