package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

const (
	statusInterval = time.Second
	// Every inspectionPeriod-th status is followed by a scrape, a balance and a ledger page.
	inspectionPeriod      = 5
	samplePageEntryCount  = 10
	eventReconnectionWait = 250 * time.Millisecond
)

// statusSample is one response of /v1/status. Its times are relative to the start of the load.
type statusSample struct {
	receivedAt, checkpointAt time.Duration
	ledgerSize               uint64
	isReady                  bool
}

// followEvents records a member's event stream, resuming it after every interruption.
func (r *run) followEvents(ctx context.Context, n *node) {
	for cursor := ""; ; {
		for event, err := range cmp.Or(n.failoverClient, n.Client).StreamEvents(ctx, client.EventQuery{Cursor: cursor}) {
			if err == nil {
				cursor = event.Cursor
				r.recordEvent(ctx, n, &event)
			} else if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.AvailableFrom != nil {
				diskLossAt, isExplained := r.checkPrunedResponse(n, problem)
				if !isExplained {
					return
				}
				n.prunedRanges = append(n.prunedRanges, prunedRange{diskLossAt, problem.AvailableFrom.Position})
				cursor = strconv.FormatUint(problem.AvailableFrom.Position, 10)
				r.record.AddEventGap(n.index, problem.AvailableFrom.Position)
			}
		}
		if !sleepFor(ctx, eventReconnectionWait) {
			return
		}
	}
}

func (r *run) recordEvent(ctx context.Context, n *node, event *client.Event) {
	member, operation := n.index, &event.Operation
	if isExpectedNonTransfer(r.record, operation) {
		return
	}
	load := r.record.Workload
	decoded, err := decodeTransfer(load, operation)
	if err != nil || decoded.Status == history.StatusAcknowledged {
		r.record.AddViolation(history.RuleWrongEvent, "member %d has an event with status %q (%v)", member, operation.Status, err)
		return
	}
	request := &load.Requests[decoded.number]
	isTransfer, isDecision := decoded.Link == history.LinkNone, decoded.Link.IsDecision() && decoded.Outcome == history.OutcomeApplied
	if (isTransfer && decoded.Content != request.Content && !request.IsRepeated) || ((isTransfer || isDecision) && operation.Memo != load.GetMemo(request)) {
		r.record.AddViolation(history.RuleWrongEvent, "member %d has an event for %s with other fields or another memo than were sent", member, operation.ID)
	}
	r.record.Events[member] = append(r.record.Events[member], history.Event{Response: decoded.Response, Number: decoded.number})
	if r.record.HasPolicies {
		r.sendFollowUp(ctx, n, event, decoded)
	}
	if !isDecision && (!isTransfer || decoded.Outcome == history.OutcomeReserved) {
		return
	}
	if int(request.Debtor) == member {
		r.debtorEventTimes[decoded.number].CompareAndSwap(0, uint32(r.getTimestamp()))
	}
	if int(request.Creditor) == member {
		r.creditorEventTimes[decoded.number].CompareAndSwap(0, uint32(r.getTimestamp()))
	}
}

// sampleNode observes a node until ctx ends. The nodes' samples are spread over the interval.
func (r *run) sampleNode(ctx context.Context, n *node) {
	delay := statusInterval * time.Duration(n.index) / time.Duration(len(r.nodes))
	for round := n.index; sleepFor(ctx, delay); round++ {
		delay = statusInterval
		if status, hasResponse := r.sampleStatus(ctx, n); hasResponse && round%inspectionPeriod == 0 {
			n.scrapeMetrics(ctx, r.getElapsed())
			r.sampleState(ctx, n, status.ledgerSize)
		}
	}
}

func (r *run) sampleStatus(ctx context.Context, n *node) (sample statusSample, hasResponse bool) {
	status, err := n.GetStatus(ctx)
	n.isReady.Store(status.State == client.NodeReady)
	if n.isReachable.Store(err == nil); err != nil {
		return sample, false
	}
	sample = statusSample{r.getElapsed(), status.Checkpoint.Time.Sub(r.loadStart), status.Checkpoint.LedgerSize, status.State == client.NodeReady}
	if len(n.statuses) > 0 && !slices.Contains(r.wipedMembers, n.index) {
		if previous := n.statuses[len(n.statuses)-1]; sample.ledgerSize < previous.ledgerSize {
			r.record.AddViolation(history.RuleRollback, "node %d went from %d final entries back to %d", n.index, previous.ledgerSize, sample.ledgerSize)
		}
	}
	n.statuses = append(n.statuses, sample)
	n.ledgerSize.Store(sample.ledgerSize)
	n.consensusCounts = ConsensusCounts{status.DAG.BlockCount, status.DAG.RedBlockCount, status.DAG.ReorganizationCount,
		status.Finality.SkippedViewCount, status.Finality.TieBreakViewCount}
	checkpoint := history.CheckpointSample{Node: n.index, LedgerSize: sample.ledgerSize}
	if err := decodeHash(&checkpoint.LogRoot, status.Checkpoint.LogRoot); err != nil {
		r.record.AddViolation(history.RuleDivergence, "log_root of node %d: %v", n.index, err)
	}
	r.record.AddCheckpoint(checkpoint)
	return sample, true
}

// sampleState reads a random page of a node's ledger, and the balances that its first entry changed.
// A failed read only leaves out a sample, because the node may be down or syncing.
func (r *run) sampleState(ctx context.Context, n *node, ledgerSize uint64) {
	load := r.record.Workload
	page, err := n.ReadLedger(ctx, client.LedgerQuery{From: rand.N(max(1, ledgerSize)), Limit: samplePageEntryCount, IncludeEncoding: true, OmitMemos: true})
	if err != nil {
		return
	}
	for index := range page.Entries {
		source := &page.Entries[index]
		entry := decodeEntry(r.record, source)
		if r.record.AddEntry(history.EntrySample{Node: n.index, Entry: entry}); entry.Number == history.UnknownNumber || entry.Link != history.LinkNone {
			continue
		}
		if !isBoundToHash(load, source, entry) {
			r.record.AddViolation(history.RuleDivergence, "node %d: the fields at position %d are not those of its operation hash", n.index, entry.Position)
		}
		r.sampledEntryCount.Add(1)
		r.sampledOverheadBytes.Add(int64(measureWholeSize(source.Encoded) - int(load.Requests[entry.Number].MemoSizeBytes)))
		if index == 0 {
			r.sampleBalance(ctx, n, entry.Debtor, entry.DebitAccount)
			r.sampleBalance(ctx, n, entry.Creditor, entry.CreditAccount)
		}
	}
}

func (r *run) sampleBalance(ctx context.Context, n *node, member uint16, account uint32) {
	response, err := n.GetAccount(ctx, workload.FormatMember(member), r.record.Workload.FormatAccount(account))
	if err == nil {
		sample := history.BalanceSample{Node: n.index, LedgerSize: response.Checkpoint.LedgerSize, Member: member, Account: account}
		if sample.Balance, err = workload.ParseAmount(response.Balance); err == nil {
			r.record.AddBalance(sample)
			return
		}
	} else if !client.HasCode(err, client.CodeNotFound) {
		return
	}
	r.record.AddViolation(history.RuleWrongBalance, "node %d, account %d of member %d: %v", n.index, account, member, err)
}
