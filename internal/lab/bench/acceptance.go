package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

const (
	steadyP99Limit, steadyP99Goal = 1.2, 0.8
	// acceptanceFactor relates the p99 targets of a transfer that needs acceptance to those of steady.
	acceptanceFactor = 2.5
	// decisionTimeoutSeconds ends a reservation within waitTimeout.
	decisionTimeoutSeconds = 10
	// statedReason is in every refusal, return and recall, and timeoutReason in every timeout.
	statedReason, timeoutReason = "MS03", "AB05"
)

// requireAcceptance gives every hot account that policy, and waits until all are final.
func (r *run) requireAcceptance(ctx context.Context) error {
	var group errgroup.Group
	for _, n := range r.nodes {
		for account := range uint32(workload.HotAccountCount) {
			group.Go(func() error {
				policy, err := n.SetAccountPolicy(ctx, client.AccountPolicyRequest{
					ID: uuid.NewString(), Account: r.accounts.FormatAccount(account), Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(decisionTimeoutSeconds)),
				}, client.Options{Wait: true})
				if policy.Status != client.StatusFinal {
					return errors.Join(fmt.Errorf("an account policy of member %d has status %q, expected final", n.index, policy.Status), err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// sendFollowUp acts on an event of n's member about the transfer decoded, as an automatic acceptor does.
func (r *run) sendFollowUp(ctx context.Context, n *node, event *client.Event, decoded transfer) {
	switch followUp := workload.GetFollowUp(decoded.number); {
	case event.Event == client.EventRejection || followUp == workload.FollowUpTimeout:
	case event.Event == client.EventReservation && followUp != workload.FollowUpRefuse:
		startFollowUp(ctx, r, n.AcceptTransfer, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: event.Debtor, OriginalID: event.ID})
	case event.Event == client.EventReservation, decoded.Link == history.LinkRecall && int(decoded.Creditor) == n.index:
		startFollowUp(ctx, r, n.RefuseTransfer, client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: event.Debtor, OriginalID: event.ID, Reason: statedReason})
	case decoded.Link != history.LinkAcceptance:
	case followUp == workload.FollowUpRecall && event.OriginalDebtor == workload.FormatMember(uint16(n.index)):
		startFollowUp(ctx, r, n.RecallTransfer, client.RecallRequest{ID: uuid.NewString(), OriginalID: event.OriginalID, Reason: statedReason})
	case followUp == workload.FollowUpReturn && int(decoded.Debtor) == n.index:
		for range 2 {
			startFollowUp(ctx, r, n.ReturnTransfer, client.ReturnRequest{
				ID: uuid.NewString(), OriginalDebtor: event.OriginalDebtor, OriginalID: event.OriginalID, Amount: workload.FormatAmount(decoded.Amount/2 + 1), Reason: statedReason,
			})
		}
	}
}

// startFollowUp makes one attempt through the Go client, and counts its failure.
func startFollowUp[T any](ctx context.Context, r *run, send func(context.Context, T, client.Options) (client.Operation, error), request T) {
	r.followUps.Go(func() {
		_, err := send(ctx, request, client.Options{OmitMemos: true})
		if err != nil && ctx.Err() == nil {
			r.failedFollowUpCount.Add(1)
		}
	})
}

// isLeftUndecided reports whether request measures the policy's timeout, and not the nodes.
func (r *run) isLeftUndecided(request *workload.Request) bool {
	return r.record.RequiresAcceptance(request.CreditAccount) && workload.GetFollowUp(request.Number) == workload.FollowUpTimeout
}

// addAcceptanceFigures covers the main phase. A transfer that times out against its creditor's intent counts as infinite.
func (d *driver) addAcceptanceFigures(report *Report) {
	isTimedOut := map[uint32]bool{}
	for _, events := range d.record.Events {
		for _, event := range events {
			if event.Link == history.LinkTimeout {
				isTimedOut[event.Number] = true
			}
		}
	}
	var decided, direct histogram
	for index := range uint32(len(d.responseTimes)) {
		switch request := d.getRequest(index); {
		case request.Number != index || request.ScheduledAt < d.scenario.leadIn || d.isLeftUndecided(request):
		case isTimedOut[index]:
			decided.recordLatency(never)
		case d.record.RequiresAcceptance(request.CreditAccount):
			decided.recordLatency(getLatency(request, d.getEndTime(index)))
		default:
			direct.recordLatency(getLatency(request, d.getEndTime(index)))
		}
	}
	p99 := decided.summarizeLatency().P99
	report.addFigure("p99 with acceptance, s", p99, d.scenario.p99)
	report.addFigure("the same over the limit of steady", p99/steadyP99Limit, Target{Limit: acceptanceFactor})
	report.addFigure("the same over p99 without acceptance", computeRatio(p99, min(direct.summarizeLatency().P99, Number(maxFiniteLatency/time.Second))), Target{Goal: acceptanceFactor})
	report.addFailureCount("decisions, returns and recalls that failed", int(d.failedFollowUpCount.Load()))
}
