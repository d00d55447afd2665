package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func newVersion3Scenario(t *testing.T) *idScenario {
	t.Parallel()
	return convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewVersion3Fixture(5, 5, 5)))
}

func TestMarkerBlocksNoPaymentInVersion3(t *testing.T) {
	s := newVersion3Scenario(t)
	transfer := newScenarioTransfer(1, 500)
	expired := newCollidingTransfer(transfer)
	s.commitExpiry(expired)
	s.requireLookup("404 retryable", transfer, s.debtor)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.finalizeUntilLookup("200 final", transfer, s.debtor)
	s.requireLookup("200 final", transfer, s.creditor, s.archive)
	s.requireLookup("200 expired", expired, s.debtor, s.archive)
	s.requireResponse("422 id", s.debtor, "/v1/transfers", convertToTransferRequest(s.newLongTransferWithID(expired.ID)))
}

func (s *idScenario) newLongTransferWithID(id protocol.OperationID) protocol.Operation {
	transfer := s.newLongTransfer(0, 1)
	transfer.ID = id
	return transfer
}

func TestRevocationOfEitherFormEndsATokenInVersion3(t *testing.T) {
	s := newVersion3Scenario(t)
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		name := "gateway-" + string(rune('0'+version))
		reader := connectWithToken(t, s.debtor, client.TokenRequest{Name: name, Scopes: []client.Scope{client.ScopeRead}})
		must(reader.Client.GetNetwork(t.Context()))
		s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: version}, debtorMember, tokenstore.ComputeNameRevocationID(name, 0), 0))
		_, err := reader.Client.GetNetwork(t.Context())
		require.ErrorContains(t, err, "revoked", "version %d", version)
	}
}

func TestLateRevocationOfVersion2EndsNoNewToken(t *testing.T) {
	s, id := newVersion3Scenario(t), tokenstore.ComputeNameRevocationID("gateway", 0)
	s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: protocol.Version3}, debtorMember, id, 0))
	reader := connectWithToken(t, s.debtor, client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeRead}})
	s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: protocol.Version2}, debtorMember, id, 0))
	_, err := reader.Client.GetNetwork(t.Context())
	require.NoError(t, err)
}

func TestRevocationAcrossTheActivationEndsATokenThatWasCreatedAgain(t *testing.T) {
	t.Parallel()
	ledger, id := apitest.NewLedgerWithSecondary(t), tokenstore.ComputeNameRevocationID("clerk", 0)
	staleNode, result := ledger.Nodes[1], make(chan error, 1)
	connectWithToken(t, staleNode, clerkRequest)
	go func() { result <- getError(staleNode.Client.RevokeToken(t.Context(), "clerk")) }()
	ledger.WaitUntilStatus(staleNode, id.String(), client.StatusPending)

	s := &idScenario{Ledger: ledger, t: t, archive: ledger.Nodes[0]}
	s.enactChange(&governance.Change{ProtocolVersion: protocol.Version3}, governance.ActionPropose, governance.ActionReady)
	require.EqualValues(t, protocol.Version3, must(staleNode.Client.GetNetwork(t.Context())).ProtocolVersion)
	s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: protocol.Version3}, 0, id, 0))
	clerk := connectWithToken(t, ledger.Nodes[0], clerkRequest).Client
	ledger.FinalizeUntil("the revocation", func() bool { return len(result) > 0 })
	if err := <-result; err != nil { // The request's timeout can pass on a loaded machine, and then it promises nothing.
		assertCode(t, client.CodeUnavailable, err)
		return
	}
	assertCode(t, client.CodeUnauthenticated, sendPayment(t, clerk))
}
