package broadcast

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// handleBlock receives a whole block.
func (b *Broadcaster) handleBlock(from protocol.MemberIndex, message *BlockMessage) error {
	epoch, state, err := b.findProducer(identifyHeader(message.Header))
	if err != nil {
		return err
	}
	state.mutex.Lock()
	record, err := b.admitHeaderLocked(state, epoch, message.Header)
	state.mutex.Unlock()
	if record == nil {
		return err
	}
	block, err := message.decodeBlock()
	if err != nil {
		return err
	}
	isFirst := state.finishReception(record)
	if !isFirst {
		return nil
	}
	b.metrics.wholeBlocks.Inc()
	b.config.Deliver(from, block)
	return nil
}

func (b *Broadcaster) handleAnnounce(from protocol.MemberIndex, message *AnnounceMessage) error {
	epoch, state, err := b.findProducer(identifyHeader(message.Header))
	if err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	record, err := b.admitHeaderLocked(state, epoch, message.Header)
	if record == nil {
		return err
	}
	// Only the first header starts the timer, so that repeated announcements cannot postpone the pull.
	isFirst := record.header == nil
	if record.recordSourceLocked(from, message.Header); isFirst {
		b.restartTimerLocked(state, record)
	}
	return nil
}

// admitHeaderLocked verifies header and returns its record, or nil if the block is not needed.
func (b *Broadcaster) admitHeaderLocked(state *producerState, epoch *protocol.Epoch, header *protocol.Header) (*blockRecord, error) {
	record, isNew, err := b.admitLocked(state, epoch, identifyHeader(header), header)
	if err != nil || record.isFinished {
		return nil, err
	}
	if !isNew && record.commitment != nil { // The commitment may be all that has been verified.
		if err := b.config.Network.Verify(header); err != nil {
			return nil, err
		}
	}
	return record, nil
}
