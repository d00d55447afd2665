package submission

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// batchOverheadBytes bounds the key, reference, attestation marker, count and signature of a batch.
const batchOverheadBytes = 144

// RouterConfig connects a Router to its node.
type RouterConfig struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	// IsSecondary is set on a secondary node, for which the producer Self is a peer.
	IsSecondary bool
	// IdentitySigner signs the node's operations if PaymentSigner is nil or lacks the listed key.
	PaymentSigner, IdentitySigner protocol.Signer
	Peers                         protocol.PeerView
	// MinCapacity is the total cost per second below which the load is never limited. Zero selects the default.
	MinCapacity float64
	// SelectReference, unless nil, returns the block that a new batch cites instead of the last final one.
	SelectReference func(final protocol.Reference) protocol.Reference
	// HasEntry, unless nil, reports whether the final ledger has ended the ID of an operation. The router asks only if the
	// duplicate window is shorter than twice the maximum lifetime.
	HasEntry func(*protocol.Operation) bool
}

// RouterStatistics holds the counters of a Router.
type RouterStatistics struct {
	SignedBatchCount, SentBytes, ResentBytes        uint64
	OmissionCount, OverdueCount, BypassedBatchCount uint64
	// TrackedBatchCount is the number of batches that are neither final nor expired.
	TrackedBatchCount int
	LearnedMargin     time.Duration
}

// trackedBatch is a batch that the router resends until it is executed in a final block or expires.
// Until then it is either in Router.inclusions or has exactly one valid batchHandle.
type trackedBatch struct {
	batch       *protocol.Batch // Nil once the batch is final or expired.
	usage       usage
	maxExpiryMs int64
	isOwn       bool
	trackedAt   time.Time // The time of the Advance before it was added.
	// hasAuthority is as of Router.epoch. A batch without it is only in Router.unauthorized.
	hasAuthority bool
	// round changes whenever the batch is included, which invalidates its handles.
	round      int
	isIncluded bool
	// isCopied is set once the exempt operations of the batch also have a batch of their own.
	isCopied bool
}

// Router sends a node's operations to the producers. Call Advance after every group of events and at
// GetDeadline. The caller bounds the operations that it adds.
type Router struct {
	config  RouterConfig
	history *producerHistory
	// signer is the result of SelectSigner for epoch.
	signer protocol.Signer
	epoch  *protocol.Epoch

	final      protocol.Reference
	newestSlot protocol.Slot
	cutoffMs   int64 // See GetCutoffMs.

	load         loadMeter
	window       admissionWindow
	queueDelay   time.Duration
	links        linkState
	uploadMargin uploadMargin
	backlog      ownBacklog
	allowance    Allowance
	// roomShare is the share of a block that the router expects a producer to have room for.
	roomShare int

	operations []*protocol.Operation // Not signed yet, oldest first.
	unsent     []batchHandle         // Signed batches that were never sent, oldest first.
	shared     sharedBatch
	newUsage   usage // Of operations, shared and unsent.
	// closedSlot is the last slot whose send deadline was used.
	closedSlot protocol.Slot
	// timerDelay is a decaying maximum of how long after sendDeadline Advance ran. Without it, a busy
	// node would miss one send deadline after another.
	sendDeadline time.Time
	timerDelay   time.Duration
	signingDelay time.Duration

	tracked      map[protocol.Hash]*trackedBatch
	trackedUsage usage
	reservations map[target]usage
	dispatches   []*dispatch // Those that await a block, oldest first.
	resends      []*dispatch // Those that failed and leave at once.
	// exemptResends hold only exempt batches, and leave before resends. The new work is searched for those at separationDueAt.
	exemptResends   []*dispatch
	separationDueAt time.Time
	deferred        deferredQueue
	inclusions      []inclusion // Oldest first.
	unauthorized    []*trackedBatch
	// overQuota are the batches that found their member's entry bucket empty, oldest first. None is resent before overQuotaDueMs.
	overQuota      []overQuotaBatch
	overQuotaDueMs int64
	// oldInclusions are on an old, unmerged branch, oldest first. The next ones are resent at oldBranchDueAt.
	oldInclusions  []inclusion
	oldBranchDueAt time.Time
	// oldBranchLag is the age of the last checkpoint while they are resent. Blocks may then be that much later.
	oldBranchLag time.Duration

	advancedAt time.Time

	envelopes  []protocol.Envelope
	deadline   time.Time
	statistics RouterStatistics
}

// NewRouter returns a router whose latest final checkpoint is final.
func NewRouter(config RouterConfig, now time.Time, final protocol.Checkpoint) *Router {
	r := &Router{
		config: config, history: newProducerHistory(config.Network, now),
		final: protocol.Reference{Slot: final.Slot, Block: final.Block}, roomShare: maxRoomShare, advancedAt: now,
		tracked: map[protocol.Hash]*trackedBatch{}, reservations: map[target]usage{},
		load: loadMeter{memberLoads: make([]float64, config.Self+1)},
	}
	r.adoptEpoch()
	return r
}

// Conditions is what consensus knows for the router. It is comparable.
type Conditions struct {
	Schedule protocol.Schedule
	// QueueDelay is how long messages and commits wait for this node.
	QueueDelay time.Duration
	// SigningDelay is how long a new batch waits for an external signer before it leaves.
	SigningDelay time.Duration
	// HasLinkDelay is set while blocks wait for links.
	HasLinkDelay bool
}

// SetConditions replaces the conditions.
func (r *Router) SetConditions(conditions Conditions) {
	r.history.schedule, r.queueDelay, r.links.hasDelay = conditions.Schedule, conditions.QueueDelay, conditions.HasLinkDelay
	r.signingDelay = conditions.SigningDelay
}

// AddOperation queues an operation of the node's member. It must be encodable and have its expiry.
// The router retains it until it is signed.
func (r *Router) AddOperation(operation *protocol.Operation) {
	r.operations = append(r.operations, operation)
	r.addNewUsage(measureOperation(operation))
}

func (r *Router) addNewUsage(added usage) {
	r.newUsage = r.newUsage.addLimits(added)
	r.window.addedCost += added.getCost()
}

// AddBatch queues a client-signed batch, unless the router already has it. The router attests a batch of the node's member,
// so the caller must have checked every ID of that.
func (r *Router) AddBatch(batch *protocol.Batch) { r.queueBatch(r.attestBatch(batch), false) }

func (r *Router) queueBatch(batch *protocol.Batch, isOwn bool) {
	if r.tracked[batch.Digest] == nil {
		handle := r.trackBatch(batch, isOwn)
		r.unsent = append(r.unsent, handle)
		r.addNewUsage(handle.usage)
	}
}

func (r *Router) trackBatch(batch *protocol.Batch, isOwn bool) batchHandle {
	tracked := &trackedBatch{batch: batch, usage: measureBatch(batch), isOwn: isOwn, trackedAt: r.advancedAt, hasAuthority: HasAuthority(r.epoch.Configuration, batch)}
	if !tracked.hasAuthority {
		r.unauthorized = append(r.unauthorized, tracked)
	}
	for index := range batch.Operations {
		tracked.maxExpiryMs = max(tracked.maxExpiryMs, batch.Operations[index].ExpiresAtMs)
	}
	r.tracked[batch.Digest], r.trackedUsage = tracked, r.trackedUsage.addLimits(tracked.usage)
	return batchHandle{tracked, tracked.round}
}

func (r *Router) releaseBatch(tracked *trackedBatch) {
	delete(r.tracked, tracked.batch.Digest)
	tracked.batch, r.trackedUsage = nil, r.trackedUsage.subtractLimits(tracked.usage)
}

// HandleCommit reports chain blocks that became final, in order.
func (r *Router) HandleCommit(now time.Time, diffs []*ledger.Diff) {
	r.adoptEpoch()
	for _, diff := range diffs {
		r.applyCutoff(diff.Summary)
		if diff.Checkpoint.Slot > r.final.Slot {
			r.final = protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}
		}
		if len(r.tracked) == 0 {
			continue
		}
		var credited *protocol.Block
		visitBatches(diff, func(block *protocol.Block, batch *protocol.Batch, outcomes []protocol.Outcome) {
			tracked := r.tracked[batch.Digest]
			if tracked == nil {
				return
			}
			r.finishBatch(tracked, outcomes)
			if block != credited {
				credited = block
				r.history.recordFinalInclusion(block.Producer)
			}
		})
	}
	if len(diffs) > 0 {
		r.resendOverQuota(diffs[len(diffs)-1].Summary)
	}
	r.pruneUnauthorized()
	r.collectBypassedBatches(now)
}

// finishBatch releases an executed batch, unless it can still get positions: it lacked authority or entry quota, or
// the node signed it with an outdated reference because its ledger was older than its outbox.
func (r *Router) finishBatch(tracked *trackedBatch, outcomes []protocol.Outcome) {
	hasOutdatedReference := slices.Contains(outcomes, protocol.OutcomeLifetimeExceeded) || slices.Contains(outcomes, protocol.OutcomeUnknownReference)
	if (tracked.isOwn && hasOutdatedReference) || slices.Contains(outcomes, protocol.OutcomeUnauthorized) {
		r.requeueBatch(tracked)
	} else {
		r.holdIfOverQuota(tracked, outcomes)
		r.releaseBatch(tracked)
	}
}

// Advance returns the messages that are due. A recipient may be the node itself.
func (r *Router) Advance(now time.Time) []protocol.Envelope {
	r.deadline, r.envelopes, r.advancedAt = time.Time{}, nil, now
	currentSlot := r.config.Network.GetSlotAt(now)
	r.updateAllowance(now)
	r.history.recordOverdueSlots(now)
	maps.DeleteFunc(r.reservations, func(booked target, _ usage) bool {
		return r.history.schedule.GetRound(booked.slot).LastSlot <= currentSlot
	})
	r.resendUnreachableBatches()
	r.expireAttempts(now)
	r.collectOldBranch(now)
	r.separateExemptWork(now)
	r.exemptResends = r.sendResends(now, r.exemptResends)
	r.resends = r.sendResends(now, r.resends)
	r.sendNewBatches(now)
	r.sendDeferred(now)
	r.finishAdvance(now)
	for _, awaited := range r.dispatches {
		for _, pending := range awaited.attempts {
			r.lowerDeadline(r.getOverdueTime(pending))
		}
	}
	return r.envelopes
}

// GetDeadline returns when Advance is next needed without any event, or zero if never. It is valid
// after Advance.
func (r *Router) GetDeadline() time.Time { return r.deadline }

// GetSendDeadline returns until when the router holds new operations, or zero if it holds none. It
// is valid after Advance.
func (r *Router) GetSendDeadline() time.Time { return r.sendDeadline }

// GetAllowance returns what the node may admit. It is valid after Advance.
func (r *Router) GetAllowance() Allowance { return r.allowance }

func (r *Router) lowerDeadline(deadline time.Time) {
	if r.deadline.IsZero() || deadline.Before(r.deadline) {
		r.deadline = deadline
	}
}

// GetStatistics returns the router's counters.
func (r *Router) GetStatistics() RouterStatistics {
	statistics := r.statistics
	statistics.TrackedBatchCount, statistics.LearnedMargin = len(r.tracked), r.history.learnedMargin
	return statistics
}

// sendNewBatches sends more than one message at once, and less at the send deadline of the
// earliest reachable slot. Waiting until then costs no latency and saves signatures.
func (r *Router) sendNewBatches(now time.Time) {
	if !r.sendDeadline.IsZero() && !now.Before(r.sendDeadline) {
		r.timerDelay = min(max(r.timerDelay*7/8, now.Sub(r.sendDeadline)), maxTimerDelay)
	}
	r.sendDeadline = time.Time{}
	limits := r.getMessageLimits()
	// The end of a large file leaves with the rest of it, or later transfers would share its distant slot.
	isLarge := !r.newUsage.isWithin(limits)
	if !isLarge {
		limits = r.getRoom()
	}
	for len(r.operations)+len(r.shared.operations)+len(r.unsent) > 0 {
		found, isFound := r.findRoute(now, r.newUsage.clampLimits(limits), limits, r.closedSlot+1, nil, false, false)
		if !isFound {
			r.lowerDeadline(now.Add(r.config.Network.GetSlotDuration()))
			return
		}
		if !isLarge {
			if now.Before(found.sendDeadline) {
				r.sendDeadline = found.sendDeadline
				r.lowerDeadline(found.sendDeadline)
				return
			}
			r.closedSlot = r.history.schedule.GetRound(found.slot).LastSlot
		}
		if taken := r.takeDispatch(limits); r.needsBatchRoom(taken) {
			r.resends = r.sendResends(now, append(r.resends, taken))
		} else if len(taken.handles) > 0 {
			r.sendAttempt(taken, found.target)
			r.dispatches = append(r.dispatches, taken)
		}
	}
}

// takeDispatch removes up to limits from the new work, and at least one item. Signed batches take
// at most half while single operations wait, so that neither starves.
func (r *Router) takeDispatch(limits usage) *dispatch {
	r.queueSharedBatch()
	taken := &dispatch{}
	takeSignedBatches := func(limits usage) {
		for len(r.unsent) > 0 && taken.hasRoom(r.unsent[0].usage, limits) {
			handle := r.unsent[0]
			r.unsent[0], r.unsent, r.newUsage = batchHandle{}, r.unsent[1:], r.newUsage.subtractLimits(handle.usage)
			r.releaseIfExpired(handle.trackedBatch)
			if handle.isSendable() {
				taken.addHandle(handle)
			}
		}
	}
	takeSignedBatches(limits.scaleLimits(1, 2))
	batchLimits := getBlockLimits(r.config.Network).scaleLimits(1, minBlockBatchCount)
	for len(r.operations) > 0 && taken.hasRoom(measureOperation(r.operations[0]).addLimits(usage{batchOverheadBytes, 0, 1}), limits) {
		batch := r.signBatch(r.takeOperations(limits.subtractLimits(taken.usage).clampLimits(batchLimits)), nil)
		if batch == nil || r.tracked[batch.Digest] != nil {
			continue
		}
		handle := r.trackBatch(batch, true)
		if handle.isSendable() {
			taken.addHandle(handle)
		}
	}
	takeSignedBatches(limits)
	return taken
}

// takeOperations removes the oldest operations that fit limits and one batch, and at least one.
func (r *Router) takeOperations(limits usage) []protocol.Operation {
	operations := make([]protocol.Operation, countBatchCapacity(r.iterateBatchable, limits))
	for index := range operations {
		operations[index], r.newUsage = *r.operations[index], r.newUsage.subtractLimits(measureOperation(r.operations[index]))
	}
	clear(r.operations[:len(operations)])
	r.operations = r.operations[len(operations):]
	return operations
}

// couldGetSecondEntry reports whether a batch that cites r.final could execute operation after the duplicate window has dropped its
// entry. The node found no entry when it admitted operation, which was at most the maximum lifetime before its expiry.
func (r *Router) couldGetSecondEntry(operation *protocol.Operation) bool {
	timing := &r.config.Network.Timing
	minWindowEndMs := operation.ExpiresAtMs - timing.MaxLifetimeMs + timing.DuplicateWindowMs
	return minWindowEndMs < ledger.GetLateDeadlineMs(r.config.Network, r.final) && r.config.HasEntry != nil && r.config.HasEntry(operation)
}

// signBatch omits the operations that have expired or couldGetSecondEntry and, in protocol version 4, expiry markers. It returns nil if none remains.
func (r *Router) signBatch(operations []protocol.Operation, extensions protocol.Extensions) *protocol.Batch {
	finalTimeMs := r.config.Network.GetSlotTimeMs(r.final.Slot)
	operations = slices.DeleteFunc(operations, func(operation protocol.Operation) bool {
		return operation.ExpiresAtMs < finalTimeMs || (operation.Kind == protocol.KindExpiryMarker && r.epoch.IsVersion4()) || r.couldGetSecondEntry(&operation)
	})
	if len(operations) == 0 {
		return nil
	}
	reference := r.final
	if r.config.SelectReference != nil {
		reference = r.config.SelectReference(r.final)
	}
	batch, err := protocol.SignNodeBatch(r.epoch.Configuration, r.config.Network.GenesisHash, r.signer, reference, extensions, operations)
	if err != nil {
		panic(fmt.Errorf("the router received operations that cannot be encoded as one batch: %w", err))
	}
	r.statistics.SignedBatchCount++
	return batch
}
