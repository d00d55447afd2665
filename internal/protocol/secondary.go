package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A secondary node is an element of Configuration.Members, so that it has a peer index like any other node.
// It is never active, and so has no vote, account or role. See journal/decisions/api/secondary-nodes.md.

// MaxSecondaryCount is the number of nodes that a member may run beside its primary. They are numbered from 1.
const MaxSecondaryCount = 2

// secondarySeparator occurs in no valid member name.
const secondarySeparator = "/"

// FormatSecondaryName returns the name of a member's secondary node, such as "bank/1".
func FormatSecondaryName(memberName string, number int) string {
	return memberName + secondarySeparator + strconv.Itoa(number)
}

// NewSecondary returns the secondary node of m with the given number. consensusKey has no power until a promotion.
func (m *Member) NewSecondary(number int, address string, identityKey, consensusKey PublicKey) Member {
	return Member{
		Name: FormatSecondaryName(m.Name, number), Region: m.Region, Address: address, State: MemberSecondary,
		Keys: MemberKeys{Identity: identityKey, Consensus: consensusKey, Memo: []PublicKey{}},
	}
}

// IsSecondary reports whether m is a secondary node, removed or not.
func (m *Member) IsSecondary() bool { return strings.Contains(m.Name, secondarySeparator) }

// GetOwnerName returns the name of the member that runs the node m.
func (m *Member) GetOwnerName() string {
	name, _, _ := strings.Cut(m.Name, secondarySeparator)
	return name
}

// GetOwner returns the member that runs node. That is node itself, unless the epoch lists it as a secondary.
func (c *Epoch) GetOwner(node MemberIndex) MemberIndex {
	if int(node) < len(c.owners) {
		return c.owners[node]
	}
	return node
}

// ListNodes returns member, followed by its secondary nodes, including removed ones.
func (c *Epoch) ListNodes(member MemberIndex) []MemberIndex {
	nodes := []MemberIndex{member}
	for number := 1; number <= MaxSecondaryCount; number++ {
		if node, isFound := c.FindNode(FormatSecondaryName(c.GetMemberName(member), number)); isFound {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListIdentityKeys returns the identity keys of those nodes of member that are not removed.
func (c *Configuration) ListIdentityKeys(member MemberIndex) (keys []PublicKey) {
	for index := int(member); index < len(c.Members); index++ {
		if node := c.Members[index]; node.State != MemberRemoved && node.GetOwnerName() == c.Members[member].Name {
			keys = append(keys, node.Keys.Identity)
		}
	}
	return keys
}

// validateSecondary checks m against the elements that precede it.
func (m *Member) validateSecondary(preceding MemberList) error {
	ownerName, numberText, _ := strings.Cut(m.Name, secondarySeparator)
	number, _ := strconv.Atoi(numberText)
	ownerIndex := slices.IndexFunc(preceding, func(owner *Member) bool { return owner.Name == ownerName })
	if ownerIndex < 0 || m.Name != FormatSecondaryName(ownerName, number) {
		return errors.New("the name is not MEMBER/NUMBER of a preceding member")
	}
	owner, keys := preceding[ownerIndex], &m.Keys
	switch {
	case m.State != MemberRemoved && (m.State != MemberSecondary || owner.State == MemberRemoved):
		return fmt.Errorf("state %q is invalid for a secondary node of a member in state %q", m.State, owner.State)
	case m.Region != owner.Region:
		return fmt.Errorf("region is %q, expected its member's region %q", m.Region, owner.Region)
	case m.IsProducer || m.IsSigner || m.BIC != "" || m.ClearingID != "" || keys.Payment != PublicKey{} || keys.Administration != PublicKey{}:
		return errors.New("a secondary node cannot have a role, bic, clearing_id, payment key or administration key")
	case keys.Memo == nil || len(keys.Memo) > 0: // JSON encoders differ in how they write nil, which would change the hash.
		return errors.New("the memo keys of a secondary node must be []")
	}
	return m.validateEndpoint()
}
