package repair

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// server sends a signer's shard of each recent block to the signers and producers that request it, once to each.
type server struct {
	*Config
	sentShards  prometheus.Counter
	isSuspended atomic.Bool

	mutex      sync.Mutex
	turns      map[protocol.Turn]*servedTurn
	prunedSlot protocol.Slot
	budget     uplinkBudget
}

type servedTurn struct {
	blocks     []servedBlock
	requesters []protocol.MemberIndex
}

type servedBlock struct {
	header    *protocol.Header
	shardSize int
	// getShard reads and encodes the block at its first call.
	getShard func() (*Shard, error)
}

// findTurnLocked returns the state of turn, or nil unless turn is recent and in the schedule of epoch.
func (s *server) findTurnLocked(now time.Time, epoch *protocol.Epoch, turn protocol.Turn) *servedTurn {
	if slot := s.Network.GetSlotAt(now); slot != s.prunedSlot {
		s.prunedSlot = slot
		maps.DeleteFunc(s.turns, func(other protocol.Turn, _ *servedTurn) bool { return !s.isRepairable(now, other.Slot) })
	}
	if s.turns[turn] == nil && s.isRepairable(now, turn.Slot) && slices.Contains(epoch.GetSlotProducers(turn.Slot), turn.Producer) {
		s.turns[turn] = &servedTurn{}
	}
	return s.turns[turn]
}

func (s *server) addBlock(header *protocol.Header) {
	epoch, err := s.Network.GetEpoch(header.Anchor.View.Epoch)
	if err != nil || !epoch.IsSigner(s.Self) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, code := s.GetTime(), GetCode(epoch)
	state := s.findTurnLocked(now, epoch, header.GetTurn())
	if state == nil || len(state.blocks) == maxVariantCount {
		return
	}
	served := servedBlock{header, code.GetShardSize(int(header.BodySizeBytes)), sync.OnceValues(func() (shard *Shard, err error) {
		block, err := s.ReadBlock(header.Hash)
		if err != nil {
			return nil, err
		}
		s.RunCoding(func() { shard, err = s.Coder.EncodeShard(code, block, slices.Index(epoch.Signers, s.Self)) })
		return shard, err
	})}
	state.blocks = append(state.blocks, served)
	s.serveBlockLocked(now, served, state.requesters...)
}

func (s *server) handleRequest(from protocol.MemberIndex, request *Request) {
	epoch := s.Network.GetCurrentEpoch()
	if !epoch.HasRole(from) || !epoch.IsSigner(s.Self) {
		s.CountDrop(dropUnscheduled)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.GetTime()
	for _, turn := range request.Turns {
		state := s.findTurnLocked(now, epoch, turn)
		if state == nil {
			s.CountDrop(dropUnscheduled)
		} else if !slices.Contains(state.requesters, from) {
			state.requesters = append(state.requesters, from)
			for _, block := range state.blocks {
				s.serveBlockLocked(now, block, from)
			}
		}
	}
}

func (s *server) serveBlockLocked(now time.Time, block servedBlock, requesters ...protocol.MemberIndex) {
	if len(requesters) == 0 || s.isSuspended.Load() {
		return
	}
	epoch, uploadTime := s.Network.GetCurrentEpoch(), protocol.GetUplink(s.Peers).GetUploadTime(block.shardSize)
	var recipients []protocol.MemberIndex
	for _, peer := range requesters {
		if s.budget.trySpend(now, peer, max(len(epoch.Signers), len(epoch.Producers)), uploadTime) {
			recipients = append(recipients, peer)
		} else {
			s.CountDrop(dropUplinkLimit)
		}
	}
	if len(recipients) > 0 {
		s.StartTask(func() { s.sendShard(block, recipients) })
	}
}

func (s *server) sendShard(block servedBlock, recipients []protocol.MemberIndex) {
	shard, err := block.getShard()
	if err != nil {
		s.CountDrop(dropCoding)
		return
	}
	s.sentShards.Add(float64(len(recipients)))
	s.Send(protocol.Envelope{Recipients: recipients, Message: shard})
}
