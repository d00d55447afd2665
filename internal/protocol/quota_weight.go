package protocol

import (
	"cmp"
	"math"
)

// Quota weights. A member's quotas of bytes, entries and memory are proportional to its weight.
const (
	// DefaultQuotaWeight admits the traffic of the largest member: from protocol version 4 on, 30% of the capacity.
	DefaultQuotaWeight = 10
	MaxQuotaWeight     = math.MaxUint16
)

// The operations per second for each unit of weight. That of version 4 is for the default capacity.
const (
	version2QuotaRate = 200
	version2PeakRate  = 1000
	version4QuotaRate = 1500
)

// GetQuotaRate returns the operations per second at which the quotas of a member with quotaWeight refill.
func (c *Configuration) GetQuotaRate(quotaWeight int) int {
	if c.IsVersion4() {
		return quotaWeight * c.Parameters.ScaleRate(version4QuotaRate)
	}
	return quotaWeight * version2QuotaRate
}

// GetPeakRate returns the operations per second at which member may spend its quotas.
func (c *Configuration) GetPeakRate(member MemberIndex) int {
	quotaWeight := c.Members[member].GetQuotaWeight()
	if c.IsVersion4() {
		return c.GetQuotaRate(quotaWeight)
	}
	return quotaWeight * version2PeakRate
}

// GetQuotaWeight returns the member's weight, which is at least 1. Quotas apply from protocol version 2 on.
func (m *Member) GetQuotaWeight() int { return cmp.Or(int(m.QuotaWeight), DefaultQuotaWeight) }
