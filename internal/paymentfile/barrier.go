package paymentfile

import (
	"context"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node's checkpoint can lack what another node has reported as final: the retry of a payment, or the original of a
// return or recall. After a barrier it has everything that was final when the run began. See journal/decisions/payments/manifests.md.

func passBarrier(ctx context.Context, node Node) error {
	_, err := node.PassBarrier(ctx)
	if !client.HasCode(err, client.CodeNotFound) {
		return err
	}
	// A node of release 0.3.0 lacks the route. A current checkpoint is at most MaxFinalityLag old.
	network, err := node.GetNetwork(ctx)
	if err != nil {
		return err
	}
	return waitForLedgerTime(ctx, node, &network.Reference, network.Reference.Time.Add(protocol.MaxFinalityLag))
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
		return isUnpaidStatus(result.Status) || (expectsDecisions && result.Status == client.StatusReserved)
	}
	if !slices.ContainsFunc(p.Results, isUnconfirmed) {
		return nil
	}
	if err = passBarrier(ctx, p.node); err == nil {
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
		if result := &p.Results[index]; isUnpaidStatus(result.Status) {
			detail := fmt.Sprintf("this ID is %s (%s), but another run may have retried the payment", result.Status, result.Reason)
			result.setOperation(&client.Operation{ID: result.ID, Status: StatusUnknown, ReasonDetail: detail})
		}
	}
}

func (p *Plan) adoptRetries(ctx context.Context) error {
	reader, ids := attemptReader{p.node, p.file.network}, make([]string, len(p.Results))
	if p.file.network.ProtocolVersion < protocol.Version4 {
		return p.adoptVersion3Retries(ctx, reader)
	}
	for index := range p.Results {
		ids[index] = p.Results[index].RetryID
	}
	return reader.visitKnownIDs(ctx, ids, func(ctx context.Context, index int, last *client.Operation) error {
		later, err := reader.followRetries(ctx, last.RetryID)
		if err != nil {
			return err
		} else if len(later) > 0 {
			last = later[len(later)-1]
		}
		return p.adoptRetry(ctx, index, last)
	})
}

// adoptVersion3Retries reads the history again, since a result of protocol version 3 does not state the ID of its retry.
func (p *Plan) adoptVersion3Retries(ctx context.Context, reader attemptReader) error {
	latest, err := loadHistory(ctx, reader, p.file)
	for index := 0; index < len(p.Results) && err == nil; index++ {
		result, last := &p.Results[index], latest.payments[index].last
		if isUnpaidStatus(result.Status) && last != nil && (last.ID != result.ID || last.Status != result.Status || last.Reason != result.Reason) {
			err = p.adoptRetry(ctx, index, last)
		}
	}
	return err
}

// adoptRetry makes retry the result of the payment at index.
func (p *Plan) adoptRetry(ctx context.Context, index int, retry *client.Operation) error {
	payment, result := &p.file.Payments[index], &p.Results[index]
	if err := restoreMemo(ctx, p.node, payment, retry); err != nil {
		return err
	}
	if field := p.file.findChangedField(&payment.Transfer, retry); field != "" {
		retry = &client.Operation{ID: retry.ID, Status: StatusRefused, Reason: "AM05", ReasonDetail: "another run has retried it with another " + field}
	}
	result.setOperation(retry)
	result.IsRepeat, p.requests[index].ID, p.requests[index].Label = true, retry.ID, retry.Label // repeatReserved must wait for the retry.
	return nil
}
