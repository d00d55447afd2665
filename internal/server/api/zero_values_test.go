package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// A client that forgets to set a variable sends these values.
func TestNilUUIDAndZeroTimeAreRefused(t *testing.T) {
	node, transfer := apitest.NewLedger(t, 1).Nodes[0], newTransfer("1")
	zeroTimeBody := strings.Replace(encodeJSON(transfer), "{", `{"expires_at":"0001-01-01T00:00:00Z",`, 1)
	transfer.ID = uuid.Nil.String()
	for field, body := range map[string]string{"expires_at": zeroTimeBody, "id": encodeJSON(transfer)} {
		assertEqual(t, "refused field", field, decodeResponse[client.Problem](sendRequest(node, http.MethodPost, "/v1/transfers", body)).Field)
		bulk := sendRequest(node, http.MethodPost, "/v1/transfers/bulk", `{"transfers":[`+body+`]}`)
		assertEqual(t, "a bulk item's "+field+" is refused", true, strings.Contains(string(bulk.body), `"field":"`+field+`"`))
	}
	for _, zeroTime := range []string{`\u0030001-01-01T00:00:00Z`, "0000-12-31T23:00:00-01:00"} {
		body := strings.Replace(zeroTimeBody, "0001-01-01T00:00:00Z", zeroTime, 1)
		assertEqual(t, zeroTime, "expires_at", decodeResponse[client.Problem](sendRequest(node, http.MethodPost, "/v1/transfers", body)).Field)
	}

	var genesisHash protocol.Hash
	must(0, genesisHash.UnmarshalText([]byte(must(node.Client.GetNetwork(t.Context())).GenesisHash)))
	operation := protocoltest.NewTransfer(1, 0, 1, 1, time.Now().Add(time.Minute).UnixMilli())
	operation.ID = protocol.OperationID{}
	batch := must(protocol.SignBatch(genesisHash, protocoltest.GetSigner(0, "payment"), protocol.Reference{Block: genesisHash}, []protocol.Operation{operation}))
	assertCode(t, client.CodeInvalidField, must(node.Client.SubmitBatch(t.Context(), client.SignedBatch{Encoded: batch.Encoded}, client.Options{}))[0].Error)
}
