package node_test

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// dropFetchedBlocks leaves broadcast as the only path of a large block.
func dropFetchedBlocks(shardCount *atomic.Int64) func(func(protocol.Envelope)) func(protocol.Envelope) {
	const largeBlockBytes = 16 << 10
	return func(send func(protocol.Envelope)) func(protocol.Envelope) {
		return func(envelope protocol.Envelope) {
			switch message := envelope.Message.(type) {
			case *broadcast.ShardMessage:
				shardCount.Add(1)
				if message.Index == 0 { // Every receiver must then use a parity shard.
					return
				}
			case *catchup.EncodedBlockResponse:
				if len(message.Encoded) > largeBlockBytes {
					return
				}
			}
			send(envelope)
		}
	}
}

// The nodes share this process, so the race detector covers them.
func TestAssembledClusterFinalizesBlocksFromReedSolomonShards(t *testing.T) {
	cluster, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 7}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, cluster.Stop()) })
	var shardCount atomic.Int64
	var clients []*client.Client
	for _, member := range cluster.Nodes {
		nodeConfig, err := config.Load(filepath.Join(cluster.Directory, member.Member, config.FileName), t.Output())
		devnettest.RequireNoError(t, err)
		for index := range nodeConfig.Genesis.Configuration.Members {
			nodeConfig.Genesis.Configuration.Members[index].Region = devnet.Regions[0]
		}
		nodeConfig.Hooks.WrapSend = dropFetchedBlocks(&shardCount)
		result := make(chan error)
		go func() { result <- node.Run(t.Context(), nodeConfig) }()
		t.Cleanup(func() { devnettest.RequireNoError(t, <-result) })
		clients = append(clients, devnettest.NewClient(t, member, nil))
	}
	ctx, cancel := context.WithTimeout(t.Context(), devnettest.Timeout)
	defer cancel()
	for _, nodeClient := range clients {
		devnettest.WaitUntil(t, "a ready node with all its peers", func() bool {
			status, err := nodeClient.GetStatus(ctx)
			return err == nil && status.State == client.NodeReady && status.Peers.ConnectedCount == len(clients)-1
		})
	}
	transfers := make([]client.TransferRequest, 100)
	for index := range transfers {
		transfers[index] = client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: "usd", Creditor: cluster.Nodes[1].Member, CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: strings.Repeat("m", 2000),
		}
	}
	results, err := clients[0].SubmitTransfers(ctx, transfers, client.Options{Wait: true})
	devnettest.RequireNoError(t, err)
	for _, nodeClient := range clients {
		devnettest.RequireTransfer(t, nodeClient, *results[len(results)-1].Operation)
	}
	if shardCount.Load() == 0 {
		t.Error("no node sent a shard")
	}
}
