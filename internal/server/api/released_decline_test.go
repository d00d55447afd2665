package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// releasedState has the fields of an approval that release 0.2.0 sends.
type releasedState struct {
	Approvals []struct {
		ID                     protocol.Hash
		Decision               tokenstore.Decision
		RequestedBy, DecidedBy string
		ExpiresAt              time.Time
		EncodedOperation       []byte
	}
}

// declineBesideReleasedNode declines at the primary while its secondary echoes the approvals as release 0.2.0 does.
func declineBesideReleasedNode(t *testing.T, node *apitest.Node, approvalID string) error {
	secondaryKey := protocoltest.GetSigner(0, "secondary identity").GetPublicKey()
	result := make(chan error, 1)
	go func() { result <- declinePayment(t, node, approvalID) }()
	for {
		for _, part := range must(node.Tokens.ExportState()) {
			var echoed releasedState
			require.NoError(t, json.Unmarshal(part, &echoed))
			require.NoError(t, node.Tokens.ImportState(secondaryKey, must(json.Marshal(echoed))))
		}
		select {
		case err := <-result:
			return err
		case <-time.After(time.Millisecond):
		}
	}
}

func TestNodeOfTheLastReleaseCannotConfirmADecline(t *testing.T) {
	t.Parallel()
	node, transfer := apitest.NewLedgerWithSecondary(t).Nodes[0], newTransfer("5")
	secret, approvalID := approvePayment(t, node, transfer)
	err := declineBesideReleasedNode(t, node, approvalID)
	assertCode(t, client.CodeUnavailable, err)
	require.ErrorContains(t, err, "may have sent its payment")
	assertCode(t, client.CodeApprovalDeclined, getError(connectWithSecret(node, secret).SubmitTransfer(t.Context(), transfer, client.Options{})))
}
