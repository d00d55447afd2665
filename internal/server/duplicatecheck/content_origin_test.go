package duplicatecheck_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestFilesWithTheSameRowsAreRecognizedAcrossAMemoKeyRotation(t *testing.T) {
	l := newLedger(t)
	newFileCheck := func(contentDigest, idsDigest string) options {
		return options{Origin: operationbuilder.StatedOriginPrefix + operationbuilder.ContentDigestPrefix + contentDigest + ":" + idsDigest}
	}
	paid := l.payRow(newRow("wage"), newFileCheck("1", "a"))
	update := governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{MemoKey: protocoltest.NewMember(9).Keys.Memo[0]}}
	l.commitOperations(update.BuildOperation(0, uuid.New(), 0))
	require.False(t, l.requireRefusal(newRow("wage"), newFileCheck("1", "b"), paid).MayBeSeparate)
	require.True(t, l.requireRefusal(newRow("wage"), newFileCheck("2", "b"), paid).MayBeSeparate)
}
