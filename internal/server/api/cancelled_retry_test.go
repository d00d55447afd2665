package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// cancelUnknownRetry cancels the retry of a rejected transaction, which the node does not hold. The returned
// function sends that transaction with retry_rejected, and returns the status of the message.
func cancelUnknownRetry(t *testing.T) (cancelledAt time.Time, retryMessage func(messageID, creationTime string) string) {
	r := newLinkedMessageLedger(t)
	r.expectReport(r.debtor, formatEditedTransfer(1, "10.00", "2000000"), "RJCT: RJCT/AM04")
	retryID := must(r.debtor.GetTransfer(t.Context(), remitter, apitest.FormatUETR(1), client.Options{})).RetryID
	cancellation := must(r.debtor.CancelOperation(t.Context(), client.CancellationRequest{ID: retryID}, client.Options{Wait: true}))
	return cancellation.Time, func(messageID, creationTime string) string {
		message := strings.NewReplacer("<MsgId>M1", "<MsgId>"+messageID, "2020-01-25T08:00:00Z", creationTime).Replace(formatTransferMessage(1))
		return must(r.debtor.SubmitMessage(t.Context(), []byte(message), client.MessageOptions{RetriesRejected: true}, client.Options{Wait: true})).GroupStatus
	}
}

func TestMessageInLocalTimeDoesNotRetryAgainAfterACancellationOfItsRetry(t *testing.T) {
	t.Parallel()
	cancelledAt, retryMessage := cancelUnknownRetry(t)
	formatLocalTime := func(instant time.Time, offsetHours int) string {
		return instant.In(time.FixedZone("", offsetHours*3600)).Format("2006-01-02T15:04:05")
	}
	for _, offsetHours := range []int{-12, 0, 1, 14} {
		require.Equal(t, "RJCT", retryMessage("M2", formatLocalTime(cancelledAt.Add(-time.Second), offsetHours)), "UTC%+d", offsetHours)
	}
	require.Equal(t, "ACSC", retryMessage("M3", formatLocalTime(cancelledAt.Add(time.Second), 14)))
}

func TestMessageFromTheSecondOfACancellationDoesNotRetryAgain(t *testing.T) {
	t.Parallel()
	cancelledAt, retryMessage := cancelUnknownRetry(t)
	require.Equal(t, "RJCT", retryMessage("M2", cancelledAt.Format(time.RFC3339)))
	require.Equal(t, "RJCT", retryMessage("M2", cancelledAt.Format(time.RFC3339Nano)))
}

func TestRestampedMessageStillRetriesAgainAfterACancellationOfItsRetry(t *testing.T) {
	t.Parallel()
	cancelledAt, retryMessage := cancelUnknownRetry(t)
	require.Equal(t, "RJCT", retryMessage("M2", cancelledAt.Add(-time.Minute).Format(time.RFC3339)))
	testtier.RequireKnownIssue(t, "restamped-message-pays-cancelled-retry", retryMessage("M2", cancelledAt.Add(time.Second).Format(time.RFC3339)) == "ACSC")
}
