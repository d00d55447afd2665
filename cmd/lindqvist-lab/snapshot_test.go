package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func newCentTransfer(id, creditor string) client.TransferRequest {
	return client.TransferRequest{ID: id, DebitAccount: "usd", Creditor: creditor, CreditAccount: "usd", Amount: "0.01", Currency: "USD"}
}

func requireGone(t *testing.T, request string, err error) *client.Problem {
	t.Helper()
	problem, isProblem := errors.AsType[*client.Problem](err)
	if !isProblem || problem.Status != http.StatusGone || problem.Code != client.CodeHistoryPruned || problem.AvailableFrom == nil {
		t.Fatalf("%s gives %v, expected 410 with available_from", request, err)
	}
	return problem
}

func waitForStatus(t *testing.T, node *client.Client, description string, condition func(client.StatusReport) bool) (status client.StatusReport) {
	t.Helper()
	devnettest.WaitUntil(t, description, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var err error
		status, err = node.GetStatus(ctx)
		return err == nil && status.State == client.NodeReady && condition(status)
	})
	return status
}

func requireReceipt(t *testing.T, node *client.Client, transfer client.Operation) {
	t.Helper()
	genesis, genesisErr := node.GetGenesis(t.Context())
	document, err := node.GetReceipt(t.Context(), transfer.Debtor, transfer.ID, client.Options{})
	devnettest.RequireNoError(t, errors.Join(err, genesisErr))
	if verified, err := receipt.Verify(genesis, document); err != nil || verified.Position != *transfer.Position {
		t.Fatalf("receipt %+v with the error %v, expected position %d", verified, err, *transfer.Position)
	}
}

// requireExplicitGap checks the responses of member-003's node about the range that a snapshot skipped.
func requireExplicitGap(t *testing.T, joiner devnet.Node, gap client.HistoryGap) {
	t.Helper()
	node := devnettest.NewClient(t, joiner, nil)
	ctx, query := t.Context(), client.StatementQuery{Member: "member-003", Account: "usd"}
	_, err := node.ReadLedger(ctx, client.LedgerQuery{})
	_ = requireGone(t, "the ledger from position 0", err)
	_, err = node.ReadStatement(ctx, query)
	query.From = requireGone(t, "a statement across the gap", err).AvailableFrom.Time
	statement, err := node.ReadStatement(ctx, query)
	devnettest.RequireNoError(t, err)
	// Every entry of this ledger concerns member-003.
	var eventCount uint64
	// A stream repeats its request while a gap lasts, and no peer can fill this one.
	limitedClient, err := client.New(client.Config{Node: client.Endpoint{URL: joiner.APIURL, Token: joiner.APIToken}, MaxAttemptCount: 3})
	devnettest.RequireNoError(t, err)
	for _, err = range limitedClient.StreamEvents(ctx, client.EventQuery{}) {
		if err != nil {
			break
		}
		eventCount++
	}
	if problem := requireGone(t, "the events from position 0", err); eventCount != gap.From.Position || *problem.AvailableFrom != gap.To {
		t.Fatalf("%d events and then %+v, expected them to end at the gap %+v", eventCount, problem.AvailableFrom, gap)
	}
	// A backfill can end within a slot. The events continue there, and the statement at the next slot.
	position := gap.To.Position
	for event, err := range node.StreamEvents(ctx, client.EventQuery{Cursor: strconv.FormatUint(position, 10)}) {
		if err != nil || *event.Position != position {
			t.Fatalf("event %+v with the error %v, expected position %d", event, err, position)
		}
		if !event.Time.Before(gap.To.Time) {
			break
		}
		position++
	}
	if len(statement.Entries) == 0 || statement.Entries[0].Position != position {
		t.Fatalf("statement %+v, expected it to start at position %d", statement, position)
	}
}

// startWithLastingGap deletes what the peers have archived, and starts node 3. It returns that node's only gap, once no peer
// holds a part of it to backfill.
func startWithLastingGap(t *testing.T, cluster *labnet.Cluster) (gap client.HistoryGap) {
	t.Helper()
	for _, node := range cluster.Nodes[:3] {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "archive", "*", "*[0-9]"))
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		devnettest.RequireNoError(t, err)
	}
	devnettest.RequireNoError(t, cluster.StartNode(3))
	joiner := devnettest.NewClient(t, cluster.Nodes[3], nil)
	waitForStatus(t, joiner, "the remaining gap", func(status client.StatusReport) bool {
		if len(status.History.MemberGaps) != 1 {
			return false
		}
		gap = status.History.MemberGaps[0]
		_, err := joiner.ReadLedger(t.Context(), client.LedgerQuery{From: gap.To.Position - 1, Limit: 1, OmitMemos: true})
		return client.HasCode(err, client.CodeHistoryPruned)
	})
	return gap
}

func TestNodeStartsFromASnapshotUnderLoadBesideAByzantinePeer(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	timing := protocol.GetDefaultTiming()
	timing.SlotMs, timing.MergeDepthMs, timing.EpochGraceMs = 125, 2500, 2500
	cluster, err := labnet.Start(t.Context(), labnet.Spec{
		NodeCount: 5, SignerCount: 4, ProducerCount: 4, Timing: &timing, Retention: snapshot.GetMinRetention(timing), MaxReplayEntryCount: 1,
		Faults: []labnet.Fault{{Action: labnet.ActionByzantine, Members: []int{2}, Behaviors: []string{"false-history"}}},
	})
	devnettest.RequireNoError(t, err)
	defer func() { devnettest.RequireNoError(t, errors.Join(cluster.CheckNodes(), cluster.Stop())) }()
	devnettest.RequireNoError(t, cluster.RunFaults(t.Context(), time.Now()))
	peer, joiner := devnettest.NewClient(t, cluster.Nodes[0], nil), devnettest.NewClient(t, cluster.Nodes[3], nil)
	earlyRequest := newCentTransfer(uuid.NewString(), "member-000")
	early, err := joiner.SubmitTransfer(t.Context(), earlyRequest, client.Options{Wait: true})
	devnettest.WaitUntil(t, "the end of the first join", func() bool {
		_, err := os.Stat(filepath.Join(cluster.Nodes[3].DataDirectory, "snapshots", "joining"))
		return errors.Is(err, os.ErrNotExist)
	})
	devnettest.RequireNoError(t, errors.Join(err, cluster.KillNode(3)))
	killedAt := time.Now()
	// The other party keeps an entry even after pruning, so the gap lasts only without that party's node.
	devnettest.SendTransfer(t, devnettest.NewClient(t, cluster.Nodes[4], nil), "member-003")
	devnettest.RequireNoError(t, cluster.KillNode(4))
	loadContext, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for devnet.Sleep(loadContext, 10*time.Millisecond) == nil {
			_, _ = peer.SubmitTransfer(loadContext, newCentTransfer(uuid.NewString(), "member-003"), client.Options{}) // The balances are compared below.
		}
	})

	// The node falls behind every peer's retention, with its disk intact.
	missed := devnettest.SendTransfer(t, peer, "member-003")
	for _, node := range cluster.Nodes[:3] {
		waitForStatus(t, devnettest.NewClient(t, node, nil), "pruning", func(status client.StatusReport) bool { return status.History.FirstPosition > *missed.Position })
	}
	requireReceipt(t, peer, missed)
	// A node that is less than 15 s behind asks for blocks by hash, which the peers' last log segment still has.
	waitForStatus(t, peer, "a distant checkpoint", func(status client.StatusReport) bool { return status.Checkpoint.Time.Sub(killedAt) > 16*time.Second })
	requireExplicitGap(t, cluster.Nodes[3], startWithLastingGap(t, cluster))
	devnettest.RequireTransfer(t, joiner, early)
	requireReceipt(t, joiner, early)
	_, err = joiner.GetTransfer(t.Context(), missed.Debtor, missed.ID, client.Options{})
	_ = requireGone(t, "a transfer in the gap", err)

	// The node loses its disk, and must not pay a repeated request again.
	devnettest.RequireNoError(t, errors.Join(cluster.KillNode(3), os.RemoveAll(cluster.Nodes[3].DataDirectory)))
	requireExplicitGap(t, cluster.Nodes[3], startWithLastingGap(t, cluster))
	repeated, err := joiner.SubmitTransfer(t.Context(), earlyRequest, client.Options{Wait: true})
	if err == nil { // A peer has already proven the payment.
		if repeated.Status != client.StatusFinal || *repeated.Position != *early.Position {
			t.Fatalf("the repeated transfer is %+v, expected it final at position %d", repeated, *early.Position)
		}
	} else if problem := requireGone(t, "a repeated transfer", err); problem.IsRetryable || problem.Position == nil || *problem.Position != *early.Position {
		t.Fatalf("problem %+v, expected the position %d", problem, *early.Position)
	}

	// Without member 1, a quorum needs the joined node's votes.
	waitForStatus(t, joiner, "the signer's recovery", func(status client.StatusReport) bool { return status.Finality.SignerState == "voting" })
	devnettest.RequireNoError(t, cluster.KillNode(1))
	requireReceipt(t, joiner, devnettest.SendTransfer(t, joiner, "member-000"))
	stopLoad()
	devnettest.WaitUntil(t, "equal balances at one ledger size", func() bool {
		expected, expectedErr := peer.GetAccount(t.Context(), "member-003", "usd")
		actual, err := joiner.GetAccount(t.Context(), "member-003", "usd")
		return err == nil && expectedErr == nil && actual.Checkpoint.LogRoot == expected.Checkpoint.LogRoot && actual.Balance == expected.Balance
	})
}
