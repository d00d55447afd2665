package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestGrowthNeedsNoMoreProducersThanSurviveTheCrashOfAThirdOfTheSigners(t *testing.T) {
	for _, test := range []struct{ producerCount, signerCount, expectedCount int }{
		{50, 50, 17}, {50, 100, 17}, {50, 10, 17}, {4, 7, 2}, {4, 10, 1}, {40, 100, 7}, {4, 100, 1},
	} {
		genesis := protocoltest.NewFixture(100, test.producerCount, test.signerCount).Genesis
		genesis.Configuration.ProtocolVersion = protocol.Version5
		rule := protocol.NewNetwork(genesis).GetCurrentEpoch().GetGrowthRule(genesis.Timing)
		require.Equal(t, test.expectedCount, rule.GetQuorumCount(1), "%+v", test)
		require.Equal(t, test.producerCount/2+1, rule.GetQuorumCount(test.producerCount), "%+v, all running", test)
	}
}
