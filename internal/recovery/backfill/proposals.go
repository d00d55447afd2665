package backfill

import "context"

// recoverProposals asks every peer for the entries of the open governance proposals whose text the node lacks. Their
// proposers keep them even after pruning. The state has the hash of each text, so the entry's proof is not checked.
func (s *Service) recoverProposals(ctx context.Context) error {
	for _, proposal := range s.State.ListMissingProposals() {
		request := Request{FirstPosition: proposal.Position, EndPosition: proposal.Position + 1, LedgerSize: s.State.GetHead().Checkpoint.LedgerSize}
		for response := range s.fetchResponses(ctx, s.listPeers(), request, slotHashTimeout) {
			if len(response.Page.Entries) == 0 {
				continue
			}
			if isAdded, err := s.State.AddProposalPayload(proposal.Hash, response.Page.Entries[0].Operation.Payload); err != nil {
				return err
			} else if isAdded {
				break
			}
		}
	}
	return nil
}
