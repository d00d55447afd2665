package duplicatecheck_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newFileCheck(contentDigest, idsDigest string) options {
	return options{Origin: operationbuilder.StatedOriginPrefix + operationbuilder.ContentDigestPrefix + contentDigest + ":" + idsDigest}
}

func TestFilesWithTheSameRowsAreRecognizedAcrossAMemoKeyRotation(t *testing.T) {
	l := newLedger(t)
	paid := l.payRow(newRow("wage"), newFileCheck("1", "a"))
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	l.commitOperations(update.BuildOperation(0, uuid.New(), 0))
	require.False(t, l.requireRefusal(newRow("wage"), newFileCheck("1", "b"), paid).MayBeSeparate)
	require.True(t, l.requireRefusal(newRow("wage"), newFileCheck("2", "b"), paid).MayBeSeparate)
}

func TestAttemptAndRetryBelongToOneFileAcrossAMemoKeyRotation(t *testing.T) {
	l := newLedger(t)
	row, retry, otherRow := newRow("wage"), newRow("wage"), newRow("wage")
	row.DebitAccount, otherRow.DebitAccount, retry.ID = []byte("absent"), []byte("absent"), protocol.DeriveRetryID(row.ID)
	sendUnpaidRow := func(row protocol.Operation, check options) ledger.Entry {
		must(l.newCheck().CheckTransfer(&row, check))
		entry := l.commitOperations(l.sealMemo(row))[0]
		require.True(t, entry.Outcome.IsRejection())
		return entry
	}
	sendUnpaidRow(otherRow, newFileCheck("1", "other IDs"))
	attempt := sendUnpaidRow(row, newFileCheck("1", "a"))
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	l.commitOperations(update.BuildOperation(0, uuid.New(), 0))
	must(l.newCheck().CheckTransfer(&retry, newFileCheck("1", "a")))
	paid := l.commitOperations(l.sealMemo(retry))[0]
	require.Equal(t, protocol.OutcomeApplied, paid.Outcome)

	payment := l.requireRefusal(newRow("wage"), newFileCheck("2", "b"), paid)
	require.Equal(t, []uint64{paid.Position, attempt.Position}, payment.FilePositions)
	require.Len(t, payment.Entries, 3, "the third is from a file with other IDs")
}
