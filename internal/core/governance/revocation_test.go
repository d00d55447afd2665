package governance_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newAdministrationKeyUpdate(keyIndex protocol.MemberIndex) governance.Update {
	return governance.Update{AdministrationKey: protocoltest.GetSigner(keyIndex, "administration").GetPublicKey()}
}

func (h *harness) applyUpdate(member protocol.MemberIndex, update governance.Update) {
	h.t.Helper()
	if err := h.tryAction(member, newUpdate(update)); err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) enactChange(change *governance.Change) {
	h.t.Helper()
	epoch := h.configuration.Number
	h.applyActions(governance.ActionPropose, change, 0, 1, 2, 3, 4)
	h.assertEpoch(epoch + 1)
}

// assertSupporters checks the voters and the ready members of every open proposal.
func (h *harness) assertSupporters(expectedProposalCount int, expected ...protocol.MemberIndex) {
	h.t.Helper()
	if actual := len(h.state.Proposals); actual != expectedProposalCount {
		h.t.Fatalf("%d proposals are open, expected %d", actual, expectedProposalCount)
	}
	for _, actual := range h.state.Proposals {
		if !slices.Equal(actual.Voters, expected) || !slices.Equal(actual.ReadyMembers, expected) {
			h.t.Fatalf("voters are %v and ready members %v, expected %v", actual.Voters, actual.ReadyMembers, expected)
		}
	}
}

func TestRevokedAuthorityRemovesVotesAndReadiness(t *testing.T) {
	names := []string{"member-005"}
	for name, revokeAuthority := range map[string]func(*harness){
		"key replaced by the member": func(h *harness) { h.applyUpdate(5, newAdministrationKeyUpdate(50)) },
		"key replaced by a vote": func(h *harness) {
			h.enactChange(&governance.Change{Updates: []governance.MemberUpdate{{Member: names[0], Update: newAdministrationKeyUpdate(50)}}})
		},
		"key replaced and restored": func(h *harness) {
			h.applyUpdate(5, newAdministrationKeyUpdate(50))
			h.applyUpdate(5, newAdministrationKeyUpdate(5))
		},
		"removed": func(h *harness) { h.enactChange(&governance.Change{Remove: names}) },
		"suspended and reinstated": func(h *harness) {
			h.enactChange(&governance.Change{Suspend: names})
			h.enactChange(&governance.Change{Reinstate: names})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			for _, change := range []*governance.Change{newVersionChange(2), newVersionChange(3)} {
				h.applyActions(governance.ActionPropose, change, 5, 0, 1, 6)
				h.applyActions(governance.ActionReady, change, 5, 0, 1, 6)
			}
			revokeAuthority(h)
			h.assertSupporters(2, 0, 1, 6)
			epoch := h.configuration.Number
			h.applyActions(governance.ActionVote, newVersionChange(2), 2)
			h.assertEpoch(epoch)
			h.applyActions(governance.ActionVote, newVersionChange(2), 3)
			h.assertEpoch(epoch + 1)
		})
	}
}

func TestNewAdministrationKeyVotesAgainOrWithdraws(t *testing.T) {
	h := newHarness(t)
	h.applyActions(governance.ActionPropose, newVersionChange(2), 5, 0, 1, 2)
	h.applyActions(governance.ActionPropose, newVersionChange(3), 5)
	h.applyUpdate(5, newAdministrationKeyUpdate(50))
	h.applyActions(governance.ActionWithdraw, newVersionChange(3), 5)
	h.applyActions(governance.ActionVote, newVersionChange(2), 3)
	h.assertEpoch(1)
	h.applyActions(governance.ActionVote, newVersionChange(2), 5)
	h.assertEpoch(2)
	h.assertSupporters(0)
}

func TestOtherKeyChangesKeepVotesAndReadiness(t *testing.T) {
	h, keys := newHarness(t), protocoltest.NewMember(50).Keys
	h.applyActions(governance.ActionPropose, newVersionChange(2), 0, 5)
	h.applyActions(governance.ActionReady, newVersionChange(2), 0, 5)
	h.applyUpdate(5, governance.Update{Address: "bank.example:1", IdentityKey: keys.Identity, ConsensusKey: keys.Consensus, PaymentKey: keys.Payment, MemoKey: keys.Memo[0]})
	h.applyUpdate(6, newAdministrationKeyUpdate(50))
	h.assertSupporters(1, 0, 5)
}

// The ledger checks every signature of a chain block against the configuration before that block.
func TestReplacedAdministrationKeyCannotActInTheSameBlock(t *testing.T) {
	h := newHarness(t)
	h.applyActions(governance.ActionPropose, newVersionChange(2), 5, 0, 1, 2)
	h.runBlock(func(session *governance.Session) {
		if err := session.ApplyAction(5, 0, newUpdate(newAdministrationKeyUpdate(50)).Encode()); err != nil {
			t.Fatal(err)
		}
		for _, action := range []governance.Action{
			newAction(governance.ActionVote, newVersionChange(2)), newUpdate(newAdministrationKeyUpdate(51)), {Type: governance.ActionRevokePaymentKey},
		} {
			if err := session.ApplyAction(5, 0, action.Encode()); err == nil || !strings.Contains(err.Error(), "was replaced") {
				t.Errorf("%s: error is %v, expected a replaced key", action.Type, err)
			}
		}
		if err := session.ApplyAction(3, 0, newAction(governance.ActionVote, newVersionChange(2)).Encode()); err != nil {
			t.Fatal(err)
		}
	})
	if actual := h.configuration; actual.ProtocolVersion != 1 || actual.Members[5].Keys.Administration != newAdministrationKeyUpdate(50).AdministrationKey {
		t.Fatalf("version is %d and key %s, expected version 1 and the first replacement", actual.ProtocolVersion, actual.Members[5].Keys.Administration)
	}
}
