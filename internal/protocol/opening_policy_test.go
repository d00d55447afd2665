package protocol_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestGenesisHoldsOverAMillionOpeningPolicies(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	genesis := protocoltest.NewFixture(4, 4, 4).Genesis
	genesis.OpeningPolicies = make([]protocol.OpeningPolicy, 1_000_001)
	for index := range genesis.OpeningPolicies {
		genesis.OpeningPolicies[index] = protocol.OpeningPolicy{Member: "member-000", Account: "a" + strconv.Itoa(index), Incoming: "closed"}
	}
	require.NoError(t, genesis.Validate())
}
