package governance

import (
	"fmt"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// nodeField is a value of a member or secondary node that a change overwrites and that ReplacedHash does not cover.
// The values are part of the state's encoding.
type nodeField uint8

const (
	fieldAddress nodeField = iota
	fieldIdentityKey
	fieldConsensusKey
	fieldPaymentKey
	fieldAdministrationKey
	fieldMemoKey
	fieldQuotaWeight

	fieldCount
)

var fieldNames = [fieldCount]string{"address", "identity_key", "consensus_key", "payment_key", "administration_key", "memo_key", "quota_weight"}

// fieldKey identifies one field of one element of Configuration.Members.
type fieldKey struct {
	node  protocol.MemberIndex
	field nodeField
}

// revision is the last write of a field by a vote, or the last one without a vote.
type revision struct {
	fieldKey
	isVoted  bool
	position uint64
}

func listChangedFields(current, next *protocol.Configuration) (keys []fieldKey) {
	for index := range min(len(current.Members), len(next.Members)) {
		before, after := &current.Members[index], &next.Members[index]
		for field, isChanged := range [fieldCount]bool{
			fieldAddress:           before.Address != after.Address,
			fieldIdentityKey:       before.Keys.Identity != after.Keys.Identity,
			fieldConsensusKey:      before.Keys.Consensus != after.Keys.Consensus,
			fieldPaymentKey:        before.Keys.Payment != after.Keys.Payment,
			fieldAdministrationKey: before.Keys.Administration != after.Keys.Administration,
			fieldMemoKey:           len(before.Keys.Memo) != len(after.Keys.Memo),
			fieldQuotaWeight:       before.QuotaWeight != after.QuotaWeight,
		} {
			if isChanged {
				keys = append(keys, fieldKey{protocol.MemberIndex(index), nodeField(field)})
			}
		}
	}
	return keys
}

// recordRevisions notes the fields that next changes.
func (s *Session) recordRevisions(next *protocol.Configuration, isVoted bool) {
	keys := listChangedFields(s.current, next)
	s.state.revisions = slices.DeleteFunc(s.state.revisions, func(earlier revision) bool {
		return earlier.isVoted == isVoted && slices.Contains(keys, earlier.fieldKey)
	})
	for _, key := range keys {
		s.state.revisions = append(s.state.revisions, revision{key, isVoted, s.position})
	}
}

// pruneRevisions drops the revisions that follow no open proposal.
func (s *Session) pruneRevisions() {
	s.state.revisions = slices.DeleteFunc(s.state.revisions, func(candidate revision) bool {
		return len(s.state.Proposals) == 0 || candidate.position <= s.state.Proposals[0].Position
	})
}

// CheckRevisions refuses the change of an open proposal if it would overwrite a key, address or quota weight that
// protocol version 3 has written since the proposal was opened.
func (s State) CheckRevisions(proposal *Proposal, change *Change, current *protocol.Configuration) error {
	firstIndex := sort.Search(len(s.revisions), func(index int) bool { return s.revisions[index].position > proposal.Position })
	return checkOverwrites(change, current, s.revisions[firstIndex:])
}

// CheckOverwrites is CheckRevisions for a proposal that was opened under the configuration opening, in a protocol
// version that records no revisions. It is no rule of the ledger.
func CheckOverwrites(opening *protocol.Configuration, change *Change, current *protocol.Configuration) error {
	var revisions []revision
	for _, key := range listChangedFields(opening, current) {
		revisions = append(revisions, revision{fieldKey: key, isVoted: key.field == fieldQuotaWeight})
	}
	return checkOverwrites(change, current, revisions)
}

// checkOverwrites lets a change that replaces an administration key overwrite what that key, which may be stolen, has written.
func checkOverwrites(change *Change, current *protocol.Configuration, revisions []revision) error {
	if len(revisions) == 0 {
		return nil
	}
	var overwrittenKeys []fieldKey
	if next, err := change.ApplyUnchecked(current); err == nil { // The enactment reports any error.
		overwrittenKeys = listChangedFields(current, next)
	}
	for _, later := range revisions {
		node := &current.Members[later.node]
		if slices.Contains(overwrittenKeys, later.fieldKey) && (later.isVoted || !change.replacesAdministrationKey(node.GetOwnerName())) {
			return fmt.Errorf("the proposal is outdated: the %s of %q has changed since it was opened, so withdraw it and propose it again", fieldNames[later.field], node.Name)
		}
	}
	return nil
}
