package api_test

import (
	"bytes"
	"compress/flate"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

// compressPayment returns a memo whose payment has the JSON members in content.
func compressPayment(content string) string {
	var stream bytes.Buffer
	compressor := must(flate.NewWriter(&stream, flate.BestCompression))
	must(compressor.Write([]byte(`{"format_version":2,"message":"pacs.008.001.08","payment":{"PmtId":{"EndToEndId":"E1"},` + content + `}}`)))
	must(0, compressor.Close())
	return `{"format_version":2,"deflate":` + encodeJSON(stream.Bytes()) + `}`
}

func TestPaymentOmitsItemsWithoutData(t *testing.T) {
	r := newRemittances(t)
	transfer := newRemittance()
	transfer.Memo = compressPayment(`"ChrgsInf":[` + strings.Repeat(`"",`, 5000) + `{"Amt":"1"},` + strings.Repeat(`"a",`, 3000) + `""]`)
	operation := must(r.debtor.SubmitTransfer(t.Context(), transfer, client.Options{}))
	require.Equal(t, 1, len(operation.Payment.Charges))
	require.Equal(t, "1", operation.Payment.Charges[0].Amount)
}

func TestPagesOfExpandingMemosEndEarlyAndLoseNoRow(t *testing.T) {
	t.Parallel()
	const transferCount, maxPageSizeBytes = 330, 9 << 20
	r := newRemittances(t)
	memo, transfers := compressPayment(`"RmtInf":{"Ustrd":"`+strings.Repeat("a", 32_000)+`"}`), make([]client.TransferRequest, transferCount)
	for index := range transfers {
		transfers[index] = newRemittance()
		transfers[index].Amount, transfers[index].Memo = "0.01", memo
	}
	for _, result := range must(r.debtor.SubmitTransfers(t.Context(), transfers, client.Options{Wait: true, SkipDecisions: true, OmitMemos: true})) {
		require.Nil(t, result.Error)
	}
	must(r.creditor.GetTransfer(t.Context(), remitter, transfers[transferCount-1].ID, client.Options{Wait: true, SkipDecisions: true}))
	for _, path := range []string{"/v1/transfers?", "/v1/transfers?status=reserved&", "/v1/reservations?", "/v1/transfers/search?reference=E1&"} {
		ids, rowCount := map[string]bool{}, 0
		for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
			response := sendRequest(r.Nodes[1], http.MethodGet, path+"limit=10000&cursor="+cursor, "")
			require.Equal(t, http.StatusOK, response.status, path)
			require.Less(t, len(response.body), maxPageSizeBytes, path)
			page := decodeResponse[struct {
				Transfers    []client.Operation `json:"transfers"`
				Reservations []client.Operation `json:"reservations"`
				NextCursor   string             `json:"next_cursor"`
			}](response)
			for _, row := range append(page.Transfers, page.Reservations...) {
				require.NotNil(t, row.Payment, path)
				ids[row.ID], rowCount = true, rowCount+1
			}
			cursor = page.NextCursor
		}
		require.Equal(t, [2]int{transferCount, transferCount}, [2]int{len(ids), rowCount}, path)
	}
}
