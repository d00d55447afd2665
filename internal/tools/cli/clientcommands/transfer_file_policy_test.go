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
	t.Parallel()
	ledger := startLedger(t, 2)
	ledger.StartFinalizingWithHeartbeat()
	send := newFileCommand(t, formatRows("1"))
	setIncomingPolicy(t, ledger, "closed")
	expectError(t, send+" --dry-run", "row 2: account member-001/usd is closed")
	setIncomingPolicy(t, ledger, "automatic")
	expectOutput(t, send, "final")
	setIncomingPolicy(t, ledger, "closed")
	expectOutput(t, send+" --dry-run", "already sent")
}

func TestReservationCannotOutlastADeadlineWithoutAUTCOffset(t *testing.T) {
	t.Parallel()
	ledger := apitest.NewMessageLedger(t, 2)
	ledger.StartFinalizingWithHeartbeat()
	debtor := ledger.Nodes[0]
	selectNode(t, debtor)
	setIncomingPolicy(t, ledger, client.IncomingRequireAcceptance)
	deadline := time.Now().Truncate(time.Second).Add(9 * time.Minute)
	message := apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1))
	message = strings.Replace(message, "</GrpHdr>", "<XpryDtTm>"+deadline.Format("2006-01-02T15:04:05")+"</XpryDtTm></GrpHdr>", 1)
	expectOutput(t, newFileCommand(t, message)+" --no-wait --time-zone Local", apitest.FormatUETR(1))
	transfer, err := debtor.Client.GetTransfer(t.Context(), debtor.Member, apitest.FormatUETR(1), client.Options{Wait: true, SkipDecisions: true})
	require.NoError(t, err)
	require.WithinDuration(t, deadline, transfer.SettleBy, 0)
	require.False(t, transfer.DecisionDeadline.After(deadline))
}
