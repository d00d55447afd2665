package submission

import (
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The byte quota of protocol version 2. Each producer applies it alone. See journal/decisions/submission/byte-quota.md.
const (
	quotaBurstBytes = 64 << 20
	// quotaBytesPerOperation converts a member's quota rate to its refill, which the producers share.
	quotaBytesPerOperation = 1 << 10
	// Below quotaReserveBytes a producer notifies the sender. The reserve carries what that has
	// already accepted.
	quotaReserveBytes = 8 << 20
	// rejectionCostFactor multiplies the cost of an operation that the ledger rejects.
	rejectionCostFactor = 8
	// decisionRefundBytes is the most that a sender regains for an applied decision, which its debtor caused.
	decisionRefundBytes = 512
	maxQuotaDelay       = time.Hour
	// refusalDelay is how long a router sends nothing to a producer that has refused it.
	refusalDelay = 5 * time.Second
	// quotaNoticeLifetime bounds the time for which a router extrapolates a quota from one notice.
	quotaNoticeLifetime = 3 * time.Minute
)

// QuotaMessage is a producer's response to a BatchMessage whose sender has little quota left.
type QuotaMessage struct {
	Slot protocol.Slot
	// IsRefused is set if the producer dropped batches of the message.
	IsRefused bool
	// Delay is the time until the sender's quota exceeds the reserve again.
	Delay time.Duration
}

// QuotaNotice is a received QuotaMessage.
type QuotaNotice struct {
	Producer protocol.MemberIndex
	QuotaMessage
}

// GetType implements protocol.Message.
func (*QuotaMessage) GetType() protocol.MessageType { return QuotaMessageType }

// AppendTo implements protocol.Message.
func (m *QuotaMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendBool(codec.AppendUint(buffer, m.Slot), m.IsRefused), uint64(m.Delay.Milliseconds()))
}

// CollectSignatures implements protocol.Signed. The connection authenticates the producer.
func (*QuotaMessage) CollectSignatures(*protocol.SignatureChecks) error { return nil }

func readQuotaMessage(reader *codec.Reader) protocol.Message {
	return &QuotaMessage{
		Slot: protocol.ReadSlot(reader), IsRefused: reader.ReadBool("refusal flag"),
		Delay: time.Duration(reader.ReadBounded("delay", uint64(maxQuotaDelay.Milliseconds()))) * time.Millisecond,
	}
}

// byteQuotas holds a producer's token bucket for each sending member, across its nodes.
type byteQuotas struct {
	network *protocol.Network
	buckets map[protocol.MemberIndex]*quotaBucket
	// senders holds the batches of the own blocks that are not final. The limit on unfinalized work bounds it.
	senders map[includedBatch]protocol.MemberIndex
	// buffered holds, by digest, those of them that wait in the ledger's sequence buffer, whose size bounds it.
	buffered map[protocol.Hash]bufferedInclusion
	peaks    peakBuckets
}

type quotaBucket struct {
	usedBytes   float64
	exemptBytes [classNotExempt]float64
	actionBytes float64
	updatedAt   time.Time
}

type includedBatch struct {
	slot   protocol.Slot
	digest protocol.Hash
}

type bufferedInclusion struct {
	sender, member protocol.MemberIndex
	sequence       protocol.Sequence
}

// getQuotaBytesPerSecond returns the rate at which one producer refills the bucket of member.
func getQuotaBytesPerSecond(epoch *protocol.Epoch, member protocol.MemberIndex) float64 {
	weight := protocol.DefaultQuotaWeight
	if int(member) < len(epoch.Members) { // The transport may already know the next epoch.
		weight = epoch.Members[member].GetQuotaWeight()
	}
	return float64(epoch.GetQuotaRate(weight)) * quotaBytesPerOperation / float64(len(epoch.Producers))
}

// refillBucket returns the current bucket of the member that runs node, and its rate.
func (q *byteQuotas) refillBucket(now time.Time, node protocol.MemberIndex) (_ *quotaBucket, bytesPerSecond float64) {
	epoch := q.network.GetCurrentEpoch()
	member := epoch.GetOwner(node)
	bytesPerSecond = getQuotaBytesPerSecond(epoch, member)
	if q.buckets[member] == nil {
		q.buckets[member] = &quotaBucket{updatedAt: now}
	}
	bucket := q.buckets[member]
	if elapsed := now.Sub(bucket.updatedAt); elapsed > 0 {
		bucket.usedBytes, bucket.updatedAt = max(0, bucket.usedBytes-elapsed.Seconds()*bytesPerSecond), now
		bucket.actionBytes = max(0, bucket.actionBytes-elapsed.Seconds()*actionBytesPerSecond/float64(len(epoch.Producers)))
		for class, usedBytes := range bucket.exemptBytes {
			bucket.exemptBytes[class] = max(0, usedBytes-elapsed.Seconds()*bytesPerSecond/exemptRateDivisor)
		}
	}
	return bucket, bytesPerSecond
}

func (q *byteQuotas) chargeBytes(now time.Time, node protocol.MemberIndex, sizeBytes int) {
	bucket, _ := q.refillBucket(now, node)
	bucket.usedBytes = max(0, bucket.usedBytes+float64(sizeBytes))
}

// chargeInclusion charges sender for batch in the own block of slot.
func (q *byteQuotas) chargeInclusion(slot protocol.Slot, sender protocol.MemberIndex, batch *protocol.Batch) {
	q.chargeBytes(q.network.GetSlotTime(slot), sender, batch.GetSizeBytes())
	q.senders[includedBatch{slot, batch.Digest}] = sender
}

// limitMessage returns the batches of message that the peak rates admit and that sender's quota covers besides its
// queuedBytes, the exempt ones, and the notice that is due.
func (q *byteQuotas) limitMessage(now time.Time, sender protocol.MemberIndex, queuedBytes int, message *BatchMessage) ([]*protocol.Batch, []protocol.Envelope) {
	epoch := q.network.GetCurrentEpoch()
	batches := q.peaks.selectBatches(now, epoch, message.Batches)
	bucket, bytesPerSecond := q.refillBucket(now, sender)
	availableBytes, count := quotaBurstBytes-int(bucket.usedBytes)-queuedBytes, 0
	for ; count < len(batches) && batches[count].GetSizeBytes() <= availableBytes; count++ {
		availableBytes -= batches[count].GetSizeBytes()
	}
	batches = bucket.selectWithinActionQuota(bucket.appendExempt(batches[:count], message.Batches))
	isRefused := len(batches) < len(message.Batches)
	if availableBytes >= quotaReserveBytes && !isRefused {
		return batches, nil
	}
	delaySeconds := min(float64(max(0, quotaReserveBytes-availableBytes))/bytesPerSecond, maxQuotaDelay.Seconds())
	notice := &QuotaMessage{Slot: message.Slot, IsRefused: isRefused, Delay: time.Duration(delaySeconds * float64(time.Second))}
	if q.peaks.exceedsRate(now, epoch, epoch.GetOwner(sender)) {
		notice.Delay = max(notice.Delay, refusalDelay)
	}
	return batches, []protocol.Envelope{protocol.NewEnvelope(sender, notice)}
}

// HandleCommit charges the peak rates for final entries. For those in own blocks, it also charges the sender for
// rejections and refunds its decisions.
func (q *Queue) HandleCommit(now time.Time, diffs []*ledger.Diff) {
	epoch := q.network.GetCurrentEpoch()
	if !epoch.IsProducer(q.self) {
		return
	}
	for _, diff := range diffs {
		ledgerTime := q.network.GetSlotTime(diff.Checkpoint.Slot)
		for batch, outcomes := range diff.IterateBatches() {
			q.quotas.peaks.chargeEntries(ledgerTime, epoch, batch, outcomes)
		}
		visitBatches(diff, func(block *protocol.Block, batch *protocol.Batch, outcomes []protocol.Outcome) {
			if sender, isKnown := q.findInclusionSender(block, batch); isKnown {
				q.quotas.chargeOutcomes(now, sender, batch, outcomes)
			}
		})
		q.chargeResumedBatches(now, diff)
	}
	finalTime := q.network.GetSlotTime(diffs[len(diffs)-1].Checkpoint.Slot)
	maps.DeleteFunc(q.quotas.senders, func(included includedBatch, _ protocol.MemberIndex) bool {
		return finalTime.Sub(q.network.GetSlotTime(included.slot)) > protocol.MaxFinalityLag
	})
}

// findInclusionSender returns the node that sent batch, if block is an own block.
func (q *Queue) findInclusionSender(block *protocol.Block, batch *protocol.Batch) (_ protocol.MemberIndex, isKnown bool) {
	if block.Producer != q.self {
		return 0, false
	}
	sender, isKnown := q.quotas.senders[includedBatch{block.Slot, batch.Digest}]
	return sender, isKnown
}

// chargeResumedBatches keeps the sender of each own inclusion that enters the sequence buffer, and charges it once that executes.
func (q *Queue) chargeResumedBatches(now time.Time, diff *ledger.Diff) {
	for _, batch := range diff.Buffered {
		if sender, isKnown := q.findInclusionSender(batch.Block, batch.Batch); isKnown {
			sequence, _ := batch.GetSequence()
			q.quotas.buffered[batch.Digest] = bufferedInclusion{sender, batch.Member, sequence}
		}
	}
	for _, batch := range diff.Resumed {
		if included, isKnown := q.quotas.buffered[batch.Digest]; isKnown {
			q.quotas.chargeOutcomes(now, included.sender, batch.Batch, batch.Outcomes)
		}
	}
	maps.DeleteFunc(q.quotas.buffered, func(_ protocol.Hash, included bufferedInclusion) bool {
		return !diff.Records.HasBufferedBatch(included.member, included.sequence)
	})
}

// chargeOutcomes charges sender for the rejections of batch, and refunds its applied decisions.
func (q *byteQuotas) chargeOutcomes(now time.Time, sender protocol.MemberIndex, batch *protocol.Batch, outcomes []protocol.Outcome) {
	refundBytes := min(decisionRefundBytes, batch.GetSizeBytes()/len(outcomes)) * countAppliedDecisions(batch, outcomes)
	q.chargeBytes(now, sender, (rejectionCostFactor-1)*countRejectedBytes(batch, outcomes)-refundBytes)
	bucket, _ := q.refillBucket(now, sender)
	bucket.exemptBytes[classDecision] = max(0, bucket.exemptBytes[classDecision]-float64(refundBytes))
}

func countAppliedDecisions(batch *protocol.Batch, outcomes []protocol.Outcome) (count int) {
	for index, outcome := range outcomes {
		if outcome == protocol.OutcomeApplied && batch.Operations[index].Kind.IsDecision() {
			count++
		}
	}
	return count
}

// hasRejectionCost excludes the rejections that an honest member gets for a whole outbox: after an outage, and when it ends a
// thief's operations. rejectionCostFactor would then keep it from paying for minutes.
func hasRejectionCost(outcome protocol.Outcome) bool {
	switch outcome {
	case protocol.OutcomeExpiredEntry, protocol.OutcomeCancelled, protocol.OutcomeFenced, protocol.OutcomeCutOff:
		return false
	default:
		return outcome.IsRejection()
	}
}

// countRejectedBytes divides the encoded size of batch among its operations in proportion to their sizes.
func countRejectedBytes(batch *protocol.Batch, outcomes []protocol.Outcome) int {
	rejectedBytes, totalBytes := 0, 0
	for index, outcome := range outcomes {
		sizeBytes := batch.Operations[index].GetMaxSizeBytes()
		totalBytes += sizeBytes
		if hasRejectionCost(outcome) {
			rejectedBytes += sizeBytes
		}
	}
	return batch.GetSizeBytes() * rejectedBytes / max(1, totalBytes)
}

// visitBatches calls visit for each batch of diff, with the outcomes of its operations.
func visitBatches(diff *ledger.Diff, visit func(*protocol.Block, *protocol.Batch, []protocol.Outcome)) {
	outcomes := diff.Outcomes
	for _, block := range diff.Blocks {
		for _, batch := range block.Batches {
			visit(block, batch, outcomes[:len(batch.Operations)])
			outcomes = outcomes[len(batch.Operations):]
		}
	}
}

// HandleQuotaNotice makes the router prefer other producers. It resends refused batches without more copies.
func (r *Router) HandleQuotaNotice(now time.Time, notice QuotaNotice) {
	if !r.epoch.IsProducer(notice.Producer) {
		return
	}
	state := r.history.getState(notice.Producer)
	state.lowQuotaUntil = now.Add(notice.Delay)
	state.quotaBytes, state.quotaNoticeAt = quotaReserveBytes-notice.Delay.Seconds()*r.getQuotaBytesPerSecond(), now
	r.allowance.OverQuotaUntil = r.getQuotaEndTime()
	if !notice.IsRefused {
		return
	}
	state.refusedUntil = now.Add(refusalDelay)
	if !now.Before(state.avoidedUntil) { // Otherwise a refusal without a Delay would censor at no cost.
		r.history.avoidProducer(now, notice.Producer)
	}
	for _, awaited := range r.dispatches {
		if !awaited.isExempt { // The notice may concern another message, so the block decides.
			awaited.attempts = slices.DeleteFunc(awaited.attempts, func(pending attempt) bool { return pending.target == target{notice.Slot, notice.Producer} })
		}
	}
}

func (r *Router) getQuotaBytesPerSecond() float64 {
	return getQuotaBytesPerSecond(r.epoch, r.epoch.GetOwner(r.config.Self))
}

// expectsRefusal reports whether producer has just refused a message, or its bucket cannot yet cover sizeBytes or one batch
// of the maximum size.
func (r *Router) expectsRefusal(now time.Time, producer protocol.MemberIndex, sizeBytes int) bool {
	state := r.history.getState(producer)
	noticeAge := now.Sub(state.quotaNoticeAt)
	return now.Before(state.refusedUntil) ||
		(noticeAge < quotaNoticeLifetime && state.quotaBytes+noticeAge.Seconds()*r.getQuotaBytesPerSecond() < float64(min(sizeBytes, protocol.MaxBatchSizeBytes)))
}

// getQuotaEndTime returns until when most connected producers, and more than can be lying, have reported that the member's quota is low.
func (r *Router) getQuotaEndTime() time.Time {
	times, connectedCount := make([]time.Time, len(r.epoch.Producers)), 0
	for index, producer := range r.epoch.Producers {
		times[index] = r.history.getState(producer).lowQuotaUntil
		if _, isConnected := r.getOneWayDelay(producer); isConnected {
			connectedCount++
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-1-max(connectedCount/2, r.countFaultyProducers())]
}
