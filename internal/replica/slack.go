package replica

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
)

// On a full uplink, messages leave in the order of their send time plus their slack. Unlike a strict priority, that starves none.
const (
	relayedShardSlack = 100 * time.Millisecond
	OwnBlockSlack     = 400 * time.Millisecond
	parityShardSlack  = 550 * time.Millisecond
	responseSlack     = 600 * time.Millisecond
	historySlack      = 2 * time.Second
)

// GetSlack returns for how long a message of the node self lets later ones pass it. A batch has a slot to reach, and a
// whole region waits for a relayed shard, so neither waits for the node's own block. Of that, every region
// first gets the shards that suffice without a faulty relay.
func GetSlack(self protocol.MemberIndex, message protocol.Message) time.Duration {
	shard, isShard := message.(*broadcast.ShardMessage)
	switch messageRange := message.GetType().GetRange(); {
	case IsBulk(message), messageRange == protocol.FirstSnapshotMessageType, messageRange == protocol.FirstBackfillMessageType:
		return historySlack
	case messageRange == protocol.FirstFetchMessageType:
		return responseSlack
	case isShard && shard.Producer != self:
		return relayedShardSlack
	case isShard && shard.Index >= shard.DataShardCount, message.GetType() == subscription.TypeBlock:
		return parityShardSlack
	case message.GetType() == repair.TypeShard, messageRange == protocol.FirstBroadcastMessageType:
		return OwnBlockSlack
	}
	return 0
}
