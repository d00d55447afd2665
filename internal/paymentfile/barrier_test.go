package paymentfile

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// releasedNode has no route for barriers, and a checkpoint of the age lag.
type releasedNode struct {
	Node
	lag time.Duration
}

func (releasedNode) PassBarrier(context.Context) (client.Checkpoint, error) {
	return client.Checkpoint{}, &client.Problem{Code: client.CodeNotFound}
}

func (n releasedNode) GetNetwork(context.Context) (client.Network, error) {
	return client.Network{Reference: client.Checkpoint{Time: time.Now().Add(-n.lag), IsCurrent: n.lag <= protocol.MaxFinalityLag}}, nil
}

func TestBarrierAtANodeOfRelease030WaitsForALaterCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, node := time.Now(), releasedNode{lag: protocol.MaxFinalityLag}
		require.NoError(t, passBarrier(t.Context(), node))
		require.GreaterOrEqual(t, time.Since(startTime), node.lag)
		node.lag += time.Second
		require.ErrorIs(t, passBarrier(t.Context(), node), ErrNotCurrent)
	})
}
