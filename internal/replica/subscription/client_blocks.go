package subscription

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// A block is tracked while its slot is within maxBlockAge of the present, so the schedule bounds the state of a Client and a Server.
	maxBlockAge = 10 * time.Second
	// maxVariantCount admits one equivocation as evidence.
	maxVariantCount = 2
	// A block is overdue once its header is known and the source has sent nothing for deliveryTimeout plus the
	// time of a body at slowLinkBytesPerSecond. Other blocks of the source extend that to at most maxDeliveryTimeout.
	maxDeliveryTimeout     = time.Second
	slowLinkBytesPerSecond = 2 << 20

	// DropInvalidBody is the metric label of a filtered block that does not match its header, or lacks an envelope of its recipient.
	DropInvalidBody = "invalid_filtered_body"
)

type trackedBlock struct {
	hash protocol.Hash
	// isDelivered is set by a BlockMessage, and isAccepted once the block is in the DAG.
	isDelivered, isAccepted bool
}

func (c *Config) isRecent(slot protocol.Slot) bool {
	return c.GetTime().Sub(c.Network.GetSlotTime(slot)).Abs() <= maxBlockAge
}

func (c *Client) handleBlock(from protocol.MemberIndex, message *BlockMessage) error {
	tracked, _, err := c.admitHeader(from, message.Header)
	if tracked == nil {
		return err
	}
	block := message.DecodeFor(c.config.Network.GetPeerEpoch().GetOwner(c.config.Self))
	if block == nil {
		c.config.CountDrop(DropInvalidBody)
		c.replaceHolder(from)
		return nil
	}
	c.mutex.Lock()
	if c.isSourceLocked(from) {
		c.source.deliveredAt, c.source.blockMissScore = c.config.GetTime(), max(0, c.source.blockMissScore-1)
	}
	isAccepted := tracked.isAccepted
	tracked.isDelivered, c.recentSizeBytes = true, max(len(message.Body), c.recentSizeBytes-c.recentSizeBytes/8)
	c.mutex.Unlock()
	if c.deliveredBlocks.Inc(); !isAccepted {
		c.config.DeliverBlock(from, block)
	}
	return nil
}

func (c *Client) handleBlockNotice(from protocol.MemberIndex, header *protocol.Header) error {
	if c.getMode() != ModeBlocks {
		return nil
	}
	tracked, isNew, err := c.admitHeader(from, header)
	if isNew {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.scheduleAnnouncementLocked(from, header, tracked, c.config.GetTime().Add(maxDeliveryTimeout))
	}
	return err
}

// getTimeoutLocked estimates the size of a body from earlier ones too, because the header does not show the member's envelopes.
func (c *Client) getTimeoutLocked(header *protocol.Header) time.Duration {
	sizeBytes := max(header.GetCoreSizeBytes(), min(c.recentSizeBytes, int(header.BodySizeBytes)))
	return deliveryTimeout + time.Duration(sizeBytes)*time.Second/slowLinkBytesPerSecond
}

// GetTransitTime returns how long a missing block may still be on its way from the source. A certificate or a child overtakes it on
// a slow link, and a request would then only add a copy to that link's queue. It is zero if the source sends no blocks.
func (c *Client) GetTransitTime() time.Duration {
	const queuedBlockCount = 4 // Those of two rounds.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getMode() != ModeBlocks || c.config.GetTime().Sub(c.source.deliveredAt) > maxDeliveryTimeout {
		return 0
	}
	return min(queuedBlockCount*time.Duration(c.recentSizeBytes)*time.Second/slowLinkBytesPerSecond, maxDeliveryTimeout)
}

func (c *Client) scheduleAnnouncementLocked(from protocol.MemberIndex, header *protocol.Header, tracked *trackedBlock, deadline time.Time) {
	startedAt := c.config.GetTime()
	c.config.RunAfter(c.getTimeoutLocked(header), func() {
		c.mutex.Lock()
		isOverdue := !tracked.isDelivered && !tracked.isAccepted
		if isOverdue && c.source.deliveredAt.After(startedAt) && c.config.GetTime().Before(deadline) {
			isOverdue = false
			c.scheduleAnnouncementLocked(from, header, tracked, deadline)
		}
		c.mutex.Unlock()
		if isOverdue {
			c.config.AnnounceBlock(from, header)
		}
	})
}

// admitHeader verifies header and returns the state of its block, or nil if the block is not needed.
func (c *Client) admitHeader(from protocol.MemberIndex, header *protocol.Header) (tracked *trackedBlock, isNew bool, err error) {
	c.mutex.Lock()
	tracked = c.findBlockLocked(header)
	isNeeded := c.admitSenderLocked(from) && (tracked == nil || !tracked.isDelivered) && c.config.isRecent(header.Slot)
	c.mutex.Unlock()
	if !isNeeded {
		return nil, false, nil
	}
	if tracked == nil { // The hash covers the signature.
		if err := c.config.Network.Verify(header); err != nil {
			return nil, false, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tracked, isNew = c.trackBlockLocked(header)
	return tracked, isNew, nil
}

func (c *Client) findBlockLocked(header *protocol.Header) *trackedBlock {
	for _, tracked := range c.blocks[header.GetTurn()] {
		if tracked.hash == header.Hash {
			return tracked
		}
	}
	return nil
}

// trackBlockLocked takes a verified header. It returns nil for a block beyond maxVariantCount.
func (c *Client) trackBlockLocked(header *protocol.Header) (tracked *trackedBlock, isNew bool) {
	turn := header.GetTurn()
	if tracked = c.findBlockLocked(header); tracked != nil || len(c.blocks[turn]) == maxVariantCount {
		return tracked, false
	}
	tracked = &trackedBlock{hash: header.Hash}
	c.blocks[turn] = append(c.blocks[turn], tracked)
	return tracked, true
}

// AddBlock reports a block that has entered the DAG. Only such a block counts against a source
// that has not delivered it, because a Byzantine producer can sign a header whose body nobody gets.
func (c *Client) AddBlock(header *protocol.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tracked, _ := c.trackBlockLocked(header)
	if tracked == nil {
		return
	}
	tracked.isAccepted = true
	if !tracked.isDelivered && c.getMode() == ModeBlocks && !c.config.Network.GetSlotTime(header.Slot).Before(c.source.selectedAt) {
		c.scheduleMissCheckLocked(c.getTimeoutLocked(header), &c.source.blockMissScore, func() bool { return tracked.isDelivered })
	}
}
