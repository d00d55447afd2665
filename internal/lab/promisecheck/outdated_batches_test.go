package promisecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestOutdatedSignatureExcusesOnlyAnotherMembersNode(t *testing.T) {
	const debtorNode, otherNode = 0, 1
	for node, expected := range map[int]bool{debtorNode: false, otherNode: true} {
		r := newCorrectRecord()
		acknowledged := response{origin: newOrigin(node, 1), request: r.responses[paidResponse].request}
		refusal := response{origin: newOrigin(node, 2), request: acknowledged.request, problem: &client.Problem{Code: client.CodeOutdatedSignature}}
		r.responses = []response{acknowledged, refusal}
		require.Equal(t, expected, newChecker(r).collectOutdatedIDs(r.responses[:1])[acknowledged.request.id], "node %d", node)
	}
}
