package duplicatecheck_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

const day = 24 * time.Hour

type options = operationbuilder.DuplicateCheck

var (
	fileA, fileB, statedID = options{Origin: "a"}, options{Origin: "b"}, options{}
	firstKey, secondKey    = protocoltest.GetSeed(0, "memo"), protocoltest.GetSeed(9, "memo")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testLedger is a chain with nodes of member 0. Only the embedded node commits each block at once.
type testLedger struct {
	*testNode
	t       testing.TB
	chain   *chaintest.Chain
	fixture *protocoltest.Fixture
	diffs   []*ledger.Diff
	blocks  map[protocol.Hash]*protocol.Block
}

type testNode struct {
	index   duplicatecheck.Index
	store   *statestore.Store
	network *protocol.Network

	predecessors *predecessorids.Index
}

func newLedger(t testing.TB) *testLedger { return newLedgerFrom(t, protocoltest.NewFixture(4, 4, 4)) }

func newLedgerFrom(t testing.TB, fixture *protocoltest.Fixture) *testLedger {
	l := &testLedger{t: t, chain: chaintest.NewChain(t, fixture), fixture: fixture, blocks: map[protocol.Hash]*protocol.Block{}}
	l.testNode = l.startNode(firstKey, secondKey)
	l.commitOperations()
	return l
}

func (l *testLedger) ReadBlock(hash protocol.Hash) (*protocol.Block, error) {
	return l.blocks[hash], nil
}

func (l *testLedger) startNode(memoKeys ...[32]byte) *testNode {
	return l.startNodeOnFS(vfs.NewMem(), memoKeys...)
}

func (l *testLedger) startNodeOnFS(fs vfs.FS, memoKeys ...[32]byte) *testNode {
	network := protocol.NewNetwork(l.fixture.Genesis)
	index := duplicatecheck.Index{Keyring: must(memo.NewKeyring(network, 0, memoKeys))}
	node := &testNode{index: index, network: network, store: must(statestore.Open(statestore.Config{
		Directory: "state", FS: fs, Network: network, Blocks: l,
		NewReferences: func(*protocol.Network) (memberhistory.References, error) {
			return memberhistory.References{
				Extract: func(entry ledger.Entry) []string {
					return index.ListKeys(entry, index.OpenISOMemo(entry.Operation), false)
				},
				ExtractVersion3: func(entry ledger.Entry) []string {
					return index.ListKeys(entry, index.OpenISOMemo(entry.Operation), true)
				},
			}, nil
		},
		OpenBalances: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(l.fixture.Balances)), nil },
	}))}
	l.t.Cleanup(func() { require.NoError(l.t, node.store.Close()) })
	l.catchUp(node, len(l.diffs))
	return node
}

func (l *testLedger) catchUp(node *testNode, height int) {
	for _, diff := range l.diffs[min(int(node.store.GetHead().Height), height):height] {
		statement := protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Number: diff.Height}, Checkpoint: diff.Checkpoint}
		require.NoError(l.t, node.store.Commit([]*ledger.Diff{diff}, &protocol.Certificate{Statement: statement}))
	}
}

func (l *testLedger) addDiff(diff *ledger.Diff) []ledger.Entry {
	l.chain.Network.AddEpoch(diff.Configuration)
	l.chain.AnchorSlot, l.blocks[diff.Blocks[0].Hash], l.diffs = diff.Checkpoint.Slot, diff.Blocks[0], append(l.diffs, diff)
	l.catchUp(l.testNode, len(l.diffs))
	return slices.Collect(diff.GetEntries())
}

func (l *testLedger) commitOperations(operations ...protocol.Operation) []ledger.Entry {
	return l.addDiff(l.chain.CommitOperations(operations...))
}

func (l *testLedger) advanceTime(duration time.Duration) {
	l.addDiff(l.chain.CommitBlock(l.network.Timing.CountSlots(duration.Milliseconds())))
}

func (l *testLedger) activateVersion4() {
	change := &governance.Change{ProtocolVersion: protocol.Version4}
	var operations []protocol.Operation
	for member := range protocol.MemberIndex(4) {
		operations = append(operations, governance.Action{Type: governance.ActionPropose, Change: change}.BuildOperation(member, uuid.New(), 0),
			governance.Action{Type: governance.ActionReady, Change: change}.BuildOperation(member, uuid.New(), 0))
	}
	l.commitOperations(operations...)
	require.True(l.t, l.store.GetHead().Configuration.IsVersion4())
}

func (n *testNode) newCheck() *duplicatecheck.Check {
	return duplicatecheck.NewCheck(n.index, n.network, n.store, n.predecessors)
}

func (n *testNode) sealMemo(operation protocol.Operation) protocol.Operation {
	operation.Memo = must(n.index.Keyring.Seal(&operation, operation.Memo))
	return operation
}

func newRow(memo string) protocol.Operation {
	row := protocoltest.NewTransfer(0, 0, 1, 5, 0)
	row.ID, row.Memo = uuid.New(), []byte(memo)
	return row
}

func newTransaction(messageID, endToEndID string) protocol.Operation {
	return newRow(fmt.Sprintf(`{"format_version":2,"message":"pacs.008.001.08","group":{"MsgId":%q},"payment":{"PmtId":{"EndToEndId":%q},`+
		`"Dbtr":{"Nm":"Ada"},"Cdtr":{"Nm":"Bo"},"CdtrAcct":{"Id":{"IBAN":"SE45"}},"RmtInf":{"Ustrd":"Rent"}}}`, messageID, endToEndID))
}

// admitRow requires that node admits row, and returns it as the node signs it.
func (l *testLedger) admitRow(node *testNode, row protocol.Operation, check options) protocol.Operation {
	l.t.Helper()
	require.Nil(l.t, must(node.newCheck().CheckTransfer(&row, check)))
	return node.sealMemo(row)
}

func (l *testLedger) sendRow(row protocol.Operation, check options, expected protocol.Outcome) ledger.Entry {
	l.t.Helper()
	entry := l.commitOperations(l.admitRow(l.testNode, row, check))[0]
	require.Equal(l.t, expected, entry.Outcome)
	return entry
}

func (l *testLedger) payRow(row protocol.Operation, check options) ledger.Entry {
	l.t.Helper()
	return l.sendRow(row, check, protocol.OutcomeApplied)
}

func (l *testLedger) requireRefusal(row protocol.Operation, check options, expected ledger.Entry) *duplicatecheck.Payment {
	l.t.Helper()
	payment := must(l.newCheck().CheckTransfer(&row, check))
	require.NotNil(l.t, payment)
	require.Equal(l.t, expected.Position, payment.Position)
	return payment
}

func TestRowIsRefusedOnlyAfterAnEqualPaymentOfAnotherOrigin(t *testing.T) {
	l := newLedger(t)
	derived, stated := l.payRow(newRow("derived"), fileA), l.payRow(newRow(""), statedID)
	l.requireRefusal(newRow("derived"), fileB, derived)
	l.requireRefusal(newRow("derived"), statedID, derived)
	l.requireRefusal(newRow(""), fileA, stated)
	l.payRow(newRow("derived"), fileA)
	l.payRow(newRow(""), statedID)

	otherDebitAccount := newRow("")
	otherDebitAccount.DebitAccount = []byte("other")
	l.requireRefusal(otherDebitAccount, fileA, ledger.Entry{Position: 3})
	for _, edit := range []func(*protocol.Operation){
		func(row *protocol.Operation) { row.Amount++ }, func(row *protocol.Operation) { row.Creditor++ },
		func(row *protocol.Operation) { row.Currency[0] = 'E' }, func(row *protocol.Operation) { row.Memo = []byte("other") },
		func(row *protocol.Operation) { row.CreditAccount = []byte("other") },
	} {
		row := newRow("derived")
		edit(&row)
		l.admitRow(l.testNode, row, fileB)
	}
}

func TestEqualPaymentCountsForTheWindowOfItsFormat(t *testing.T) {
	for name, test := range map[string]struct {
		first, second protocol.Operation
		window        time.Duration
	}{
		"CSV":                  {newRow("wage"), newRow("wage"), 5 * day},
		"EndToEndId":           {newTransaction("M1", "E1"), newTransaction("M2", "E1"), 14 * day},
		"EndToEndId is absent": {newTransaction("M1", "NOTPROVIDED"), newTransaction("M2", "NOTPROVIDED"), 5 * day},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t)
			first := l.payRow(test.first, statedID)
			l.advanceTime(test.window)
			l.requireRefusal(test.second, fileA, first)
			l.commitOperations()
			l.payRow(test.second, fileA)
		})
	}
}

func TestPaymentOfTheSameMessageOrAfterSincePositionCountsAtAnyAge(t *testing.T) {
	l := newLedger(t)
	first := l.payRow(newTransaction("M1", "E1"), statedID)
	l.advanceTime(30 * day)
	second := l.payRow(newTransaction("M2", "E1"), fileA)
	l.advanceTime(30 * day)
	l.requireRefusal(newTransaction("M1", "E1"), fileB, first)
	l.requireRefusal(newTransaction("M2", "E1"), statedID, second)
	l.requireRefusal(newTransaction("M3", "E1"), options{Origin: "b", SincePosition: &second.Position}, second)
	l.payRow(newTransaction("M3", "E1"), options{Origin: "b", SincePosition: new(second.Position + 1)})
}

func TestTransactionIsIdentifiedByItsIdentifiersAndCustomers(t *testing.T) {
	l := newLedger(t)
	// A program of an earlier release sends it without a duplicate check.
	first := l.commitOperations(l.sealMemo(newTransaction("M1", "E1")))[0]
	editTransaction := func(oldText, newText string) protocol.Operation {
		return newRow(strings.Replace(string(newTransaction("M2", "E1").Memo), oldText, newText, 1))
	}
	require.False(t, l.requireRefusal(editTransaction("Rent", "Fee"), fileA, first).HasOrigin)
	l.requireRefusal(editTransaction(`"E1"`, `" E1 ","UETR":"`+uuid.NewString()+`"`), statedID, first)
	for _, edit := range [][2]string{{"E1", "E2"}, {"Ada", "Cy"}, {"Bo", "Cy"}, {"SE45", "SE46"}, {`"E1"`, `"E1","TxId":"T"`}, {`"E1"`, `"E1","InstrId":"I"`}} {
		l.admitRow(l.testNode, editTransaction(edit[0], edit[1]), fileA)
	}
}

func TestAllowedEqualPaymentStillProtectsBothFiles(t *testing.T) {
	l := newLedger(t)
	first := l.payRow(newRow("wage"), fileA)
	second := l.payRow(newRow("wage"), options{Origin: "b", AllowsEqualPayments: true})
	l.requireRefusal(newRow("wage"), fileA, second)
	l.requireRefusal(newRow("wage"), fileB, first)
}

func TestReservationCountsUnlessItIsRefusedAndSoDoesItsRetry(t *testing.T) {
	l := newLedger(t)
	l.commitOperations(protocoltest.NewPolicy(1, 1, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600}))
	decideTransfer := func(kind protocol.OperationKind, entry ledger.Entry) {
		decision := protocoltest.NewLinked(100+entry.Position, kind, protocol.NewOriginal(entry.Operation, entry.Position), nil)
		require.Equal(t, protocol.OutcomeApplied, l.commitOperations(decision)[0].Outcome)
	}
	first := l.sendRow(newRow("wage"), fileA, protocol.OutcomeReserved)
	require.True(t, l.requireRefusal(newRow("wage"), fileB, first).IsReserved)
	decideTransfer(protocol.KindRefusal, first)
	decideTransfer(protocol.KindRefusal, l.sendRow(newRow("wage"), fileB, protocol.OutcomeReserved))

	// Neither retry has a fingerprint.
	unfunded, retry := newRow("wage"), newRow("wage")
	unfunded.ID, unfunded.Amount = protocol.DeriveRetryID(first.Operation.ID), 1<<62
	retry.ID = protocol.DeriveRetryID(unfunded.ID)
	reserved := l.commitOperations(l.sealMemo(unfunded), l.sealMemo(retry))[1]
	decideTransfer(protocol.KindAcceptance, reserved)
	require.False(t, l.requireRefusal(newRow("wage"), fileB, reserved).IsReserved)
}

func TestPaidRetryOfACancelledRowCounts(t *testing.T) {
	l := newLedger(t)
	row, retry := l.admitRow(l.testNode, newRow("wage"), fileA), newRow("wage")
	row.ExpiresAtMs, retry.ID = 1, protocol.DeriveRetryID(row.ID)
	require.Equal(t, protocol.OutcomeCancelled, l.commitOperations(*row.BuildCancellation(0))[0].Outcome)
	l.admitRow(l.testNode, newRow("wage"), fileB)
	l.requireRefusal(newRow("wage"), fileB, l.commitOperations(l.sealMemo(retry))[0])
}

func TestRefusalNamesTheEqualAttemptIfARetryWithOtherContentPaid(t *testing.T) {
	l := newLedger(t)
	row, retry := l.admitRow(l.testNode, newRow("wage"), fileA), newRow("rent")
	row.ExpiresAtMs, retry.ID = 1, protocol.DeriveRetryID(row.ID)
	l.commitOperations(*row.BuildCancellation(0))
	paid := l.payRow(retry, fileA)
	require.Equal(t, row.ID.String(), l.requireRefusal(newRow("wage"), fileB, paid).RetriedID)
	require.Empty(t, l.requireRefusal(newRow("rent"), fileB, paid).RetriedID)
}

func TestEveryMemoKeyOfTheWindowIsChecked(t *testing.T) {
	l := newLedger(t)
	first, lagging := l.payRow(newRow("wage"), fileA), l.startNode(firstKey, secondKey)
	l.payRow(newRow("bonus"), fileA)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	l.commitOperations(update.BuildOperation(0, uuid.New(), 0))
	l.requireRefusal(newRow("wage"), fileB, first)
	require.Equal(t, protocol.OutcomeOutdatedFingerprint, l.commitOperations(l.admitRow(lagging, newRow("bonus"), fileB))[0].Outcome)

	checkRow := func(node *testNode) error {
		_, err := node.newCheck().CheckTransfer(new(newRow("other")), fileB)
		return err
	}
	for _, node := range []*testNode{l.startNode(firstKey), l.startNode(secondKey)} {
		require.ErrorIs(t, checkRow(node), duplicatecheck.ErrUnavailable)
		row := l.admitRow(node, newRow("wage"), options{Origin: "b", AllowsEqualPayments: true})
		entry := l.commitOperations(row)[0]
		require.Equal(t, protocol.OutcomeApplied, entry.Outcome)
		l.requireRefusal(newRow("wage"), statedID, entry)
	}
	l.advanceTime(14 * day)
	require.NoError(t, checkRow(l.startNode(secondKey)))
	require.ErrorIs(t, checkRow(l.startNode(firstKey)), duplicatecheck.ErrUnavailable)
}

func TestLatestPaymentBeforeTheActivationCountsAtAnyAge(t *testing.T) {
	l := newLedgerFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
	_, err := l.newCheck().CheckTransfer(new(newRow("wage")), fileA)
	require.ErrorIs(t, err, duplicatecheck.ErrUnavailable)
	old, pending := l.payRow(newRow("wage"), statedID), l.admitRow(l.testNode, newRow("pending"), statedID)
	format1 := l.commitOperations(l.sealMemo(newRow(`{"format_version":1,"message":"pacs.008.001.08","message_id":"M0","file_sha256":"00",` +
		`"payment":{"end_to_end_id":"E1","debtor_name":"A"}}`)))[0]
	l.activateVersion4()
	late := l.commitOperations(pending)[0]
	l.requireRefusal(newRow("wage"), statedID, old)

	l.advanceTime(100 * day)
	l.admitRow(l.testNode, newRow("wage"), statedID)
	require.False(t, l.requireRefusal(newRow("wage"), fileA, old).HasOrigin)
	l.requireRefusal(newRow("pending"), fileA, late)
	l.requireRefusal(newTransaction("M1", "E1"), fileA, format1)
	// A file that an earlier release started can have two equal rows.
	second := l.payRow(newRow("wage"), options{Origin: "a", EarlierID: old.Operation.ID.String()})
	l.requireRefusal(newRow("wage"), options{Origin: "b", EarlierID: second.Operation.ID.String()}, second)
	l.advanceTime(7 * day)
	l.payRow(newRow("wage"), fileB)

	l.commitOperations(l.sealMemo(newRow("plain transfer")))
	l.payRow(newRow("plain transfer"), fileA)
}

func TestEqualRowsOfLaggingNodesArePaidForOneOrigin(t *testing.T) {
	var refusedCount, rejectedCount int
	for seed := range uint64(10) {
		l, random := newLedger(t), rand.New(rand.NewPCG(seed, 0))
		nodes := []*testNode{l.testNode, l.startNode(firstKey), l.startNode(firstKey)}
		var inTransit []protocol.Operation
		paidOrigins := map[protocol.FingerprintDigest]protocol.Origin{}
		for range 200 {
			switch node := nodes[random.IntN(len(nodes))]; random.IntN(4) {
			case 0:
				l.catchUp(node, len(l.diffs)-random.IntN(min(len(l.diffs), 5)))
			case 1:
				random.Shuffle(len(inTransit), func(left, right int) { inTransit[left], inTransit[right] = inTransit[right], inTransit[left] })
				count := random.IntN(len(inTransit) + 1)
				for _, entry := range l.commitOperations(inTransit[:count]...) {
					fingerprint, _ := entry.Operation.GetFingerprint()
					origin, isPaid := paidOrigins[fingerprint.Digest]
					if isPaid && origin != fingerprint.Origin {
						require.Equal(t, protocol.OutcomeDuplicatePayment, entry.Outcome, "seed %d", seed)
						rejectedCount++
					} else if string(entry.Operation.DebitAccount) == "usd" {
						require.Equal(t, protocol.OutcomeApplied, entry.Outcome, "seed %d", seed)
						paidOrigins[fingerprint.Digest] = fingerprint.Origin
					}
				}
				inTransit = inTransit[count:]
			default:
				row := newRow(fmt.Sprint(random.IntN(15)))
				row.DebitAccount = []byte([]string{"usd", "usd", "absent"}[random.IntN(3)])
				if must(node.newCheck().CheckTransfer(&row, []options{fileA, fileB, statedID}[random.IntN(3)])) == nil {
					inTransit = append(inTransit, node.sealMemo(row))
					continue
				}
				fingerprint, _ := row.GetFingerprint()
				require.Contains(t, paidOrigins, fingerprint.Digest, "seed %d", seed)
				require.NotEqual(t, paidOrigins[fingerprint.Digest], fingerprint.Origin, "seed %d", seed)
				refusedCount++
			}
		}
	}
	require.Positive(t, refusedCount)
	require.Positive(t, rejectedCount)
}

// BenchmarkCheckTransfer checks rows against a history of ten files of 20,000 rows, all with one creditor and amount.
func BenchmarkCheckTransfer(b *testing.B) {
	const rowCount = 20_000
	for name, newNumberedRow := range map[string]func(week, number int) protocol.Operation{
		"csv":      func(_, number int) protocol.Operation { return newRow(fmt.Sprint("Salary of employee ", number)) },
		"pacs.008": func(week, number int) protocol.Operation { return newTransaction(fmt.Sprint(week), fmt.Sprint(number)) },
	} {
		l := newLedger(b)
		for week := range 10 {
			for firstNumber := 0; firstNumber < rowCount; firstNumber += 200 {
				rows := make([]protocol.Operation, 200)
				for index := range rows {
					rows[index] = l.admitRow(l.testNode, newNumberedRow(week, firstNumber+index), options{Origin: fmt.Sprint(week), AllowsEqualPayments: true})
				}
				l.addDiff(l.chain.CommitBlock(1, l.chain.SignBatch(rows...)))
			}
			l.advanceTime(15 * day)
		}
		for kind, firstNumber := range map[string]int{"recurring": 0, "new": rowCount} {
			b.Run(name+"/"+kind, func(b *testing.B) {
				rows := make([]protocol.Operation, rowCount)
				for index := range rows {
					rows[index] = newNumberedRow(10, firstNumber+index)
				}
				var check *duplicatecheck.Check
				for index := 0; b.Loop(); index = (index + 1) % rowCount {
					if index == 0 {
						check = l.newCheck()
					}
					if row := rows[index]; must(check.CheckTransfer(&row, fileA)) != nil {
						b.Fatal("the row is refused")
					}
				}
			})
		}
	}
}
