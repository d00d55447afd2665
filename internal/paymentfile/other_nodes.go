package paymentfile

import (
	"context"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// An earlier run can have used another node of the member. This file keeps that from causing a false result.

// minLifetimeForBarrier covers the age of a current checkpoint, a barrier and the payment. No mark is worth a missed deadline.
const minLifetimeForBarrier = 3 * protocol.MaxFinalityLag

// confirmRefusals withdraws each refusal of an ID that a node of the member may have stored for an earlier run.
func (p *Plan) confirmRefusals(ctx context.Context) error {
	var refused []*Result
	for index := range p.Results {
		if result := &p.Results[index]; result.Status == StatusRefused && result.mayHaveAttempt {
			refused = append(refused, result)
		}
	}
	if len(refused) == 0 || p.isMemberRemoved || p.file.options.HasOnlyMessageReport || p.file.countSecondaryNodes() == 0 {
		return nil
	}
	for _, result := range refused {
		result.Status = StatusUnknown
	}
	pages := slices.Collect(slices.Chunk(refused, client.MaxIDListLength))
	return runConcurrently(ctx, lookupConcurrency, len(pages), func(ctx context.Context, pageIndex int) error {
		var ids []string
		for _, result := range pages[pageIndex] {
			ids = append(ids, result.ID)
		}
		storedIDs, err := p.node.FilterIDsOfAllNodes(ctx, ids)
		if err != nil {
			return fmt.Errorf("the search for refused payments at the member's other nodes failed: %w", err)
		}
		for _, result := range pages[pageIndex] {
			if slices.Contains(storedIDs, result.ID) {
				result.appendDetail("this run did not send it, but another node of the member has it from an earlier run, or does not respond")
			} else {
				result.Status = StatusRefused
			}
		}
		return nil
	})
}

// detectEarlierRun returns errConcurrentRun if an unsent payment has an attempt after a barrier, which the node lacked
// when p was built. It passes none if Result.detectRepeat can tell such an attempt from this run's: by the default
// expiry, which differs between the member's nodes.
func (p *Plan) detectEarlierRun(ctx context.Context) error {
	if p.file.countSecondaryNodes() == 0 || p.file.options.HasOnlyMessageReport {
		return nil
	}
	var ids []string
	for index := range p.Results {
		switch expiresAt := p.requests[index].ExpiresAt; {
		case p.Results[index].Status != StatusUnsent || expiresAt.IsZero():
		case expiresAt.Sub(p.file.network.Reference.Time) < minLifetimeForBarrier:
			return nil
		default:
			ids = append(ids, p.requests[index].ID)
		}
	}
	if len(ids) == 0 {
		return nil
	} else if err := passBarrier(ctx, p.node); err != nil {
		return err
	}
	return attemptReader{p.node, p.file.network}.visitKnownIDs(ctx, ids, func(context.Context, int, *client.Operation) error { return errConcurrentRun })
}

func (f *File) countSecondaryNodes() (count int) {
	for _, member := range f.network.Members {
		if node := (protocol.Member{Name: member.Name}); member.State == string(protocol.MemberSecondary) && node.GetOwnerName() == f.network.Member {
			count++
		}
	}
	return count
}
