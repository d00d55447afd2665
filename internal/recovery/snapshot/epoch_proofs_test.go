package snapshot

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestFalseProofOfEpochsDisplacesNoValidOne(t *testing.T) {
	cluster := newOwnEntriesCluster(t, protocoltest.NewVersion3Fixture(testSignerCount+1, testSignerCount, testSignerCount))
	cluster.activateVersion4()
	last := cluster.diffs[len(cluster.diffs)-1]
	valid := statestore.Transition{Certificate: cluster.signCertificate(last), Configuration: last.Configuration}
	unsigned, otherConfiguration := valid, valid
	unsigned.Certificate = new(*valid.Certificate)
	unsigned.Certificate.Checkpoint.LedgerSize++
	otherConfiguration.Configuration = new(*valid.Configuration)
	otherConfiguration.Configuration.Number++

	receiver := cluster.startNode(0, vfs.NewMem())
	sendProof := func(transition statestore.Transition) error {
		proof, _ := buildTransitionResponse([]statestore.Transition{transition}, &TransitionRequest{})
		return receiver.HandleEpochProof(typeTransitionResponse, proof.AppendTo(nil))
	}
	require.Error(t, sendProof(unsigned))
	require.Error(t, sendProof(otherConfiguration))
	require.NoError(t, sendProof(valid))
	receiver.addEpochProof(<-receiver.epochProofs)
	require.EqualValues(t, 1, receiver.Network.GetPeerEpoch().Number)
	require.Error(t, sendProof(valid), "a repeat")
	require.Empty(t, receiver.epochProofs)
}
