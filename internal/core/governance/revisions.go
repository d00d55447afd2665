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

// Only a vote writes these fields, and only protocol version 5 records their revisions.
const (
	fieldState nodeField = fieldCount + iota
	fieldRoles
	fieldIssuers    // fieldKey.node is the index in Configuration.Currencies.
	fieldParameters // fieldKey.node is 0.

	version5FieldCount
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

func compareFields(before, after *protocol.Member) (isChanged [fieldCount]bool) {
	return [fieldCount]bool{
		fieldAddress:           before.Address != after.Address,
		fieldIdentityKey:       before.Keys.Identity != after.Keys.Identity,
		fieldConsensusKey:      before.Keys.Consensus != after.Keys.Consensus,
		fieldPaymentKey:        before.Keys.Payment != after.Keys.Payment,
		fieldAdministrationKey: before.Keys.Administration != after.Keys.Administration,
		fieldMemoKey:           len(before.Keys.Memo) != len(after.Keys.Memo),
		fieldQuotaWeight:       before.QuotaWeight != after.QuotaWeight,
	}
}

func listChangedFields(current, next *protocol.Configuration) (keys []fieldKey) {
	for index := range min(len(current.Members), len(next.Members)) {
		for field, isChanged := range compareFields(current.Members[index], next.Members[index]) {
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
	if s.initial.IsVersion5() {
		keys = append(keys, listWrittenVotedFields(s.current, next)...)
	}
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

// CheckRevisions refuses the change of an open proposal if it would overwrite a field with a revision after the proposal's
// opening: a key, address or quota weight from protocol version 3 on, and every other value from version 5 on.
func (s State) CheckRevisions(proposal *Proposal, change *Change, current *protocol.Configuration) error {
	firstIndex := sort.Search(len(s.revisions), func(index int) bool { return s.revisions[index].position > proposal.Position })
	return checkOverwrites(change, current, s.revisions[firstIndex:])
}

// CheckOverwrites is CheckRevisions for a proposal of a protocol version that records no revisions. It is no rule of the ledger.
// epochs are the configurations from the proposal's opening to the current one. Once version 3 is active, each earlier write
// counts as voted: a stolen key cannot outdate the proposal that then replaces this one.
func CheckOverwrites(epochs []*protocol.Configuration, change *Change) error {
	current := epochs[len(epochs)-1]
	var revisions []revision
	for _, key := range listOverwrittenFields(change, current) {
		if key.field >= fieldCount { // CheckReversions covers it.
			continue
		}
		ownerName := current.Members[key.node].GetOwnerName()
		isProtected := key.field == fieldQuotaWeight || !change.replacesAdministrationKey(ownerName) || hasProposedAdministrationKey(epochs, change, ownerName)
		for index, before := range epochs[:len(epochs)-1] {
			isChanged := int(key.node) < len(before.Members) && compareFields(before.Members[key.node], epochs[index+1].Members[key.node])[key.field]
			if isChanged && (isProtected || restoresKey(before.Members[key.node], change, key.field) || (current.IsVersion3() && !before.IsVersion3())) {
				revisions = append(revisions, revision{fieldKey: key, isVoted: true})
				break
			}
		}
	}
	return checkOverwrites(change, current, revisions)
}

// restoresKey reports whether change gives node the signing key that it has in field.
func restoresKey(node *protocol.Member, change *Change, field nodeField) bool {
	key := map[nodeField]protocol.PublicKey{fieldIdentityKey: node.Keys.Identity, fieldConsensusKey: node.Keys.Consensus, fieldPaymentKey: node.Keys.Payment}[field]
	return key != protocol.PublicKey{} && change.AssignsKey(node.GetOwnerName(), key)
}

// hasProposedAdministrationKey reports whether one of epochs has the administration key that change gives to the named
// member. The old key, which may be stolen, has then lost its authority without the proposal.
func hasProposedAdministrationKey(epochs []*protocol.Configuration, change *Change, memberName string) bool {
	index := findNode(epochs[len(epochs)-1].Members, memberName)
	return index >= 0 && slices.ContainsFunc(change.Updates, func(update MemberUpdate) bool {
		return update.Member == memberName && slices.ContainsFunc(epochs, func(epoch *protocol.Configuration) bool {
			return index < len(epoch.Members) && epoch.Members[index].Keys.Administration == update.AdministrationKey
		})
	})
}

// listOverwrittenFields returns nil for an invalid change, whose enactment reports the error.
func listOverwrittenFields(change *Change, current *protocol.Configuration) []fieldKey {
	next, err := change.ApplyUnchecked(current)
	if err != nil {
		return nil
	}
	return append(listChangedFields(current, next), listOverwrittenVotedFields(change, current, next)...)
}

// checkOverwrites lets a change that replaces an administration key overwrite what that key, which may be stolen, has written.
func checkOverwrites(change *Change, current *protocol.Configuration, revisions []revision) error {
	if len(revisions) == 0 {
		return nil
	}
	overwrittenKeys := listOverwrittenFields(change, current)
	for _, later := range revisions {
		if !slices.Contains(overwrittenKeys, later.fieldKey) {
			continue
		}
		if later.field >= fieldCount {
			return newReversionError(later.fieldKey, current)
		}
		if node := current.Members[later.node]; later.isVoted || !change.replacesAdministrationKey(node.GetOwnerName()) {
			return fmt.Errorf("the proposal is outdated: the %s of %q has changed since it was opened, so propose the change again", fieldNames[later.field], node.Name)
		}
	}
	return nil
}
