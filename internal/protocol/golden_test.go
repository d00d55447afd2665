package protocol_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// The vectors were produced by release 0.1.0. A difference means that this build would fork the ledger.
func TestVersion1MatchesGoldenVectors(t *testing.T) {
	network := newNetwork()
	epoch, view := network.GetCurrentEpoch(), protocol.View{Epoch: 300, Number: 70_000}
	block := newBlock(t, network)
	anchored := signBlock(network, func(header *protocol.Header) {
		header.Anchor, header.Parents = protocol.Anchor{View: view, Block: protocol.Hash{4}, Slot: 3}, []protocol.Hash{{5}, {6}}
	})
	signVote := func(kind protocol.VoteKind) []byte {
		return protocol.SignVote(network.GenesisHash, 2, protocoltest.GetSigner(2, "consensus"), protocol.Statement{Kind: kind, View: view}).AppendTo(nil)
	}
	var schedule []byte
	for slot := range protocol.Slot(8) {
		for _, producer := range epoch.GetSlotProducers(slot) {
			schedule = append(schedule, byte(producer), byte(network.GetBlockPriority(slot, producer)>>56))
		}
	}
	var actual strings.Builder
	for _, vector := range []struct {
		name    string
		encoded []byte
	}{
		{"genesis_hash", network.GenesisHash[:]},
		{"configuration_hash", epoch.Hash[:]},
		{"block", block.AppendTo(nil)},
		{"block_hash", block.Hash[:]},
		{"transfer_hash", block.Batches[0].Operations[0].Hash[:]},
		{"exchange_hash", block.Batches[0].Operations[1].Hash[:]},
		{"anchored_header", anchored.Header.AppendTo(nil)},
		{"finalization", signCertificate(network, view, 0, 1, 3).AppendTo(nil)},
		{"notarize_vote", signVote(protocol.VoteNotarize)},
		{"skip_vote", signVote(protocol.VoteSkip)},
		{"tie_break_vote", signVote(protocol.VoteTieBreak)},
		{"schedule", schedule},
	} {
		fmt.Fprintln(&actual, vector.name, hex.EncodeToString(vector.encoded))
	}
	expected, err := os.ReadFile("testdata/version1_vectors.txt")
	if err != nil || actual.String() != string(expected) {
		t.Fatalf("the encodings differ from testdata/version1_vectors.txt (read error: %v):\n%s", err, actual.String())
	}
}

func TestHeaderEncodingFollowsTheEpochVersion(t *testing.T) {
	version1, version2 := newNetwork(), protocol.NewNetwork(protocoltest.NewVersion2Fixture(7, 4, 4).Genesis)
	setStride := func(header *protocol.Header) { header.PreferredStride = 3 }
	encoded := signBlock(version2, setStride).AppendTo(nil)
	if expected := "802002"; !strings.HasPrefix(hex.EncodeToString(encoded), expected) {
		t.Errorf("the encoding is %x, expected the prefix %s", encoded, expected)
	}
	assertEveryByteIsCovered(t, version2, encoded, protocol.ReadBlock)
	assertError(t, version1.Verify(signBlock(version1, setStride)), "protocol version 1")
	assertError(t, version2.Verify(signBlock(version2, func(*protocol.Header) {})), "protocol version 2")
}
