package clientcommands_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestContinuedSegmentIsComparedWithTheRevisionOfARetry(t *testing.T) {
	testtier.RequireFull(t)
	for expectedError, isRevisionHidden := range map[string]bool{"may still be in transit": false, "another revision": true} {
		t.Run(expectedError, func(t *testing.T) {
			ledger := startLedgerWithSecondary(t)
			runFile(t, newExpiryFileCommand(t, feeRow+unfundedRow))
			require.Equal(t, "final rejected/AM04 final refused/AM02", runWithApprovalThreshold(t, "clerk", feeRow+unfundedRow+bonusRow+salaryRow))
			results := runFile(t, newExpiryFileCommand(t, feeRow+equalSalaryRow+bonusRow+salaryRow)+" --retry-rejected --assume-unchanged")
			require.Equal(t, "final final final final", formatStatuses(results))
			hiddenIDs := []string{results[1].ID, results[3].ID}
			changedCommand := newExpiryFileCommand(t, feeRow+salaryRow+bonusRow+equalSalaryRow)
			if isRevisionHidden {
				_, revisionIDs := listLedgerIDs(t, ledger)
				hiddenIDs = append(hiddenIDs, revisionIDs...)
			}
			hideOperationsAndIDs(t, ledger.Nodes[0], hiddenIDs)
			expectError(t, changedCommand, expectedError)
		})
	}
}
