package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// memoryPool bounds one kind of state that members add in protocol version 2 and that every node keeps in memory.
// A quarter of it is guaranteed to the active members, by weight. Beyond its guarantee a member can grow only
// while it uses less than a fraction of what is free, so it takes no guarantee of another.
type memoryPool struct {
	table         Table // Member -> used bytes.
	capacityBytes int64
	// Each member leaves freeShareDivisor times its own use free. See journal/decisions/ledger/ledger-quotas.md.
	freeShareDivisor int64
}

// Only tests change the pools.
var (
	accountPool     = memoryPool{tableAccountBytes, protocol.DefaultAccountPoolMiB << 20, 2} // Read it with getAccountPool.
	reservationPool = memoryPool{tableReservationBytes, 256 << 20, 8}
)

const (
	guaranteedShareDivisor = 4
	accountOverheadBytes   = 19 // An account costs this plus its name.
	reservationSizeBytes   = 256
)

// poolUsage holds the totals of a pool during a chain block. They take a pass over all members.
type poolUsage struct {
	memoryPool
	guaranteedBytesPerWeight int64
	// freeBytes is the capacity minus, for each member, the larger of its use and its guarantee.
	freeBytes int64
	usedBytes int64 // By all members, before the chain block.
}

func (e *execution) loadPoolUsage(pool memoryPool) *poolUsage {
	for _, usage := range e.poolUsages {
		if usage.memoryPool == pool {
			return usage
		}
	}
	usage := e.layer.computePoolUsage(pool)
	e.poolUsages = append(e.poolUsages, usage)
	return usage
}

func (s *Summary) computePoolUsage(pool memoryPool) *poolUsage {
	var totalWeight int64
	for member := range s.Configuration.Members {
		totalWeight += s.getActiveWeight(protocol.MemberIndex(member))
	}
	usage := &poolUsage{memoryPool: pool, guaranteedBytesPerWeight: pool.capacityBytes / guaranteedShareDivisor / totalWeight}
	usage.freeBytes = pool.capacityBytes - usage.guaranteedBytesPerWeight*totalWeight
	for key, value := range s.Records.IterateTable(pool.table, "") {
		member := decodeMemberKey(key)
		usage.usedBytes += int64(decodeNumber(value))
		usage.freeBytes -= max(0, int64(decodeNumber(value))-usage.guaranteedBytesPerWeight*s.getActiveWeight(member))
	}
	return usage
}

func (s *Summary) getActiveWeight(member protocol.MemberIndex) int64 {
	if !s.Configuration.IsActive(member) {
		return 0
	}
	return int64(s.Configuration.Members[member].GetQuotaWeight())
}

// getAccountPool returns accountPool with the size that the members have voted for, if any.
func (s *Summary) getAccountPool() memoryPool {
	pool := accountPool
	if parameters := &s.Configuration.Parameters; parameters.AccountPoolMiB != 0 {
		pool.capacityBytes = parameters.GetAccountPoolBytes()
	}
	return pool
}

// AccountPoolUsage is the use of the account pool by all members and by one.
type AccountPoolUsage struct {
	CapacityBytes, UsedBytes int64
	// MemberLimitBytes is what MemberUsedBytes can reach, unless other members open more accounts.
	MemberUsedBytes, MemberLimitBytes int64
}

// GetAccountPoolUsage takes a pass over all members.
func (s *Summary) GetAccountPoolUsage(member protocol.MemberIndex) AccountPoolUsage {
	usage := s.computePoolUsage(s.getAccountPool())
	usedBytes := int64(s.Records.GetNumber(usage.table, encodeMemberKey(member, nil)))
	guaranteedBytes := usage.guaranteedBytesPerWeight * s.getActiveWeight(member)
	limitBytes := max(guaranteedBytes, (usage.freeBytes+max(usedBytes, guaranteedBytes))/(usage.freeShareDivisor+1))
	return AccountPoolUsage{usage.capacityBytes, usage.usedBytes, usedBytes, limitBytes}
}

// CountFreePoolReservations returns a lower bound of the reservations that member can still open, unless other members open more.
func (s *Summary) CountFreePoolReservations(member protocol.MemberIndex) int64 {
	usage := s.computePoolUsage(reservationPool)
	// What member adds also shrinks the free bytes.
	maxBytes := max(usage.guaranteedBytesPerWeight*s.getActiveWeight(member), usage.freeBytes/(usage.freeShareDivisor+1))
	return (maxBytes - int64(s.Records.GetNumber(usage.table, encodeMemberKey(member, nil)))) / reservationSizeBytes
}

// chargeMemory adds sizeBytes to the use of member, unless its share of pool is exhausted. A negative sizeBytes
// is a refund, which always succeeds.
func (e *execution) chargeMemory(pool memoryPool, member protocol.MemberIndex, sizeBytes int) (isCharged bool) {
	usage, key := e.loadPoolUsage(pool), encodeMemberKey(member, nil)
	usedBytes, guaranteedBytes := int64(e.layer.Records.GetNumber(pool.table, key)), usage.guaranteedBytesPerWeight*e.layer.getActiveWeight(member)
	if sizeBytes > 0 && usedBytes >= max(guaranteedBytes, usage.freeBytes/pool.freeShareDivisor) {
		return false
	}
	nextUsedBytes := usedBytes + int64(sizeBytes)
	usage.freeBytes -= max(nextUsedBytes, guaranteedBytes) - max(usedBytes, guaranteedBytes)
	e.setNumber(pool.table, key, uint64(nextUsedBytes))
	return true
}
