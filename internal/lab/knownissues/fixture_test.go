package knownissues

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// uncoveredAmount exceeds every opening balance.
const uncoveredAmount = 1 << 40

// requireValue panics if a step of a test's set-up has failed.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[T any](_ T, err error) error { return err }

func requireCode(t *testing.T, expectedCode string, err error) {
	t.Helper()
	require.True(t, client.HasCode(err, expectedCode), "expected the code %s, actual error: %v", expectedCode, err)
}

func lookUpOperation(t *testing.T, node *apitest.Node, operation protocol.Operation) (client.Operation, error) {
	return node.Client.GetTransfer(t.Context(), fmt.Sprintf("member-%03d", operation.Member), operation.ID.String(), client.Options{})
}

// convertToRequest takes a result of protocoltest.NewTransfer.
func convertToRequest(transfer protocol.Operation) client.TransferRequest {
	request := newTransfer()
	request.ID, request.Creditor, request.Amount = transfer.ID.String(), fmt.Sprintf("member-%03d", transfer.Creditor), protocol.FormatAmount(transfer.Amount, 2)
	return request
}

// newSigner returns a signer with the payment key of the member of node, which cites that node's checkpoint.
func newSigner(t *testing.T, node *apitest.Node) *client.Signer {
	network := requireValue(node.Client.GetNetwork(t.Context()))
	index := slices.IndexFunc(network.Members, func(member client.Member) bool { return member.Name == node.Member })
	seed := protocoltest.GetSeed(protocol.MemberIndex(index), "payment")
	return requireValue(client.NewSigner(network, node.Member, ed25519.NewKeyFromSeed(seed[:])))
}

// finalizeDuring commits blocks until request returns, and returns its error.
func finalizeDuring(testLedger *apitest.Ledger, request func() error) error {
	result := make(chan error, 1)
	go func() { result <- request() }()
	testLedger.FinalizeBatchesUntil("the response", func() bool { return len(result) > 0 })
	return <-result
}

// enactChange commits the proposal of change, and then the readiness for it, by one of members after another until the epoch ends.
func enactChange(t *testing.T, testLedger *apitest.Ledger, change *governance.Change, members ...protocol.MemberIndex) {
	epochNumber := testLedger.GetNetwork().GetCurrentEpoch().Number
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for _, member := range members {
			testLedger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.New(), 0))
			if testLedger.GetNetwork().GetCurrentEpoch().Number > epochNumber {
				return
			}
		}
	}
	require.FailNow(t, "the change was not enacted", "%s", change.Encode())
}

func newAcceptancePolicy(member protocol.MemberIndex) protocol.Operation {
	return protocoltest.NewPolicy(1000, member, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 7200})
}

func ignoreProgress(int) {}
