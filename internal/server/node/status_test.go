package node

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
)

func TestPauseIsDetectedByEitherClock(t *testing.T) {
	for name, test := range map[string]struct {
		monotonicAge, wallAge time.Duration
		expected              client.NodeState
	}{
		"no pause":                    {0, 0, client.NodeReady},
		"suspend":                     {0, 6 * time.Second, client.NodeSyncing},
		"pause with a backward step":  {6 * time.Second, -time.Hour, client.NodeSyncing},
		"backward step without pause": {0, -time.Hour, client.NodeReady},
	} {
		n, now := &node{network: protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis), snapshots: &snapshot.Service{}}, time.Now()
		n.status.Store(&statusSnapshot{
			takenAt: now.Add(-test.monotonicAge), takenAtUnixMs: now.Add(-test.wallAge).UnixMilli(), report: api.NodeStatus{State: client.NodeReady},
		})
		if actual := n.GetStatus().State; actual != test.expected {
			t.Errorf("%s: expected state %s, actual %s", name, test.expected, actual)
		}
	}
}
