package backfill

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestMemberMessagesHaveTheirGoldenEncodings(t *testing.T) {
	request := &Request{messageType: TypeMemberRequest, ID: 1, FirstPosition: 2, EndPosition: 2 + maxMemberRangeSize, LedgerSize: 1 << 21, KnownCount: 5}
	require.EqualValues(t, 99, request.GetType())
	require.Equal(t, "01"+"828010"+"808010"+"80808001"+"05", hex.EncodeToString(request.AppendTo(nil)))
	read := func(reader *codec.Reader) *Request { return readRequest(reader, TypeMemberRequest) }
	decodedRequest, err := codec.Decode(request.AppendTo(nil), read)
	require.NoError(t, err)
	require.Equal(t, request, decodedRequest)
	request.FirstPosition--
	_, err = codec.Decode(request.AppendTo(nil), read)
	require.Error(t, err, "the range exceeds maxMemberRangeSize")

	response := &Response{ID: 1, NextPosition: 9, IsPartial: true, Page: statestore.ProvenPage{Hashes: []protocol.Hash{{7}}, Entries: []ledger.Entry{}}}
	require.EqualValues(t, 100, response.GetType())
	require.Equal(t, "01"+"09"+"01"+"0107"+strings.Repeat("00", 31)+"00", hex.EncodeToString(response.AppendTo(nil)))
	decodedResponse, err := codec.Decode(response.AppendTo(nil), readMemberResponse)
	require.NoError(t, err)
	require.Equal(t, response.AppendTo(nil), decodedResponse.AppendTo(nil))
}
