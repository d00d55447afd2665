package governance

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// rateLimit is a token bucket per member, in ledger time.
type rateLimit struct {
	name             string
	burstCount       int64
	refillIntervalMs int64
}

var (
	// updateLimit bounds the epochs that one member can start without a vote.
	updateLimit = rateLimit{"updates", 4, 6 * 3_600_000}
	// validationLimit bounds the actions of one member whose cost grows with the configuration.
	validationLimit = rateLimit{"configuration checks", 32, 60_000}
)

// rateUsage is the bucket of one member. A full bucket is not stored.
type rateUsage struct {
	member   protocol.MemberIndex
	fullAtMs int64
}

// copyActiveUsage returns the buckets that are not full at timeMs.
func copyActiveUsage(usages []rateUsage, timeMs int64) []rateUsage {
	return slices.DeleteFunc(slices.Clone(usages), func(usage rateUsage) bool { return usage.fullAtMs <= timeMs })
}

// checkToken returns an error if the bucket of member is empty.
func (l rateLimit) checkToken(usages []rateUsage, member protocol.MemberIndex, timeMs int64) error {
	if waitMs := l.computeWaitMs(usages, member, 1, timeMs); waitMs > 0 {
		return fmt.Errorf("%w: member %d used its %d %s; the next is allowed in %d ms", ErrRateLimited, member, l.burstCount, l.name, waitMs)
	}
	return nil
}

// computeWaitMs returns a positive number unless the bucket of member holds tokenCount tokens.
func (l rateLimit) computeWaitMs(usages []rateUsage, member protocol.MemberIndex, tokenCount, timeMs int64) int64 {
	fullAtMs := timeMs
	if index := findUsage(usages, member); index >= 0 {
		fullAtMs = usages[index].fullAtMs
	}
	return fullAtMs - timeMs - (l.burstCount-tokenCount)*l.refillIntervalMs
}

// takeTokens removes tokenCount tokens from the bucket of member. usages holds no full bucket.
func (l rateLimit) takeTokens(usages []rateUsage, member protocol.MemberIndex, tokenCount, timeMs int64) []rateUsage {
	index := findUsage(usages, member)
	if index < 0 {
		return append(usages, rateUsage{member, timeMs + tokenCount*l.refillIntervalMs})
	}
	usages[index].fullAtMs += tokenCount * l.refillIntervalMs
	return usages
}

func findUsage(usages []rateUsage, member protocol.MemberIndex) int {
	return slices.IndexFunc(usages, func(usage rateUsage) bool { return usage.member == member })
}

// refillRekeyedMembers fills the buckets of each member to which next gives another administration key, because a thief
// of the old key may have emptied them.
func (s *Session) refillRekeyedMembers(next *protocol.Configuration) {
	refillBuckets := func(usages *[]rateUsage) {
		*usages = slices.DeleteFunc(*usages, func(usage rateUsage) bool {
			return next.Members[usage.member].Keys.Administration != s.current.Members[usage.member].Keys.Administration
		})
	}
	refillBuckets(&s.state.updateUsage)
	refillBuckets(&s.state.validationUsage)
	for index := range limitCount {
		if index != limitSharedPayloads {
			refillBuckets(&s.state.version3Usage[index])
		}
	}
}
