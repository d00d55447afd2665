package governance

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// limitIndex selects a rate limit of protocol version 3. The values are part of the state's encoding.
type limitIndex int

const (
	limitSharedPayloads limitIndex = iota
	limitOwnPayloads
	limitRegistrations
	limitRecoveries

	limitCount
)

// payloadTokenSizeBytes is the part of a payload that takes one token.
const payloadTokenSizeBytes = 128

var version3Limits = [limitCount]rateLimit{
	limitSharedPayloads: {"shared payload bytes", 1 << 20 / payloadTokenSizeBytes, 1},
	limitOwnPayloads:    {"reserved payload bytes", 16 << 10 / payloadTokenSizeBytes, 4000},
	limitRegistrations:  {"registrations", 4, 24 * 3_600_000},
	limitRecoveries:     {"recoveries", 4, 24 * 3_600_000},
}

// tryTakeTokens removes tokenCount tokens from the bucket of member if it holds as many.
func (s *Session) tryTakeTokens(index limitIndex, member protocol.MemberIndex, tokenCount int64) bool {
	limit, usages := version3Limits[index], &s.state.version3Usage[index]
	if limit.computeWaitMs(*usages, member, tokenCount, s.timeMs) > 0 {
		return false
	}
	*usages = limit.takeTokens(*usages, member, tokenCount, s.timeMs)
	return true
}

// chargePayload bounds the bytes that every node decodes on its consensus goroutine. All members share one bucket,
// and each has a small one of its own, with which it can vote to suspend those that keep the shared one empty.
func (s *Session) chargePayload(member protocol.MemberIndex, sizeBytes int) error {
	const sharedBucket = 0
	tokenCount := int64(sizeBytes/payloadTokenSizeBytes + 1)
	if !s.initial.IsVersion3() || s.tryTakeTokens(limitSharedPayloads, sharedBucket, tokenCount) || s.tryTakeTokens(limitOwnPayloads, member, tokenCount) {
		return nil
	}
	return fmt.Errorf("%w: the action of %d bytes exceeds what remains of the shared payload bytes and of those of member %d", ErrRateLimited, sizeBytes, member)
}

// selectUpdateLimit returns the limit that update is charged to, with its buckets, or nil buckets if it has none.
// From protocol version 3 on, routine updates cannot use up what a failover or a response to a theft needs.
func (s *Session) selectUpdateLimit(member protocol.MemberIndex, update *MemberUpdate) (rateLimit, *[]rateUsage) {
	if !s.initial.IsVersion3() {
		return updateLimit, &s.state.updateUsage
	}
	if update.Update == (Update{RemoveSecondary: update.RemoveSecondary}) { // Only a limited update or a vote registers a node again.
		return rateLimit{}, nil
	}
	var indexes []limitIndex
	if _, err := FindSecondary(s.current, update.Member, update.Secondary); update.Secondary != 0 && err != nil {
		indexes = append(indexes, limitRegistrations)
	}
	endsRevocation := update.PaymentKey != (protocol.PublicKey{}) && s.current.Members[member].Keys.Payment == (protocol.PublicKey{})
	if endsRevocation || update.PromoteSecondary != 0 || update.AdministrationKey != (protocol.PublicKey{}) {
		indexes = append(indexes, limitRecoveries)
	}
	for _, index := range indexes {
		if limit, usages := version3Limits[index], &s.state.version3Usage[index]; limit.checkToken(*usages, member, s.timeMs) == nil {
			return limit, usages
		}
	}
	return updateLimit, &s.state.updateUsage
}
