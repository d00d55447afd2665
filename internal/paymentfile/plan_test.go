package paymentfile

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const plainRow = "usd,member-001,usd,1,USD,\n"

// planFirstPayment returns the plan of file's first payment with --retry-rejected.
func planFirstPayment(file *File, earlier attempts) *Plan {
	file.network = new(*file.network)
	file.network.ProtocolVersion, file.options.RetriesRejected = protocol.Version4, true
	plan := &Plan{file: file, Results: []Result{file.newResult(0)}, requests: []client.TransferRequest{file.Payments[0].Transfer}}
	plan.history.payments = []attempts{earlier}
	plan.planPayment(0)
	return plan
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
	plan := planFirstPayment(parseText(t, "id,"+csvHeader+paid.ID+","+plainRow), attempts{last: paid, firstID: paid.ID})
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
			require.ErrorContains(t, &planFirstPayment(file, attempts{last: paid, firstID: paid.ID}).invalid, expected)
		}
	}
}

// nodeWithOperations serves only look-ups.
type nodeWithOperations struct {
	nodeWithNetwork
	operations  []client.Operation
	lookupCount atomic.Int64
}

func newPayment(id string) client.Operation {
	return client.Operation{Type: "transfer", ID: id, Status: client.StatusFinal}
}

func (n *nodeWithOperations) GetTransfer(_ context.Context, _, id string, _ client.Options) (client.Operation, error) {
	n.lookupCount.Add(1)
	if index := slices.IndexFunc(n.operations, func(operation client.Operation) bool { return operation.ID == id }); index >= 0 {
		return n.operations[index], nil
	}
	return client.Operation{}, &client.Problem{Status: http.StatusNotFound, Code: client.CodeNotFound, IsRetryable: true}
}

func (n *nodeWithOperations) LookUpKnownIDs(ctx context.Context, ids []string) (client.IDList, error) {
	return client.IDList{IDs: slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, err := n.GetTransfer(ctx, "", id, client.Options{})
		return err != nil
	})}, nil
}

func (*nodeWithOperations) FindEqualPayments(context.Context, []client.TransferRequest) ([]client.EqualPayment, error) {
	return nil, nil
}
