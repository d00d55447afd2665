package promisecheck

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	// accountsPerMember is how many of each member's first accounts the load uses.
	accountsPerMember = 16
	// policyAccount is the index of one more account, which has the first currency and a changing policy.
	policyAccount        = accountsPerMember
	defaultRatePerSecond = 3000
	// minRecovery is the default length of the load after the last fault.
	minRecovery      = 20 * time.Second
	maxDuration      = 30 * time.Minute // Within the lifetime of one client.Signer.
	progressInterval = 10 * time.Second
	statusInterval   = 250 * time.Millisecond
	// settleTimeout limits the wait for transfers, nodes and event streams after the load.
	settleTimeout = 3 * time.Minute
)

// Options describes one run.
type Options struct {
	// Spec has the counts, the opening balances and the faults. With hosts, LoadStart is required.
	Spec      labnet.Spec
	LoadStart time.Time
	// RatePerSecond counts the transfers in bulk requests. The other behaviors add about 350.
	RatePerSecond float64
	// Duration is that of the load, which by default ends 20 s after the last fault.
	Duration time.Duration
	// SettleDeadline, unless zero, replaces the end of the wait after the load.
	SettleDeadline time.Time
	// RunGovernance sends the governance actions of Spec.Faults on time.
	RunGovernance func(ctx context.Context, cluster labnet.Description, loadStart time.Time, progress io.Writer) error
	Progress      io.Writer
}

// Run applies the load and returns one verdict per promise. Without hosts it starts and stops a
// local cluster. If a fault or a governance action fails, it returns that error with the verdicts.
func Run(ctx context.Context, options Options) (_ []Verdict, err error) {
	spec := options.Spec
	var lastFault time.Duration
	for _, fault := range spec.Faults {
		lastFault = max(lastFault, fault.GetOffset())
		if fault.Action == labnet.ActionCommittee || fault.Action == labnet.ActionRemove {
			return nil, fmt.Errorf("action %q is not supported: the check assumes one committee", fault.Action)
		}
	}
	if options.Duration <= lastFault {
		options.Duration = lastFault + minRecovery
	}
	if options.Duration > maxDuration {
		return nil, fmt.Errorf("the load lasts %v, above the maximum %v", options.Duration, maxDuration)
	}
	r := &recorder{record: record{
		loadStart: options.LoadStart, faults: spec.Faults, nodeCount: spec.NodeCount + spec.SecondaryCount, memberCount: spec.NodeCount, signerCount: spec.SignerCount,
		refusesInStall: !spec.DisableStallRefusal, retention: spec.Retention, histories: map[int]*historyReport{}, rotationSizes: map[int]int64{},
		hasReleasedNodes: spec.ReleasedBinary != "",
	}}
	if err := r.selectAccounts(spec); err != nil {
		return nil, err
	}
	spec.ReportExit = func(err error) { appendRecord(r, &r.nodeExits, err) }
	session, err := labnet.OpenSession(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, session.Close()) }()
	return r.recordAndCheck(ctx, options, session)
}

// selectAccounts finds the honest members, and reads their first accounts from the balances file.
func (r *recorder) selectAccounts(spec labnet.Spec) error {
	r.accounts, r.openingBalances, r.streams = map[int][]account{}, map[account]int64{}, map[int]*stream{}
	members := map[string]int{}
	for member := range spec.NodeCount {
		if !slices.ContainsFunc(spec.Faults, func(f labnet.Fault) bool {
			return f.Action == labnet.ActionByzantine && slices.Contains(f.Members, member)
		}) {
			r.honestMembers, r.streams[member], members[devnet.GetMemberName(member)] = append(r.honestMembers, member), &stream{}, member
			r.honestNodes = append(r.honestNodes, r.listNodes(member)...)
		}
	}
	if len(r.honestNodes) == 0 {
		return errors.New("every node is byzantine under the fault schedule")
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(spec.WriteBalances(writer)) }()
	for rows := csv.NewReader(reader); ; {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("read the opening balances: %w", err)
		}
		if member, isHonest := members[row[0]]; isHonest && len(r.accounts[member]) <= policyAccount {
			selected := unique.Make(accountName{row[0], row[1], row[2]})
			r.accounts[member], r.openingBalances[selected] = append(r.accounts[member], selected), parseAmount(row[3])
		}
	}
	if len(r.openingBalances) < len(r.honestMembers)*(policyAccount+1) {
		return fmt.Errorf("the check needs %d accounts per member: raise --accounts", policyAccount+1)
	}
	return nil
}

func (r *recorder) recordAndCheck(ctx context.Context, options Options, cluster labnet.Session) ([]Verdict, error) {
	// HTTP/1.1 closes a connection after a timeout, so none outlives a host's power loss.
	r.nodes, r.httpClient = cluster.Nodes, &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLSConfig.Clone(), MaxIdleConnsPerHost: 64, IdleConnTimeout: 5 * time.Second}}
	defer r.httpClient.CloseIdleConnections()
	if err := r.prepareClients(ctx, options.Spec.Seed); err != nil {
		return nil, err
	}
	if r.loadStart.IsZero() {
		r.loadStart = time.Now().Add(time.Second)
	} else if time.Now().After(r.loadStart) {
		return nil, fmt.Errorf("the nodes were ready only after the start of the load at %v", r.loadStart)
	}
	r.loadEnd = r.loadStart.Add(options.Duration)
	fmt.Fprintf(options.Progress, "the load starts at %s and lasts %v\n", r.loadStart.UTC().Format(time.RFC3339), options.Duration)
	observerContext, stopObservers := context.WithCancel(ctx)
	var observers sync.WaitGroup
	for _, fault := range r.faults {
		for _, member := range fault.Members {
			if fault.Action == labnet.ActionRotate {
				observers.Go(func() {
					r.replaceSigner(observerContext, member, options.Spec.Seed, r.loadStart.Add(fault.GetOffset()))
				})
			}
		}
	}
	for _, member := range r.honestMembers {
		observers.Go(func() {
			r.followEvents(observerContext, member, rand.New(rand.NewPCG(^options.Spec.Seed, uint64(member))))
		})
	}
	for _, node := range r.honestNodes {
		observers.Go(func() {
			for devnet.Sleep(observerContext, statusInterval) == nil {
				r.readStatus(observerContext, node)
			}
		})
	}
	var schedules sync.WaitGroup
	var faultErr, governanceErr error
	schedules.Go(func() { faultErr = cluster.RunFaults(ctx, r.loadStart) })
	schedules.Go(func() {
		loadContext, cancel := context.WithDeadline(ctx, r.loadEnd)
		defer cancel()
		governanceErr = options.RunGovernance(loadContext, cluster.Description, r.loadStart, options.Progress)
	})
	r.applyLoad(ctx, options.Spec.Seed, cmp.Or(options.RatePerSecond, defaultRatePerSecond), options.Duration)
	schedules.Wait()
	fmt.Fprintf(options.Progress, "the last client ended %.0f s after the load\n", time.Since(r.loadEnd).Seconds())
	deadline := cmp.Or(options.SettleDeadline, time.Now().Add(settleTimeout))
	r.waitUntilSettled(ctx, deadline, options.Progress)
	stopObservers()
	observers.Wait()
	r.readFinalState(ctx, deadline)
	err := errors.Join(faultErr, governanceErr)
	readErr := cmp.Or(r.extendLedger(ctx), ctx.Err())
	if readErr != nil { // Every response beyond a partial ledger would count as a violation.
		return nil, errors.Join(err, fmt.Errorf("the run ended after %d ledger entries were read (in a campaign, raise --drain): %w", len(r.ledger), readErr))
	}
	fmt.Fprintf(options.Progress, "checking %d responses against %d entries\n", len(r.responses), len(r.ledger))
	fmt.Fprintf(options.Progress, "responses by result: %v\n", r.countResults())
	fmt.Fprintf(options.Progress, "entries by outcome: %v\n", r.countEntries())
	return checkRecord(&r.record), err
}

// prepareClients waits until every honest node is ready, and then fetches what signing and verifying need.
func (r *recorder) prepareClients(ctx context.Context, seed uint64) error {
	deadline := cmp.Or(r.loadStart, time.Now().Add(time.Minute))
	for _, node := range r.honestNodes {
		for r.readStatus(ctx, node).State != client.NodeReady {
			if devnet.Sleep(ctx, statusInterval) != nil || time.Now().After(deadline) {
				return fmt.Errorf("node %d at %s is not ready by %v", node, r.nodes[node].APIURL, deadline)
			}
		}
	}
	var network client.Network
	_, networkErr := r.sendRequest(ctx, r.honestNodes[0], "/v1/network", nil, &network)
	_, err := r.sendRequest(ctx, r.honestNodes[0], "/v1/genesis", nil, &r.genesis)
	r.defaultLifetimeMs, r.initialVersion = network.DefaultLifetimeMs, network.ProtocolVersion
	err, r.signers = cmp.Or(networkErr, err), map[int]*client.Signer{}
	for _, member := range r.honestMembers {
		if err == nil {
			r.signers[member], err = newSigner(network, member, labnet.GetPaymentSeed(seed, member))
		}
	}
	return err
}

// extendLedger reads up to the largest size that any node has reported, each page from the next node.
func (r *recorder) extendLedger(ctx context.Context) error {
	r.mutex.Lock()
	size := r.getReportedSize()
	r.mutex.Unlock()
	// The checkpoints of these pages are not recorded: they could exceed size.
	for index, failureCount := 0, 0; int64(len(r.ledger)) < size; index++ {
		var page client.LedgerPage
		_, err := r.sendRequest(ctx, r.honestNodes[index%len(r.honestNodes)], fmt.Sprintf("/v1/ledger?from=%d&limit=5000&include_encoding=true", len(r.ledger)), nil, &page)
		if failureCount++; err == nil && len(page.Entries) > 0 {
			for index := range page.Entries {
				r.ledger = append(r.ledger, convertEntry(&page.Entries[index]))
			}
			failureCount = 0
		} else if failureCount > 3*len(r.honestNodes) {
			return nil // The checks report the entries that no node holds.
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// waitUntilSettled only reads: an acknowledged transfer must complete with no further submission. See followOutdatedBatch for the exception.
func (r *recorder) waitUntilSettled(ctx context.Context, deadline time.Time, progress io.Writer) {
	var reportedAt time.Time
	for time.Now().Before(deadline) && devnet.Sleep(ctx, time.Second) == nil && r.extendLedger(ctx) == nil {
		r.mutex.Lock()
		if r.settledSize == 0 {
			r.settledSize = int64(len(r.ledger))
		}
		c := newChecker(&r.record)
		unresolved, completion := c.findUnresolvedResponses(), c.runCheck(promise{check: (*checker).checkCompletion})
		outdatedIDs := c.collectOutdatedIDs(unresolved)
		r.mutex.Unlock()
		if len(unresolved) == 0 && completion.ViolationCount == 0 {
			return
		}
		if time.Since(reportedAt) > progressInterval {
			reportedAt = time.Now()
			fmt.Fprintf(progress, "waiting for %d acknowledged transfers, and %d nodes, streams, reservations or expiry events\n", len(unresolved), completion.ViolationCount)
		}
		var lookups errgroup.Group
		lookups.SetLimit(32)
		lookupContext, cancel := context.WithDeadline(ctx, deadline)
		for _, item := range unresolved {
			if outdatedIDs[item.request.id] {
				lookups.Go(func() error { r.followOutdatedBatch(lookupContext, item.request); return nil })
			}
			lookups.Go(func() error { r.lookUpTransfer(lookupContext, item.node, item.request, ""); return nil })
		}
		_ = lookups.Wait() // Failed lookups are part of the record.
		cancel()
	}
}
