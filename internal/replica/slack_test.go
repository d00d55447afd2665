package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

func TestBatchesPrecedeRelayedDataAndParityShards(t *testing.T) {
	getShardSlack := func(producer protocol.MemberIndex, index int) time.Duration {
		return GetSlack(0, &broadcast.ShardMessage{Commitment: broadcast.Commitment{Producer: producer, DataShardCount: 3}, Index: index})
	}
	require.IsIncreasing(t, []time.Duration{GetSlack(0, &submission.BatchMessage{}), getShardSlack(1, 3), getShardSlack(0, 2), getShardSlack(0, 3)})
}
