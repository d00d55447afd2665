package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// signAsClient returns a batch without an attestation that cites the head of chain.
func signAsClient(t *testing.T, chain *chaintest.Chain, operations ...protocol.Operation) *protocol.Batch {
	completed := chain.SignBatch(operations...)
	batch, err := protocol.SignBatch(chain.Network.GenesisHash, protocoltest.GetSigner(completed.Member, "payment"), completed.Reference, completed.Operations)
	require.NoError(t, err)
	return batch
}

func countersignAs(t *testing.T, chain *chaintest.Chain, member protocol.MemberIndex, batch *protocol.Batch) *protocol.Batch {
	countersigned, err := batch.Countersign(chain.Network.GenesisHash, protocoltest.GetSigner(member, "identity"))
	require.NoError(t, err)
	require.NoError(t, chain.Network.Verify(countersigned))
	return countersigned
}

// passDuplicateWindow commits entries until execution has forgotten the earlier ones.
func passDuplicateWindow(chain *chaintest.Chain) {
	timing := chain.Network.Timing
	for stepSlotCount, end := timing.CountSlots(timing.MaxLifetimeMs/2), chain.State.GetHead().Checkpoint.Slot; chain.State.GetHead().GetWindowStart(timing) <= end; {
		transfer := protocoltest.NewTransfer(0, 2, 3, 1, 0)
		transfer.ID = protocol.SetIDTime(transfer.ID, getHeadTimeMs(chain))
		chain.CommitBlock(stepSlotCount, chain.SignBatch(transfer))
	}
}

func getHeadTimeMs(chain *chaintest.Chain) int64 {
	return chain.Network.GetSlotTimeMs(chain.State.GetHead().Checkpoint.Slot)
}

func activateVersion(chain *chaintest.Chain, version uint32) {
	change := &governance.Change{ProtocolVersion: version}
	for member := protocol.MemberIndex(0); chain.State.GetHead().Configuration.ProtocolVersion != version; member++ {
		buildAction := func(actionType governance.ActionType) protocol.Operation {
			id := protocol.OperationID{0xac, byte(version), byte(member), actionType[0]}
			return governance.Action{Type: actionType, Change: change}.BuildOperation(member, id, 0)
		}
		chain.CommitOperations(buildAction(governance.ActionPropose), buildAction(governance.ActionReady))
	}
}

func TestForgottenIDGetsNoSecondEntryWithoutAnAttestation(t *testing.T) {
	for version, expected := range map[uint32][]protocol.Outcome{
		protocol.Version4: {protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeInsufficientFunds, protocol.OutcomeExpiredEntry, protocol.OutcomeApplied},
		protocol.Version5: {protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeApplied},
	} {
		fixture := protocoltest.NewFixture(4, 4, 4)
		fixture.Genesis.Configuration.ProtocolVersion = version
		chain := chaintest.NewChain(t, fixture)
		undated, dated, late := protocoltest.NewTransfer(1, 0, 1, 5, 0), protocoltest.NewTransfer(2, 0, 1, 5, 0), protocoltest.NewTransfer(3, 0, 1, 5, 0)
		large, recent := protocoltest.NewTransfer(4, 0, 1, protocoltest.OpeningBalance/2+1, 0), protocoltest.NewTransfer(5, 0, 1, 5, 0)
		dated.ID = protocol.SetIDTime(dated.ID, getHeadTimeMs(chain)+chain.Network.Timing.MaxLifetimeMs)
		for _, outcome := range chain.CommitBlock(1, signAsClient(t, chain, undated, dated, large, late)).Outcomes {
			require.Equal(t, protocol.OutcomeApplied, outcome, "execution has forgotten no ID yet")
		}
		passDuplicateWindow(chain)
		late.ExpiresAtMs, recent.ID = getHeadTimeMs(chain), protocol.SetIDTime(recent.ID, getHeadTimeMs(chain))
		repeat := signAsClient(t, chain, undated, dated, large, late, recent)
		require.Equal(t, version == protocol.Version5, chain.State.GetHead().LacksAttestation(chain.Network, repeat))
		require.Equal(t, expected, chain.CommitBlock(1, repeat).Outcomes, "version %d", version)
	}
}

func TestOnlyANodeOfItsMemberAttestsABatch(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion5Fixture(4, 4, 4))
	passDuplicateWindow(chain)
	batch := signAsClient(t, chain, protocoltest.NewTransfer(1, 0, 1, 5, 0))
	byCreditor := countersignAs(t, chain, 1, batch)
	diff := chain.CommitBlock(1, batch, byCreditor, countersignAs(t, chain, 0, byCreditor), chain.SignBatch(protocoltest.NewTransfer(2, 0, 1, 5, 0)))
	require.Equal(t, []protocol.Outcome{protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeApplied, protocol.OutcomeApplied}, diff.Outcomes)
}

func TestDatedIDNeedsNoAttestationWhileAReplayFindsItsEntry(t *testing.T) {
	for _, windowMs := range []int64{24 * time.Hour.Milliseconds(), 90 * time.Minute.Milliseconds()} {
		fixture := protocoltest.NewVersion5Fixture(4, 4, 4)
		fixture.Genesis.Timing.DuplicateWindowMs = windowMs
		chain := chaintest.NewChain(t, fixture)
		passDuplicateWindow(chain)
		lifetimeMs := chain.Network.Timing.MaxLifetimeMs
		minTimeMs := getHeadTimeMs(chain) + max(windowMs/2, lifetimeMs) - windowMs + lifetimeMs
		tooOld, oldest := protocoltest.NewTransfer(1, 0, 1, 5, 0), protocoltest.NewTransfer(2, 0, 1, 5, 0)
		tooOld.ID, oldest.ID = protocol.SetIDTime(tooOld.ID, minTimeMs-1), protocol.SetIDTime(oldest.ID, minTimeMs)
		require.Equal(t, []protocol.Outcome{protocol.OutcomeUnauthorized, protocol.OutcomeApplied}, chain.CommitBlock(1, signAsClient(t, chain, tooOld, oldest)).Outcomes)
	}
}

func TestSuccessorNeedsAnAttestationForAnIDThatItsPredecessorMayHavePaid(t *testing.T) {
	fixture := protocoltest.NewVersion5Fixture(4, 4, 4)
	latestTimeMs := fixture.Genesis.StartTime.Add(-time.Hour).UnixMilli()
	fixture.Genesis.Predecessors = []protocol.ClosedLedger{{UsedIDs: []protocol.UsedIDs{{Member: "member-000", LatestTimeMs: latestTimeMs}}}}
	chain := chaintest.NewChain(t, fixture)
	undated, old, later := protocoltest.NewTransfer(1, 0, 1, 5, 0), protocoltest.NewTransfer(2, 0, 1, 5, 0), protocoltest.NewTransfer(3, 0, 1, 5, 0)
	old.ID, later.ID = protocol.SetIDTime(old.ID, latestTimeMs), protocol.SetIDTime(later.ID, latestTimeMs+1)
	diff := chain.CommitBlock(1, signAsClient(t, chain, undated, old, later), signAsClient(t, chain, protocoltest.NewTransfer(4, 1, 0, 5, 0)))
	require.Equal(t, []protocol.Outcome{protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeApplied, protocol.OutcomeApplied}, diff.Outcomes)
}

func TestBatchOfVersion4NeedsNoAttestationAfterTheActivation(t *testing.T) {
	for _, firstVersion := range []uint32{protocol.Version3, protocol.Version4} {
		fixture := protocoltest.NewFixture(4, 4, 4)
		fixture.Genesis.Configuration.ProtocolVersion = firstVersion
		chain := chaintest.NewChain(t, fixture)
		passDuplicateWindow(chain)
		signTransfer := func(number int) *protocol.Batch {
			return signAsClient(t, chain, protocoltest.NewTransfer(uint64(number), 0, 1, 5, 0))
		}
		first, second := signTransfer(1), signTransfer(2)
		activateVersion(chain, protocol.Version5)
		citingActivation := signTransfer(3)
		chain.CommitBlock(1)
		citingVersion5 := signTransfer(4)
		require.Equal(t, []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeUnauthorized}, chain.CommitBlock(1, first, citingVersion5).Outcomes)
		chain.CommitOperations(protocoltest.NewTransfer(5, 0, 1, 5, 0))
		require.False(t, chain.State.GetHead().LacksAttestation(chain.Network, second))
		require.Equal(t, []protocol.Outcome{protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeUnauthorized},
			chain.CommitBlock(1, second, citingActivation, citingVersion5).Outcomes)
		require.True(t, ledger.NeedsAttestation(chain.Network, chain.State.GetHead().Configuration, second))
	}
}

func TestIDThatVersion3PaidAheadOfItsTimeStillNeedsNoAttestation(t *testing.T) {
	chain, paid := chaintest.NewChain(t, protocoltest.NewVersion3Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 0, 1, 5, 0)
	paid.ID = protocol.SetIDTime(paid.ID, getHeadTimeMs(chain)+chain.Network.Timing.DuplicateWindowMs)
	assertOutcomes(t, chain.CommitOperations(paid), protocol.OutcomeApplied)
	activateVersion(chain, protocol.Version4)
	activateVersion(chain, protocol.Version5)
	passDuplicateWindow(chain)
	testtier.RequireKnownIssue(t, "version-3-future-id-pays-again", chain.CommitBlock(1, signAsClient(t, chain, paid)).Outcomes[0] == protocol.OutcomeApplied)
}
