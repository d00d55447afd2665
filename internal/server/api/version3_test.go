package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

func newFiveMemberScenario(t *testing.T) *idScenario {
	t.Parallel()
	return convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, protocoltest.NewFixture(5, 5, 5)))
}

func TestMarkerBlocksNoPayment(t *testing.T) {
	s := newFiveMemberScenario(t)
	transfer := newScenarioTransfer(1, 500)
	expired := newCollidingTransfer(transfer)
	s.commitExpiry(expired)
	s.requireLookup("404 retryable", transfer, s.debtor)
	s.requireResponse("202 pending", s.debtor, "/v1/transfers", convertToTransferRequest(transfer))
	s.finalizeUntilLookup("200 final", transfer, s.debtor)
	s.requireLookup("200 final", transfer, s.creditor, s.archive)
	s.requireLookup("200 expired", expired, s.debtor, s.archive)
	s.requireResponse("200 expired", s.debtor, "/v1/transfers", convertToTransferRequest(s.newLongTransferWithID(expired.ID)))
}

func (s *idScenario) newLongTransferWithID(id protocol.OperationID) protocol.Operation {
	transfer := s.newLongTransfer(0, 1)
	transfer.ID = id
	return transfer
}

func TestRevocationOfEitherFormEndsAToken(t *testing.T) {
	s := newFiveMemberScenario(t)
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
	s, id := newFiveMemberScenario(t), tokenstore.ComputeNameRevocationID("gateway", 0)
	s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: protocol.Version3}, debtorMember, id, 0))
	reader := connectWithToken(t, s.debtor, client.TokenRequest{Name: "gateway", Scopes: []client.Scope{client.ScopeRead}})
	s.commitOperation(protocol.BuildTokenRevocation(&protocol.Configuration{ProtocolVersion: protocol.Version2}, debtorMember, id, 0))
	_, err := reader.Client.GetNetwork(t.Context())
	require.NoError(t, err)
}
