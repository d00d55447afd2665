package protocol_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// Package ledger has the vectors of attestations and execution.
func TestVersion5MatchesGoldenVectors(t *testing.T) {
	var vectors goldentest.Vectors
	genesis := protocoltest.NewVersion5Fixture(12, 12, 4).Genesis
	addVersion4ConfigurationVectors(&vectors, "default", genesis)
	network := protocol.NewNetwork(genesis)
	vectors.AddBytes("min_growth_quorum", []byte{byte(network.GetCurrentEpoch().GetGrowthRule(network.Timing).MinQuorumCount)})
	vectors.AddBytes("credential_list", protocol.EncodeCredentials(protocol.NewCredential("payroll", 300), []protocol.Credential{protocol.NewCredential("creator", 7)}))
	vectors.RequireFile(t, "testdata/version5_vectors.txt")
}
