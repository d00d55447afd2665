package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

const ordinaryTransferJSON = `{"id":"a","debit_account": "b", "creditor":"c","credit_account":"d","amount":"1.50","currency":"USD","memo":"é: {x}","label":"","expires_at":"0001-01-01T00:00:01Z"}`

// compareWithLibrary fails if decodeOrdinaryTransfer accepts data with another result than that of the JSON library.
func compareWithLibrary(t *testing.T, data []byte) (isDecoded bool) {
	actual, isDecoded := decodeOrdinaryTransfer(data)
	if isDecoded {
		var expected client.TransferRequest
		require.NoError(t, json.Unmarshal(data, &expected, timeCheckingDecoding), "%q", data)
		require.Equal(t, expected, actual, "%q", data)
	}
	return isDecoded
}

func TestOrdinaryTransferDecodesAsInTheLibraryAfterEveryEditOfOneByte(t *testing.T) {
	data := []byte(ordinaryTransferJSON)
	require.True(t, compareWithLibrary(t, data))
	require.False(t, compareWithLibrary(t, []byte(`{"amount":"","amount":"2"}`)))
	for offset := range len(data) + 1 {
		before, after := data[:offset], data[min(offset+1, len(data)):]
		compareWithLibrary(t, before)
		compareWithLibrary(t, after)
		compareWithLibrary(t, slices.Concat(before, after))
		for value := range 256 {
			compareWithLibrary(t, slices.Concat(before, []byte{byte(value)}, after))
			compareWithLibrary(t, slices.Concat(before, []byte{byte(value)}, data[offset:]))
		}
	}
}

func BenchmarkDecodeTransfer(b *testing.B) {
	data, err := json.Marshal(client.TransferRequest{
		ID: placeholderID, DebitAccount: "operating", Creditor: "member-001", CreditAccount: "alice", Amount: "10.00", Currency: "USD", Memo: strings.Repeat("m", 400),
	})
	require.NoError(b, err)
	var transfer client.TransferRequest
	b.Run("ordinary", func(b *testing.B) {
		for b.Loop() {
			transfer, _ = decodeOrdinaryTransfer(data)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_ = json.Unmarshal(data, &transfer, strictDecoding)
		}
	})
}
