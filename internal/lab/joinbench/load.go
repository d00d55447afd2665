package joinbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	fillRequestSize  = 4000
	fillRequestCount = 6 // In flight per sender.
	loadInterval     = 50 * time.Millisecond
)

// sendTransfers pays from a hot account of sender to count of its other accounts, and waits for the
// outcomes. It returns the number of refusals.
func (r *run) sendTransfers(ctx context.Context, sender, count int, memo string) (refusalCount int, _ error) {
	transfers := make([]client.TransferRequest, count)
	for index := range transfers {
		account := rand.Uint32N(uint32(r.accounts.AccountsPerMember))
		transfers[index] = client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: r.accounts.FormatAccount(account % 2), Creditor: devnet.GetMemberName(sender),
			CreditAccount: r.accounts.FormatAccount(account), Amount: "0.01", Currency: workload.GetCurrency(account), Memo: memo,
		}
	}
	results, err := r.clients[sender].SubmitTransfers(ctx, transfers, client.Options{Wait: true, OmitMemos: true})
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.IsRetryable {
		return count, nil
	}
	for _, result := range results {
		if result.Error != nil && result.Error.IsRetryable {
			refusalCount++
		} else if err == nil && (result.Error != nil || result.Status != client.StatusFinal) {
			err = fmt.Errorf("a transfer of member %d has the result %+v, expected final", sender, result)
		}
	}
	return refusalCount, err
}

// fillLedger sends transfers without memos, as fast as the nodes take them, until the ledger has EntryCount.
func (r *run) fillLedger(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range senderCount * fillRequestCount {
		group.Go(func() error {
			for {
				status, err := r.clients[0].GetStatus(ctx)
				if err != nil || status.Checkpoint.LedgerSize >= r.EntryCount {
					return err
				}
				if _, err := r.sendTransfers(ctx, index%senderCount, fillRequestSize, ""); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// latencies holds the waits of the requests since the last report.
type latencies struct {
	mutex        sync.Mutex
	waits        []time.Duration
	refusalCount int
}

func (l *latencies) takeSummary() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.waits) == 0 {
		return "no steady load"
	}
	slices.Sort(l.waits)
	summary := fmt.Sprintf("p50 %.2f s, p99 %.2f s, %d refused", l.waits[len(l.waits)/2].Seconds(), l.waits[len(l.waits)*99/100].Seconds(), l.refusalCount)
	l.waits, l.refusalCount = nil, 0
	return summary
}

// applyLoad sends RatePerSecond, open loop, until stopped is closed.
func (r *run) applyLoad(ctx context.Context, stopped <-chan struct{}) error {
	group, ctx := errgroup.WithContext(ctx)
	memo, count := strings.Repeat("m", r.MemoSizeBytes), max(1, int(r.RatePerSecond*loadInterval.Seconds())/senderCount)
	for scheduledAt := time.Now(); ctx.Err() == nil; scheduledAt = scheduledAt.Add(loadInterval) {
		select {
		case <-stopped:
			return group.Wait()
		case <-time.After(time.Until(scheduledAt)):
		}
		for sender := range senderCount {
			sentAt := scheduledAt
			group.Go(func() error {
				refusalCount, err := r.sendTransfers(ctx, sender, count, memo)
				r.latencies.mutex.Lock()
				defer r.latencies.mutex.Unlock()
				r.latencies.waits, r.latencies.refusalCount = append(r.latencies.waits, time.Since(sentAt)), r.latencies.refusalCount+refusalCount
				return err
			})
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}
