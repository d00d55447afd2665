package protocol_test

import (
	"fmt"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func addVersion4ConfigurationVectors(vectors *goldentest.Vectors, name string, genesis *protocol.Genesis) {
	network := protocol.NewNetwork(genesis)
	epoch := network.GetCurrentEpoch()
	vectors.AddEncoding(name+"_genesis_hash", network.GenesisHash)
	vectors.AddEncoding(name+"_configuration_hash", epoch.Hash)
	vectors.AddEncoding(name+"_committee_hash", epoch.CommitteeHash)
	for _, percent := range []int{100, 300, protocol.MaxBlockGrowthPercent} {
		limits := epoch.GetGrownBlockLimits(network.Timing, percent)
		vectors.AddBytes(name+"_block_limits", fmt.Append(nil, limits.SizeBytes, limits.OperationCount, limits.SignatureCount))
	}
	rule := epoch.GetGrowthRule(network.Timing)
	vectors.AddBytes(name+"_block_growth", fmt.Append(nil, rule.QuorumCount, rule.WindowSlots, rule.SupermajorityCount, rule.NominalPercent))
	vectors.AddBytes(name+"_quotas", fmt.Append(nil, epoch.GetQuotaRate(protocol.DefaultQuotaWeight), epoch.Parameters.GetAccountPoolBytes()))
	var schedule []byte
	for slot := range protocol.Slot(8) {
		for _, producer := range epoch.GetSlotProducers(slot) {
			schedule = append(schedule, byte(producer), byte(network.GetBlockPriority(slot, producer)>>56))
		}
	}
	vectors.AddBytes(name+"_schedule", schedule)
}

// Package ledger has the vectors of execution, and package compatibility those of the peer messages.
func TestVersion4MatchesGoldenVectors(t *testing.T) {
	var vectors goldentest.Vectors
	addVersion4ConfigurationVectors(&vectors, "default", protocoltest.NewVersion4Fixture(7, 4, 4).Genesis)
	genesis := protocoltest.NewVersion4Fixture(7, 4, 4).Genesis
	genesis.Timing.ArchiveSegmentEntries, genesis.Timing.ArchiveKeeperCount = 1024, 3
	genesis.Configuration.Parameters.AccountPoolMiB, genesis.Configuration.Parameters.CapacityPerSecond = 512, 150_000
	genesis.Predecessors = []protocol.ClosedLedger{{
		GenesisHash: protocol.Hash{1}, LedgerSize: 300, LogRoot: protocol.Hash{2},
		UsedIDs: []protocol.UsedIDs{{Member: "member-001", FileHash: protocol.Hash{3}, LatestTimeMs: 70_000}},
	}}
	addVersion4ConfigurationVectors(&vectors, "successor", genesis)

	credential := protocol.NewCredential("payroll", 300)
	credential.NodeData = "node"
	encodedCredential := credential.AppendTo(nil)
	addTransfer := func(name string, edit func(*protocol.Operation)) {
		transfer := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
		edit(&transfer)
		vectors.AddEncoding(name, &transfer)
	}
	addTransfer("version3_plain_transfer", func(transfer *protocol.Operation) { transfer.SetVersion3Request(true, nil) })
	addTransfer("version3_plain_transfer_of_token", func(transfer *protocol.Operation) { transfer.SetVersion3Request(true, encodedCredential) })
	addTransfer("version3_row_of_token", func(transfer *protocol.Operation) { transfer.SetVersion3Request(false, encodedCredential) })
	addTransfer("fingerprint", func(transfer *protocol.Operation) {
		transfer.SetFingerprint(protocol.Fingerprint{Digest: protocol.GetReturnDigest(300), KeyGeneration: 200, Origin: protocol.Origin{1, 2}, CheckedSlot: 70_000, AllowsEqual: true})
	})
	addTransfer("settle_by", func(transfer *protocol.Operation) { transfer.SetSettleByMs(70_000) })
	addTransfer("returned_total", func(transfer *protocol.Operation) { transfer.SetReturnedTotal(300) })
	addTransfer("credentials", func(transfer *protocol.Operation) {
		transfer.Extensions = transfer.Extensions.ReplaceValue(protocol.ExtensionCredential, encodedCredential).
			ReplaceValue(protocol.ExtensionCounterCredential, protocol.RootCredential.AppendTo(nil))
	})
	addTransfer("cancellation", func(transfer *protocol.Operation) { *transfer = *transfer.BuildCancellation(2000) })
	addTransfer("fence", func(transfer *protocol.Operation) { *transfer = protocol.NewFence(1, transfer.ID, credential, 2000) })
	sequence := protocol.Sequence{ID: protocol.SequenceID{1, 2}, Index: 300, IsDue: true}
	vectors.AddBytes("sequence", protocol.Extensions{}.ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil)))
	vectors.AddBytes("outcomes", []byte{
		byte(protocol.OutcomeExpiredEntry), byte(protocol.OutcomeCancelled), byte(protocol.OutcomeDuplicatePayment), byte(protocol.OutcomeOutdatedFingerprint),
		byte(protocol.OutcomeSettleByPassed), byte(protocol.OutcomeInactiveDebtor), byte(protocol.OutcomeFenced), byte(protocol.OutcomeCutOff),
	})
	vectors.RequireFile(t, "testdata/version4_vectors.txt")
}
