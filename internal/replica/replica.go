// Package replica is everything between a node's sockets and disks and its consensus core. The node and
// the simulator both drive it, so it has no goroutine, clock, socket or file of its own.
//
// It has three parts. The peer handler verifies frames and runs broadcast. Consensus runs the core. The
// sequencer decides what must be durable before what. Replica connects them to each other and to a
// Driver, which contains no ordering rule.
package replica

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
)

// Driver provides time, queues, the network and the disk. Its methods are called concurrently, must
// not call back into the replica, and do not block unless stated.
type Driver interface {
	// GetTime never steps during the replica's lifetime.
	GetTime() time.Time
	// StartTimer is time.AfterFunc for as long as the replica runs.
	StartTimer(delay time.Duration, run func()) broadcast.Timer
	// TransmitEnvelope sends a message to peers other than this node.
	TransmitEnvelope(protocol.Envelope)
	// EnqueuePeerEvent queues an event for Consensus.ApplyEvent. It may block, which slows the peer.
	EnqueuePeerEvent(consensus.Event)
	// EnqueueLocalEvent queues a result of the node's own work for Consensus.ApplyEvent, in order.
	EnqueueLocalEvent(consensus.Event)
	// EnqueueRequest queues a request for a catchup.Server, or drops it.
	EnqueueRequest(from protocol.MemberIndex, request protocol.Message)
	// EnqueuePublication queues a block for Replica.PublishBlock, or drops it.
	EnqueuePublication(*protocol.Block)
	// StartWrite makes write durable, and then calls Replica.CompleteWrite. Writes to different stores are independent.
	StartWrite(write Write)
	// HasRecentBlock reports whether the block store has a block. False only costs a verification.
	HasRecentBlock(protocol.Hash) bool
	// CountDrop counts a peer's message that was not processed.
	CountDrop(reason string)
}

// Hooks let the lab interpose on a replica. Either may be nil.
type Hooks struct {
	// WrapMachine replaces the protocol logic that Consensus drives.
	WrapMachine func(*consensus.Core, consensus.Config) consensus.Machine
	// WrapSend replaces the function through which every message leaves. It is called concurrently.
	WrapSend func(send func(protocol.Envelope)) func(protocol.Envelope)
}

// Config holds the dependencies of a Replica.
type Config struct {
	// Core configures the core. The replica clones its Network, which must have the stored epochs.
	Core   consensus.Config
	Driver Driver
	Hooks  Hooks
	// Previous is the replica that has stopped with ErrRoleGained in this process, or nil.
	Previous *Replica
	// SampleSecret is random. It selects the batches of other members that a subscriber verifies.
	SampleSecret [16]byte
	// RunReconstruction is that of broadcast.Config, and RunCoding of repair.Config.
	RunReconstruction func(run func())
	// FindRestoredEnvelope, unless nil, is that of outbox.Machine.
	FindRestoredEnvelope func(*protocol.Operation) []byte
	// Coder, RepairCoder, Registerer and Logger may be nil.
	Coder       broadcast.Coder
	RepairCoder repair.Coder
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
}

// Replica is one run of one member's protocol logic. Its own methods are safe for concurrent use.
type Replica struct {
	Consensus *Consensus

	driver    Driver
	peers     *peerHandler
	sequencer sequencer
	send      func(protocol.Envelope)

	currentPeers *currentPeers
	queueDelay   atomic.Int64 // As of the last step of Consensus.
}

// New resumes a replica from its stored state.
func New(config Config, stored consensus.StoredState) (*Replica, error) {
	config.Core.Blocks = selectBlockStore(config.Core, stored)
	config.Core.Network = config.Core.Network.Clone()
	r := &Replica{driver: config.Driver}
	r.currentPeers = &currentPeers{connected: config.Core.Peers, getTime: config.Driver.GetTime}
	config.Core.Peers = r.currentPeers
	r.send = r.routeEnvelope
	if config.Hooks.WrapSend != nil {
		r.send = config.Hooks.WrapSend(r.send)
	}
	r.peers = newPeerHandler(config, r.send)
	stored.IsCurrent = config.Previous != nil && config.Previous.Consensus.GetStatus(config.Driver.GetTime()).State == consensus.StateReady
	var err error
	if r.Consensus, err = newConsensus(r, config, stored); err == nil && config.Previous != nil {
		r.peers.adoptDeferredFrames(config.Previous.peers)
	}
	return r, err
}

// HandleFrame processes and retains one frame of a peer. An error proves that the peer is faulty.
func (r *Replica) HandleFrame(from protocol.MemberIndex, frame Frame) error {
	if frame.GetType() == TypeLagNotice {
		return r.currentPeers.handleNotice(from, frame)
	}
	return r.peers.handleFrame(r.driver.GetTime(), from, frame)
}

// SendEnvelope sends a message. A copy for this node comes back as a local event.
func (r *Replica) SendEnvelope(envelope protocol.Envelope) { r.send(envelope) }

// PublishBlock encodes and sends a block from Driver.EnqueuePublication. After an error the node must stop.
func (r *Replica) PublishBlock(block *protocol.Block) error {
	defer r.peers.subscriptionServer.AddAcceptedBlock(block)
	return r.peers.broadcaster.PublishBlock(block)
}

// CompleteWrite reports that the incomplete write to store is durable.
func (r *Replica) CompleteWrite(store Store) { r.applyEffects(r.sequencer.completeWrite(store)) }

// RequestBlockSync syncs the block log although nothing waits for it, to free the store's buffer.
func (r *Replica) RequestBlockSync() { r.applyEffects(r.sequencer.requestBlockSync()) }

// GetServingConditions returns the current conditions for the node's catchup.Server.
func (r *Replica) GetServingConditions() catchup.ServingConditions {
	hasRole := r.peers.network.GetCurrentEpoch().HasRole(r.peers.self)
	return catchup.ServingConditions{QueueDelay: time.Duration(r.queueDelay.Load()), HasRole: hasRole, Uplink: r.currentPeers.GetUplink()}
}

// GetBacklog returns what waits for the disk.
func (r *Replica) GetBacklog() Backlog { return r.sequencer.getBacklog() }

// IsWriting reports whether a Write is incomplete.
func (r *Replica) IsWriting() bool { return r.sequencer.isWriting() }

func (r *Replica) applyEffects(released effects) {
	for _, envelope := range released.envelopes {
		r.send(envelope)
	}
	for _, write := range released.writes {
		r.driver.StartWrite(write)
	}
	for _, block := range released.publications {
		r.driver.EnqueuePublication(block)
	}
	for _, event := range released.events {
		r.driver.EnqueueLocalEvent(event)
	}
}

func (r *Replica) routeEnvelope(envelope protocol.Envelope) {
	self := r.peers.self
	if index := slices.Index(envelope.Recipients, self); index >= 0 {
		r.driver.EnqueueLocalEvent(consensus.MessageEvent{From: self, Message: protocol.AssumeVerified(envelope.Message)})
		envelope.Recipients = slices.Delete(slices.Clone(envelope.Recipients), index, index+1)
	}
	if len(envelope.Recipients) > 0 {
		envelope.Message = r.peers.filterRequest(envelope.Message)
		r.peers.allowances.expectResponses(envelope)
		r.driver.TransmitEnvelope(envelope)
	}
}
