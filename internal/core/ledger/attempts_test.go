package ledger_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

func TestEntriesOfAnIDFormAChain(t *testing.T) {
	checkEntriesOfAnIDFormAChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	checkEntriesOfAnIDFormAChain(t, protocoltest.NewVersion3Fixture(4, 4, 4))
}

func checkEntriesOfAnIDFormAChain(t *testing.T, fixture *protocoltest.Fixture) {
	type idModel struct {
		latest   protocol.Predecessor
		isClosed bool
		// rejectedAtHeight is that of latest, if it is a rejection. No operation of the same block can follow it.
		rejectedAtHeight int
	}
	chain, random := chaintest.NewChain(t, fixture), rand.New(rand.NewPCG(1, 0))
	models, ledgerSize, successorCount := map[uint64]idModel{}, uint64(0), 0
	for height := 1; height <= 300; height++ {
		var operations []protocol.Operation
		var expected []protocol.Outcome
		for range 20 {
			number := uint64(height + random.IntN(12))
			model, choice := models[number], random.IntN(10)
			operation, outcome := protocoltest.NewTransfer(number, 0, 1, math.MaxInt64, 0), protocol.OutcomeInsufficientFunds
			operation.SetPredecessor([]protocol.Predecessor{model.latest, protocol.NoPredecessor, protocol.Predecessor(random.Uint64N(ledgerSize + 2))}[random.IntN(3)])
			switch {
			case choice == 0:
				operation.Amount, outcome = 1, protocol.OutcomeApplied
			case choice == 1:
				operation.Amount, outcome = 0, protocol.OutcomeZeroAmount
			case choice < 5:
				operation, outcome = *operation.BuildExpiryMarker(0, true), protocol.OutcomeApplied
			}
			if model.isClosed || model.rejectedAtHeight == height || (model.latest != protocol.NoPredecessor && model.latest != operation.GetPredecessor()) {
				outcome = protocol.OutcomeDuplicate
			} else {
				next := idModel{latest: protocol.NewPredecessor(ledgerSize), isClosed: choice < 2}
				if outcome == protocol.OutcomeInsufficientFunds {
					next.rejectedAtHeight = height
				}
				models[number], ledgerSize, successorCount = next, ledgerSize+1, successorCount+int(min(1, model.latest))
			}
			operations, expected = append(operations, operation), append(expected, outcome)
		}
		for index, actual := range chain.CommitBlock(1, chain.SignBatch(operations...)).Outcomes {
			if actual != expected[index] {
				t.Fatalf("operation %d at height %d: expected outcome %d, actual %d", index, height, expected[index], actual)
			}
		}
	}
	if successorCount < 300 {
		t.Errorf("expected at least 300 entries that follow another, actual %d", successorCount)
	}
}

func TestJumpOfLedgerTimeDoesNotEmptyTheDuplicateWindow(t *testing.T) {
	versiontest.RunOnVersions(t, checkJumpOfLedgerTimeDoesNotEmptyTheDuplicateWindow)
}

func checkJumpOfLedgerTimeDoesNotEmptyTheDuplicateWindow(t *testing.T) {
	chain := chaintest.NewChain(t, versiontest.ApplyVersion(t, protocoltest.NewVersion2Fixture(4, 4, 4)))
	timing, paid := chain.Network.Timing, protocoltest.NewTransfer(0, 0, 1, 1, 0)
	windowSlots := timing.CountSlots(timing.DuplicateWindowMs)
	windowStart := chain.CommitOperations(paid).GetWindowStart(timing)
	// Each jump counts as a 24th of the window, whose bound is inclusive.
	for jumpCount := uint64(1); jumpCount <= 60; jumpCount++ {
		afterJump := chain.CommitBlock(400 * windowSlots).GetWindowStart(timing)
		diff := chain.CommitOperations(paid, protocoltest.NewTransfer(jumpCount, 0, 1, 1, 0))
		if expected, actual := jumpCount%25 == 0, diff.Outcomes[0].HasPosition(); actual != expected {
			t.Fatalf("after %d jumps: expected the repeat to have a position %t, actual %t", jumpCount, expected, actual)
		}
		if afterJump < windowStart || diff.GetWindowStart(timing) < afterJump {
			t.Fatalf("after %d jumps, the window starts at %d, %d and %d", jumpCount, windowStart, afterJump, diff.GetWindowStart(timing))
		}
		windowStart = diff.GetWindowStart(timing)
	}
	if actual := chain.State.GetHead().Records.CountRecords(); actual > 30 {
		t.Errorf("expected at most 30 records, actual %d", actual)
	}
}
