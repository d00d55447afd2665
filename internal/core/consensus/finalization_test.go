package consensus_test

import (
	"errors"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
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
