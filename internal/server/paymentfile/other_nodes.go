package paymentfile

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A search lacks the payments that are pending at the member's other nodes. One of those can be the original that a
// recall without an ID means, so such a recall is matched again once they have had time to become final.

// handoffMargin is the ledger time that an acknowledged payment needs to reach a block, including one repeated handoff.
const handoffMargin = 4 * time.Second

// waitForOtherNodes reports whether p must be built again. If so, it returns once the checkpoint is handoffMargin after the present.
func (p *Plan) waitForOtherNodes(ctx context.Context) (needsRebuild bool, _ error) {
	if !p.file.hasSecondaryNode() || !p.hasUnsentLinkWithoutID() {
		return false, nil
	}
	// The command's clock can be wrong, and a current checkpoint is at most MaxFinalityLag old.
	checkpointTime := p.file.network.Reference.Time
	lag := min(max(time.Since(checkpointTime), 0), protocol.MaxFinalityLag)
	return true, p.file.waitForLedgerTime(ctx, p.node, checkpointTime.Add(lag+handoffMargin))
}

func (f *File) hasSecondaryNode() bool {
	return slices.ContainsFunc(f.network.Members, func(member client.Member) bool {
		node := protocol.Member{Name: member.Name}
		return member.State == string(protocol.MemberSecondary) && node.GetOwnerName() == f.network.Member
	})
}

// hasUnsentLinkWithoutID reports whether p would send a recall or return of a payment of the member that it does not name by its ID.
func (p *Plan) hasUnsentLinkWithoutID() bool {
	for index := range p.Results {
		link := &p.file.Payments[index].link
		if p.Results[index].Status != StatusUnsent || link.originalDebtor != p.file.network.Member {
			continue
		}
		if source, err := p.file.Message.GetPayment(index); err != nil || !isNamedByID(source.Transaction, &client.Operation{ID: link.originalID}) {
			return true
		}
	}
	return false
}
