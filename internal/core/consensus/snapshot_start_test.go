package consensus_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
)

func TestProducerAtASnapshotResumesWithTheFinalizationOfItsHead(t *testing.T) {
	for _, carrierName := range []string{"certificate message", "anchor response"} {
		t.Run(carrierName, func(t *testing.T) {
			c := newScriptedCore(t)
			blocks, err := blockstore.Open(vfs.NewMem(), "blocks", slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			defer func() { require.NoError(t, blocks.Close()) }()
			startCore := func() { // Without a certificate, as after the installation of a snapshot.
				c.Core, err = consensus.NewCore(consensus.Config{
					Network: c.network, Self: scriptedMember, Signer: protocoltest.GetSigner(scriptedMember, "consensus"), Peers: reachablePeers{},
					Blocks: blocks, State: c.state, StallTimeout: time.Hour,
				}, c.now, consensus.StoredState{Head: c.state.GetHead(), VoteLog: finality.GetInitialLog(), IsVoteLogIntact: true})
				require.NoError(t, err)
			}
			startCore()
			block, checkpoint := c.deliverFirstBlock(protocoltest.NewTransfer(1, 1, 2, 100, 0))
			finalization := newCertificate(protocol.VoteFinalize, protocol.View{Number: 3}, checkpoint)
			c.deliverMessages(finality.NewCertificateMessage(finalization))
			require.Len(t, c.commits, 1)
			require.NoError(t, blocks.Flush())

			startCore()
			c.produced = nil
			c.deliverMessages(certificateCarriers[carrierName](newCertificate(protocol.VoteNotarize, protocol.View{Number: 1}, checkpoint), block.Header))
			for range 20 {
				c.now = c.now.Add(c.network.GetSlotDuration())
				c.deliverMessages()
			}
			require.Empty(t, c.produced, "a notarization does not show which views are abandoned")
			c.deliverMessages(certificateCarriers[carrierName](finalization, block.Header))
			require.Equal(t, finalization.GetAnchor(), c.waitForOwnBlock().Anchor)
		})
	}
}
