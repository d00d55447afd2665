package paymentfile

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A search lacks the transfers that became final after the node's checkpoint, and those that are pending at the member's
// other nodes. One of them can be the original that a return or recall means. So unless the search finds a final
// original by its ID, it is repeated at a checkpoint that has those transfers.

// handoffMargin is the ledger time that an acknowledged payment needs to reach a block, including one repeated handoff.
const handoffMargin = 4 * time.Second

// errStaleSearch means that the plan must be built again, since the node now has a later checkpoint.
var errStaleSearch = errors.New("the search for an original preceded the node's checkpoint")

// missingOriginalError is the defect of a transaction whose original is not final at the node's checkpoint.
type missingOriginalError struct{ error }

func (e missingOriginalError) Unwrap() error { return e.error }

// waitForLaterSearch returns errStaleSearch once the node's checkpoint is at least margin after the time of the request.
func (f *File) waitForLaterSearch(ctx context.Context, node Node, margin time.Duration) error {
	status, err := node.GetStatus(ctx) // The command's clock can be wrong, but the node has the network's time.
	if err != nil {
		return err
	}
	// A current checkpoint was at most MaxFinalityLag old when the plan started.
	checkpointTime := f.network.Reference.Time
	lag := min(max(status.Time.Sub(checkpointTime), 0), protocol.MaxFinalityLag)
	if err := f.waitForLedgerTime(ctx, node, checkpointTime.Add(lag+margin)); err != nil {
		return err
	}
	return errStaleSearch
}

func (f *File) hasMissingOriginal() bool {
	return slices.ContainsFunc(f.Payments, func(payment Payment) bool { return payment.link.isOriginalMissing })
}

func (f *File) hasSecondaryNode() bool {
	return slices.ContainsFunc(f.network.Members, func(member client.Member) bool {
		node := protocol.Member{Name: member.Name}
		return member.State == string(protocol.MemberSecondary) && node.GetOwnerName() == f.network.Member
	})
}

// getHandoffMargin returns handoffMargin if the member has a secondary node, and otherwise 0.
func (f *File) getHandoffMargin() time.Duration {
	if f.hasSecondaryNode() {
		return handoffMargin
	}
	return 0
}

// findSearchMargin reports whether p would send a return or recall that does not name its original by its ID.
// margin is handoffMargin if another node of the member can hold the intended original, and otherwise 0.
func (p *Plan) findSearchMargin() (margin time.Duration, needsLaterSearch bool) {
	for index := range p.Results {
		if link := &p.file.Payments[index].link; p.Results[index].Status == StatusUnsent && link.lacksOriginalID {
			needsLaterSearch = true
			if link.originalDebtor == p.file.network.Member {
				return p.file.getHandoffMargin(), true
			}
		}
	}
	return 0, needsLaterSearch
}
