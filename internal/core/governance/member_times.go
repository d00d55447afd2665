package governance

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// ErrOutdatedUpdate rejects an update whose batch cites a block before MemberTimes.ChangedAtMs.
var ErrOutdatedUpdate = errors.New("the member's nodes or keys have changed since the block that the update cites")

// ErrOutdatedRevocation rejects, from protocol version 5 on, a revocation for which MemberTimes.OutdatesRevocation holds.
var ErrOutdatedRevocation = errors.New("the payment key has been revoked or replaced since the block that the revocation cites; sign it again to revoke the present key")

// MemberTimes holds the ledger times of the last changes of one member in protocol version 4. A field is 0 without such a
// change. Execution compares each with the block that a batch cites. See journal/decisions/security/fences.md.
type MemberTimes struct {
	member protocol.MemberIndex
	// ChangedAtMs is the time of the last change of the member's keys, addresses or set of nodes.
	ChangedAtMs int64
	// CutoffAtMs is the time of the last suspension, or revocation or voted replacement of the payment key. No payment that
	// was signed or admitted before CutoffAtMs applies after it.
	CutoffAtMs int64
	// SuspendedAtMs is the time of the last suspension or removal.
	SuspendedAtMs int64
}

// OutdatesRevocation reports whether both a cutoff and a change of keys follow referenceTimeMs, the time of the block that a
// revocation cites. A routine update alone does not count, or a thief of the administration key could void revocations.
func (t MemberTimes) OutdatesRevocation(referenceTimeMs int64) bool {
	return referenceTimeMs < min(t.CutoffAtMs, t.ChangedAtMs)
}

func (t MemberTimes) appendTo(buffer []byte) []byte {
	buffer = appendMember(t.member, buffer)
	for _, timeMs := range []int64{t.ChangedAtMs, t.CutoffAtMs, t.SuspendedAtMs} {
		buffer = codec.AppendUint(buffer, uint64(timeMs))
	}
	return buffer
}

func readMemberTimes(reader *codec.Reader) MemberTimes {
	readTime := func(name string) int64 { return int64(reader.ReadBounded(name, math.MaxInt64)) }
	return MemberTimes{protocol.ReadMemberIndex(reader), readTime("change time"), readTime("cutoff time"), readTime("suspension time")}
}

func findMemberTimes(list []MemberTimes, member protocol.MemberIndex) (index int, isFound bool) {
	return slices.BinarySearchFunc(list, member, func(times MemberTimes, member protocol.MemberIndex) int {
		return cmp.Compare(times.member, member)
	})
}

// GetMemberTimes returns the times of member.
func (s State) GetMemberTimes(member protocol.MemberIndex) MemberTimes {
	if index, isFound := findMemberTimes(s.memberTimes, member); isFound {
		return s.memberTimes[index]
	}
	return MemberTimes{}
}

// recordMemberTimes sets the times of the changes from s.current to next.
func (s *Session) recordMemberTimes(next *protocol.Configuration, isVoted bool) {
	list := slices.Clone(s.state.memberTimes)
	loadTimes := func(node *protocol.Member) *MemberTimes {
		owner := protocol.MemberIndex(findNode(next.Members, node.GetOwnerName()))
		index, isFound := findMemberTimes(list, owner)
		if !isFound {
			list = slices.Insert(list, index, MemberTimes{member: owner})
		}
		return &list[index]
	}
	for index := range next.Members {
		after := next.Members[index]
		if index >= len(s.current.Members) {
			if after.IsSecondary() {
				loadTimes(after).ChangedAtMs = s.timeMs
			}
			continue
		}
		before := s.current.Members[index]
		isChanged := compareFields(before, after)
		isChanged[fieldQuotaWeight] = false
		if slices.Contains(isChanged[:], true) || (after.IsSecondary() && before.State != after.State) {
			loadTimes(after).ChangedAtMs = s.timeMs
		}
		if !after.IsSecondary() && (isChanged[fieldPaymentKey] || before.State != after.State) {
			loadTimes(after).recordCutoff(before, after, isVoted, s.timeMs)
		}
	}
	s.state.memberTimes = list
}

// recordCutoff sets CutoffAtMs and SuspendedAtMs for a change of the member from before to after. A revocation or suspension
// that precedes protocol version 4 has no recorded time, so it gets the time of its end.
func (t *MemberTimes) recordCutoff(before, after *protocol.Member, isVoted bool, timeMs int64) {
	isDeactivation := before.State == protocol.MemberActive && after.State != protocol.MemberActive
	if isDeactivation || (before.State == protocol.MemberSuspended && t.SuspendedAtMs == 0) {
		t.CutoffAtMs, t.SuspendedAtMs = timeMs, timeMs
	}
	var revokedKey protocol.PublicKey
	isKeyLost := before.Keys.Payment != after.Keys.Payment && (isVoted || after.Keys.Payment == revokedKey)
	if isKeyLost || (before.Keys.Payment == revokedKey && t.CutoffAtMs == 0) {
		t.CutoffAtMs = timeMs
	}
}
