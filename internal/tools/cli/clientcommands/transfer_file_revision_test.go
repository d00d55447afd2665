package clientcommands_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const unfundedRow = "usd,member-001,usd,9000000,USD,Loan,\n"

func startLedgerWithSecondary(t *testing.T) *apitest.Ledger {
	ledger := connectLedger(t, apitest.NewLedgerWithSecondary(t))
	ledger.StartFinalizing()
	return ledger
}

// newAmountsCommand returns the command for a file with one row per field of amounts. A trailing "!" adds --retry-rejected.
func newAmountsCommand(t *testing.T, amounts string) string {
	amounts, isRetry := strings.CutSuffix(amounts, "!")
	line := newFileCommand(t, formatRows(strings.Fields(amounts)...))
	if isRetry {
		line += " --retry-rejected"
	}
	return line
}

// listLedgerIDs returns the IDs of the ledger's payments and revisions, without those of tombstones.
func listLedgerIDs(t *testing.T, ledger *apitest.Ledger) (paymentIDs, revisionIDs []string) {
	page, err := ledger.Nodes[0].Client.ReadLedger(t.Context(), client.LedgerQuery{})
	require.NoError(t, err)
	for index := range page.Entries {
		if entry := &page.Entries[index]; entry.DebitAccount == "retried-as-revision" {
			revisionIDs = append(revisionIDs, entry.ID)
		} else if entry.DebitAccount == "usd" {
			paymentIDs = append(paymentIDs, entry.ID)
		}
	}
	return paymentIDs, revisionIDs
}

func TestRowThatAnotherNodeSentIsNotPaidUnderAnotherOrdinal(t *testing.T) {
	testtier.RequireFull(t)
	for name, testCase := range map[string]struct{ first, hidden, changed string }{
		"deleted":              {"1 9000000", "1 9000000 100", "1 100!"},
		"deleted and appended": {"1 9000000", "1 9000000 100", "1 100 7!"},
		"exchanged":            {"1 9000000", "1 9000000 100", "1 100 9000000!"},
		"reinserted":           {"1 9000000", "1 100!", "1 9000000 100"},
	} {
		for expectedError, isRevisionHidden := range map[string]bool{"may still be in transit": false, "another revision": true} {
			t.Run(name+"/"+expectedError, func(t *testing.T) {
				ledger := startLedgerWithSecondary(t)
				firstCount := len(runFile(t, newAmountsCommand(t, testCase.first)))
				runFile(t, newAmountsCommand(t, testCase.hidden))
				hiddenIDs, revisionIDs := listLedgerIDs(t, ledger)
				if isRevisionHidden {
					hiddenIDs = append(hiddenIDs, revisionIDs...)
				}
				hideOperationsAndIDs(t, ledger.Nodes[0], hiddenIDs[firstCount:])
				_, err := runCommand(t, newAmountsCommand(t, testCase.changed))
				expectOutput(t, "account usd", "Balance: 999899.00 USD")
				require.ErrorContains(t, err, expectedError)
			})
		}
	}
}

func TestRowThatAnotherNodeSentIsNotPaidAsTheRetryOfAnExpiredRow(t *testing.T) {
	ledger := connectLedger(t, apitest.NewLedgerWithSecondary(t))
	expireTransfer(ledger, runFile(t, newAmountsCommand(t, "5")+" --no-wait")[0].ID)
	hideOperationsAndIDs(t, ledger.Nodes[0], []string{runFile(t, newAmountsCommand(t, "5 100"))[1].ID})
	expectError(t, newAmountsCommand(t, "100!"), "may still be in transit")
	expectOutput(t, "account usd", "Balance: 999900.00 USD")
}

func TestFinishedRevisionPermitsCorrectionsAndAppendedRows(t *testing.T) {
	ledger := startLedgerWithSecondary(t)
	for _, step := range []struct {
		amounts, expectedStatuses string
		expectedRevisionCount     int
	}{
		{"9000000", "rejected/AM04", 0},
		{"9000000 1", "rejected/AM04 final", 1},
		{"8000000 1!", "rejected/AM04 final", 2},
		{"2 1 4!", "final final final", 3},
		{"2 1 4 8!", "final final final final", 3},
	} {
		require.Equal(t, step.expectedStatuses, formatStatuses(runFile(t, newAmountsCommand(t, step.amounts))), step.amounts)
		_, revisionIDs := listLedgerIDs(t, ledger)
		require.Len(t, revisionIDs, step.expectedRevisionCount, step.amounts)
	}
	expectOutput(t, "account usd", "Balance: 999985.00 USD")
}

func TestUnfinishedRevisionRefusesChangesOnlyUntilItsPaymentsExpire(t *testing.T) {
	ledger := startLedgerWithSecondary(t)
	runFile(t, newExpiryFileCommand(t, unfundedRow))
	for _, tokenName := range []string{"clerk", "second-clerk"} {
		require.Equal(t, "rejected/AM04 refused/AM02", runWithApprovalThreshold(t, tokenName, unfundedRow+salaryRow))
	}
	_, revisionIDs := listLedgerIDs(t, ledger)
	require.Len(t, revisionIDs, 1)
	changed := newExpiryFileCommand(t, unfundedRow+equalSalaryRow) + " --dry-run"
	expectError(t, changed, "may still be in transit")
	expectOutput(t, changed+" --assume-unchanged", "unsent")
	expectOutput(t, newExpiryFileCommand(t, unfundedRow+salaryRow+feeRow)+" --dry-run", "unsent")
	editNetwork(t, ledger.Nodes[0], func(network *client.Network) {
		network.Reference.Time = network.Reference.Time.Add(time.Duration(network.MaxLifetimeMs+1) * time.Millisecond)
	})
	expectOutput(t, changed, "unsent")
}

func TestRetryDoesNotRepeatARowWhoseMemoTheLabelOmits(t *testing.T) {
	ledger := startLedger(t, 1)
	ledger.StartFinalizing()
	hideOperations(t, ledger.Nodes[0], runFile(t, newExpiryFileCommand(t, feeRow+unfundedRow+salaryRow))[2].ID)
	_, err := runCommand(t, newExpiryFileCommand(t, feeRow+salaryRow+equalSalaryRow)+" --retry-rejected")
	expectOutput(t, "account usd", "Balance: 999899.00 USD")
	require.ErrorContains(t, err, "may still be in transit")
}

// hideOperationsAndIDs makes every look-up and ID filter of node miss ids.
func hideOperationsAndIDs(t *testing.T, node *apitest.Node, ids []string) {
	startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		for _, id := range ids {
			request.URL.Path = strings.Replace(request.URL.Path, id, uuid.NewString(), 1)
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, id, uuid.NewString(), 1)
		}
		node.Handler.ServeHTTP(writer, request)
	})
}
