package consensus_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestNodeFinalizesOnlyItsOwnExecutionResult(t *testing.T) {
	for name, testCase := range map[string]struct {
		alterCheckpoint     func(*protocol.Checkpoint)
		expectedError       error
		expectedCommitCount int
	}{
		"equal":              {func(*protocol.Checkpoint) {}, nil, 1},
		"log root":           {func(checkpoint *protocol.Checkpoint) { checkpoint.LogRoot[0]++ }, consensus.ErrSafetyViolation, 0},
		"ledger size":        {func(checkpoint *protocol.Checkpoint) { checkpoint.LedgerSize++ }, consensus.ErrSafetyViolation, 0},
		"next configuration": {func(checkpoint *protocol.Checkpoint) { checkpoint.NextConfiguration[0]++ }, consensus.ErrSafetyViolation, 0},
	} {
		for carrierName, wrapCertificate := range certificateCarriers {
			t.Run(name+"/"+carrierName, func(t *testing.T) {
				c := newScriptedCore(t)
				block, checkpoint := c.deliverFirstBlock(protocoltest.NewTransfer(1, 1, 2, 100, 0))
				testCase.alterCheckpoint(&checkpoint)
				err := c.tryDeliver(wrapCertificate(newCertificate(protocol.VoteFinalize, protocol.View{Number: 1}, checkpoint), block.Header))
				if !errors.Is(err, testCase.expectedError) || len(c.commits) != testCase.expectedCommitCount {
					t.Errorf("%d commits and the error %v, expected %d and %v", len(c.commits), err, testCase.expectedCommitCount, testCase.expectedError)
				}
			})
		}
	}
}

func TestMissingBlockWaitsOnceAndHistoryRaisesTheTarget(t *testing.T) {
	c := newScriptedCore(t)
	for view := range uint64(2) {
		c.deliverMessages(finality.NewCertificateMessage(newCertificate(protocol.VoteFinalize, protocol.View{Number: 1 + view}, protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 5})))
	}
	waitingCount, _ := c.DescribeFinalizations()
	require.Equal(t, 1, waitingCount)
	later := c.signVariant(protocol.Header{Slot: 9, Anchor: protocol.Anchor{Block: c.network.GenesisHash}, Parents: []protocol.Hash{c.network.GenesisHash}}, 0)
	certificate := newCertificate(protocol.VoteFinalize, protocol.View{Number: 3}, protocol.Checkpoint{Block: later.Hash, Slot: later.Slot})
	c.deliverMessages(certificateCarriers["history response"](certificate, later.Header))
	_, highestSlot := c.DescribeFinalizations()
	require.Equal(t, later.Slot, highestSlot)
}
