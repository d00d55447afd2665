package governance

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Update replaces a member's addresses and keys. A zero field keeps its value. The fields from Secondary
// on need protocol version 2.
type Update struct {
	Address           string             `json:"address,omitempty"`
	IdentityKey       protocol.PublicKey `json:"identity_key,omitzero"`
	ConsensusKey      protocol.PublicKey `json:"consensus_key,omitzero"`
	PaymentKey        protocol.PublicKey `json:"payment_key,omitzero"`
	AdministrationKey protocol.PublicKey `json:"administration_key,omitzero"`
	// MemoKey becomes the next generation. Earlier generations stay listed.
	MemoKey protocol.PublicKey `json:"memo_key,omitzero"`
	// Secondary is the number of the secondary node that takes Address, IdentityKey and ConsensusKey instead
	// of the primary. One that is not registered needs all three.
	Secondary int `json:"secondary,omitzero"`
	// PromoteSecondary is the number of the secondary node that exchanges those three values with the primary.
	PromoteSecondary int `json:"promote_secondary,omitzero"`
	RemoveSecondary  int `json:"remove_secondary,omitzero"`
	// Proofs are required in an update without a vote.
	Proofs KeyProofs `json:"proofs,omitzero"`
}

// MemberUpdate is an update of a named member.
type MemberUpdate struct {
	Member string `json:"member"`
	Update
}

func findNode(members protocol.MemberList, name string) (index int) {
	return slices.IndexFunc(members, func(member *protocol.Member) bool { return member.Name == name })
}

// findMember returns the member that a change may edit.
func findMember(configuration *protocol.Configuration, name string) (*protocol.Member, error) {
	index := findNode(configuration.Members, name)
	if index < 0 || configuration.Members[index].State == protocol.MemberRemoved || configuration.Members[index].State == protocol.MemberSecondary {
		return nil, fmt.Errorf("member %q does not exist or is removed", name)
	}
	return configuration.Members[index], nil
}

// FindSecondary returns a member's registered secondary node.
func FindSecondary(configuration *protocol.Configuration, memberName string, number int) (*protocol.Member, error) {
	index := findNode(configuration.Members, protocol.FormatSecondaryName(memberName, number))
	if index < 0 || configuration.Members[index].State != protocol.MemberSecondary {
		return nil, fmt.Errorf("member %q has no secondary node %d", memberName, number)
	}
	return configuration.Members[index], nil
}

// applyTo edits next, whose members must be a clone.
func (u *MemberUpdate) applyTo(next *protocol.Configuration) error {
	member, err := findMember(next, u.Member)
	node := member
	if err == nil && u.Secondary != 0 {
		node, err = u.registerSecondary(next, member)
	}
	if err != nil {
		return err
	}
	node.Address = cmp.Or(u.Address, node.Address)
	node.Keys.Identity, node.Keys.Consensus = cmp.Or(u.IdentityKey, node.Keys.Identity), cmp.Or(u.ConsensusKey, node.Keys.Consensus)
	keys := &member.Keys
	keys.Payment, keys.Administration = cmp.Or(u.PaymentKey, keys.Payment), cmp.Or(u.AdministrationKey, keys.Administration)
	if u.MemoKey != (protocol.PublicKey{}) {
		keys.Memo = append(slices.Clip(keys.Memo), u.MemoKey) // Earlier configurations share the array.
	}
	if u.PromoteSecondary != 0 {
		promoted, err := FindSecondary(next, u.Member, u.PromoteSecondary)
		if err != nil {
			return err
		}
		member.Address, promoted.Address = promoted.Address, member.Address
		keys.Identity, promoted.Keys.Identity = promoted.Keys.Identity, keys.Identity
		keys.Consensus, promoted.Keys.Consensus = promoted.Keys.Consensus, keys.Consensus
	}
	if u.RemoveSecondary != 0 {
		removed, err := FindSecondary(next, u.Member, u.RemoveSecondary)
		if err != nil {
			return err
		}
		removed.State = protocol.MemberRemoved
	}
	return nil
}

// registerSecondary returns the node u.Secondary of member, and first adds it if it is not registered. It reuses
// the index of a removed one, so that no member can exhaust the indexes.
func (u *MemberUpdate) registerSecondary(next *protocol.Configuration, member *protocol.Member) (*protocol.Member, error) {
	if u.Secondary < 1 || u.Secondary > protocol.MaxSecondaryCount {
		return nil, fmt.Errorf("secondary is %d, expected 1 to %d", u.Secondary, protocol.MaxSecondaryCount)
	}
	registered, err := FindSecondary(next, u.Member, u.Secondary)
	if err == nil {
		return registered, nil
	}
	if u.Address == "" || u.IdentityKey == (protocol.PublicKey{}) || u.ConsensusKey == (protocol.PublicKey{}) {
		return nil, fmt.Errorf("%w, and a registration needs address, identity_key and consensus_key", err)
	}
	node := member.NewSecondary(u.Secondary, u.Address, u.IdentityKey, u.ConsensusKey)
	index := findNode(next.Members, node.Name)
	if index < 0 {
		index, next.Members = len(next.Members), append(next.Members, nil)
	}
	next.Members[index] = &node
	return next.Members[index], nil
}

// OmitCurrentValues returns u without the values that the named member already has in current, and without
// their proofs. The result of a repeated update is thus zero.
func (u Update) OmitCurrentValues(current *protocol.Configuration, memberName string) Update {
	member, err := findMember(current, memberName)
	node := member
	if err == nil && u.Secondary != 0 {
		node, err = FindSecondary(current, memberName, u.Secondary)
	}
	if err != nil {
		return u
	}
	keys := &member.Keys
	clearIfEqual(&u.Address, node.Address)
	clearIfEqual(&u.IdentityKey, node.Keys.Identity)
	clearIfEqual(&u.ConsensusKey, node.Keys.Consensus)
	clearIfEqual(&u.PaymentKey, keys.Payment)
	clearIfEqual(&u.AdministrationKey, keys.Administration)
	clearIfEqual(&u.MemoKey, keys.Memo[len(keys.Memo)-1])
	for _, proven := range u.listProvenKeys() {
		if proven.key == (protocol.PublicKey{}) {
			*proven.proof = protocol.Signature{}
		}
	}
	clearIfEqual(&u, Update{Secondary: u.Secondary})
	return u
}

func clearIfEqual[T comparable](field *T, value T) {
	if *field == value {
		*field = *new(T)
	}
}
