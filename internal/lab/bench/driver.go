package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

const (
	// waitTimeout is how long a node may hold a response. The event stream gives later outcomes.
	waitTimeout = 15 * time.Second
	// noWaitInterval makes every twentieth request skip the wait, so that acknowledgments are tested.
	noWaitInterval = 20
	// Above maxWaitingRequestCount requests in flight, new ones skip the wait. Above maxRequestCount,
	// they are not sent, and count as infinite latency.
	maxWaitingRequestCount = 40_000
	maxRequestCount        = 80_000
	// The delay before a repetition doubles. Otherwise the repetitions alone can overload a node that is catching up.
	repeatDelay    = 500 * time.Millisecond
	maxRepeatDelay = 8 * time.Second
)

// The causes of failure that are not a node's problem code.
const (
	causeUnreachable    = "unreachable"
	causeAccountRefused = "new_account_refused"
	causeDriverOverload = "driver_overloaded"
)

// driver submits the workload and records the responses.
type driver struct {
	*run
	signers []*client.Signer // By member; nil if nodes sign.
	// signedBatches holds the batch of each repeated request number, because a retry resends its bytes.
	signedBatches                      sync.Map
	requests                           sync.WaitGroup
	inFlightCount, greedyTransferCount atomic.Int64
	requestCount                       int

	mutex         sync.Mutex
	schedulingLag histogram
	payrollTraces [][]PayrollRow
	failureCounts map[string]int // Transfers that were not accepted, by cause.
	// wrongRefusalCount counts refusals that are not retryable.
	wrongRefusalCount int
}

func newDriver(ctx context.Context, r *run) (*driver, error) {
	d := &driver{run: r, failureCounts: map[string]int{}}
	if !r.scenario.isClientSigned {
		return d, nil
	}
	network, err := r.nodes[r.senders[0]].GetNetwork(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the network description: %w", err)
	}
	d.signers = make([]*client.Signer, len(r.nodes))
	for _, member := range r.senders {
		seed := labnet.GetPaymentSeed(r.Spec.Seed, member)
		if d.signers[member], err = client.NewSigner(network, workload.FormatMember(uint16(member)), ed25519.NewKeyFromSeed(seed[:])); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// sendWorkload starts every request at its scheduled time, whatever became of earlier ones.
func (d *driver) sendWorkload(ctx context.Context) {
	requests := d.record.Workload.Requests
	groups := make([][]uint32, len(d.nodes))
	var greedyGroup []uint32
	if d.scenario.hasGreedyMember {
		d.startAccountOpeners(ctx)
	}
	for index := uint32(0); int(index) < len(requests); {
		if !sleepFor(ctx, requests[index].ScheduledAt+d.coalesceInterval-d.getElapsed()) {
			return
		}
		var payrollFile []uint32
		for now := d.getElapsed(); int(index) < len(requests) && requests[index].ScheduledAt <= now; index++ {
			switch request := &requests[index]; {
			case request.Kind == workload.KindPayroll:
				if payrollFile = append(payrollFile, index); len(payrollFile) == payrollFileSize {
					d.startRequest(ctx, payrollFile)
					payrollFile = nil
				}
			case request.Kind == workload.KindGreedy:
				greedyGroup = append(greedyGroup, index)
				if len(greedyGroup) == greedyBulkCount {
					d.startGreedyRequest(ctx, greedyGroup)
					greedyGroup = nil
				}
			case d.coalesceInterval == 0:
				d.startRequest(ctx, []uint32{index})
			default:
				groups[request.Debtor] = append(groups[request.Debtor], index)
			}
		}
		for member, group := range groups {
			for indexes := range slices.Chunk(group, client.MaxBulkTransferCount) {
				d.startRequest(ctx, indexes)
			}
			groups[member] = nil
		}
	}
}

// getTarget returns the node that receives a request: the debtor's, except that a client which signs
// sends every other double spend to the next sender, which is in another region.
func (r *run) getTarget(index uint32) *node {
	request := &r.record.Workload.Requests[r.record.Workload.Requests[index].Number]
	if r.scenario.isClientSigned && request.Kind == workload.KindDoubleSpend && request.Number%2 == 1 {
		return r.nodes[r.senders[(slices.Index(r.senders, int(request.Debtor))+1)%len(r.senders)]]
	}
	return r.nodes[r.record.Workload.Requests[index].Debtor]
}

func (d *driver) startRequest(ctx context.Context, indexes []uint32) {
	inFlightCount := d.inFlightCount.Load()
	if inFlightCount >= maxRequestCount {
		d.countFailures(causeDriverOverload, len(indexes))
		return
	}
	d.requestCount++
	first := &d.record.Workload.Requests[indexes[0]]
	shouldWait := first.Kind == workload.KindPayroll || (d.requestCount%noWaitInterval != 0 && inFlightCount < maxWaitingRequestCount)
	d.inFlightCount.Add(1)
	d.requests.Go(func() {
		defer d.inFlightCount.Add(-1)
		lag := d.getElapsed() - first.ScheduledAt
		d.mutex.Lock()
		d.schedulingLag.recordLatency(lag)
		d.mutex.Unlock()
		if first.Kind == workload.KindPayroll {
			defer d.tracePayrollFile(ctx, slices.Clone(indexes)) // submitTransfers overwrites indexes.
		}
		d.submitTransfers(ctx, indexes, shouldWait)
	})
}

// submitTransfers makes one attempt, and repeats it only for transfers whose fate is unknown.
func (d *driver) submitTransfers(ctx context.Context, indexes []uint32, shouldWait bool) {
	target := d.getTarget(indexes[0])
	for delay := repeatDelay; ; delay = min(2*delay, maxRepeatDelay) {
		results, isSent, err := d.postTransfers(ctx, target, indexes, shouldWait)
		problem, isProblem := errors.AsType[*client.Problem](err)
		for itemIndex, index := range indexes {
			switch response := &d.record.Responses[index]; {
			case isProblem:
				d.recordProblem(index, problem)
			case err != nil && isSent:
				response.Status = history.StatusUnknown
			case err != nil && response.Status == history.StatusNotSent:
				d.countFailures(causeUnreachable, 1)
			case err == nil && results[itemIndex].Error != nil:
				d.recordProblem(index, results[itemIndex].Error)
			case err == nil:
				d.recordOperation(index, results[itemIndex].Operation)
			}
		}
		indexes = slices.DeleteFunc(indexes, func(index uint32) bool { return d.record.Responses[index].Status != history.StatusUnknown })
		for isReachable := false; !isReachable; isReachable = target.isReachable.Load() {
			if len(indexes) == 0 || !sleepFor(ctx, delay+rand.N(delay)) {
				return
			}
		}
	}
}

// postTransfers returns one result per index, each with an operation or an error.
func (d *driver) postTransfers(ctx context.Context, target *node, indexes []uint32, shouldWait bool) (_ []client.Result, isSent bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout+queryTimeout)
	defer cancel()
	load, query, response := d.record.Workload, "?omit_memos=true", client.Results{}
	if shouldWait {
		query += "&wait=final&timeout=" + waitTimeout.String()
	}
	switch {
	case target.failoverClient != nil:
		results, err := d.submitWithFailover(ctx, target, indexes)
		return results, true, err
	case d.signers != nil:
		isSent, err = target.postJSON(ctx, "/v1/batches"+query, d.signTransfer(&load.Requests[indexes[0]]), &response)
	case len(indexes) == 1 && d.options.SubmitMode == "client":
		var operation client.Operation
		operation, err = target.SubmitTransfer(ctx, buildTransferRequest(load, &load.Requests[indexes[0]]), client.Options{Wait: shouldWait, OmitMemos: true})
		response.Results, isSent = []client.Result{{Operation: &operation}}, true
		if operation.Status != "" { // The node acknowledged the transfer before the wait failed.
			err = nil
		}
	case len(indexes) == 1:
		response.Results = []client.Result{{Operation: &client.Operation{}}}
		isSent, err = target.postJSON(ctx, "/v1/transfers"+query, buildTransferRequest(load, &load.Requests[indexes[0]]), response.Results[0].Operation)
	default:
		bulk := client.BulkRequest{Transfers: make([]client.TransferRequest, len(indexes))}
		for itemIndex, index := range indexes {
			bulk.Transfers[itemIndex] = buildTransferRequest(load, &load.Requests[index])
		}
		isSent, err = target.postBulk(ctx, "/v1/transfers/bulk"+query, &bulk, &response)
	}
	isEmpty := func(result client.Result) bool { return result.Operation == nil && result.Error == nil }
	if err == nil && (len(response.Results) != len(indexes) || slices.ContainsFunc(response.Results, isEmpty)) {
		err = fmt.Errorf("node %d responded to %d transfers with %d results, or with an empty one", target.index, len(indexes), len(response.Results))
		d.record.AddViolation(history.RuleWrongResponse, "%v", err)
	}
	return response.Results, isSent, err
}

func (d *driver) signTransfer(request *workload.Request) client.SignedBatch {
	batches, err := d.signers[request.Debtor].SignTransfers(buildTransferRequest(d.record.Workload, request))
	if err != nil {
		panic(err) // The workload's transfers are valid, and NewPlan keeps the run within a signer's lifetime.
	}
	if request.IsRepeated || request.Kind == workload.KindRetry {
		batch, _ := d.signedBatches.LoadOrStore(request.Number, batches[0])
		return batch.(client.SignedBatch)
	}
	return batches[0]
}

// recordProblem records an error response. It says nothing about an earlier attempt, so it resolves an
// unknown fate only if it is a conflict.
func (d *driver) recordProblem(index uint32, problem *client.Problem) {
	switch response := &d.record.Responses[index]; {
	case problem.Code == client.CodeIDConflict:
		response.Status, d.responseTimes[index] = history.StatusConflict, d.getTimestamp()
	case problem.Position != nil:
		response.Status = history.StatusAcknowledged // The ID is consumed, and the node lacks its entry.
		d.recordPrunedTransfer(index, problem)
	case problem.Code == client.CodeInternalError || problem.Code == client.CodeUnavailable || problem.Code == client.CodeOutcomeUnknown:
		response.Status = history.StatusUnknown // The node may have stopped after its disk write.
	case response.Status != history.StatusUnknown:
		response.Status = history.StatusRefused
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.failureCounts[problem.Code]++; !problem.IsRetryable {
			d.wrongRefusalCount++
		}
	}
}

func (d *driver) recordOperation(index uint32, operation *client.Operation) {
	request := &d.record.Workload.Requests[index]
	decoded, err := decodeResponse(d.record.Workload, operation)
	if err != nil || decoded.number != request.Number || decoded.Content != request.Content {
		d.record.AddViolation(history.RuleWrongResponse, "request %d with %+v has the response %+v (%v)", index, request.Content, *operation, err)
		decoded.Response = history.Response{Status: history.StatusAcknowledged}
	}
	if d.record.Responses[index] = decoded.Response; decoded.Status != history.StatusAcknowledged {
		d.responseTimes[index] = d.getTimestamp()
	}
}

func (d *driver) countFailures(cause string, count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureCounts[cause] += count
}
