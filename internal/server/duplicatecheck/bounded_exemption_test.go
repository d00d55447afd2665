package duplicatecheck_test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

// requireBoundedExemption requires that node refuses a row and names a bound, with which it pays the row once.
func (l *testLedger) requireBoundedExemption(node *testNode) {
	_, err := node.newCheck().CheckTransfer(new(newRow("wage")), fileA)
	match := regexp.MustCompile(`allow equal payments before (\S+)`).FindStringSubmatch(err.Error())
	require.NotNil(l.t, match, err)
	bound := must(time.Parse(time.RFC3339Nano, match[1]))
	_, err = node.newCheck().CheckTransfer(new(newRow("wage")), options{Origin: "a", AllowsEqualBefore: bound.Add(-time.Millisecond)})
	require.Error(l.t, err, "the bound is the earliest one")
	entry := l.commitOperations(l.admitRow(node, newRow("wage"), options{Origin: "a", AllowsEqualBefore: bound}))[0]
	l.advanceTime(day)
	l.catchUp(node, len(l.diffs))
	payment := must(node.newCheck().CheckTransfer(new(newRow("wage")), options{Origin: "mistyped", AllowsEqualBefore: bound}))
	require.NotNil(l.t, payment)
	require.Equal(l.t, entry.Position, payment.Position)
}

func TestBoundExemptsOnlyThePaymentsOfALostMemoKey(t *testing.T) {
	l := newLedger(t)
	l.payRow(newRow("wage"), fileB)
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	l.commitOperations(update.BuildOperation(0, uuid.New(), 0))
	l.requireBoundedExemption(l.startNode(secondKey))
	_, err := l.startNode(firstKey).newCheck().CheckTransfer(new(newRow("bonus")), options{Origin: "a", AllowsEqualBefore: time.Now().Add(365 * day)})
	require.ErrorIs(t, err, duplicatecheck.ErrUnavailable, "no bound replaces the newest key")
}

func TestBoundExemptsOnlyThePaymentsOfAPredecessor(t *testing.T) {
	for _, hasPaymentsFile := range []bool{true, false} {
		l, directory, paymentsPath := newSuccessor(t, describeOldRow(newRow("wage")))
		if !hasPaymentsFile {
			require.NoError(t, os.Remove(paymentsPath))
			l.openPredecessors(directory)
		}
		l.requireBoundedExemption(l.testNode)

		allowsEqual := func(origin string) options { return options{Origin: origin, AllowsEqualPayments: true} }
		l.requireRefusal(newRow("wage"), allowsEqual("mistyped"), l.payRow(newRow("wage"), allowsEqual("b")))
	}
}
