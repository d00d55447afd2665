package replica

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// PauseThreshold is the time without a step of Consensus after which its state is not trusted, as
	// after a pause of the process or of its disk.
	PauseThreshold = 5 * time.Second
	// maxStepInterval keeps an idle Consensus from looking paused.
	maxStepInterval = PauseThreshold / 2
	// The users of a queue delay multiply it, because a block passes several queues of a node. The link delay is already a sum.
	linkDelayDivisor = 4
)

// Consensus is the machine around consensus.Core. It alone adds epochs to the network against which
// peers' messages are verified, so a message is deferred until the core can process it. The driver
// serializes its calls.
type Consensus struct {
	replica *Replica
	config  consensus.Config
	core    *consensus.Core
	machine consensus.Machine // The core, unless a hook wraps it.
	epoch   *protocol.Epoch

	hasGainedRole bool
	committedSlot protocol.Slot
	advancedAt    time.Time
	// resumedAt is the start, or the end of the latest pause. Only a later checkpoint is sure to be current.
	resumedAt time.Time
	startedAt time.Time
	// hasCaughtUp stays set when the peers' clocks are no longer measured.
	hasCaughtUp bool

	lagNotifier        lagNotifier
	blockGrowthPercent int

	queueMeter   queueMeter
	quotaNotices []submission.QuotaNotice // Since the last Advance.
}

func newConsensus(replica *Replica, config Config, stored consensus.StoredState) (*Consensus, error) {
	now := config.Driver.GetTime()
	core, err := consensus.NewCore(config.Core, now, stored)
	if err != nil {
		return nil, err
	}
	c := &Consensus{
		replica: replica, config: config.Core, core: core, machine: core, epoch: config.Core.Network.GetCurrentEpoch(),
		committedSlot: stored.Head.Checkpoint.Slot, advancedAt: now, resumedAt: now, startedAt: now, hasCaughtUp: stored.IsCurrent,
		lagNotifier: lagNotifier{self: config.Core.Self, connected: replica.currentPeers.connected, notifiedAt: map[protocol.MemberIndex]time.Time{}},
	}
	if stored.IsCurrent {
		c.resumedAt = config.Core.Network.StartTime
	}
	if config.Hooks.WrapMachine != nil {
		c.machine = config.Hooks.WrapMachine(core, config.Core)
	}
	return c, nil
}

// ApplyEvent processes an event that the replica gave to the driver. Advance must follow.
func (c *Consensus) ApplyEvent(now time.Time, event consensus.Event) {
	switch event := event.(type) {
	case consensus.CommitEvent:
		if c.replica.peers.isRoleGained(event.Commit) {
			c.hasGainedRole = true
			return
		}
		c.committedSlot = event.Certificate.Checkpoint.Slot
		c.queueMeter.finishCommit(now)
	case consensus.MessageEvent:
		if !event.ReceivedAt.IsZero() {
			c.queueMeter.recordWait(event.ReceivedAt, now)
		}
		if message, isQuota := event.Message.GetMessage().(*submission.QuotaMessage); isQuota {
			c.quotaNotices = append(c.quotaNotices, submission.QuotaNotice{Producer: event.From, QuotaMessage: *message})
		}
	}
	c.machine.ApplyEvent(now, event)
}

// RecordFrameWait adds to the queue delay that a frame has just waited for CPU time before Replica.HandleFrame.
func (c *Consensus) RecordFrameWait(now time.Time, wait time.Duration) {
	c.queueMeter.recordWait(now.Add(-wait), now)
}

// Progress is what one step of Consensus tells the outbox.
type Progress struct {
	// AcceptedBlocks are the recent blocks that entered the DAG.
	AcceptedBlocks []*protocol.Block
	// TentativeChain, if HasTentativeChain, is the executed chain above the last commit.
	TentativeChain    []*ledger.Diff
	HasTentativeChain bool
	Conditions        submission.Conditions
	QuotaNotices      []submission.QuotaNotice
}

// Advance runs what is due, and starts the resulting writes and sends. After an error the node must stop.
func (c *Consensus) Advance(now time.Time) (Progress, error) {
	if c.hasGainedRole {
		return Progress{}, ErrRoleGained
	}
	c.resumedAt = c.getResumeTime(now)
	c.advancedAt = now
	output, err := c.machine.Advance(now)
	if err == nil {
		err = c.replica.peers.blockVerifier.checkCommits(output.Commits)
	}
	if err != nil {
		return Progress{}, err
	}
	c.queueMeter.startCommits(now, len(output.Commits))
	r := c.replica
	if output.NeedsSync() {
		r.applyEffects(r.sequencer.addOutput(output))
	}
	r.applyEffects(effects{envelopes: output.Messages})
	r.peers.repairer.SetSuspended(c.core.GetSchedule().IsOverdue)
	if len(output.MissingTurns) > 0 {
		r.peers.repairer.RequestBlocks(output.MissingTurns)
	}
	for _, block := range output.AcceptedBlocks {
		if block.IsWhole() || r.peers.isSubscriber() { // A holder's filtered block is final, and gives no shard.
			r.peers.repairer.AddBlock(block)
		}
	}
	r.peers.updateSubscriptions(&output, c.core.IsLagging())
	c.core.SetTransitTime(r.peers.subscriptionClient.GetTransitTime())
	if notice := c.lagNotifier.takeDueNotice(now, c.config.Network.GetPeerEpoch(), c.core.IsLagging()); len(notice.Recipients) > 0 {
		r.send(notice)
	}
	if len(output.Certificates) > 0 {
		r.peers.voteFilter.AddCertificates(output.Certificates...)
	}
	if epoch := c.config.Network.GetCurrentEpoch(); epoch != c.epoch {
		c.epoch = epoch
		r.peers.scheduleReplay()
	}
	if output.HasTentativeChain {
		c.blockGrowthPercent = c.core.PredictBlockGrowthPercent()
		r.peers.broadcaster.SetBlockGrowth(c.blockGrowthPercent)
	}
	linkDelay := c.core.GetLinkDelay(now)
	r.peers.broadcaster.SetQueueDelay(linkDelay)
	r.peers.broadcaster.SetAbsentSigners(c.core.GetAbsentSigners())
	conditions := submission.Conditions{Schedule: *c.core.GetSchedule(), QueueDelay: max(c.queueMeter.getDelay(now), linkDelay/linkDelayDivisor)}
	conditions.HasLinkDelay = linkDelay > 0
	conditions.Schedule.BlockGrowthPercent = c.blockGrowthPercent
	c.core.SetQueueDelay(conditions.QueueDelay)
	c.core.SetCPUQueueDelay(c.queueMeter.getDelay(now))
	r.queueDelay.Store(int64(conditions.QueueDelay))
	progress := Progress{output.AcceptedBlocks, output.TentativeChain, output.HasTentativeChain, conditions, c.quotaNotices}
	c.quotaNotices = nil
	return progress, nil
}

// GetDeadline returns when Advance is next needed without any event.
func (c *Consensus) GetDeadline() time.Time {
	return c.advancedAt.Add(min(c.machine.GetDeadline().Sub(c.advancedAt), maxStepInterval))
}

// GetCore returns the core for reading.
func (c *Consensus) GetCore() *consensus.Core { return c.core }

// GetStatus returns the core's status. It is ready only after a checkpoint that is later than the
// start and the latest pause by the peers' clocks: by a local clock that is behind, an old checkpoint would look recent.
func (c *Consensus) GetStatus(now time.Time) consensus.Status {
	return c.restrictStatus(now, c.core.GetStatus(now))
}

func (c *Consensus) restrictStatus(now time.Time, status consensus.Status) consensus.Status {
	clockOffset, isMeasured := c.getClockOffset()
	isCommittedAfter := func(instant time.Time) bool {
		return c.committedSlot > c.config.Network.GetSlotAt(instant.Add(max(0, clockOffset)))
	}
	c.hasCaughtUp = c.hasCaughtUp || (status.HasCaughtUp && isMeasured && isCommittedAfter(c.startedAt))
	status.HasCaughtUp, status.RefusesSubmissions = c.hasCaughtUp, status.RefusesSubmissions || !c.hasCaughtUp
	switch {
	case status.State != consensus.StateReady:
	case !c.hasCaughtUp && !isMeasured:
		status.State, status.Reason = consensus.StateSyncing, "waiting for the time of a signer or producer, without which the age of a checkpoint is unknown"
	case !c.hasCaughtUp || !isCommittedAfter(c.getResumeTime(now)):
		status.State, status.Reason = consensus.StateSyncing, "waiting for the first checkpoint since the process started or was paused"
	}
	return status
}

// getClockOffset is consensus.Config.GetClockOffset. The clock of a ledger's only signer needs no comparison.
func (c *Consensus) getClockOffset() (_ time.Duration, isMeasured bool) {
	if signers := c.epoch.Signers; c.config.GetClockOffset == nil || (len(signers) == 1 && signers[0] == c.config.Self) {
		return 0, true
	}
	return c.config.GetClockOffset()
}

func (c *Consensus) getResumeTime(now time.Time) time.Time {
	if now.Sub(c.advancedAt) > PauseThreshold {
		return now
	}
	return c.resumedAt
}
