package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var provenEnd = protocol.Checkpoint{Block: protocol.Hash{9}, Slot: 50, NextConfiguration: protocol.Hash{1}}

// proveEpochEnd makes provenEnd the known end of epoch 0, without its certificate.
func (d *driver) proveEpochEnd() {
	network := d.config.Network
	next := network.Configuration
	next.Number = 1
	network.SetProvenEpochs(&protocol.ProvenEpochs{Ends: []protocol.Checkpoint{provenEnd}, Last: protocol.NewEpoch(network.GenesisHash, &next)})
}

func TestSignerVotesOnlyForTheProvenEndOfItsEpoch(t *testing.T) {
	for name, records := range map[string][][]byte{"overridden recovery": GetOverrideRecords(), "intact log": GetInitialLog()} {
		t.Run(name, func(t *testing.T) {
			d := newSlotDriver(t, records)
			d.proveEpochEnd()
			d.respondToQuery(RestartReply{})
			d.chain.isBlocked = false
			require.Empty(t, collectVotes(d.advance(0)), "votes for a candidate below the slot of the end")
			require.Empty(t, collectVotes(d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))), "votes after a notarization")
			require.Equal(t, ModeRecovering, d.GetStatus().Mode)

			end := protocol.Statement{Kind: protocol.VoteNotarize, View: protocol.View{Number: 50}, Checkpoint: provenEnd}
			d.chain.tree.epochEndSlots, d.chain.tree.checkpoints[provenEnd.Block] = []protocol.Slot{provenEnd.Slot}, provenEnd
			require.True(t, hasVoteOfKind(d.deliverCertificate(end), protocol.VoteFinalize), "a finalize vote for the end")
		})
	}
}

func TestVotesOfOtherSignersFinalizeNothingBeyondTheProvenEnd(t *testing.T) {
	d := newDriver(t, 4)
	d.proveEpochEnd()
	d.now = d.config.Network.GetSlotTime(60)
	fork := newStatement(protocol.VoteFinalize, 60, 1)
	fork.Checkpoint.Slot = 60
	for _, signer := range d.epoch.Signers[1:] {
		require.Empty(t, d.deliverVote(signer, fork).Certificates)
	}
	require.Zero(t, d.finalView)
}

func TestLoggedFinalizationBeyondTheProvenEndIsNotReplayed(t *testing.T) {
	d := newDriver(t, 4)
	fork := newStatement(protocol.VoteFinalize, 60, 1)
	fork.Checkpoint.Slot = 60
	d.deliverCertificate(fork)
	d.proveEpochEnd()
	require.Empty(t, d.restart(d.config).Certificates)
	require.Zero(t, d.finalView)
}
