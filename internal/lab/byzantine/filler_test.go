package byzantine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestFillerGetsNoPosition(t *testing.T) {
	for _, fixture := range []*protocoltest.Fixture{protocoltest.NewVersion3Fixture(4, 4, 4), protocoltest.NewFixture(4, 4, 4)} {
		chain := chaintest.NewChain(t, fixture)
		config := Config{Keys: map[protocol.MemberIndex]Keys{0: {Payment: protocoltest.GetSigner(0, "payment")}}}
		m := &machine{Node: &Node{config: config}, node: consensus.Config{Network: chain.Network}}
		diff := chain.CommitBlock(1, m.signFillerBatch(3))
		require.Zero(t, diff.Checkpoint.LedgerSize, "protocol version %d", diff.Configuration.ProtocolVersion)
	}
}
