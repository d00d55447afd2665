package clientcommands_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestReadingCommandsWarnOfANodeThatIsNotCurrent(t *testing.T) {
	node := startLedger(t, 1).Nodes[0]
	for _, line := range []string{"transfer reserved", "transfer reserved --json", "statement usd --format camt.053"} {
		for _, state := range []client.NodeState{client.NodeReady, client.NodeStalled} {
			node.SetState(state)
			var stderr strings.Builder
			_, err := runCommandWithStderr(t, line, &stderr)
			require.NoError(t, err)
			require.Equal(t, state == client.NodeStalled, strings.Contains(stderr.String(), "not current"), "%s at a node that is %s", line, state)
		}
	}
}
