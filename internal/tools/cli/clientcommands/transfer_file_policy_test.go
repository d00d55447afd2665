package clientcommands_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestDryRunFailsForAClosedCreditAccount(t *testing.T) {
	ledger := startLedger(t, 2)
	ledger.StartFinalizing()
	send := newFileCommand(t, formatRows("1"))
	setIncomingPolicy(t, ledger, "closed")
	expectError(t, send+" --dry-run", "row 2: account member-001/usd is closed")
	setIncomingPolicy(t, ledger, "automatic")
	expectOutput(t, send, "final")
	setIncomingPolicy(t, ledger, "closed")
	expectOutput(t, send+" --dry-run", "already sent")
}

func TestReservationCannotOutlastADeadlineWithoutAUTCOffset(t *testing.T) {
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizing()
	debtor := ledger.Nodes[0]
	selectNode(t, debtor)
	setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
	const acceptanceTimeout, localLayout = 10 * time.Minute, "2006-01-02T15:04:05"
	formatCommand := func(number int, deadline string) string {
		message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(number))
		return newFileCommand(t, strings.Replace(message, "</GrpHdr>", "<XpryDtTm>"+deadline+"</XpryDtTm></GrpHdr>", 1)) + " --no-wait"
	}
	now := time.Now().Truncate(time.Second)
	expectError(t, formatCommand(1, now.Add(9*time.Minute).Format(localLayout)), "XpryDtTm has no UTC offset")
	expectOutput(t, formatCommand(1, now.Add(9*time.Minute).Format(time.RFC3339)), apitest.FormatUETR(1))
	deadline := now.Add(acceptanceTimeout + 2*time.Minute)
	expectOutput(t, formatCommand(2, deadline.Format(localLayout)), apitest.FormatUETR(2))
	transfer, err := debtor.Client.GetTransfer(t.Context(), debtor.Member, apitest.FormatUETR(2), client.Options{})
	require.NoError(t, err)
	require.WithinDuration(t, deadline.Add(-acceptanceTimeout), transfer.ExpiresAt, 0)
}
