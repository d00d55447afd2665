package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newHarnessFrom(t *testing.T, fixture *protocoltest.Fixture) *harness {
	return &harness{t: t, configuration: &fixture.Genesis.Configuration, network: protocol.NewNetwork(fixture.Genesis)}
}

func TestUpdateThatCitesABlockBeforeItsMembersLastChangeIsRejected(t *testing.T) {
	const member = 5
	promotion := newUpdate(governance.Update{PromoteSecondary: 1})
	for name, test := range map[string]struct {
		changedMember protocol.MemberIndex
		change        governance.Action
		expected      error
	}{
		"promotion":                {member, promotion, governance.ErrOutdatedUpdate},
		"removal of a node":        {member, newUpdate(governance.Update{RemoveSecondary: 2}), governance.ErrOutdatedUpdate},
		"revocation":               {member, governance.Action{Type: governance.ActionRevokePaymentKey}, governance.ErrOutdatedUpdate},
		"change of another member": {member + 1, newUpdate(governance.Update{Address: "127.0.0.1:9"}), nil},
	} {
		for _, isPromotion := range []bool{false, true} {
			h := newHarnessFrom(t, protocoltest.NewFixture(7, 4, 4))
			h.requireAction(member, h.proveUpdate(member, newRegistration(1, 50), 50))
			h.requireAction(member, h.proveUpdate(member, newRegistration(2, 51), 51))
			keys, citedTimeMs := protocoltest.NewMember(52).Keys, h.timeMs
			stranded := h.proveUpdate(member, governance.Update{IdentityKey: keys.Identity, PaymentKey: keys.Payment}, 52)
			if isPromotion {
				stranded = promotion
			}
			h.requireAction(test.changedMember, test.change)
			h.runBlock(func(session *governance.Session) {
				session.SetReferenceTime(citedTimeMs)
				require.ErrorIs(t, session.ApplyAction(member, 0, stranded.Encode()), test.expected, name)
				if name != "revocation" {
					require.NoError(t, session.ApplyAction(member, 0, governance.Action{Type: governance.ActionRevokePaymentKey}.Encode()), name)
				}
			})
		}
	}
}

func TestOnlyTheLossOfAuthorityIsACutoff(t *testing.T) {
	const member, name = 5, "member-005"
	h := newHarnessFrom(t, protocoltest.NewFixture(7, 4, 4))
	requireTimes := func(isCutoff, isSuspension bool) {
		t.Helper()
		times := h.state.GetMemberTimes(member)
		require.Equal(t, []bool{isCutoff, isSuspension}, []bool{times.CutoffAtMs == h.timeMs, times.SuspendedAtMs == h.timeMs})
	}
	newKeyUpdate := func(keyIndex protocol.MemberIndex) governance.Update {
		return governance.Update{PaymentKey: protocoltest.NewMember(keyIndex).Keys.Payment}
	}
	enactChange := func(change governance.Change) { h.applyActions(governance.ActionPropose, &change, 0, 1, 2, 3, 4) }
	h.requireAction(member, h.proveUpdate(member, newKeyUpdate(50), 50))
	requireTimes(false, false)
	h.requireAction(member, governance.Action{Type: governance.ActionRevokePaymentKey})
	requireTimes(true, false)
	h.requireAction(member, h.proveUpdate(member, newKeyUpdate(51), 51))
	requireTimes(false, false)
	enactChange(governance.Change{Updates: []governance.MemberUpdate{{Member: name, Update: newKeyUpdate(52)}}})
	requireTimes(true, false)
	enactChange(governance.Change{Suspend: []string{name}})
	requireTimes(true, true)
	enactChange(governance.Change{Reinstate: []string{name}})
	requireTimes(false, false)
	require.Zero(t, h.state.GetMemberTimes(0))
}

func TestLossOfAuthorityBeforeVersion4IsACutoffAtItsEnd(t *testing.T) {
	h := newHarnessFrom(t, protocoltest.NewVersion3Fixture(7, 4, 4))
	h.requireAction(5, governance.Action{Type: governance.ActionRevokePaymentKey})
	h.applyActions(governance.ActionPropose, &governance.Change{Suspend: []string{"member-006"}}, 0, 1, 2, 3, 4)
	h.applyActions(governance.ActionPropose, newVersionChange(protocol.Version4), 0, 1, 2, 3, 4)
	h.applyActions(governance.ActionReady, newVersionChange(protocol.Version4), 0, 1, 2, 3)
	require.Zero(t, h.state.GetMemberTimes(5))
	h.requireAction(5, h.proveUpdate(5, governance.Update{PaymentKey: protocoltest.NewMember(50).Keys.Payment}, 50))
	require.Equal(t, h.timeMs, h.state.GetMemberTimes(5).CutoffAtMs)
	h.applyActions(governance.ActionPropose, &governance.Change{Reinstate: []string{"member-006"}}, 0, 1, 2, 3, 4)
	require.Equal(t, h.timeMs, h.state.GetMemberTimes(6).CutoffAtMs)
}
