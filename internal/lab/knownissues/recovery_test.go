package knownissues

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

func TestKnownIssuesOfTheRecoveryStillShow(t *testing.T) {
	testtier.RequireKnownIssue(t, "removed-member-shows-stale-reservations", isReservationUnresolvedAtRemovedMember(t))
	testtier.RequireKnownIssue(t, "wiped-node-waits-for-old-history", isNewIDRefusedUntilOldHistoryIsFetched(t))
	testtier.RequireKnownIssue(t, "cursor-after-total-loss-skips-credits", isCursorOfAbandonedLedgerAccepted(t))
	testtier.RequireKnownIssue(t, "sole-holder-shifts-version-1-times", isShiftedVersion1TimeServed(t))
	testtier.RequireKnownIssue(t, "untouched-wrong-balance-is-served", isUntouchedFalseBalanceServed(t))
	testtier.RequireKnownIssue(t, "epochs-grow-memory", isEveryEpochRetained())
}

func isReservationUnresolvedAtRemovedMember(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewFixture(5, 5, 5)), protocoltest.NewTransfer(1, 1, 0, 500, 0)
	creditor, debtor := testLedger.Nodes[0], testLedger.Nodes[1]
	testLedger.CommitOperations(newAcceptancePolicy(0))
	testLedger.CommitOperations(transfer)
	enactChange(t, testLedger, &governance.Change{Remove: []string{debtor.Member}}, 0, 2, 3, 4)
	return requireValue(lookUpOperation(t, creditor, transfer)).Status == client.StatusReserved &&
		client.HasCode(getError(lookUpOperation(t, debtor, transfer)), client.CodeHistoryPruned)
}

func isNewIDRefusedUntilOldHistoryIsFetched(t *testing.T) bool {
	testLedger := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion3Fixture(4, 4, 4))
	node, transfer := testLedger.Nodes[1], convertToRequest(protocoltest.NewTransfer(1, 1, 0, 500, 0))
	testLedger.CommitOperations(protocoltest.NewTransfer(1, 2, 3, 500, 0)) // The member has no entry at all.
	testLedger.CommitActivation(protocol.Version4)
	testLedger.CommitActivation(protocol.Version5)
	testLedger.StopNode(node)
	testLedger.DeleteState(node)
	testLedger.PassDuplicateWindow()
	testLedger.StartFromSnapshot(node)
	id, timeMs := uuid.Must(uuid.NewV7()), testLedger.GetTime().UnixMilli()
	copy(id[:6], []byte{byte(timeMs >> 40), byte(timeMs >> 32), byte(timeMs >> 24), byte(timeMs >> 16), byte(timeMs >> 8), byte(timeMs)})
	transfer.ID = id.String()
	isRefused := getError(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{})) != nil
	testLedger.FillGaps(node)
	requireValue(node.Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	return isRefused
}

// In isCursorOfAbandonedLedgerAccepted, two ledgers of one genesis stand for those before and after the loss.
func isCursorOfAbandonedLedgerAccepted(t *testing.T) bool {
	startTime := time.Now() // It is part of the genesis.
	readFirstEvent := func(firstNumber uint64, cursor string) (client.Event, error) {
		testLedger := apitest.NewLedgerAt(t, 1, startTime)
		testLedger.CommitOperations(protocoltest.NewTransfer(firstNumber, 1, 0, 5, 0), protocoltest.NewTransfer(firstNumber+1, 1, 0, 5, 0))
		for event, err := range testLedger.Nodes[0].Client.StreamEvents(t.Context(), client.EventQuery{Cursor: cursor}) {
			return event, err
		}
		return client.Event{}, io.EOF
	}
	event, err := readFirstEvent(10, requireValue(readFirstEvent(1, "")).Cursor)
	return err == nil && *event.Position == 1
}

func isShiftedVersion1TimeServed(t *testing.T) bool {
	testLedger, transfer := apitest.NewLedgerFrom(t, 2, protocoltest.NewVersion1Fixture(4, 4, 4)), protocoltest.NewTransfer(1, 1, 0, 500, 0)
	node := testLedger.Nodes[1]
	testLedger.StopNode(node)
	testLedger.AdvanceTime(time.Minute)
	testLedger.CommitOperations(transfer)
	testLedger.StartFromSnapshot(node)
	testLedger.FillGapsWithShiftedSlot(node)
	served := requireValue(lookUpOperation(t, node, transfer))
	require.True(t, served.IsTimeDisputed)
	return served.Time.Before(requireValue(lookUpOperation(t, testLedger.Nodes[0], transfer)).Time)
}

type singleBlock struct{ *protocol.Block }

// ReadBlock implements statestore.BlockReader.
func (b singleBlock) ReadBlock(protocol.Hash) (*protocol.Block, error) { return b.Block, nil }

// isUntouchedFalseBalanceServed moves money between two accounts that no block has written, with valid checksums.
func isUntouchedFalseBalanceServed(t *testing.T) bool {
	fixture := protocoltest.NewFixture(4, 4, 4)
	diff := chaintest.NewChain(t, fixture).CommitOperations(protocoltest.NewTransfer(1, 0, 1, 5, 0))
	for member, balance := range map[protocol.MemberIndex]uint64{2: protocoltest.OpeningBalance + 1, 3: protocoltest.OpeningBalance - 1} {
		diff.Accounts = append(diff.Accounts, ledger.AccountChange{Member: member, Name: []byte("usd"), Account: ledger.Account{Currency: diff.Accounts[0].Currency, Balance: balance}})
	}
	config := statestore.Config{
		Directory: "/state", FS: vfs.NewMem(), Network: protocol.NewNetwork(fixture.Genesis), Blocks: singleBlock{diff.Blocks[0]},
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(fixture.Balances)), nil },
	}
	store := requireValue(statestore.Open(config))
	require.NoError(t, store.Commit([]*ledger.Diff{diff}, &protocol.Certificate{
		Statement: protocol.Statement{Kind: protocol.VoteFinalize, Checkpoint: diff.Checkpoint}, Signatures: make([]protocol.VoteSignature, 1),
	}))
	require.NoError(t, store.Close())
	store, err := statestore.Open(config)
	if err != nil {
		return false
	}
	defer store.Close()
	account, _ := store.GetAccount(2, []byte("usd"))
	return account.Balance != protocoltest.OpeningBalance
}

// isEveryEpochRetained finds the first of many epochs still in memory after a collection.
func isEveryEpochRetained() bool {
	network := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis)
	addEpoch := func() *protocol.Epoch {
		next := *network.GetCurrentEpoch().Configuration
		next.Number, next.Members = next.Number+1, slices.Clone(next.Members)
		return network.AddEpoch(&next)
	}
	first := weak.Make(addEpoch())
	for range 2000 {
		addEpoch()
	}
	runtime.GC()
	defer runtime.KeepAlive(network)
	return first.Value() != nil
}
