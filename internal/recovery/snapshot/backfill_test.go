package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// runBackfill runs the backfill of the first of nodes for up to an hour. alterPage changes the pages of
// the second, which confirms their slots.
func runBackfill(t *testing.T, nodes []*testNode, alterPage func(*statestore.ProvenPage), alterResponses ...func(*backfill.Response)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	var servers sync.WaitGroup
	defer servers.Wait()
	defer cancel()
	services, falseSlotHash := map[protocol.MemberIndex]*backfill.Service{}, protocol.Hash{1}
	for _, node := range nodes {
		services[node.Self] = backfill.NewService(backfill.Config{Network: node.Network, Self: node.Self, State: node.State, Logger: node.Logger, Send: func(envelope protocol.Envelope) {
			if response, isResponse := envelope.Message.(*backfill.Response); isResponse && node == nodes[1] {
				if len(response.Page.Entries) > 0 {
					alterPage(&response.Page)
					falseSlotHash = statestore.HashSlots(response.Page.Entries)
				}
				response.SlotHash = falseSlotHash
				for _, alterResponse := range alterResponses {
					alterResponse(response)
				}
			}
			for _, recipient := range envelope.Recipients {
				if service := services[recipient]; service != nil {
					require.NoError(t, service.HandleFrame(node.Self, envelope.Message.GetType(), envelope.Message.AppendTo(nil)))
				}
			}
		}})
	}
	for _, service := range services {
		servers.Go(func() { require.NoError(t, service.RunServer(ctx)) })
	}
	require.NoError(t, services[nodes[0].Self].Run(ctx))
}

func TestBackfillAfterAJoinAcceptsNothingFromAByzantineHolder(t *testing.T) {
	for name, alterPage := range map[string]func(*statestore.ProvenPage){
		"omitted entry": func(page *statestore.ProvenPage) { page.Entries = slices.Delete(page.Entries, 7, 8) },
		"false outcome": func(page *statestore.ProvenPage) { page.Entries[7].Outcome++ },
		"false time":    func(page *statestore.ProvenPage) { page.Entries[7].Slot++ },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(t)
				time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour))) // The simulated clock starts before genesis.
				signers, joiner := cluster.startSigners(22), cluster.startNode(testJoiner, vfs.NewMem())
				cluster.commitUpTo(joiner, len(cluster.diffs))
				query := statestore.StatementQuery{Account: []byte("usd")}
				expected, err := joiner.State.ReadStatement(query)
				require.NoError(t, err)
				joiner.stop()
				joiner = cluster.startNode(testJoiner, vfs.NewMem())
				requireDownload(t, joiner)
				joiner = cluster.restartNode(joiner)
				cluster.commitUpTo(joiner, len(cluster.diffs))

				runBackfill(t, []*testNode{joiner, signers[0]}, alterPage)
				_, err = joiner.State.ReadStatement(query)
				requireEqual(t, "the gap remains", true, statestore.IsPruned(err))

				runBackfill(t, append([]*testNode{joiner}, signers[:3]...), alterPage)
				actual, err := joiner.State.ReadStatement(query)
				require.NoError(t, err)
				requireEqual(t, "statement", expected.Lines, actual.Lines)
			})
		})
	}
}

// Of two holders, nothing shows which has the right times of protocol version 1.
func TestDisputedTimesAreNeverServedAsRightAndBlockNoPayment(t *testing.T) {
	versiontest.RunOnVersion(t, protocol.Version1, checkDisputedTimesAreNeverServedAsRightAndBlockNoPayment)
}

func checkDisputedTimesAreNeverServedAsRightAndBlockNoPayment(t *testing.T) {
	for name, blockCount := range map[string]int{"the gap blocks payments": 22, "the gap is within the duplicate window": 8} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newTestCluster(t)
				time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour)))
				signers, joiner := cluster.startSigners(blockCount), cluster.startNode(testJoiner, vfs.NewMem())
				require.NoError(t, joiner.downloadSnapshot(t.Context(), joiner.epochs.countOffers(joiner.collectLatestOffers(t.Context()), 0)))
				joiner = cluster.restartNode(joiner)
				cluster.extendChain(1)
				for _, node := range append(signers, joiner) {
					cluster.commitUpTo(node, len(cluster.diffs))
				}
				blocksPayments := joiner.State.CheckIDCoverage(testJoiner) != nil
				require.Equal(t, blockCount == 22, blocksPayments)
				runBackfill(t, []*testNode{joiner, signers[0], signers[1]}, func(page *statestore.ProvenPage) { page.Entries[7].Slot++ })
				state := cluster.restartNode(joiner).State
				require.NoError(t, state.CheckIDCoverage(testJoiner))
				_, err := state.ReadStatement(statestore.StatementQuery{Account: []byte("usd")})
				require.True(t, statestore.IsPruned(err), "error %v", err)
				page, err := state.ReadStatement(statestore.StatementQuery{Account: []byte("usd"), AcceptsDisputedTimes: true})
				require.Equal(t, []bool{blocksPayments, !blocksPayments}, []bool{page.HasDisputedTimes, statestore.IsPruned(err)})
			})
		})
	}
}

func TestBackfillOfVersion2EntriesIgnoresAHolderWithFalseTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestClusterFrom(t, protocoltest.NewVersion2Fixture(testSignerCount+1, testSignerCount, testSignerCount))
		time.Sleep(time.Until(cluster.fixture.Genesis.StartTime.Add(time.Hour)))
		signers, joiner := cluster.startSigners(22), cluster.startNode(testJoiner, vfs.NewMem())
		requireDownload(t, joiner)
		joiner = cluster.restartNode(joiner)
		cluster.commitUpTo(joiner, len(cluster.diffs))
		shiftTime := func(page *statestore.ProvenPage) { page.Entries[7].Slot++ }
		runBackfill(t, []*testNode{joiner, signers[0]}, shiftTime)
		require.NotEmpty(t, joiner.State.GetCoverage().Gaps)
		runBackfill(t, []*testNode{joiner, signers[0], signers[1]}, shiftTime)
		require.Empty(t, joiner.State.GetCoverage().Gaps)
	})
}

func TestBackfillServerRespondsToEveryRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t)
		cluster.extendChain(6)
		node, responses := cluster.startNode(0, vfs.NewMem()), make(chan *backfill.Response)
		cluster.commitUpTo(node, 6)
		service := backfill.NewService(backfill.Config{Network: node.Network, State: node.State, Send: func(envelope protocol.Envelope) { responses <- envelope.Message.(*backfill.Response) }})
		go func() { require.NoError(t, service.RunServer(t.Context())) }()
		size := node.State.GetHead().Checkpoint.LedgerSize
		positions := []uint64{0, 1, size - 1, size, size + 1, math.MaxUint64 - 1, math.MaxUint64}
		for index := range len(positions) * len(positions) * len(positions) {
			first, end, ledgerSize := positions[index%7], positions[index/7%7], positions[index/49]
			request := &backfill.Request{FirstPosition: first, EndPosition: end, LedgerSize: ledgerSize}
			isServed := false
			err := service.HandleFrame(1, backfill.TypeRequest, request.AppendTo(nil))
			if err == nil {
				response := <-responses
				isServed = len(response.Page.Entries) > 0 || response.SlotHash != protocol.Hash{}
			}
			requireEqual(t, fmt.Sprintf("%+v is served", request), first < end && end <= cmp.Or(ledgerSize, size) && ledgerSize <= size, isServed)
		}
		time.Sleep(time.Minute) // The server's last pause ends.
	})
}
