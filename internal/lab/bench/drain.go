package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

const (
	maxConcurrentLookupCount = 256
	// finalSampleCount is the number of pages, each with two balances, read from each node at the end.
	finalSampleCount    = 8
	maxPageAttemptCount = 20
)

// ending is the state in which the load left the cluster.
type ending struct {
	// unresolvedCount is the transfers that were still pending, or of unknown fate.
	unresolvedCount int
	// laggingCount is the senders' nodes that did not reach the others' ledger.
	laggingCount int
	// silentStreamCount is the senders' nodes whose event stream lacks a final transfer.
	silentStreamCount int
	// uncheckedCount is the size of the ledger if the history check did not complete.
	uncheckedCount int
}

// resolveAcknowledged waits for the debtor's event of every acknowledged transfer, and looks up the
// others. It never submits them again, because that would hide a lost one. It returns how many
// transfers are not terminal.
func (r *run) resolveAcknowledged(ctx context.Context) (unresolvedCount int) {
	var indexes []uint32
	for index, response := range r.record.Responses {
		if response.Status == history.StatusAcknowledged {
			indexes = append(indexes, uint32(index))
		}
	}
	eventContext, cancelEventWait := context.WithTimeout(ctx, r.debtorEventTimeout)
	defer cancelEventWait()
	r.waitUntil(eventContext, func() bool {
		indexes = slices.DeleteFunc(indexes, func(index uint32) bool { return r.debtorEventTimes[r.getRequest(index).Number].Load() != 0 })
		return len(indexes) == 0
	})
	lookupContext, cancel := context.WithDeadline(ctx, r.getDrainDeadline().Add(queryTimeout))
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookupCount)
	var excusedCount atomic.Int64
	for _, index := range indexes {
		lookups.Go(func() error {
			if r.lookUpTransfer(lookupContext, index) {
				excusedCount.Add(1)
			}
			return nil
		})
	}
	_ = lookups.Wait() // No look-up returns an error.
	for _, response := range r.record.Responses {
		if response.Status == history.StatusUnknown {
			unresolvedCount++
		}
	}
	return unresolvedCount - int(excusedCount.Load())
}

// lookUpTransfer leaves a transfer acknowledged if its node denies knowing it, so that the checker
// reports it as lost. isExcused says that the schedule erased that node's disk.
func (r *run) lookUpTransfer(ctx context.Context, index uint32) (isExcused bool) {
	request, target := r.getRequest(index), r.getTarget(index)
	operation, err := target.GetTransfer(ctx, workload.FormatMember(request.Debtor), r.record.Workload.GetID(request.Number).String(), client.Options{OmitMemos: true})
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Code == client.CodeHistoryPruned {
		r.recordPrunedTransfer(index, problem)
	}
	isMissing := client.HasCode(err, client.CodeNotFound) || client.HasCode(err, client.CodeHistoryPruned)
	if isMissing && !slices.Contains(r.wipedMembers, target.index) {
		return false
	}
	r.record.Responses[index].Status = history.StatusUnknown
	if decoded, err := decodeResponse(r.record.Workload, &operation); err == nil && decoded.Status != history.StatusAcknowledged {
		if r.record.Responses[index], r.responseTimes[index] = decoded.Response, r.getTimestamp(); decoded.Content != request.Content {
			r.record.Responses[index] = history.Response{Status: history.StatusConflict}
		}
	}
	return isMissing
}

// waitForNodes waits until the senders' nodes are ready and hold every entry that a node has reported.
// It returns how many do not.
func (r *run) waitForNodes(ctx context.Context) (laggingCount int) {
	sleepFor(ctx, statusInterval+pollInterval)
	r.waitUntil(ctx, func() bool {
		ledgerSize := r.getLargestLedgerSize()
		laggingCount = 0
		for _, member := range r.senders {
			if n := r.nodes[member]; !n.isReady.Load() || n.ledgerSize.Load() < ledgerSize {
				laggingCount++
			}
		}
		return laggingCount == 0
	})
	return laggingCount
}

// takeFinalSamples inspects every sender's node once more.
func (r *run) takeFinalSamples(ctx context.Context) {
	r.visitSenders(func(n *node) {
		n.scrapeMetrics(ctx, r.getElapsed())
		for range finalSampleCount {
			r.sampleState(ctx, n, n.ledgerSize.Load())
		}
	})
}

// readLedgerSize returns the size of the longest ledger. Called after all other observations, it
// covers every position that they mention.
func (r *run) readLedgerSize(ctx context.Context) uint64 {
	r.visitSenders(func(n *node) { r.sampleStatus(ctx, n) })
	return r.getLargestLedgerSize()
}

func (r *run) visitSenders(visit func(*node)) {
	var group sync.WaitGroup
	for _, member := range r.senders {
		group.Go(func() { visit(r.nodes[member]) })
	}
	group.Wait()
}

// waitForEvents waits until the senders have had an event for each transfer that was reported as
// final, as debtor and as creditor. It returns how many senders lack one.
func (r *run) waitForEvents(ctx context.Context) (silentStreamCount int) {
	r.waitUntil(ctx, func() bool {
		isSilent := make([]bool, len(r.nodes))
		for index, response := range r.record.Responses {
			if request := r.getRequest(uint32(index)); response.IsPaid() {
				isSilent[request.Debtor] = isSilent[request.Debtor] || (r.debtorEventTimes[request.Number].Load() == 0 && !r.record.IsInEventGap(request.Debtor, response.Position))
				isSilent[request.Creditor] = isSilent[request.Creditor] || (r.creditorEventTimes[request.Number].Load() == 0 && !r.record.IsInEventGap(request.Creditor, response.Position))
			}
		}
		silentStreamCount = len(slices.DeleteFunc(slices.Clone(r.senders), func(member int) bool { return !isSilent[member] }))
		return silentStreamCount == 0
	})
	return silentStreamCount
}

// readPage implements history.PageReader. Successive pages come from different nodes, so the replayed
// root also shows that their ledgers agree.
func (r *run) readPage(ctx context.Context, from uint64, count int) ([]history.Entry, error) {
	entries, cause := make([]history.Entry, 0, count), errors.New("no node holds the page")
	for attempt := 0; attempt < maxPageAttemptCount && ctx.Err() == nil; attempt++ {
		n := r.selectSource(from + uint64(count))
		page, err := n.ReadLedger(ctx, client.LedgerQuery{From: from, Limit: count, OmitMemos: true})
		if err != nil || len(page.Entries) != count {
			cause = errors.Join(fmt.Errorf("node %d returned %d of %d entries", n.index, len(page.Entries), count), err)
			sleepFor(ctx, time.Duration(attempt)*pollInterval)
			continue
		}
		memoSizeBytes := int64(0)
		for index := range page.Entries {
			entry := decodeEntry(r.record, &page.Entries[index])
			if entries = append(entries, entry); entry.Number != history.UnknownNumber && entry.Link == history.LinkNone {
				memoSizeBytes += int64(r.getRequest(entry.Number).MemoSizeBytes)
			}
		}
		r.ledgerMemoBytes.Add(memoSizeBytes)
		return entries, nil
	}
	return nil, errors.Join(cause, ctx.Err())
}

// selectSource returns the next reachable sender whose ledger has at least ledgerSize entries, or any
// sender if there is none.
func (r *run) selectSource(ledgerSize uint64) (n *node) {
	start := int(r.pageCount.Add(1))
	for offset := range r.senders {
		if n = r.nodes[r.senders[(start+offset)%len(r.senders)]]; n.isReachable.Load() && n.ledgerSize.Load() >= ledgerSize {
			break
		}
	}
	return n
}
