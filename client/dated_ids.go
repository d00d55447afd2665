package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// NewID returns a random UUID of version 7, which holds the current time. Store it before the first request, and use it in every repeat.
func NewID() string { return protocol.NewDatedID().String() }

// NewID is the package's NewID with the IDSuffix of n. A node that lacks the history from before protocol version 4 accepts only such an ID.
func (n *Network) NewID() string {
	id := NewID()
	return id[:len(id)-min(len(n.IDSuffix), protocol.IDSuffixLength)] + n.IDSuffix
}

// ErrUndatedID means that a batch was not sent to a failover node, because one of its IDs may be older than the ledger's
// duplicate window. A faulty node could have such an ID paid again. The member's own node takes any ID.
var ErrUndatedID = errors.New("another member's node gets only recent UUIDs of version 7, such as those of NewID")

// checkFailoverIDs returns nil if the ledger itself discards each used ID of batch for as long as endpoint could replay the batch.
func (c *Client) checkFailoverIDs(ctx context.Context, endpoint Endpoint, batch *protocol.Batch) error {
	if err := c.adoptBatchGenesis(ctx, endpoint, batch); err != nil {
		return newUnverifiedError(endpoint, err)
	}
	genesis := c.root.genesis.Load()
	referenceTimeMs := genesis.StartTime.UnixMilli() + int64(batch.Reference.Slot)*genesis.Timing.SlotMs
	minTimeMs := referenceTimeMs - genesis.Timing.DuplicateWindowMs/2 + genesis.Timing.MaxLifetimeMs
	for index := range batch.Operations {
		id := batch.Operations[index].ID
		if timeMs, isDated := protocol.GetIDTimeMs(id); !isDated || timeMs < minTimeMs {
			return fmt.Errorf("id %s has no time from %s on: %w", id, time.UnixMilli(minTimeMs).UTC().Format(time.RFC3339), ErrUndatedID)
		}
	}
	return nil
}
