package protocol

import (
	"cmp"
	"math"
)

// Quota weights. A member's quotas of bytes, entries and memory are proportional to its weight.
const (
	// DefaultQuotaWeight admits the traffic of the largest member.
	DefaultQuotaWeight = 10
	MaxQuotaWeight     = math.MaxUint16
)

// GetQuotaWeight returns the member's weight, which is at least 1. Quotas apply from protocol version 2 on.
func (m *Member) GetQuotaWeight() int { return cmp.Or(int(m.QuotaWeight), DefaultQuotaWeight) }
