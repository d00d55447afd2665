package paymentfile

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

var testIDs = referenceIDs{testNetwork, "2030-01"}

func loadTestReference(t *testing.T, reference string, operations ...client.Operation) *referenceHistory {
	loaded, err := loadReference(t.Context(), attemptReader{&nodeWithOperations{operations: operations}, testNetwork}, reference, 1)
	require.NoError(t, err)
	return loaded
}

// Without labels, an interrupted run may have paid any later row, which a deletion moves to an unused ID.
func TestShortenedFileFindsAPaymentFarBeyondItsEnd(t *testing.T) {
	reference := loadTestReference(t, "2030-01", newPayment(testIDs.deriveRowID(1, 0)), newPayment(testIDs.deriveRowID(4*leadingRowCount, 0)))
	require.ErrorContains(t, reference.checkDeletedRows(parseText(t, csvHeader+strings.Repeat(plainRow, leadingRowCount+1))), "belongs to a file with more")
}

func TestReferenceOfAnEarlierReleaseIsNotFolded(t *testing.T) {
	paid := newPayment(referenceIDs{testNetwork, "straße"}.deriveRowID(1, 0))
	require.Equal(t, "straße", loadTestReference(t, "Straße", paid).ids.reference)
	require.Equal(t, "strasse", loadTestReference(t, "Straße").ids.reference)
}

func TestRowFollowsBothItsRetryIDsAndThoseOfEarlierReleases(t *testing.T) {
	firstID, secondID := testIDs.deriveRowID(1, 0), testIDs.deriveRowID(1, 1)
	newRejection := func(id, reason string) client.Operation {
		return client.Operation{ID: id, Status: client.StatusRejected, Reason: reason, RetryID: "retry of " + id}
	}
	for name, test := range map[string]struct {
		later                               []client.Operation
		expectedLastID, expectedDuplicateID string
	}{
		"no retry":                {nil, firstID, ""},
		"released retry":          {[]client.Operation{newPayment(secondID)}, secondID, ""},
		"retry of a released one": {[]client.Operation{newRejection(secondID, "AM04"), newPayment("retry of " + secondID)}, "retry of " + secondID, ""},
		"retry of the first ID":   {[]client.Operation{newRejection(secondID, "AM04"), newPayment("retry of " + firstID)}, "retry of " + firstID, ""},
		"cancelled released ID":   {[]client.Operation{newRejection(secondID, "DS02")}, firstID, ""},
		"retry of a cancelled ID": {[]client.Operation{newRejection(secondID, "DS02"), newPayment("retry of " + secondID)}, "retry of " + secondID, ""},
		"both paid":               {[]client.Operation{newPayment(secondID), newPayment("retry of " + firstID)}, "retry of " + firstID, secondID},
	} {
		row := loadTestReference(t, "2030-01", append(test.later, newRejection(firstID, "AM04"))...).rows[0]
		require.Equal(t, []string{test.expectedLastID, test.expectedDuplicateID}, []string{row.last.ID, row.duplicateID}, name)
	}
}

// successorNode has no entries, and refuses the IDs that its predecessor has used.
type successorNode struct {
	nodeWithOperations
	predecessorID string
}

func (n *successorNode) LookUpKnownIDs(_ context.Context, ids []string) (client.IDList, error) {
	if slices.Contains(ids, n.predecessorID) {
		return client.IDList{}, &client.Problem{Code: client.CodeIDOfPredecessor}
	}
	return client.IDList{}, nil
}

func (n *successorNode) SubmitNote(ctx context.Context, note client.NoteRequest, _ client.Options) (client.Operation, error) {
	_, err := n.LookUpKnownIDs(ctx, []string{note.ID})
	return client.Operation{}, err
}

func TestGuardOfAnotherFileOnAPredecessorRefusesNoFile(t *testing.T) {
	file, network := parseText(t, csvHeader+plainRow), *testNetwork
	file.options.Reference, network.FirstGenesisHash = "2030-02", "first"
	node := &successorNode{predecessorID: file.deriveContentID(0, "")}
	reader := attemptReader{node, &network}
	require.NoError(t, file.checkContentIDs(t.Context(), reader))
	require.NoError(t, (&referenceHistory{reader: reader}).stopReleasedCommands(t.Context(), file))

	node.predecessorID = file.deriveContentID(0, "2030-02") // Release 0.1.0 may have paid this file there.
	require.True(t, client.HasCode(file.checkContentIDs(t.Context(), reader), client.CodeIDOfPredecessor))
}
