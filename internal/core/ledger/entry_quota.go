package ledger

import (
	"encoding/binary"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// From protocol version 2 on, each member has a token bucket of entries, which bounds what it can add to every
// node's log and ID index. An operation that finds it empty gets no position and keeps its ID.
const (
	// entryBucketCapacity is for the default capacity.
	entryBucketCapacity = 2_000_000
	// governanceReserve is how far governance actions can overdraw the bucket, so that the thief of a payment
	// key cannot prevent its revocation.
	governanceReserve = 1000
	// returnCost covers the returned total that the ledger stores.
	returnCost = 20
	// tokensPerEntry makes the refill of a millisecond a whole number.
	tokensPerEntry = 1000
)

// getUsedTokens returns how far the bucket of member is below its capacity at timeMs. The refill is lazy, so
// blocks without the member's entries write nothing.
func (s *Summary) getUsedTokens(member protocol.MemberIndex, timeMs int64) int64 {
	value := []byte(s.Records.GetValue(tableEntryBuckets, encodeMemberKey(member, nil)))
	if len(value) == 0 {
		return 0
	}
	usedTokens, size := binary.Varint(value)
	chargedAtMs, _ := binary.Varint(value[size:])
	tokensPerMs := int64(s.Configuration.GetQuotaRate(s.Configuration.Members[member].GetQuotaWeight()))
	elapsedMs := min(timeMs-chargedAtMs, usedTokens/tokensPerMs+1) // Keeps the product within 64 bits.
	return max(0, usedTokens-elapsedMs*tokensPerMs)
}

func getEntryBucketCapacity(configuration *protocol.Configuration) int64 {
	return int64(configuration.Parameters.ScaleLimit(entryBucketCapacity))
}

// GetEntryAllowance returns the number of entries that member can add at once in a chain block at timeMs.
func (s *Summary) GetEntryAllowance(member protocol.MemberIndex, timeMs int64) int64 {
	return (getEntryBucketCapacity(s.Configuration)*tokensPerEntry - s.getUsedTokens(member, timeMs)) / tokensPerEntry
}

// GetEntryCost returns the number of entries that an operation of kind takes from its member's bucket.
func GetEntryCost(kind protocol.OperationKind) int64 {
	if kind == protocol.KindReturn {
		return returnCost
	}
	return 1
}

// entryBucket is the bucket of one member during a chain block.
type entryBucket struct {
	usedTokens          int64
	isLoaded, isCharged bool
}

// applyWithinQuota is applyOperation for an operation that its member's bucket admits.
func (e *execution) applyWithinQuota(operation *protocol.Operation) protocol.Outcome {
	if !e.layer.Configuration.IsVersion2() {
		return e.applyOperation(operation)
	}
	bucket, cost, limit := e.loadEntryBucket(operation.Member), GetEntryCost(operation.Kind), getEntryBucketCapacity(e.layer.Configuration)
	if operation.Kind == protocol.KindGovernance || operation.Kind == protocol.KindFence {
		limit += governanceReserve
	}
	isAdmitted := bucket.usedTokens+cost*tokensPerEntry <= limit*tokensPerEntry
	if !isAdmitted && !operation.Kind.IsDecision() {
		return protocol.OutcomeEntryQuotaExceeded
	}
	outcome := e.applyOperation(operation)
	switch {
	case operation.Kind.IsDecision() && outcome == protocol.OutcomeApplied:
		return outcome // Its debtor caused it.
	case !isAdmitted:
		return protocol.OutcomeEntryQuotaExceeded // A rejected decision has changed nothing.
	}
	bucket.usedTokens += cost * tokensPerEntry
	bucket.isCharged = true
	return outcome
}

func (e *execution) loadEntryBucket(member protocol.MemberIndex) *entryBucket {
	if e.entryBuckets == nil {
		e.entryBuckets = make([]entryBucket, len(e.layer.Configuration.Members))
	}
	bucket := &e.entryBuckets[member]
	if !bucket.isLoaded {
		bucket.usedTokens, bucket.isLoaded = e.layer.getUsedTokens(member, e.timeMs), true
	}
	return bucket
}

// storeEntryBuckets writes each charged bucket once per chain block.
func (e *execution) storeEntryBuckets() {
	var buffer [2 * binary.MaxVarintLen64]byte
	for member, bucket := range e.entryBuckets {
		if bucket.isCharged {
			value := binary.AppendVarint(binary.AppendVarint(buffer[:0], bucket.usedTokens), e.timeMs)
			e.setValue(tableEntryBuckets, encodeMemberKey(protocol.MemberIndex(member), nil), string(value))
		}
	}
}
