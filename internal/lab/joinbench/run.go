// Package joinbench measures how a node with an empty disk joins a long ledger under load while one
// peer is Byzantine, and what snapshots and retention cost the others.
package joinbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// The four members are all signers. The first three send and serve, and the last joins.
const (
	senderCount     = 3
	byzantineMember = 2
	joiningMember   = 3
)

const (
	maxJoinDuration = 3 * time.Minute
	maxResidentMiB  = 2048
	// joinTimeout ends a run whose node does not become ready.
	joinTimeout         = 5 * maxJoinDuration
	pollInterval        = 100 * time.Millisecond
	sampledAccountCount = 3000
)

// ErrMissedLimit reports a correct join that took too much time or memory.
var ErrMissedLimit = fmt.Errorf("the join exceeded %s or %d MiB", maxJoinDuration, maxResidentMiB)

// Options describes a run. Run sets the node count, the balances and the faults of Cluster.
type Options struct {
	Cluster      labnet.Spec
	AccountCount int
	// EntryCount is the ledger size that is reached at full speed, before the steady load.
	EntryCount    uint64
	RatePerSecond float64
	MemoSizeBytes int
	// Duration is the time of steady load before the join.
	Duration time.Duration
}

type run struct {
	Options
	output    io.Writer
	accounts  workload.Accounts
	cluster   *labnet.Cluster
	clients   []*client.Client
	latencies latencies
}

// Run executes one run and prints its figures.
func Run(ctx context.Context, options Options, output io.Writer) (err error) {
	r, spec := &run{Options: options, output: output}, options.Cluster
	if r.accounts, err = workload.NewAccounts(spec.Seed, senderCount+1, options.AccountCount); err != nil {
		return err
	}
	spec.NodeCount, spec.WriteBalances = senderCount+1, r.accounts.WriteBalances
	spec.Faults = []labnet.Fault{{Action: labnet.ActionByzantine, Members: []int{byzantineMember}, Behaviors: []string{"false-history"}}}
	if r.cluster, err = labnet.Start(ctx, spec); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.CheckNodes(), r.cluster.Stop()) }()
	for _, node := range r.cluster.Nodes {
		nodeClient, err := client.New(client.Config{Node: client.Endpoint{URL: node.APIURL, Token: node.APIToken}})
		if err != nil {
			return err
		}
		r.clients = append(r.clients, nodeClient)
	}
	reportContext, stopReports := context.WithCancel(ctx)
	defer stopReports()
	go r.reportProgress(reportContext)
	if err := errors.Join(r.cluster.RunFaults(ctx, time.Now()), r.cluster.KillNode(joiningMember), os.RemoveAll(r.cluster.Nodes[joiningMember].DataDirectory)); err != nil {
		return err
	}
	if err := r.fillLedger(ctx); err != nil {
		return err
	}
	return r.joinUnderLoad(ctx)
}

func (r *run) joinUnderLoad(ctx context.Context) error {
	var joinDuration time.Duration
	var usage processUsage
	group, groupContext := errgroup.WithContext(ctx)
	joined := make(chan struct{})
	group.Go(func() error { return r.applyLoad(groupContext, joined) })
	group.Go(func() error {
		defer close(joined)
		if err := errors.Join(devnet.Sleep(groupContext, r.Duration), r.cluster.StartNode(joiningMember)); err != nil {
			return err
		}
		fmt.Fprintln(r.output, "started the empty node")
		startTime := time.Now()
		status, err := r.waitUntilReady(groupContext, 0)
		if joinDuration, usage = time.Since(startTime), readProcessUsage(r.cluster.GetPID(joiningMember)); err == nil {
			fmt.Fprintf(r.output, "ready after %.1f s, %.1f s of CPU and at most %d MiB, with the entries from %d to %d\n",
				joinDuration.Seconds(), usage.cpuSeconds, usage.peakResidentMiB, status.History.FirstPosition, status.Checkpoint.LedgerSize)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := r.compareState(ctx); err != nil || (joinDuration <= maxJoinDuration && usage.peakResidentMiB <= maxResidentMiB) {
		return err
	}
	return ErrMissedLimit
}

// waitUntilReady returns the joining node's status once it is ready with at least ledgerSize entries.
func (r *run) waitUntilReady(ctx context.Context, ledgerSize uint64) (client.StatusReport, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, 5*pollInterval) // It cuts the client's backoff short.
		status, err := r.clients[joiningMember].GetStatus(attemptContext)
		if cancelAttempt(); err == nil && status.State == client.NodeReady && status.Checkpoint.LedgerSize >= ledgerSize {
			return status, nil
		}
		if err := errors.Join(r.cluster.CheckNodes(), devnet.Sleep(ctx, pollInterval)); err != nil {
			return status, fmt.Errorf("the joining node is %s (%s): %w", status.State, status.Reason, err)
		}
	}
}

// compareState sends transfers through the joined node, and compares it with member 0 on the idle ledger.
func (r *run) compareState(ctx context.Context) error {
	if refusalCount, err := r.sendTransfers(ctx, joiningMember, 100, ""); err != nil || refusalCount > 0 {
		return errors.Join(fmt.Errorf("the joined node refused %d transfers", refusalCount), err)
	}
	actual, err := r.waitUntilReady(ctx, 0)
	var expected client.StatusReport
	for err == nil && expected.Checkpoint.LedgerSize < actual.Checkpoint.LedgerSize {
		expected, err = r.clients[0].GetStatus(ctx)
	}
	if err != nil || actual.Checkpoint.LogRoot != expected.Checkpoint.LogRoot {
		return errors.Join(fmt.Errorf("the joined node has the checkpoint %+v, expected %+v", actual.Checkpoint, expected.Checkpoint), err)
	}
	for range sampledAccountCount {
		member, account := devnet.GetMemberName(rand.IntN(len(r.clients))), r.accounts.FormatAccount(rand.Uint32N(uint32(r.accounts.AccountsPerMember)))
		expected, expectedErr := r.clients[0].GetAccount(ctx, member, account)
		actual, err := r.clients[joiningMember].GetAccount(ctx, member, account)
		if err = errors.Join(err, expectedErr); err != nil || actual.Balance != expected.Balance {
			return errors.Join(fmt.Errorf("account %s of %s has the balance %s, expected %s", account, member, actual.Balance, expected.Balance), err)
		}
	}
	fmt.Fprintf(r.output, "the log root and %d sampled balances equal those of member 0\n", sampledAccountCount)
	return nil
}
