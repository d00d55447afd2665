package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// degradingResolver responds to its first look-up after delay, and never to a later one.
type degradingResolver struct {
	delay       time.Duration
	lookupCount atomic.Int32
}

func (r *degradingResolver) LookupHost(ctx context.Context, _ string) ([]string, error) {
	lookupNumber := r.lookupCount.Add(1)
	if lookupNumber > 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(r.delay)
	return []string{"127.0.0.2", "127.0.0.1"}, ctx.Err()
}

func TestSlowOrSilentNameserverDoesNotBlockDials(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	receiver := cluster.startNode(1, disableDial)
	_, port, _ := net.SplitHostPort(cluster.genesis.Configuration.Members[1].Address)
	cluster.resolver = &degradingResolver{delay: 2 * cluster.timing.connectTimeout}
	sender := cluster.startNode(0)
	addEpoch(func(members protocol.MemberList) protocol.MemberList {
		members[1].Address = "peer.invalid:" + port
		return members
	}, sender)
	// The history lane is dialed on demand, after the nameserver has become silent.
	for _, lane := range []Lane{LaneBlock, LaneHistory} {
		sender.sendPayload(lane, 1, []byte("resolved"))
		receiver.expectMessage(t, 0, "resolved")
	}
}
