package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newLimitedClient returns a client of member-000 behind a proxy that refuses bodies above 2,000 bytes.
func (f *failoverFixture) newLimitedClient() *client.Client {
	return must(client.New(client.Config{Node: startServer(f.t, f.Nodes[0], func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > 2000 {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		f.Nodes[0].Handler.ServeHTTP(writer, request)
	})}))
}

func newTransfers(count int) (transfers []client.TransferRequest) {
	for range count {
		transfers = append(transfers, newTransfer(""))
	}
	return transfers
}

func TestOversizedItemFailsAlone(t *testing.T) {
	f := newFailoverFixture(t)
	transfers := newTransfers(20)
	transfers[5].Memo = strings.Repeat("m", 20<<10)
	results, err := f.newLimitedClient().SubmitTransfers(f.ctx, transfers, wait)
	require.NoError(t, err)
	for index, result := range results {
		if index == 5 {
			require.Equal(t, client.CodeRequestTooLarge, result.Error.Code)
		} else {
			require.Equal(t, client.StatusFinal, result.Status)
		}
	}
}

func TestItemThatIsNotUTF8FailsAlone(t *testing.T) {
	f := newFailoverFixture(t)
	transfers := newTransfers(4)
	transfers[1].Memo = "M\xfcller"
	results, err := f.Nodes[0].Client.SubmitTransfers(f.ctx, transfers, wait)
	require.NoError(t, err)
	for index, result := range results {
		if index == 1 {
			require.Equal(t, client.CodeInvalidField, result.Error.Code)
			require.Contains(t, result.Error.Detail, "memo")
		} else {
			require.Equal(t, []any{transfers[index].ID, client.StatusFinal}, []any{result.ID, result.Status})
		}
	}
	results, err = f.Nodes[0].Client.SubmitTransfers(f.ctx, transfers[1:2], wait)
	require.NoError(t, err)
	require.Equal(t, client.CodeInvalidField, results[0].Error.Code)
}

func TestReservedTransferDoesNotHoldBackLaterParts(t *testing.T) {
	f := newFailoverFixture(t)
	creditor, transfers := f.Nodes[2].Client, newTransfers(20)
	must(creditor.SetAccountPolicy(f.ctx, client.AccountPolicyRequest{ID: uuid.NewString(), Account: "usd", Incoming: "require_acceptance"}, wait))
	transfers[0].Creditor = "member-002"
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		_, err := creditor.GetTransfer(f.ctx, "member-000", transfers[len(transfers)-1].ID, wait)
		if err == nil {
			_, err = creditor.AcceptTransfer(f.ctx, client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: transfers[0].ID}, wait)
		}
		assertEqual(t, "error of the creditor", nil, err)
	})
	results, err := f.newLimitedClient().SubmitTransfers(f.ctx, transfers, wait)
	require.NoError(t, err)
	require.Equal(t, client.StatusFinal, results[0].Status)
}

func assertInDoubt(t *testing.T, err error) {
	t.Helper()
	problem, isProblem := errors.AsType[*client.Problem](err)
	assertEqual(t, fmt.Sprintf("%v is in doubt", err), true, isProblem && problem.IsInDoubt)
}

func TestRefusedRepeatKeepsTheAcknowledgedState(t *testing.T) {
	t.Parallel()
	newClient := func(first string, repeat http.HandlerFunc) *client.Client {
		var requestCount atomic.Int64
		return newScriptedClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				fmt.Fprint(writer, first)
			} else {
				repeat(writer, request)
			}
		})
	}
	const pending = `{"id":"a","status":"pending"}`
	refuseRequest := respondWithProblem(http.StatusUnauthorized, client.CodeUnauthenticated, false)
	for _, repeat := range []http.HandlerFunc{
		respondWithText(`{"results":[{"error":{"status":403,"code":"limit_exceeded"}}]}`),
		respondWithText(`{"results":[{"error":{"status":429,"code":"overloaded","retryable":true}}]}`),
		refuseRequest,
	} {
		results, err := newClient(`{"results":[`+pending+`]}`, repeat).SubmitTransfers(t.Context(), newTransfers(1), wait)
		assertInDoubt(t, err)
		require.Nil(t, results[0].Error)
		require.Equal(t, client.StatusPending, results[0].Status)
	}
	operation, err := newClient(pending, refuseRequest).SubmitTransfer(t.Context(), newTransfer(""), wait)
	assertInDoubt(t, err)
	require.Equal(t, client.StatusPending, operation.Status)
}

func TestWaitKeepsAReservationThatALaterNodeHasNotSeen(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	node := newScriptedClient(t, func(writer http.ResponseWriter, _ *http.Request) {
		if count := requestCount.Add(1); count <= 2 {
			fmt.Fprintf(writer, `{"status":%q}`, []string{"reserved", "pending"}[count-1])
		} else {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	})
	operation, err := node.GetTransfer(t.Context(), "member-000", "a", wait)
	require.Error(t, err)
	require.Equal(t, client.StatusReserved, operation.Status)
}

func TestRefusalOfACoalescedCallIsInDoubtAfterALostResponse(t *testing.T) {
	t.Parallel()
	const callCount = 40
	var lostCount atomic.Int64
	allLost := make(chan struct{})
	primary := startServer(t, &apitest.Node{}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			writer.Header().Set(client.CheckpointSlotHeader, "1")
			return
		}
		if lostCount.Add(int64(strings.Count(readBody(request), `"id"`))) == callCount {
			close(allLost)
		}
		select {
		case <-allLost:
		case <-request.Context().Done():
		}
		abortRequest(writer, request)
	})
	secondary := startServer(t, &apitest.Node{}, respondWithProblem(http.StatusForbidden, "limit_exceeded", false))
	node := must(client.New(client.Config{Node: primary, SecondaryNodes: []client.Endpoint{secondary}}))
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() {
			_, err := node.SubmitTransfer(t.Context(), newTransfer(""), wait)
			assertInDoubt(t, err)
		})
	}
	group.Wait()
}

func readBody(request *http.Request) string { return string(must(io.ReadAll(request.Body))) }
