package protocol_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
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
	var vectors goldentest.Vectors
	vectors.AddEncoding("genesis_hash", network.GenesisHash)
	vectors.AddEncoding("configuration_hash", epoch.Hash)
	vectors.AddEncoding("block", block)
	vectors.AddEncoding("block_hash", block.Hash)
	vectors.AddEncoding("transfer_hash", block.Batches[0].Operations[0].Hash)
	vectors.AddEncoding("exchange_hash", block.Batches[0].Operations[1].Hash)
	vectors.AddBytes("anchored_header", anchored.Header.AppendTo(nil))
	vectors.AddEncoding("finalization", signCertificate(network, view, 0, 1, 3))
	vectors.AddBytes("notarize_vote", signVote(protocol.VoteNotarize))
	vectors.AddBytes("skip_vote", signVote(protocol.VoteSkip))
	vectors.AddBytes("tie_break_vote", signVote(protocol.VoteTieBreak))
	vectors.AddBytes("schedule", schedule)
	vectors.RequireFile(t, "testdata/version1_vectors.txt")
}

// Packages ledger, governance and finality have the vectors of execution, actions and vote positions.
func TestVersion2MatchesGoldenVectors(t *testing.T) {
	genesis := protocoltest.NewVersion2Fixture(7, 4, 4).Genesis
	genesis.Configuration.Members[5].QuotaWeight, genesis.Configuration.Parameters.ProducersPerSlot = 3, 3
	network := protocol.NewNetwork(genesis)
	epoch := network.GetCurrentEpoch()
	var vectors goldentest.Vectors
	vectors.AddEncoding("genesis_hash", network.GenesisHash)
	vectors.AddEncoding("configuration_hash", epoch.Hash)
	vectors.AddEncoding("committee_hash", epoch.CommitteeHash)
	vectors.AddEncoding("names_hash", epoch.NamesHash)
	vectors.AddEncoding("roster_hash", epoch.ComputeRosterHash(&protocoltest.NewVersion2Fixture(7, 4, 5).Genesis.Configuration))
	limits := epoch.GetBlockLimits(network.Timing)
	vectors.AddBytes("block_limits", fmt.Append(nil, limits.SizeBytes, limits.OperationCount, limits.SignatureCount))
	rule := epoch.GetGrowthRule(network.Timing)
	vectors.AddBytes("block_growth", fmt.Appendf(nil, "{%v %d %d} %v", rule.BaseLimits, rule.QuorumCount, rule.WindowSlots, epoch.GetGrownBlockLimits(network.Timing, protocol.MaxBlockGrowthPercent)))

	exchange := newExchange(network)
	exchange.Memo = []byte("memo")
	exchange.Extensions = exchange.Extensions.ReplaceValue(protocol.ExtensionAgreedMemo, []byte{1}).ReplaceValue(protocol.ExtensionLabel, []byte("label"))
	exchange.SetPredecessor(protocol.NewPredecessor(300))
	vectors.AddBytes("exchange_terms", protocol.GetExchangeTerms(&exchange, &protocol.CounterLeg{Amount: 9, Currency: protocoltest.EUR}))
	signer := protocoltest.GetSigner(1, "payment")
	batch, err := protocol.BuildExtendedBatch(network.GenesisHash, signer.GetPublicKey(), protocol.Reference{Block: network.GenesisHash},
		protocol.Extensions{}.ReplaceValue(protocol.ExtensionLabel, []byte("batch")), []protocol.Operation{exchange},
		func(message []byte) (protocol.Signature, error) { return signer.Sign(message), nil })
	require.NoError(t, err)
	block := signBlock(network, func(header *protocol.Header) {
		header.PreferredStride, header.QueueDelayMs, header.LateProducers = 3, 300, []protocol.MemberIndex{1, 200}
	}, batch)
	vectors.AddEncoding("block", block)
	vectors.AddEncoding("block_hash", block.Hash)
	vectors.AddEncoding("batch_digest", batch.Digest)
	vectors.AddEncoding("exchange_hash", batch.Operations[0].Hash)
	vectors.AddEncoding("leaf_hash", protocol.HashEntry(300, protocol.Hash{1}, protocol.OutcomeReserved, 70_000))

	checkpoint := protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 300, LedgerSize: 7, LogRoot: protocol.Hash{2}, StateHash: protocol.Hash{3}, RosterHash: protocol.Hash{4}}
	vectors.AddEncoding("checkpoint", checkpoint)
	checkpoint.NextConfiguration = protocol.Hash{5}
	vectors.AddEncoding("last_checkpoint", checkpoint)
	for _, outcome := range []protocol.Outcome{
		protocol.OutcomeReserved, protocol.OutcomeAccountClosed, protocol.OutcomeReservationLimitExceeded, protocol.OutcomeNotReserved,
		protocol.OutcomeOriginalNotProven, protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeOriginalTooOld,
		protocol.OutcomeMemoryQuotaExceeded, protocol.OutcomeUnsupportedVersion, protocol.OutcomeEntryQuotaExceeded,
	} {
		vectors.AddBytes("outcome", []byte{byte(outcome)})
	}
	vectors.RequireFile(t, "testdata/version2_vectors.txt")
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
