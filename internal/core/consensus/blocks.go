package consensus

import (
	"errors"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/dag"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// reportedBlockAge bounds the age of Output.AcceptedBlocks, so that catch-up reads no body for them.
const reportedBlockAge = 10 * time.Second

// fetcherHost is the Core as its Fetcher sees it.
type fetcherHost struct{ *Core }

func (h fetcherHost) HasBlock(hash protocol.Hash) bool { return h.dag.GetBlock(hash) != nil }

// HasAnchor needs no certificate for an anchor of protocol version 2 below the highest notarization, because few
// nodes may hold it. A false anchor then selects only its own block's chain and rank in the order. The limit on
// its slot keeps it from advancing the ledger's reservation clock during a stall.
func (h fetcherHost) HasAnchor(anchor protocol.Anchor) bool {
	epoch, err := h.network.GetEpoch(anchor.View.Epoch)
	isSuperseded := anchor.View.Compare(h.anchors.highestView) < 0 && anchor.Slot <= h.anchors.highestSlot
	return h.anchors.hasAnchor(anchor) || (err == nil && epoch.IsVersion2() && isSuperseded)
}

func (h fetcherHost) StoreBody(now time.Time, block *protocol.Block) {
	h.config.Blocks.AddBlock(block)
	h.selector.RecordArrival(now, block.Header, h.voting.GetDelayBound())
	h.recordBody(now, block.Header)
}

func (h fetcherHost) AcceptBlock(now time.Time, header *protocol.Header) bool {
	err := h.acceptBlock(now, header)
	if errors.Is(err, dag.ErrInvalid) {
		h.statistics.InvalidBlockCount++
		h.fetcher.RecordInvalidBlock(now, header.Hash)
	}
	return err == nil
}

// acceptBlock inserts a block whose body is stored and whose anchor is notarized.
func (c *Core) acceptBlock(now time.Time, header *protocol.Header) error {
	if c.dag.GetBlock(header.Hash) != nil {
		return nil // The fetcher can wait for a block that this node then produces identically.
	}
	block, err := c.dag.Insert(header)
	if err != nil {
		return err
	}
	c.config.Blocks.AddRecord(header, block.AppendRecord(nil))
	c.registerHeader(header)
	c.chain.addBlock(now, &c.config, block)
	c.selector.AddBlock(now, block)
	c.recordIfContested(now, header, block)
	c.statistics.AcceptedBlockCount++
	if now.Sub(c.network.GetSlotTime(header.Slot)) < reportedBlockAge {
		body, err := c.config.Blocks.ReadBlock(header.Hash)
		if err != nil {
			c.recordFatalError(err)
			return err
		}
		c.queue.HandleBlock(body)
		c.output.AcceptedBlocks = append(c.output.AcceptedBlocks, body)
	}
	return nil
}

func (c *Core) registerHeader(header *protocol.Header) {
	c.anchors.addAnchor(header.Anchor, header.Slot)
	if header.Producer == c.config.Self && header.Slot > c.production.lastSlot {
		c.production.signedSlots[header.Slot] = true
	}
}
