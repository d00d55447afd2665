package paymentfile

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const plainRow = "usd,member-001,usd,1,USD,\n"

// planFirstPayment returns the plan of file's first payment in protocol version 2, with --retry-rejected.
func planFirstPayment(file *File, earlier attempts) *Plan {
	file.network = new(*file.network)
	file.network.ProtocolVersion, file.options.RetriesRejected = protocol.Version2, true
	plan := &Plan{file: file, Results: []Result{file.newResult(0)}, requests: []client.TransferRequest{file.Payments[0].Transfer}}
	plan.planPayment(0, earlier)
	return plan
}

// A creditor can refuse with any reason code.
func TestRefusalWithAM04IsNoLackOfFunds(t *testing.T) {
	rejection := &client.Operation{ID: "id", Status: client.StatusRejected, Reason: "AM04", Position: new(uint64(3))}
	require.Equal(t, rejection.Position, planFirstPayment(parseText(t, csvHeader+plainRow), attempts{last: rejection, id: rejection.ID}).requests[0].RetryOf)
	rejection.DecisionPosition = new(uint64(4))
	require.Nil(t, planFirstPayment(parseText(t, csvHeader+plainRow), attempts{last: rejection, id: rejection.ID}).requests[0].RetryOf)
}

func TestExpiryBeyondTheMaximumLifetimeIsADefect(t *testing.T) {
	for lifetime, expectedCount := range map[time.Duration]int{time.Hour: 0, time.Hour + time.Second: 1} {
		file := parseText(t, csvHeader+plainRow)
		file.Payments[0].Transfer.ExpiresAt = testNetwork.Reference.Time.Add(lifetime)
		require.Equal(t, expectedCount, planFirstPayment(file, attempts{}).invalid.DefectCount)
	}
}

func TestConflictOfAStatedIDWarnsAgainstANewID(t *testing.T) {
	paid := &client.Operation{ID: "8a562c67-ca16-48ba-b074-65581be6f011", Status: client.StatusFinal}
	plan := planFirstPayment(parseText(t, "id,"+csvHeader+paid.ID+","+plainRow), attempts{last: paid, id: paid.ID})
	require.ErrorContains(t, &plan.invalid, "only an additional payment needs a new ID")
}

func TestUndecryptableMemoIsNotReportedAsChanged(t *testing.T) {
	for digest, expected := range map[string]string{"": "cannot decrypt its memo", "01": "sent with another memo"} {
		for _, omitsEarlierContent := range []bool{false, true} {
			file := parseText(t, csvHeader+plainRow)
			file.options.OmitsEarlierContent = omitsEarlierContent
			row := &file.Payments[0].Transfer
			paid := &client.Operation{
				Type: "transfer", ID: "id", Status: client.StatusFinal, DebitAccount: row.DebitAccount, Creditor: row.Creditor, CreditAccount: row.CreditAccount,
				Amount: row.Amount, Currency: row.Currency, IsMemoUnreadable: true, MemoDigest: digest,
			}
			require.ErrorContains(t, &planFirstPayment(file, attempts{last: paid, id: paid.ID}).invalid, expected)
		}
	}
}

type nodeWithPayments struct {
	Node
	paidIDs []string
}

func (n nodeWithPayments) GetTransfer(_ context.Context, _, id string, _ client.Options) (client.Operation, error) {
	if slices.Contains(n.paidIDs, id) {
		return client.Operation{ID: id, Status: client.StatusFinal}, nil
	}
	return client.Operation{}, &client.Problem{Status: http.StatusNotFound, Code: client.CodeNotFound, IsRetryable: true}
}

// Without labels, an interrupted run may have paid any later row, which a deletion moves to an unused ID.
func TestShortenedFileFindsAPaymentFarBeyondItsEnd(t *testing.T) {
	file := parseText(t, csvHeader+strings.Repeat(plainRow, firstStageLength+1))
	_, err := file.loadHistory(t.Context(), nodeWithPayments{paidIDs: []string{file.deriveID(1, 0), file.deriveID(4*firstStageLength, 0)}})
	require.ErrorContains(t, err, "belongs to a file with more")
}
