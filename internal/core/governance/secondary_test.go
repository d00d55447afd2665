package governance_test

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newRegistration(number int, keyIndex protocol.MemberIndex) governance.Update {
	node := protocoltest.NewMember(keyIndex)
	return governance.Update{Secondary: number, Address: node.Address, IdentityKey: node.Keys.Identity, ConsensusKey: node.Keys.Consensus}
}

func TestSecondaryIsAPeerWithoutVoteRoleOrAccount(t *testing.T) {
	const name, node = "member-001/1", 7
	h := newVersion2Harness(t, 7, 4, 4)
	h.requireAction(1, h.proveUpdate(1, newRegistration(1, 50), 50))
	epoch := h.network.GetCurrentEpoch()
	if _, isMember := epoch.FindMember(name); isMember || epoch.GetOwner(node) != 1 || !slices.Contains(epoch.GetRegionPeers(epoch.Members[1].Region), node) {
		t.Errorf("node %+v: is member %t, owner %d, expected a regional peer of member 1", epoch.Members[node], isMember, epoch.GetOwner(node))
	}
	h.assertRejection(node, newAction(governance.ActionPropose, newVersionChange(3)), "not active")
	for _, change := range []*governance.Change{
		{Reinstate: []string{name}}, {Suspend: []string{name}}, {Roles: []governance.Roles{{Member: name, IsSigner: true}}},
		{Updates: []governance.MemberUpdate{{Member: name, Update: newRegistration(1, 51)}}},
		{Currencies: []protocol.Currency{{Code: protocoltest.EUR, Exponent: 2, Issuers: []protocol.Issuer{{Member: name}}}}},
	} {
		h.assertRejection(0, newAction(governance.ActionPropose, change), name)
	}
	h.applyActions(governance.ActionPropose, &governance.Change{Suspend: []string{"member-006"}}, 0, 1, 2, 3, 4)
	h.assertEpoch(2)
}

func TestSecondaryLifeCycle(t *testing.T) {
	const member, node = 5, 7
	h := newVersion2Harness(t, 7, 4, 4)
	assertNode := func(index, keyIndex protocol.MemberIndex, state protocol.MemberState) {
		t.Helper()
		actual, expected := h.configuration.Members[index], protocoltest.NewMember(keyIndex)
		if actual.Address != expected.Address || actual.Keys.Identity != expected.Keys.Identity || actual.Keys.Consensus != expected.Keys.Consensus || actual.State != state {
			t.Fatalf("node %d is %+v, expected state %q and the address and keys of %+v", index, actual, state, expected)
		}
	}
	promotion := newUpdate(governance.Update{PromoteSecondary: 2})
	h.assertRejection(member, promotion, "has no secondary node 2")
	h.assertRejection(member, h.proveUpdate(member, newRegistration(3, 50), 50), "expected 1 to 2")
	h.assertRejection(member, newUpdate(governance.Update{Secondary: 2, Address: "127.0.0.1:9"}), "a registration needs")
	h.assertRejection(member, h.proveUpdate(member, newRegistration(2, member), member), "already used")
	h.requireAction(member, h.proveUpdate(member, newRegistration(2, 50), 50))
	h.requireAction(member, promotion)
	assertNode(member, 50, protocol.MemberActive)
	assertNode(node, member, protocol.MemberSecondary)
	h.requireAction(member, promotion)
	assertNode(member, member, protocol.MemberActive)

	h.requireAction(member, newUpdate(governance.Update{RemoveSecondary: 2}))
	assertNode(node, 50, protocol.MemberRemoved)
	h.assertRejection(member, promotion, "has no secondary node 2")
	h.assertRejection(member, h.proveUpdate(member, newRegistration(2, 50), 50), "cannot be registered again")
	h.requireAction(member, h.proveUpdate(member, newRegistration(2, 51), 51))
	assertNode(node, 51, protocol.MemberSecondary)

	h.applyActions(governance.ActionPropose, &governance.Change{Remove: []string{"member-005"}}, 0, 1, 2, 3, 4)
	assertNode(node, 51, protocol.MemberRemoved)
}
