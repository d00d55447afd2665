package api_test

import (
	"bufio"
	"bytes"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bufbuild/protocompile"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const publishedSchemaPath = "../../../docs/api.proto"

var protobufHeaders = []string{"Content-Type", protobuf.MediaType, "Accept", protobuf.MediaType}

// newPublishedMessage returns a message of the reference implementation, which knows only the published file.
func newPublishedMessage(t *testing.T, name protoreflect.Name) *dynamicpb.Message {
	compiler := protocompile.Compiler{Resolver: protocompile.WithStandardImports(&protocompile.SourceResolver{})}
	return dynamicpb.NewMessage(must(compiler.Compile(t.Context(), publishedSchemaPath))[0].Messages().ByName(name))
}

func decodeProtobuf[T any](t *testing.T, response httpResponse) (value T) {
	require.Equal(t, protobuf.MediaType, response.header.Get("Content-Type"), "%s", response.body)
	require.NoError(t, protobuf.DecodeRequest(response.body, &value))
	return value
}

func appendBytesField(message []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
}

func TestPublishedProtobufSchemaIsCurrent(t *testing.T) {
	served := sendRequest(apitest.NewLedger(t, 1).Nodes[0], "GET", "/api.proto", "")
	require.Equal(t, string(must(os.ReadFile(publishedSchemaPath))), string(served.body), "a released field must keep its number and type")
}

func newVariedTransfers(expiresAt time.Time) []client.TransferRequest {
	transfers := []client.TransferRequest{newTransfer("1"), newTransfer("2"), newTransfer("3"), newTransfer("99999999999"),
		newTransfer("0.001"), newTransfer("4"), newTransfer("5"), newTransfer("6"), {}}
	transfers[0].Memo, transfers[0].Label, transfers[0].ExpiresAt = "Faktura \"17\" å\x00\n"+strings.Repeat("m", 300), "label", expiresAt
	transfers[1].Payment = &client.PaymentDetails{Debtor: client.Party{Name: "Bo"}, Creditor: client.Party{Name: "Ada"}, RemittanceLines: []string{"a", "b"}}
	transfers[2].DuplicateCheck, transfers[2].SettleBy = &client.DuplicateCheck{Origin: "file", SincePosition: new(uint64(0))}, expiresAt
	transfers[5].Creditor = "unknown"
	transfers[6].Memo = strings.Repeat("m", client.MaxMemoSizeBytes+1)
	transfers[7].Payment = &client.PaymentDetails{}
	return transfers
}

// The second media type repeats the request of the first, so any difference in content would be a conflict.
func TestProtobufAndJSONGiveEqualResultsAndEvents(t *testing.T) {
	for _, isProtobufFirst := range []bool{false, true} {
		ledger := apitest.NewLedger(t, 2)
		node := ledger.Nodes[0]
		jsonBody := encodeJSON(client.BulkRequest{Transfers: newVariedTransfers(time.Now().Add(time.Minute).Truncate(time.Millisecond))})
		request := newPublishedMessage(t, "BulkRequest")
		require.NoError(t, protojson.Unmarshal([]byte(jsonBody), request))
		body := string(must(proto.Marshal(request)))
		if isProtobufFirst {
			sendRequest(node, "POST", "/v1/transfers/bulk", body, protobufHeaders...)
		} else {
			sendRequest(node, "POST", "/v1/transfers/bulk", jsonBody)
		}
		ledger.ExecuteBlock(1)
		ledger.Commit()

		expected := decodeResponse[client.Results](sendRequest(node, "POST", "/v1/transfers/bulk?wait=final", jsonBody))
		require.Equal(t, client.StatusFinal, expected.Results[2].Status)
		require.Equal(t, client.StatusRejected, expected.Results[3].Status)
		require.Equal(t, "amount", expected.Results[4].Error.Field)
		response := sendRequest(node, "POST", "/v1/transfers/bulk", body, protobufHeaders...)
		require.Equal(t, expected, decodeProtobuf[client.Results](t, response))
		require.Equal(t, expected, decodeResponse[client.Results](sendRequest(node, "POST", "/v1/transfers/bulk", body, protobufHeaders[:2]...)))
		reference := newPublishedMessage(t, "Results")
		require.NoError(t, proto.Unmarshal(response.body, reference))
		response.body = must(proto.MarshalOptions{Deterministic: true}.Marshal(reference))
		require.Equal(t, expected, decodeProtobuf[client.Results](t, response))

		concurrent := decodeProtobuf[api.IndexedResults](t, sendRequest(node, "POST", "/v1/transfers/concurrent", body, protobufHeaders...))
		require.Len(t, concurrent.Results, len(expected.Results))
		for _, result := range concurrent.Results {
			require.Equal(t, expected.Results[result.Index], client.Result{Operation: result.Transfer, Error: result.Error})
		}
		assertEqualEvents(t, node, 4)
	}
}

func assertEqualEvents(t *testing.T, node *apitest.Node, eventCount int) {
	openStream := func(mediaType string) *bufio.Reader {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/v1/events", nil))
		request.Header = http.Header{"Authorization": {"Bearer " + node.Token}, "Accept": {mediaType}}
		response := must(http.DefaultClient.Do(request)) //nolint:bodyclose // The cleanup closes it.
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, mediaType, response.Header.Get("Content-Type"))
		return bufio.NewReader(response.Body)
	}
	lines, items := openStream("text/event-stream"), protobuf.ListReader{Source: openStream(protobuf.MediaType), MaxItemSizeBytes: 1 << 20}
	for range eventCount {
		var expected client.Event
		for expected.Event == "" {
			if data, isData := bytes.CutPrefix(must(lines.ReadBytes('\n')), []byte("data: ")); isData {
				require.NoError(t, json.Unmarshal(data, &expected))
			}
		}
		var actual client.EventMessage
		for actual.Event == nil {
			actual = client.EventMessage{}
			require.NoError(t, protobuf.DecodeRequest(must(items.ReadItem()), &actual))
		}
		require.Equal(t, client.EventMessage{Cursor: expected.Cursor, Event: &expected}, actual)
	}
}

func TestProtobufDefectFailsOnlyItsItemAsInJSON(t *testing.T) {
	node := apitest.NewLedger(t, 2).Nodes[0]
	zeroTime := protowire.AppendVarint([]byte{8}, uint64(time.Time{}.Unix()))
	for jsonField, protobufField := range map[string][]byte{
		`"63":"x"`:                            appendBytesField(nil, 63, []byte("x")),
		`"amount":1`:                          {5 << 3, 1},
		`"memo":1`:                            {7 << 3, 1},
		`"memo":"a","memo":"b"`:               appendBytesField(appendBytesField(nil, 7, []byte("a")), 7, []byte("b")),
		"\"memo\":\"\xff\"":                   appendBytesField(nil, 7, []byte("\xff")),
		`"expires_at":"0001-01-01T00:00:00Z"`: appendBytesField(nil, 9, zeroTime),
		`"expires_at":"never"`:                appendBytesField(nil, 9, protowire.AppendVarint([]byte{8}, 1<<50)),
		`"payment":{"63":"x"}`:                appendBytesField(nil, 8, appendBytesField(nil, 63, nil)),
	} {
		valid := newTransfer("1")
		expected := decodeResponse[client.Results](sendRequest(node, "POST", "/v1/transfers/bulk", `{"transfers":[{`+jsonField+`},`+encodeJSON(valid)+`]}`))
		body := must(protobuf.AppendItem(appendBytesField(nil, 1, protobufField), &valid))
		actual := decodeProtobuf[client.Results](t, sendRequest(node, "POST", "/v1/transfers/bulk", string(body), protobufHeaders...))
		expected.Results[0].Error.Detail, actual.Results[0].Error.Detail = "", ""
		require.Equal(t, client.StatusPending, actual.Results[1].Status)
		require.Equal(t, expected, actual, jsonField)
	}
}

func TestProtobufRequestIsRefusedAsInJSON(t *testing.T) {
	t.Parallel()
	node, transfer := apitest.NewLedger(t, 2).Nodes[0], newTransfer("1")
	jsonStart, protobufStart := `{"transfers":[`+encodeJSON(transfer), must(protobuf.AppendItem(nil, &transfer))
	for jsonEnd, protobufEnd := range map[string][]byte{
		`,{"id":"`: {10, 5, 10},
		strings.Repeat(",{}", client.MaxBulkTransferCount) + "]}": bytes.Repeat([]byte{10, 0}, client.MaxBulkTransferCount),
		`,{"memo":"` + strings.Repeat("m", 4<<20) + `"}]}`:        protowire.AppendVarint([]byte{10}, 1<<20+1),
		`],"other":1}`: {2 << 3, 1},
	} {
		expected := decodeResponse[client.Problem](sendRequest(node, "POST", "/v1/transfers/bulk", jsonStart+jsonEnd))
		actual := decodeResponse[client.Problem](sendRequest(node, "POST", "/v1/transfers/bulk", string(protobufStart)+string(protobufEnd), protobufHeaders...))
		require.Equal(t, []any{expected.Status, expected.Code, expected.Reason}, []any{actual.Status, actual.Code, actual.Reason}, "%.20s", jsonEnd)
	}
	require.Equal(t, http.StatusNotFound, sendRequest(node, "GET", "/v1/transfers/member-000/"+transfer.ID, "").status)
	unauthenticated := sendRequest(node, "POST", "/v1/transfers/bulk", string(protobufStart), append([]string{"Authorization", "Bearer x"}, protobufHeaders...)...)
	require.Equal(t, http.StatusUnauthorized, unauthenticated.status)
}

// releasedNodeTransport ignores media types as release 0.3.0 does while isReleased, and records those of the requests.
type releasedNodeTransport struct {
	isReleased   bool
	contentTypes []string
}

func (r *releasedNodeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		r.contentTypes = append(r.contentTypes, request.Header.Get("Content-Type"))
	}
	if request = request.Clone(request.Context()); r.isReleased {
		request.Header.Del("Accept")
		request.Header.Del("Content-Type")
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestClientUsesProtobufOnlyWhileTheNodeHasIt(t *testing.T) {
	const jsonType = "application/json"
	transport := &releasedNodeTransport{}
	node := apitest.NewLedger(t, 2).Nodes[0]
	sender := must(client.New(client.Config{Node: node.Endpoint, HTTPClient: &http.Client{Transport: transport}, MaxAttemptCount: 1}))
	for _, transport.isReleased = range []bool{true, true, false, false, true, true} {
		results := must(sender.SubmitTransfers(t.Context(), []client.TransferRequest{newTransfer("1"), newTransfer("0")}, client.Options{}))
		require.Equal(t, client.StatusPending, results[0].Status)
		require.False(t, results[1].Error.IsInDoubt)
	}
	require.Equal(t, []string{jsonType, jsonType, jsonType, protobuf.MediaType, protobuf.MediaType, jsonType, jsonType}, transport.contentTypes)
}
