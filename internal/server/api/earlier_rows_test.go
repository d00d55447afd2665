package api_test

import (
	"context"
	"errors"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestEarlierRowsOfAReferenceAreReservedBeforeTheyAreRead(t *testing.T) {
	t.Parallel()
	node := newMessageLedger(t).Nodes[0].Client
	formatMessage := func(rowCount int) []byte {
		return regexp.MustCompile("<UETR>.*?</UETR>").ReplaceAll([]byte(formatTransferMessage(rowCount)), nil)
	}
	must(node.SubmitMessage(t.Context(), formatMessage(3), client.MessageOptions{Reference: "january"}, untilTerminal))
	errRefused, options := errors.New("the rows exceed the budget"), paymentfile.Options{Reference: "january"}
	ctx := paymentfile.WithRowReserver(t.Context(), func(rowCount int) error {
		require.Equal(t, 3, rowCount)
		return errRefused
	})
	require.ErrorIs(t, getError(paymentfile.CancelPayments(ctx, node, nil, options)), errRefused)
	require.ErrorIs(t, getError(paymentfile.NewPlan(ctx, node, formatMessage(1), options)), errRefused)
}

func TestFileCancellationsOfOneTokenAreBounded(t *testing.T) {
	t.Parallel()
	const maxConcurrentCount = 100
	node := apitest.NewLedger(t, 1).Nodes[0] // Nothing becomes final, so each admitted request waits for its barrier.
	clerk := connectWithClerk(t, node, "clerk")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	errs := make(chan error, maxConcurrentCount+1)
	for range cap(errs) {
		go func() { errs <- getError(clerk.CancelFile(ctx, "january")) }()
	}
	assertCode(t, client.CodeOverloaded, <-errs)
}
