package paymentfile

import (
	"context"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node's checkpoint can lack what another node has reported as final: the retry of a payment, or the original of a
// return or recall. After a barrier it has everything that was final when the run began. See journal/manifests.md.

// passBarrier does nothing for an inactive member, which can finalize neither a note nor a payment.
func passBarrier(ctx context.Context, node Node, network *client.Network) error {
	if hasMemberState(network, protocol.MemberSuspended, protocol.MemberRemoved) {
		return nil
	}
	_, err := node.PassBarrier(ctx)
	return err
}

// dependsOnSearch reports whether p would send a return or recall that does not name its original by its ID.
func (p *Plan) dependsOnSearch() bool {
	for index := range p.Results {
		if p.Results[index].Status == StatusUnsent && p.file.Payments[index].link.lacksOriginalID {
			return true
		}
	}
	return false
}

// confirmFailures replaces each unpaid result by that of its latest retry, after a barrier. With expectsDecisions,
// a reserved payment needs the barrier too, since the timeout can leave no time for one after its release.
func (p *Plan) confirmFailures(ctx context.Context, expectsDecisions bool) (err error) {
	isUnconfirmed := func(result Result) bool {
		return result.RetryID != "" || (expectsDecisions && result.Status == client.StatusReserved)
	}
	// Before version 4 nothing has a retry_id.
	if p.file.network.ProtocolVersion < protocol.Version4 || !slices.ContainsFunc(p.Results, isUnconfirmed) {
		return nil
	}
	if err = passBarrier(ctx, p.node, p.file.network); err == nil {
		err = p.repeatReserved(ctx, client.Options{})
	}
	if err == nil {
		err = p.adoptRetries(ctx)
	}
	if err == nil {
		return nil
	}
	p.resetFailures()
	return fmt.Errorf("the search for retries failed: %w", err)
}

// resetFailures withdraws the unpaid results, which no barrier has confirmed.
func (p *Plan) resetFailures() {
	for index := range p.Results {
		if result := &p.Results[index]; result.RetryID != "" {
			detail := fmt.Sprintf("this ID is %s (%s), but another run may have retried the payment", result.Status, result.Reason)
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnknown, ReasonDetail: detail})
		}
	}
}

func (p *Plan) adoptRetries(ctx context.Context) error {
	reader, ids := attemptReader{p.node, p.file.network}, make([]string, len(p.Results))
	for index := range p.Results {
		ids[index] = p.Results[index].RetryID
	}
	return reader.visitKnownIDs(ctx, ids, func(ctx context.Context, index int) error {
		chain, err := reader.followRetries(ctx, ids[index])
		if err != nil || len(chain) == 0 {
			return err
		}
		retry, payment, result := chain[len(chain)-1], &p.file.Payments[index], &p.Results[index]
		if err := restoreMemo(ctx, p.node, payment, retry); err != nil {
			return err
		}
		if field := p.file.findChangedField(&payment.Transfer, retry); field != "" {
			retry = &client.Operation{ID: retry.ID, Status: StatusRefused, Reason: "AM05", ReasonDetail: "another run has retried it with another " + field}
		}
		result.setOperation(retry)
		result.IsRepeat, p.requests[index].ID = true, retry.ID // repeatReserved must wait for the retry.
		return nil
	})
}
