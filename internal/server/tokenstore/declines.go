package tokenstore

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node that cannot cancel the ID of a declined payment writes the entry with ComputeDeclineID instead. See journal/bugs/keyless-decline-is-forgotten.md.

// ListDeclinedPayments returns the operation key of each declined approval, by the approval's ID.
func (s *Store) ListDeclinedPayments() map[protocol.Hash]protocol.OperationKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := map[protocol.Hash]protocol.OperationKey{}
	for key, ids := range s.approvalIDsByPayment {
		for _, id := range ids {
			if s.approvals[id].Decision == Declined {
				keys[id] = key
			}
		}
	}
	return keys
}

// HasPeerWithPaymentKey reports whether another node of the member has reported a payment key since this node started.
func (s *Store) HasPeerWithPaymentKey() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.IsShared() && slices.ContainsFunc(s.config.ListPeers(), func(peer protocol.PublicKey) bool { return s.peerReports[peer].hasPaymentKey })
}

// ApplyLedgerDeclines declines each approved payment of the request whose decline is an entry of ledger.
func (p *Spending) ApplyLedgerDeclines(ledger Ledger) error {
	for _, id := range p.approvalIDs {
		approval, err := p.store.FindApproval(id)
		if err != nil || approval.Decision != Approved {
			continue
		}
		entry, err := ledger.FindEntry(ComputeDeclineID(id))
		if err != nil {
			return err
		} else if entry != nil && entry.IsRevocation {
			approval.Decision, approval.DecidedBy = Declined, ""
			p.store.mergeState(sharedState{Approvals: []Approval{approval}})
		}
	}
	return nil
}
