package audit

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

func TestAuditReportsAnIDThatPaysTwice(t *testing.T) {
	h := newHistory(t)
	report, err := verifyBytes(t, h.fixture.Genesis, h.fixture.Balances, h.encodeExport(h.entries, h.certifyEntries(h.entries, 1, 4)))
	require.NoError(t, err)
	expected := RepeatedID{Member: "member-001", ID: h.entries[0].Operation.ID.String(), Position: uint64(len(h.entries) - 1), IsPaidTwice: true, memberIndex: 1}
	require.Equal(t, []RepeatedID{expected}, report.RepeatedIDs)
	require.EqualValues(t, 1, report.RepeatedIDCount)
}

func TestPaymentAfterAFailureIsARepeatOnlyInVersion4(t *testing.T) {
	transfer := protocoltest.NewTransfer(1, 0, 1, 5, 0)
	for _, failure := range []ledger.Entry{
		{Operation: &transfer, Outcome: protocol.OutcomeInsufficientFunds},
		{Operation: transfer.BuildExpiryMarker(0, true), Outcome: protocol.OutcomeApplied},
	} {
		for _, isVersion4 := range []bool{false, true} {
			finder := repeatFinder{outcomes: map[protocol.OperationKey]idOutcome{}}
			finder.addEntry(failure.Operation.GetKey(), 0, getEffect(failure), false)
			finder.addEntry(transfer.GetKey(), 1, effectApplied, isVersion4)
			require.Equal(t, isVersion4, finder.count == 1)
		}
	}
}

func TestClosingRecordsTheIDOfAnExpiredAttempt(t *testing.T) {
	h := &history{t: t, fixture: protocoltest.NewVersion3Fixture(4, 4, 4)}
	h.chain = chaintest.NewChain(t, h.fixture)
	expired, network := protocoltest.NewTransfer(1, 1, 2, 5, 1), h.chain.Network
	expired.ID = protocol.SetIDTime(expired.ID, network.GetSlotTimeMs(0))
	markers, err := protocol.BuildMarkerBatch(network.GenesisHash, protocoltest.GetSigner(1, "identity"), protocol.Reference{Block: network.GenesisHash},
		h.chain.SignBatch(expired), []int{0}, network.GetSlotTimeMs(1))
	require.NoError(t, err)
	h.addDiff(h.chain.CommitBlock(1, markers))
	export, directory := h.encodeExport(h.entries, h.certifyEntries(h.entries, 0, 0)), filepath.Join(t.TempDir(), "closing")
	_, err = CloseLedger(t.Context(), h.fixture.Genesis, bytes.NewReader(h.fixture.Balances), io.NewSectionReader(bytes.NewReader(export), 0, int64(len(export))),
		func(int) {}, &protocol.ProvenEpochs{Last: network.GetCurrentEpoch()}, directory)
	require.NoError(t, err)
	closing, err := ceremony.ReadClosing(directory)
	require.NoError(t, err)
	for _, ownMember := range []string{"member-001", "member-002"} {
		index, err := predecessorids.Open(filepath.Join(directory, predecessorids.DirectoryName), closing.Predecessors, ownMember)
		require.NoError(t, err)
		require.Error(t, index.CheckID("member-001", expired.ID), "at the node of %s", ownMember)
		require.NoError(t, index.Close())
	}
}
