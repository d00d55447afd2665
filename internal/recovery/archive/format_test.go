package archive

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func listSampleEntries() (entries []ledger.Entry) {
	for position := uint64(14); position < 17; position++ {
		transfer := protocoltest.NewTransfer(position, 1, protocol.MemberIndex(position%3), 5, 0)
		transfer.Memo = bytes.Repeat([]byte{byte(position)}, 40)
		transfer.MarkDetachable()
		entries = append(entries, ledger.Entry{Position: position, Slot: 9, Operation: &transfer})
	}
	return entries
}

// listSampleMessages has one message of each type, in the order of MessageTypes.
func listSampleMessages() (messages []*message) {
	for index, sample := range []body{
		inventoryRequest{}, inventory{protocol.Hash{1}, true, Ranges{{0, 300}, {1 << 20, 1 << 21}}},
		pageRequest{Range{14, 17}, 200, true, 2}, page{statestore.ProvenPage{Entries: listSampleEntries(), Hashes: []protocol.Hash{{2}}}},
		descendantsRequest{21, 3}, descendants{{3}, {4}},
	} {
		messages = append(messages, &message{messageType: MessageTypes[index], id: 7, body: sample})
	}
	return messages
}

func TestFormatsAndKeepersMatchTheGoldenVectors(t *testing.T) {
	var vectors goldentest.Vectors
	for _, sample := range listSampleMessages() {
		vectors.AddEncoding(fmt.Sprint("message-", sample.messageType), sample)
	}
	writer, fs := newChunkWriter(protocol.Hash{1}, protocol.LogFormat{}, 14, []protocol.Hash{{2}, {3}, {4}}), vfs.NewMem()
	writer.addEntries(listSampleEntries())
	require.NoError(t, writer.writeFile(fs, "/chunk"))
	file, err := fs.Open("/chunk")
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	vectors.AddBytes("chunk", content)
	genesis := protocoltest.NewFixture(400, 4, 4).Genesis
	assigned := newAssignment(genesis.Timing, protocol.NewNetwork(genesis).GetCurrentEpoch().Configuration)
	vectors.AddEncoding("assignment", assigned.hash)
	var keepers []byte
	for _, keeper := range assigned.getKeepers(7) {
		keepers = append(keepers, byte(keeper>>8), byte(keeper))
	}
	vectors.AddBytes("keepers-of-segment-7", keepers)
	vectors.RequireFile(t, "testdata/archive_vectors.txt")
}

func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range listSampleMessages() {
		f.Add(byte(sample.messageType), sample.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, messageType byte, payload []byte) {
		decoded, err := protocol.DecodeMessage(protocol.MessageType(messageType), payload, readAnyMessage)
		if err != nil {
			return
		}
		again, err := protocol.DecodeMessage(decoded.GetType(), decoded.AppendTo(nil), readAnyMessage)
		require.NoError(t, err)
		require.Equal(t, decoded.AppendTo(nil), again.AppendTo(nil))
		if received, isPage := decoded.(*message).body.(page); isPage {
			require.Error(t, verifyPage(received.ProvenPage, protocol.LogFormat{}, 14, 200, protocol.Hash{1}))
		}
	})
}
