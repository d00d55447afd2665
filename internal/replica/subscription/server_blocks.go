package subscription

import (
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxQueuedBlockCount bounds the blocks that wait to be filtered. Subscribers fetch those that are dropped.
	maxQueuedBlockCount = 256

	dropQueueFull = "subscription_queue_full"
)

// forwardingState puts the blocks of a Server in the order of the DAG without waiting for consensus. On a saturated
// holder, a block would otherwise wait in two nodes' queues in a row. It has only blocks within maxBlockAge.
type forwardingState struct {
	forwardedSlots map[protocol.Hash]protocol.Slot
	// isTurnReceived limits AddReceivedBlock to one block per turn.
	isTurnReceived map[protocol.Turn]bool
	// waiting has the received blocks with a parent that has not been forwarded.
	waiting []*protocol.Block
	queue   []*protocol.Block // The first one is being forwarded.
}

// AddReceivedBlock forwards a verified block from the broadcast, which has limited its size, once its parents are forwarded.
func (s *Server) AddReceivedBlock(block *protocol.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if turn := block.GetTurn(); s.admitBlockLocked(block) && !s.blocks.isTurnReceived[turn] {
		s.blocks.isTurnReceived[turn], s.blocks.waiting = true, append(s.blocks.waiting, block)
		s.enqueueReadyBlocksLocked()
	}
}

// AddAcceptedBlock forwards a block that has entered the DAG, unless that has happened. No block is encoded on the caller's goroutine.
func (s *Server) AddAcceptedBlock(block *protocol.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.admitBlockLocked(block) {
		s.enqueueBlockLocked(block)
		s.enqueueReadyBlocksLocked()
	}
}

// admitBlockLocked forgets the old blocks, and reports whether block is still to be forwarded.
func (s *Server) admitBlockLocked(block *protocol.Block) bool {
	isOld := func(slot protocol.Slot) bool { return !s.config.isRecent(slot) }
	maps.DeleteFunc(s.blocks.forwardedSlots, func(_ protocol.Hash, slot protocol.Slot) bool { return isOld(slot) })
	maps.DeleteFunc(s.blocks.isTurnReceived, func(turn protocol.Turn, _ bool) bool { return isOld(turn.Slot) })
	s.blocks.waiting = slices.DeleteFunc(s.blocks.waiting, func(waiting *protocol.Block) bool { return isOld(waiting.Slot) })
	return len(s.subscriptions) > 0 && !isOld(block.Slot) && !s.blocks.isForwarded(block.Hash) && block.IsWhole()
}

func (f *forwardingState) isForwarded(hash protocol.Hash) bool {
	_, isForwarded := f.forwardedSlots[hash]
	return isForwarded
}

func (f *forwardingState) isReady(block *protocol.Block) bool {
	return !slices.ContainsFunc(block.Parents, func(parent protocol.Hash) bool { return !f.isForwarded(parent) })
}

func (s *Server) enqueueReadyBlocksLocked() {
	for index := slices.IndexFunc(s.blocks.waiting, s.blocks.isReady); index >= 0; index = slices.IndexFunc(s.blocks.waiting, s.blocks.isReady) {
		s.enqueueBlockLocked(s.blocks.waiting[index])
	}
}

func (s *Server) enqueueBlockLocked(block *protocol.Block) {
	state := &s.blocks
	state.forwardedSlots[block.Hash] = block.Slot
	state.waiting = slices.DeleteFunc(state.waiting, func(waiting *protocol.Block) bool { return waiting.Hash == block.Hash })
	if len(state.queue) == maxQueuedBlockCount {
		s.config.CountDrop(dropQueueFull)
	} else if state.queue = append(state.queue, block); len(state.queue) == 1 {
		s.config.RunAfter(0, s.forwardQueuedBlocks)
	}
}

func (s *Server) forwardQueuedBlocks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for state := &s.blocks; len(state.queue) > 0; state.queue = slices.Delete(state.queue, 0, 1) {
		block, blockRecipients, noticeRecipients := state.queue[0], s.listSubscribersLocked(ModeBlocks), s.listSubscribersLocked(ModeNotices)
		s.mutex.Unlock()
		s.forwardBlock(block, blockRecipients, noticeRecipients)
		s.mutex.Lock()
	}
}

func (s *Server) forwardBlock(block *protocol.Block, blockRecipients, noticeRecipients []protocol.MemberIndex) {
	if len(blockRecipients) > 0 {
		epoch, filter := s.config.Network.GetPeerEpoch(), protocol.NewBlockFilter(block)
		for _, node := range blockRecipients {
			filtered := protocol.FilteredBlock{Header: block.Header, Body: filter.AppendBody(nil, epoch.GetOwner(node))}
			s.config.Send(protocol.NewEnvelope(node, &BlockMessage{filtered}))
		}
	}
	if len(noticeRecipients) > 0 {
		s.config.Send(protocol.Envelope{Recipients: noticeRecipients, Message: &BlockNotice{block.Header}})
	}
}
