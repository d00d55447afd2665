package protocol_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestAccountPoolSizeIsAParameterOfVersion4(t *testing.T) {
	genesis := protocoltest.NewFixture(4, 4, 4).Genesis
	parameters := &genesis.Configuration.Parameters
	require.Equal(t, int64(512<<20), parameters.GetAccountPoolBytes())
	require.NotContains(t, string(canonicaljson.Encode(parameters, protocol.Version4)), "account_pool_mib")

	parameters.AccountPoolMiB = protocol.MaxAccountPoolMiB
	require.NoError(t, genesis.Validate())
	encoded := string(canonicaljson.Encode(parameters, protocol.Version4))
	require.True(t, strings.Contains(encoded, `,"account_pool_mib":4096`), encoded)
	expected, err := json.Marshal(parameters)
	require.NoError(t, err)
	require.Equal(t, string(expected), encoded)

	parameters.AccountPoolMiB++
	require.ErrorContains(t, genesis.Validate(), "account_pool_mib is 4097")
	parameters.AccountPoolMiB, genesis.Configuration.ProtocolVersion = 1024, protocol.Version3
	require.ErrorContains(t, genesis.Validate(), "protocol_version 3 does not have")
	require.ErrorContains(t, genesis.Configuration.Validate(genesis.Timing), "account_pool_mib needs protocol version 4")
}
