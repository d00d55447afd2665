package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNodeThatIsBehindTakesADeclineOnlyFromANodeThatItStillTrusts(t *testing.T) {
	t.Parallel()
	for _, isTrusted := range []bool{false, true} {
		ledger, transfer := apitest.NewLedgerWithSecondary(t), newTransfer("5")
		behind, sender, senderKey := ledger.Nodes[0], ledger.Nodes[1], ledger.GetNetwork().GetCurrentEpoch().ListIdentityKeys(0)[1]
		secret, _ := approvePayment(t, behind, transfer)
		pay := func() error {
			return getError(connectWithSecret(behind, secret).SubmitTransfer(t.Context(), transfer, client.Options{}))
		}
		ledger.SendTokens(behind, sender)
		must(sender.Tokens.DecideApproval(sender.Tokens.FindToken(sender.Token), sender.Tokens.ListApprovals()[0].ID, client.ApprovalDeclined))
		for _, part := range must(sender.Tokens.ExportState()) {
			require.NoError(t, behind.Tokens.ImportStateWhileBehind(senderKey, part))
		}
		assertCode(t, client.CodeSyncing, pay())
		if isTrusted {
			behind.Tokens.ImportDeferred([]protocol.PublicKey{senderKey})
			assertCode(t, client.CodeApprovalDeclined, pay())
		} else {
			behind.Tokens.ImportDeferred(nil)
			require.NoError(t, pay())
		}
	}
}
