package submission

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Payments can empty a member's byte quota for minutes. Operations that protect it or decide another member's
// payment then travel in batches of their own, and producers admit those from small separate buckets.

const (
	exemptBurstBytes = 4 << 20
	// exemptRateDivisor is the ratio of the quota's refill to that of each exempt bucket.
	exemptRateDivisor = 8
)

// exemptClass selects an exempt bucket, so that decisions cannot hold back a revocation.
type exemptClass int

const (
	classRevocation exemptClass = iota // Governance actions and revocations of tokens.
	classDecision
	classNotExempt
)

func classifyOperation(operation *protocol.Operation) exemptClass {
	switch {
	case operation.Kind == protocol.KindGovernance || operation.Kind.RevokesToken():
		return classRevocation
	case operation.Kind.IsDecision():
		return classDecision
	}
	return classNotExempt
}

// classifyBatch returns classNotExempt for a batch of several classes.
func classifyBatch(batch *protocol.Batch) exemptClass {
	class := classifyOperation(&batch.Operations[0])
	for index := 1; index < len(batch.Operations) && class != classNotExempt; index++ {
		if classifyOperation(&batch.Operations[index]) != class {
			return classNotExempt
		}
	}
	return class
}

// appendExempt adds to admitted the other batches of offered that an exempt bucket covers, and charges that bucket.
func (b *quotaBucket) appendExempt(admitted, offered []*protocol.Batch) []*protocol.Batch {
	if len(admitted) == len(offered) {
		return admitted
	}
	remaining := admitted // It is a subsequence of offered.
	admitted = slices.Clip(admitted)
	for _, batch := range offered {
		if len(remaining) > 0 && remaining[0] == batch {
			remaining = remaining[1:]
		} else if class := classifyBatch(batch); class != classNotExempt && int(b.exemptBytes[class])+len(batch.Encoded) <= exemptBurstBytes {
			b.exemptBytes[class] += float64(len(batch.Encoded))
			admitted = append(admitted, batch)
		}
	}
	return admitted
}

// separateExemptWork moves the exempt operations that wait behind payments to Router.exemptResends, while the
// member is over its quota.
func (r *Router) separateExemptWork(now time.Time) {
	if !now.Before(r.allowance.OverQuotaUntil) {
		return
	}
	var operations []*protocol.Operation
	// An operation of a mixed batch is copied. Its second execution is a duplicate, which has no effect.
	separateHandle := func(handle batchHandle) (isMoved bool) {
		switch {
		case !handle.isSendable():
		case classifyBatch(handle.batch) != classNotExempt:
			r.addExemptHandle(handle)
			return true
		case handle.isOwn && !handle.isCopied:
			handle.isCopied = true
			for index := range handle.batch.Operations {
				if operation := &handle.batch.Operations[index]; classifyOperation(operation) != classNotExempt {
					operations = append(operations, operation)
				}
			}
		}
		return false
	}
	for _, waiting := range slices.Concat(r.resends, r.deferred.dispatches) {
		if !waiting.isSeparated {
			waiting.isSeparated = true
			waiting.handles = deleteHandles(waiting.handles, &waiting.usage, separateHandle)
		}
	}
	if !now.Before(r.separationDueAt) { // The new work can be a full outbox.
		r.separationDueAt = now.Add(r.config.Network.GetSlotDuration())
		r.queueSharedBatch()
		r.unsent = deleteHandles(r.unsent, &r.newUsage, separateHandle)
		r.operations = slices.DeleteFunc(r.operations, func(operation *protocol.Operation) bool {
			if classifyOperation(operation) == classNotExempt {
				return false
			}
			operations, r.newUsage = append(operations, operation), r.newUsage.subtractLimits(measureOperation(operation))
			return true
		})
	}
	if len(r.operations)+len(r.unsent) > 0 {
		r.lowerDeadline(r.separationDueAt)
	}
	for class := range classNotExempt {
		r.signExempt(slices.DeleteFunc(slices.Clone(operations), func(operation *protocol.Operation) bool { return classifyOperation(operation) != class }))
	}
}

// deleteHandles also subtracts the deleted handles from total.
func deleteHandles(handles []batchHandle, total *usage, isDeleted func(batchHandle) bool) []batchHandle {
	return slices.DeleteFunc(handles, func(handle batchHandle) bool {
		if !isDeleted(handle) {
			return false
		}
		*total = total.subtractLimits(handle.usage)
		return true
	})
}

func (r *Router) signExempt(operations []*protocol.Operation) {
	limits := getBlockLimits(r.config.Network).scaleLimits(1, minBlockBatchCount)
	for len(operations) > 0 {
		taken := make([]protocol.Operation, countBatchCapacity(slices.Values(operations), limits))
		for index := range taken {
			taken[index] = *operations[index]
		}
		operations = operations[len(taken):]
		if batch := r.signBatch(taken, nil); batch != nil && r.tracked[batch.Digest] == nil {
			r.addExemptHandle(r.trackBatch(batch, true))
		}
	}
}

func (r *Router) addExemptHandle(handle batchHandle) {
	if count := len(r.exemptResends); count == 0 || !r.exemptResends[count-1].hasRoom(handle.usage, r.getRoom()) {
		r.exemptResends = append(r.exemptResends, &dispatch{isExempt: true, isSeparated: true})
	}
	r.exemptResends[len(r.exemptResends)-1].addHandle(handle)
}
