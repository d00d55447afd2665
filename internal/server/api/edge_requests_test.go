package api_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNilUUIDIsNeitherANoteNorAPrecedingID(t *testing.T) {
	s := newIDScenario(t)
	s.requireResponse("422 id", s.debtor, "/v1/notes", client.NoteRequest{ID: uuid.Nil.String()})
	for _, name := range []string{"transfers", "acceptances", "refusals"} {
		s.requireResponse("400 after", s.debtor, "/v1/"+name+"/bulk?after="+uuid.Nil.String(), map[string][]any{name: {}})
	}
}

func TestPositionsFromALaterTimeAreRefusedRetryably(t *testing.T) {
	s := newIDScenario(t)
	s.requireResponse("409 from retryable", s.debtor, "/v1/positions?from="+url.QueryEscape(s.GetTime().Add(time.Minute).Format(time.RFC3339)), nil)
}

func TestPendingListingHasATransferWhoseCopyWithALaterExpiryIsTentative(t *testing.T) {
	s := newIDScenario(t)
	transfer := newScenarioTransfer(1, 5)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.DelayBatches(1)
	s.submitBatch(s.archive, transfer)
	s.ExecuteBlock(1)
	s.requireLookup("200 tentative", transfer, s.debtor)
	require.Equal(t, []string{"tentative"}, listStatuses(s.debtor, "/v1/transfers?status=pending"))
}

func TestCancellationThatHoldsAnExpiryMarkerIsOnlyRejected(t *testing.T) {
	s := newIDScenario(t)
	marker := newScenarioTransfer(1, 5)
	marker.Kind = protocol.KindExpiryMarker
	s.commitOperation(*marker.BuildCancellation(0))
	require.Equal(t, "DS02", s.requireLookup("200 rejected", marker, s.debtor, s.archive).Reason)
	require.Equal(t, 200, sendRequest(s.debtor, "GET", getOperationPath(marker)+"/receipt", "").status)
}

func TestBulkRepeatGetsItsStateAboveThePeakRate(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	fixture.Genesis.Configuration.Members[0].QuotaWeight = 1
	ledger := apitest.NewLedgerFrom(t, 1, fixture)
	ledger.AdvanceTime(10 * time.Minute) // The checkpoint stays current on a slow machine.
	ledger.CommitOperations()
	node, first := ledger.Nodes[0], newRemittance()
	submit := func(rows ...client.TransferRequest) ([]client.Result, error) {
		return node.Client.SubmitOrderedTransfers(t.Context(), rows, client.Options{OmitMemos: true})
	}
	must(submit(first))
	for isOverloaded := false; !isOverloaded; {
		rows := make([]client.TransferRequest, client.MaxBulkTransferCount)
		for index := range rows {
			rows[index] = newRemittance()
			rows[index].Memo = ""
		}
		_, err := submit(rows...)
		isOverloaded = err != nil
		require.True(t, err == nil || client.HasCode(err, client.CodeOverloaded), err)
	}
	results := must(submit(first, newRemittance()))
	require.Equal(t, client.StatusPending, results[0].Status)
	require.Contains(t, fmt.Sprint(results[1].Error), "peak rate")
}
