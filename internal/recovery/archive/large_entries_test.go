package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestLargeEntriesOfAMemberAreReadFromAChunkInBoundedParts(t *testing.T) {
	const entryCount, maxPartEntryCount = 24, 20 // 6 and 5 MiB
	runClusterTest(t, false, 0, func(t *testing.T, c *testCluster) {
		for number := range uint64(entryCount) {
			operation := protocoltest.NewTransfer(number+1, 0, 1, 1, 0)
			operation.Kind, operation.Payload = protocol.KindAcceptance, make([]byte, 255<<10)
			c.commitBlock(c.chain.SignBatch(operation))
		}
		node := c.nodes[2]
		require.NoError(t, c.pruneNode(node))
		for position := uint64(0); position < entryCount; {
			entries, coveredEnd, err := node.ReadMemberEntries(1, position, entryCount, 1000)
			require.NoError(t, err)
			require.Less(t, len(entries), maxPartEntryCount)
			require.Len(t, entries, int(coveredEnd-position))
			position = coveredEnd
		}
	})
}
