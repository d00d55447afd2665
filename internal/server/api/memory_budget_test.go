package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// newMeteredRequest returns a POST request as its handler receives it.
func newMeteredRequest(b *budget, contentType, body string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
	request.Header.Set("Content-Type", contentType)
	metered := b.meterBody(httptest.NewRecorder(), request)
	request.Body = metered
	return request.WithContext(context.WithValue(request.Context(), bodyKey{}, metered))
}

func encodeProtobufField(number protowire.Number, content string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
}

func TestEmptyItemsUseUpTheMemoryBudget(t *testing.T) {
	const itemCount = client.MaxBulkTransferCount
	for contentType, body := range map[string]string{
		"application/json": `{"transfers":[{}` + strings.Repeat(",{}", itemCount-1) + "]}",
		protobuf.MediaType: strings.Repeat(encodeProtobufField(1, ""), itemCount),
	} {
		b, heldItemCount := newBudget(nil, httpserver.MaxConnectionCount), 0
		var err error
		for err == nil && heldItemCount < 1_000_000 {
			err = decodeBulk(httptest.NewRecorder(), newMeteredRequest(b, contentType, body), "transfers", func(*client.TransferRequest, error) { heldItemCount++ })
		}
		require.True(t, client.HasCode(err, client.CodeOverloaded), "%s: error %v with %d items", contentType, err, heldItemCount)
		require.Greater(t, heldItemCount, 10*itemCount, contentType)
	}
}

func TestOversizedItemIsRefusedBeforeItIsDecoded(t *testing.T) {
	const paymentNumber, chargesNumber, chargeCount = 8, 7, 300_000
	for contentType, body := range map[string]string{
		"application/json": `{"transfers":[{"payment":{"charges":[{}` + strings.Repeat(",{}", chargeCount) + `]}},{"id":"next"}]}`,
		protobuf.MediaType: encodeProtobufField(1, encodeProtobufField(paymentNumber, strings.Repeat(encodeProtobufField(chargesNumber, ""), chargeCount))) +
			encodeProtobufField(1, encodeProtobufField(1, "next")),
	} {
		var itemErrors []error
		var lastItem *client.TransferRequest
		request := newMeteredRequest(newBudget(nil, httpserver.MaxConnectionCount), contentType, body)
		require.NoError(t, decodeBulk(httptest.NewRecorder(), request, "transfers", func(item *client.TransferRequest, err error) {
			require.True(t, item.Payment == nil, "%s: the charges are decoded", contentType)
			itemErrors, lastItem = append(itemErrors, err), item
		}))
		require.True(t, client.HasCode(itemErrors[0], client.CodeRequestTooLarge), "%s: %v", contentType, itemErrors[0])
		require.NoError(t, itemErrors[1])
		require.Zero(t, *lastItem, "%s: the decoder retains the item", contentType)
	}
}

func TestBodyIsChargedForItsArrays(t *testing.T) {
	const chargeCount, chargeSizeBytes = 20_000, 64
	b := newBudget(nil, httpserver.MaxConnectionCount)
	request := newMeteredRequest(b, "application/json", `{"payment":{"charges":[{}`+strings.Repeat(",{}", chargeCount)+"]}}")
	require.NoError(t, decodeBody(httptest.NewRecorder(), request, maxOperationBodyBytes, new(client.TransferRequest)))
	require.Greater(t, b.memoryBytes.Load(), int64(chargeCount*chargeSizeBytes))
}

func TestMessageIsChargedForItsTransactions(t *testing.T) {
	b := newBudget(nil, httpserver.MaxConnectionCount)
	held, memory := memoryReservation{budget: b}, memoryReservation{budget: b}
	held.setSize(smallBodyMemoryLimitBytes - 1<<20)
	message := "<Document><FIToFIPmtCxlReq><Undrlyg>" + strings.Repeat("<TxInf/>", 8000) + "</Undrlyg></FIToFIPmtCxlReq></Document>"
	err := memory.growRequestToSize(estimateParsingMemory([]byte(message)))
	require.True(t, client.HasCode(err, client.CodeOverloaded), "error %v", err)
}

func TestOneTokenCannotTakeTheMemoryOfAnother(t *testing.T) {
	store := openTokenStore(t)
	root := store.FindToken("token")
	createToken := func(name string) *tokenstore.Token {
		created, err := store.CreateToken(root, client.TokenRequest{Name: name, Scopes: []client.Scope{client.ScopeSubmit}}, nil, 0)
		require.NoError(t, err)
		return store.FindToken(created.Secret)
	}
	gateway, payroll, third := createToken("gateway"), createToken("payroll"), createToken("third")
	for _, first := range []*tokenstore.Token{gateway, root} {
		b := newBudget(nil, httpserver.MaxConnectionCount)
		reserveMemory := func(token *tokenstore.Token, sizeBytes int64) error {
			return (&memoryReservation{budget: b, token: token}).growRequestToSize(sizeBytes)
		}
		exhaustMemory := func(token *tokenstore.Token) {
			for sizeBytes := int64(maxItemBodyBytes); sizeBytes > 0; {
				if reserveMemory(token, sizeBytes) != nil {
					sizeBytes /= 2
				}
			}
		}
		exhaustMemory(first)
		require.NoError(t, reserveMemory(payroll, client.MaxMessageSizeBytes+maxMessageMemoryBytes))
		exhaustMemory(payroll)
		require.NoError(t, reserveMemory(third, maxOperationBodyBytes))
		exhaustMemory(third)
		require.LessOrEqual(t, b.memoryBytes.Load(), int64(smallBodyMemoryLimitBytes+otherTokensMemoryBytes))
	}
}
