package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// The members of an idScenario. The node of the archive member holds all history, and is a party to nothing.
const (
	archiveMember protocol.MemberIndex = iota
	debtorMember
	creditorMember
)

// uncoveredAmount exceeds every opening balance.
const uncoveredAmount = 1 << 40

// idScenario is a ledger whose blocks the test chooses. It sends plain HTTP requests, so that no client hides a response.
type idScenario struct {
	*apitest.Ledger
	t                         *testing.T
	archive, debtor, creditor *apitest.Node
}

func newIDScenario(t *testing.T) *idScenario {
	t.Parallel()
	return convertToIDScenario(t, apitest.NewLedger(t, 3))
}

func convertToIDScenario(t *testing.T, l *apitest.Ledger) *idScenario {
	return &idScenario{l, t, l.Nodes[archiveMember], l.Nodes[debtorMember], l.Nodes[creditorMember]}
}

// idResponse is an operation or a problem.
type idResponse struct {
	client.Operation
	problem client.Problem
	body    []byte
	// summary is the HTTP status with the operation's status, or with the problem's field and flags.
	summary string
}

func (s *idScenario) sendRequest(node *apitest.Node, path string, body any) (result idResponse) {
	s.t.Helper()
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method, encoded = http.MethodPost, must(json.Marshal(body))
	}
	request := must(http.NewRequestWithContext(s.t.Context(), method, node.URL+path, bytes.NewReader(encoded)))
	request.Header.Set("Authorization", "Bearer "+node.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	result.body, result.summary = must(io.ReadAll(response.Body)), fmt.Sprint(response.StatusCode)
	if response.StatusCode < http.StatusBadRequest {
		require.NoError(s.t, json.Unmarshal(result.body, &result.Operation))
	} else {
		require.NoError(s.t, json.Unmarshal(result.body, &result.problem))
	}
	for _, word := range []string{string(result.Status), result.problem.Field} {
		if word != "" {
			result.summary += " " + word
		}
	}
	if result.problem.IsRetryable {
		result.summary += " retryable"
	}
	if result.problem.Position != nil {
		result.summary += " consumed"
	}
	return result
}

// requireResponse sends a GET, or a POST if body is not nil, and compares idResponse.summary.
func (s *idScenario) requireResponse(expected string, node *apitest.Node, path string, body any) idResponse {
	s.t.Helper()
	actual := s.sendRequest(node, path, body)
	require.Equal(s.t, expected, actual.summary, "%s at %s: %s", path, node.Member, actual.body)
	return actual
}

// requireLookup is requireResponse for the look-up of operation at each of nodes.
func (s *idScenario) requireLookup(expected string, operation protocol.Operation, nodes ...*apitest.Node) (last idResponse) {
	s.t.Helper()
	for _, node := range nodes {
		last = s.requireResponse(expected, node, getOperationPath(operation), nil)
	}
	return last
}

// finalizeUntilLookup commits what the nodes send until the look-up of operation at node has the expected summary.
func (s *idScenario) finalizeUntilLookup(expected string, operation protocol.Operation, node *apitest.Node) idResponse {
	s.t.Helper()
	s.FinalizeUntil("the look-up gives "+expected, func() bool { return s.sendRequest(node, getOperationPath(operation), nil).summary == expected })
	return s.requireLookup(expected, operation, node)
}

// submitBatch returns the result of the first of operations, which the test signs.
func (s *idScenario) submitBatch(node *apitest.Node, operations ...protocol.Operation) client.Result {
	s.t.Helper()
	path := "/v1/batches?not_sent_before=" + s.GetTime().UTC().Format(time.RFC3339Nano)
	response := s.sendRequest(node, path, client.SignedBatch{Encoded: s.SignBatch(operations...).Encoded})
	if response.problem.Status != 0 {
		return client.Result{Error: &response.problem}
	}
	var results client.Results
	require.NoError(s.t, json.Unmarshal(response.body, &results))
	return results.Results[0]
}

func (s *idScenario) commitOperation(operation protocol.Operation) ledger.Entry {
	s.t.Helper()
	entries := s.CommitOperations(operation)
	require.Len(s.t, entries, 1, "entries of the %s", operation.Kind)
	return entries[0]
}

// commitExpiry gives attempt the expiry of the last block, and commits it, or before protocol version 4 its marker.
func (s *idScenario) commitExpiry(attempt protocol.Operation) ledger.Entry {
	s.t.Helper()
	attempt.ExpiresAtMs = s.GetTime().UnixMilli()
	if must(s.archive.Client.GetNetwork(s.t.Context())).ProtocolVersion >= protocol.Version4 {
		return s.commitOperation(attempt)
	}
	return s.commitOperation(*attempt.BuildExpiryMarker(0, true))
}

func (s *idScenario) requireAcceptance() {
	policy := protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 7200}
	s.commitOperation(protocol.Operation{
		Kind: protocol.KindAccountPolicy, Member: creditorMember, Creditor: creditorMember, ID: protocol.OperationID{9}, CreditAccount: []byte("usd"), Payload: policy.AppendTo(nil),
	})
}

func newScenarioTransfer(number, amount uint64) protocol.Operation {
	return protocoltest.NewTransfer(number, debtorMember, creditorMember, amount, 0)
}

// newFollowingAttempt returns attempt with the predecessor that names entry.
func newFollowingAttempt(attempt protocol.Operation, entry ledger.Entry) protocol.Operation {
	attempt.SetPredecessor(protocol.NewPredecessor(entry.Position))
	return attempt
}

// newCollidingTransfer returns a transfer whose ID is that of the expiry marker of other.
func newCollidingTransfer(other protocol.Operation) protocol.Operation {
	transfer := newScenarioTransfer(0, 1)
	transfer.ID = other.GetKey().ToggleExpiryMarker().ID
	return transfer
}

func getOperationPath(operation protocol.Operation) string {
	return fmt.Sprintf("/v1/transfers/member-%03d/%s", operation.Member, operation.ID)
}

func convertToTransferRequest(transfer protocol.Operation) client.TransferRequest {
	request := client.TransferRequest{
		ID: transfer.ID.String(), DebitAccount: "usd", Creditor: fmt.Sprintf("member-%03d", transfer.Creditor), CreditAccount: string(transfer.CreditAccount),
		Amount: protocol.FormatAmount(transfer.Amount, 2), Currency: "USD", RetryOf: transfer.GetPredecessor().GetPosition(),
	}
	if transfer.ExpiresAtMs != 0 {
		request.ExpiresAt = time.UnixMilli(transfer.ExpiresAtMs)
	}
	return request
}

// newLinkedRequest returns the body of a request of the creditor for original, and an operation with the key of that request.
func newLinkedRequest(number uint64, original protocol.Operation, fields ...string) (map[string]string, protocol.Operation) {
	operation := protocoltest.NewTransfer(number, creditorMember, debtorMember, 0, 0)
	body := map[string]string{"id": operation.ID.String(), "original_debtor": "member-001", "original_id": original.ID.String()}
	for index := 0; index < len(fields); index += 2 {
		body[fields[index]] = fields[index+1]
	}
	return body, operation
}
