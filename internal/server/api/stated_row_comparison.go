package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// statedRowComparison finds the files that the rows of one search for equal payments repeat, if those state no origin. The file command
// of release 0.4.0 states none for a row with an ID, and sends nothing if its search has a result. See journal/bugs/release-4-command-pays-export.md.
type statedRowComparison struct {
	// origin is empty if that command cannot have sent the request.
	origin  string
	matches []client.EqualPayment
	// isRequested has the IDs of the compared rows.
	isRequested map[string]bool
}

func newStatedRowComparison(request *http.Request) *statedRowComparison {
	if !listsProtobuf(request, "Content-Type") {
		return &statedRowComparison{}
	}
	return &statedRowComparison{origin: paymentfile.NewComparisonOrigin(), isRequested: map[string]bool{}}
}

// addRow compares transfer, which has index in the request and passes its own check, with the other rows that state their ID.
func (c *statedRowComparison) addRow(builder *transferBuilder, index int, transfer client.TransferRequest) error {
	if c.origin == "" || transfer.DuplicateCheck == nil || transfer.DuplicateCheck.Origin != "" || transfer.DuplicateCheck.AllowsEqualPayments {
		return nil
	}
	check := *transfer.DuplicateCheck
	check.Origin, transfer.DuplicateCheck = c.origin, &check
	matches, err := builder.appendEqualPayment(nil, index, transfer)
	c.isRequested[transfer.ID] = true
	for _, match := range matches {
		if match.ID != check.EarlierID {
			// If a payment without an origin is a row of its file, the command searches again with that EarlierID.
			match.HasOrigin, match.Earlier = false, nil
			c.matches = append(c.matches, match)
		}
	}
	return err
}

// mergePayments returns payments with those that the rowCount rows of the request would repeat, in the order of the rows.
func (c *statedRowComparison) mergePayments(payments []client.EqualPayment, rowCount int) []client.EqualPayment {
	foreign := slices.DeleteFunc(c.matches, func(match client.EqualPayment) bool { // The request retries its own file's attempts.
		id, _ := uuid.Parse(match.ID) // The node has formatted it.
		return match.Status == client.StatusRejected && c.isRequested[protocol.DeriveRetryID(id).String()]
	})
	payments = append(payments, paymentfile.SelectRepeatedPayments(foreign, rowCount)...)
	slices.SortFunc(payments, func(left, right client.EqualPayment) int { return cmp.Compare(left.Index, right.Index) })
	return payments
}
