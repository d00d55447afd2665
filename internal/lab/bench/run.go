package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	// settleDuration separates the readiness of a local cluster from the load.
	settleDuration      = 2 * time.Second
	defaultDrainTimeout = time.Minute
	progressInterval    = 10 * time.Second
	pollInterval        = 200 * time.Millisecond
)

// timestamp is the milliseconds since the start of the load, plus 1. Zero means never.
type timestamp uint32

func (t timestamp) getDuration() time.Duration { return time.Duration(t-1) * time.Millisecond }

// run is the state of one execution of a plan.
type run struct {
	*Plan
	progress     io.Writer
	record       *history.Record
	loadDuration time.Duration
	loadStart    time.Time
	// drainTimeout bounds each wait after the load: for responses, for nodes and for events.
	drainTimeout time.Duration
	// debtorEventTimeout bounds the wait for an acknowledged transfer's event, after which the transfer is looked up.
	debtorEventTimeout    time.Duration
	nodes, secondaryNodes []*node // By member.
	driverUsage           usage
	packets               *packetnet.Client // Nil without Spec.Packets.

	// responseTimes has the time of each request's terminal response, and one writer per element.
	responseTimes []timestamp
	// The timestamps of the first terminal event at the debtor and at the creditor, by request number.
	debtorEventTimes, creditorEventTimes []atomic.Uint32
	// The sampled entries give the mean size of a transfer's encoding without its plaintext memo.
	sampledEntryCount, sampledOverheadBytes atomic.Int64
	ledgerMemoBytes, pageCount, exitCount   atomic.Int64
	// followUps are the requests of sendFollowUp.
	followUps           sync.WaitGroup
	failedFollowUpCount atomic.Int64
}

func (r *run) getElapsed() time.Duration { return time.Since(r.loadStart) }

func (r *run) getTimestamp() timestamp { return timestamp(max(0, r.getElapsed().Milliseconds()) + 1) }

// Run executes a plan. Without hosts it starts and stops a local cluster; with hosts it drives the
// nodes that `host` processes run there. An error means that there is no verdict. It comes
// with a report if only the history check failed to complete.
func Run(ctx context.Context, plan *Plan, progress io.Writer) (_ *Report, err error) {
	r, err := newRun(plan, progress)
	if err != nil {
		return nil, err
	}
	spec := plan.Spec
	spec.ReportExit = func(err error) {
		r.exitCount.Add(1)
		fmt.Fprintln(progress, err)
	}
	fmt.Fprintf(progress, "starting %d nodes with %d accounts\n", spec.NodeCount, plan.options.AccountCount)
	session, err := labnet.OpenSession(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, session.Close()) }()
	r.packets = session.Packets
	return r.executePlan(ctx, session.Nodes, session.TLSConfig, session.RunFaults)
}

func newRun(plan *Plan, progress io.Writer) (*run, error) {
	load, duration, err := plan.buildWorkload()
	if err != nil {
		return nil, err
	}
	count, record := len(load.Requests), history.NewRecord(load)
	record.HasNewAccounts, record.HasPolicies = plan.scenario.hasGreedyMember, plan.scenario.requiresAcceptance
	return &run{
		Plan: plan, progress: progress, record: record, loadDuration: duration, drainTimeout: defaultDrainTimeout, debtorEventTimeout: defaultDrainTimeout,
		responseTimes: make([]timestamp, count), debtorEventTimes: make([]atomic.Uint32, count), creditorEventTimes: make([]atomic.Uint32, count),
	}, nil
}

func (r *run) connectNodes(entries []devnet.Node, tlsConfig *tls.Config) error {
	for index, entry := range entries {
		n, err := newNode(index, client.Endpoint{URL: entry.APIURL, Token: entry.APIToken}, tlsConfig)
		if err != nil {
			return err
		}
		if entry.IsSecondary {
			r.secondaryNodes = append(r.secondaryNodes, n)
		} else {
			r.nodes = append(r.nodes, n)
		}
	}
	return nil
}

func (r *run) closeConnections() {
	for _, n := range slices.Concat(r.nodes, r.secondaryNodes) {
		n.httpClient.CloseIdleConnections()
	}
}

func (r *run) executePlan(ctx context.Context, entries []devnet.Node, tlsConfig *tls.Config, runFaults func(context.Context, time.Time) error) (*Report, error) {
	memberCount := len(entries) - r.Spec.SecondaryCount
	defer r.closeConnections()
	if err := r.connectNodes(entries, tlsConfig); err != nil {
		return nil, err
	}
	if err := r.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	if r.Spec.SecondaryCount > 0 {
		stopClient, err := r.connectFailoverClient(ctx, entries[memberCount+largestMember], tlsConfig)
		if err != nil {
			return nil, err
		}
		defer stopClient()
	}
	d, err := newDriver(ctx, r)
	if err != nil {
		return nil, err
	}
	if _, err := r.takePacketStatistics(); err != nil {
		return nil, err
	}
	ending, err := r.applyLoad(ctx, d, r.addGovernance(runFaults))
	if err != nil {
		return nil, err
	}
	packetStatistics, err := r.takePacketStatistics()
	if err != nil {
		return nil, err
	}
	ledgerSize := r.readLedgerSize(ctx)
	r.checkPrunedRanges()
	fmt.Fprintf(r.progress, "checking %d entries\n", ledgerSize)
	checkStart := time.Now()
	result, err := history.Check(ctx, r.record, ledgerSize, r.readPage)
	if err != nil {
		result.EntryCount, ending.uncheckedCount = ledgerSize, max(1, int(ledgerSize))
		result.Violations = r.record.GetViolations()
	}
	report := d.buildReport(ending, result, time.Since(checkStart))
	report.Packets = r.buildPacketReport(report, packetStatistics)
	return report, err
}

// waitUntilReady returns shortly before the load starts, when every node is ready and connected.
func (r *run) waitUntilReady(ctx context.Context) error {
	deadline := time.Now().Add(r.drainTimeout)
	if r.loadStart = r.options.LoadStart; !r.loadStart.IsZero() {
		if deadline = r.loadStart; time.Until(deadline) < settleDuration {
			return fmt.Errorf("--load-start %s is not at least %v in the future", deadline.Format(time.RFC3339), settleDuration)
		}
		fmt.Fprintf(r.progress, "the load starts in %v\n", time.Until(deadline).Round(time.Second))
	}
	readyContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var group errgroup.Group
	for _, n := range r.nodes {
		group.Go(func() error { return n.waitUntilReady(readyContext) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if r.scenario.requiresAcceptance {
		if err := r.requireAcceptance(readyContext); err != nil {
			return err
		}
	}
	if r.loadStart.IsZero() {
		r.loadStart = time.Now().Add(settleDuration)
	}
	sleepFor(ctx, -r.getElapsed()-settleDuration)
	return ctx.Err()
}

func (n *node) waitUntilReady(ctx context.Context) error {
	for cause := errors.New("no response"); ; {
		status, err := n.GetStatus(ctx)
		switch {
		case err == nil && status.Checkpoint.LedgerSize > 0:
			return fmt.Errorf("node %d already has %d entries, expected an empty ledger", n.index, status.Checkpoint.LedgerSize)
		case err == nil && status.State == client.NodeReady:
			return nil
		case err == nil:
			cause = fmt.Errorf("state %s: %s", status.State, status.Reason)
		case ctx.Err() == nil:
			cause = err
		}
		if !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("node %d at %s is not ready for the load: %w", n.index, n.endpoint.URL, cause)
		}
	}
}

// applyLoad runs the load, the faults and the observers, and returns once the record is complete.
func (r *run) applyLoad(ctx context.Context, d *driver, runFaults func(context.Context, time.Time) error) (ending ending, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	sampleContext, stopSampling := context.WithCancel(ctx)
	requestContext, stopRequests := context.WithCancel(ctx)
	var samplers, streams sync.WaitGroup
	defer func() {
		cancel(nil)
		stopSampling()
		stopRequests()
		d.requests.Wait()
		samplers.Wait()
		streams.Wait()
		r.followUps.Wait()
	}()
	for _, n := range r.nodes {
		if !slices.Contains(r.byzantineMembers, n.index) {
			streams.Go(func() { r.followEvents(ctx, n) })
			samplers.Go(func() {
				r.measureIdleCost(sampleContext, n)
				r.sampleNode(sampleContext, n)
			})
		}
	}
	samplers.Go(func() { d.printProgress(sampleContext) })
	r.driverUsage.addScrape(r.getElapsed(), labnet.ReadHostCPU())
	var load sync.WaitGroup
	load.Go(func() { d.sendWorkload(requestContext) })
	if err := runFaults(ctx, r.loadStart); err != nil {
		cancel(fmt.Errorf("apply the fault schedule: %w", err))
	}
	load.Wait()
	r.driverUsage.addScrape(r.getElapsed(), labnet.ReadHostCPU())
	if faults := r.Spec.Faults; len(faults) > 0 {
		sleepFor(ctx, faults[len(faults)-1].GetOffset()-r.getElapsed())
	}
	r.waitUntil(ctx, func() bool { return d.inFlightCount.Load() == 0 })
	stopRequests()
	d.requests.Wait()
	ending.unresolvedCount = r.resolveAcknowledged(ctx)
	ending.laggingCount = r.waitForNodes(ctx)
	stopSampling()
	samplers.Wait()
	r.takeFinalSamples(ctx)
	ending.silentStreamCount = r.waitForEvents(ctx)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && r.getElapsed() > r.loadDuration {
		return ending, nil // The measurements are complete, and the history check reports the deadline.
	}
	return ending, context.Cause(ctx)
}

// getDrainDeadline returns the end of a wait that starts now.
func (r *run) getDrainDeadline() time.Time {
	if deadline := time.Now().Add(r.drainTimeout); r.DrainDeadline.IsZero() || deadline.Before(r.DrainDeadline) {
		return deadline
	}
	return r.DrainDeadline
}

// waitUntil polls condition for at most the drain timeout.
func (r *run) waitUntil(ctx context.Context, condition func() bool) {
	for deadline := r.getDrainDeadline(); !condition() && time.Now().Before(deadline); {
		if !sleepFor(ctx, pollInterval) {
			return
		}
	}
}

func (d *driver) printProgress(ctx context.Context) {
	for sleepFor(ctx, progressInterval-d.getElapsed()%progressInterval) {
		d.mutex.Lock()
		fmt.Fprintf(d.progress, "%v of %v: %d final, %d requests in flight, not accepted: %s\n", d.getElapsed().Round(time.Second),
			d.loadDuration.Round(time.Second), d.getLargestLedgerSize(), d.inFlightCount.Load(), formatCounts(d.failureCounts))
		d.mutex.Unlock()
	}
}

func (r *run) getLargestLedgerSize() (size uint64) {
	for _, n := range r.nodes {
		size = max(size, n.ledgerSize.Load())
	}
	return size
}

func (r *run) getRequest(index uint32) *workload.Request { return &r.record.Workload.Requests[index] }
