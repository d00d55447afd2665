package governance_test

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newVersion2Harness(t *testing.T, memberCount, producerCount, signerCount int) *harness {
	network := protocol.NewNetwork(protocoltest.NewVersion2Fixture(memberCount, producerCount, signerCount).Genesis)
	return &harness{t: t, network: network, configuration: &network.Configuration}
}

// proveUpdate adds the proofs of the keys that the fixture derives for keyIndex.
func (h *harness) proveUpdate(member protocol.MemberIndex, update governance.Update, keyIndex protocol.MemberIndex) governance.Action {
	for _, purpose := range []string{"identity", "consensus", "payment", "administration"} {
		update.AddProofs(h.network.GenesisHash, h.configuration.Members[member].Name, protocoltest.GetSigner(keyIndex, purpose))
	}
	return newUpdate(update)
}

func (h *harness) requireAction(member protocol.MemberIndex, action governance.Action) {
	h.t.Helper()
	h.timeMs += 6 * hourMs
	if err := h.tryAction(member, action); err != nil {
		h.t.Fatal(err)
	}
}

// Member 6 has no role, so it does not use its consensus key. It copies a value from an open proposal.
func TestCopyingAProposedValueDoesNotBlockEnactment(t *testing.T) {
	candidate := protocoltest.NewMember(7)
	admission := &governance.Change{Admit: []protocol.Member{candidate}}
	recovery := &governance.Change{Updates: []governance.MemberUpdate{{Member: "member-005", Update: governance.Update{AdministrationKey: candidate.Keys.Administration}}}}
	for name, testCase := range map[string]struct {
		change *governance.Change
		update governance.Update
	}{
		"key of an admission":      {admission, governance.Update{ConsensusKey: candidate.Keys.Payment}},
		"key of a recovery":        {recovery, governance.Update{ConsensusKey: candidate.Keys.Administration}},
		"address of an admission":  {admission, governance.Update{Address: candidate.Address}},
		"memo key of an admission": {admission, governance.Update{MemoKey: candidate.Keys.Memo[0]}},
		"signing key as memo key":  {admission, governance.Update{MemoKey: candidate.Keys.ListKeys()[slices.IndexFunc(candidate.Keys.ListKeys()[:4], protocol.PublicKey.IsSafeMemoKey)]}},
		"node of an admission":     {admission, newRegistration(1, 7)},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVersion2Harness(t, 7, 4, 4)
			h.applyActions(governance.ActionPropose, testCase.change, 0, 1, 2, 3)
			if err := h.tryAction(6, newUpdate(testCase.update)); err != nil {
				t.Logf("the update is rejected: %v", err)
			}
			h.applyActions(governance.ActionVote, testCase.change, 4)
			if len(h.state.Proposals) != 0 {
				t.Error("the proposal is still open, expected its enactment")
			}
		})
	}
}

func TestProofOfPossessionBindsLedgerMemberAndPurpose(t *testing.T) {
	h, key := newVersion2Harness(t, 7, 4, 4), protocoltest.NewMember(50).Keys.Payment
	valid := h.proveUpdate(5, governance.Update{PaymentKey: key}, 50)
	h.assertRejection(6, valid, "no valid proof")
	h.assertRejection(5, newVersion2Harness(t, 8, 4, 4).proveUpdate(5, governance.Update{PaymentKey: key}, 50), "no valid proof")
	h.assertRejection(5, newUpdate(governance.Update{IdentityKey: key, Proofs: governance.KeyProofs{Identity: valid.Update.Proofs.Payment}}), "no valid proof")
	h.requireAction(5, valid)
	newHarness(t).assertRejection(5, valid, "canonical encoding for protocol version 1")
}

func TestRevokedKeyCannotBeSetAgain(t *testing.T) {
	h := newVersion2Harness(t, 7, 4, 4)
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}
	buildRotation := func(keyIndex protocol.MemberIndex) governance.Action {
		return h.proveUpdate(5, governance.Update{PaymentKey: protocoltest.NewMember(keyIndex).Keys.Payment}, keyIndex)
	}
	actions := []governance.Action{buildRotation(50), revocation, buildRotation(51)}
	// Tentative execution passes the ends of epochs that the network does not know yet.
	state, configuration := h.state, h.configuration
	for index, action := range actions {
		session := governance.NewSession(state, configuration, h.network, int64(1+index))
		if err := session.ApplyAction(5, 0, action.Encode()); err != nil {
			t.Fatal(err)
		}
		state, configuration = session.Finish()
	}
	assertRefusal(t, "tentative", governance.NewSession(state, configuration, h.network, 0).ApplyAction(5, 0, actions[0].Encode()), "registered in epoch 1")
	for _, action := range actions {
		h.requireAction(5, action)
	}
	h.assertRejection(5, actions[0], "registered in epoch 1")
	h.assertRejection(5, buildRotation(5), "registered in epoch 0")
}

func TestRoleAndVersionChangesNeedReadinessWithSlack(t *testing.T) {
	removal := &governance.Change{Roles: []governance.Roles{{Member: "member-007"}}}
	for name, testCase := range map[string]struct {
		change *governance.Change
		// readyMembers enact the change with the last of them, and not before.
		readyMembers []protocol.MemberIndex
	}{
		"added signer":           {&governance.Change{Roles: []governance.Roles{{Member: "member-008", IsSigner: true}}}, []protocol.MemberIndex{0, 1, 2, 3, 4, 5, 6, 8}},
		"removed ready signer":   {removal, []protocol.MemberIndex{7, 0, 1, 2, 3, 4, 5}},
		"removed unready signer": {removal, []protocol.MemberIndex{0, 1, 2, 3, 4}},
		"added producer":         {&governance.Change{Roles: []governance.Roles{{Member: "member-009", IsProducer: true}}}, []protocol.MemberIndex{4, 5, 6, 0, 1, 2, 9}},
		"version":                {newVersionChange(3), []protocol.MemberIndex{0, 1, 2, 3, 4, 5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			h, lastIndex := newVersion2Harness(t, 10, 4, 8), len(testCase.readyMembers)-1
			h.applyActions(governance.ActionPropose, testCase.change, 0, 1, 2, 3, 4, 5, 6)
			h.applyActions(governance.ActionReady, testCase.change, testCase.readyMembers[:lastIndex]...)
			h.assertEpoch(0)
			h.applyActions(governance.ActionReady, testCase.change, testCase.readyMembers[lastIndex])
			h.assertEpoch(1)
		})
	}
}

func TestVersion2RejectsUnworkableChangesThatVersion1Accepts(t *testing.T) {
	parameters, namesake := protocol.GetDefaultParameters(), protocoltest.NewMember(7)
	parameters.DefaultLifetimeMs, namesake.ClearingID = 300, "MEMBER-001"
	for expected, change := range map[string]*governance.Change{
		"default_lifetime_ms would be 300": {Parameters: &parameters},
		"the producer count would be 3":    {Roles: []governance.Roles{{Member: "member-000", IsSigner: true}}},
		"is also the name":                 {Admit: []protocol.Member{namesake}},
	} {
		newVersion2Harness(t, 7, 4, 4).assertRejection(0, newAction(governance.ActionPropose, change), expected)
		newHarness(t).applyActions(governance.ActionPropose, change, 0)
	}
}

func TestWeakVersion1ConfigurationActivatesVersion2AndKeepsGoverning(t *testing.T) {
	h := &harness{t: t, configuration: &protocoltest.NewVersion1Fixture(7, 2, 4).Genesis.Configuration}
	h.configuration.Parameters.DefaultLifetimeMs, h.configuration.Members[2].ClearingID = 300, "MEMBER-001"
	for index, change := range []*governance.Change{newVersionChange(2), {Admit: []protocol.Member{protocoltest.NewMember(7)}}} {
		h.applyActions(governance.ActionPropose, change, 0, 1, 2, 3, 4)
		h.assertEpoch(uint32(index + 1))
	}
	h.requireAction(2, h.proveUpdate(2, newRegistration(1, 50), 50))
	repair := &governance.Change{Roles: []governance.Roles{{Member: "member-005", IsProducer: true}}}
	h.applyActions(governance.ActionPropose, repair, 0, 1, 2, 3, 4, 5)
	h.applyActions(governance.ActionReady, repair, 0, 1, 5)
	h.assertEpoch(4)
}

// Release 0.1.0 applies the rules of version 1 to the result of any proposal, whichever version that has.
func TestActivationIsValidatedByTheRulesOfVersion1(t *testing.T) {
	h, candidate := newHarness(t), protocoltest.NewMember(7)
	candidate.Address = h.configuration.Members[0].Address
	h.assertRejection(0, newAction(governance.ActionPropose, &governance.Change{Admit: []protocol.Member{candidate}, ProtocolVersion: 2}), "already used")
	h.applyActions(governance.ActionPropose, newVersionChange(2), 0, 1, 2, 3)
	h.runBlock(func(session *governance.Session) {
		if err := session.ApplyAction(4, 0, newAction(governance.ActionVote, newVersionChange(2)).Encode()); err != nil {
			t.Fatal(err)
		}
		assertRefusal(t, "same block", session.ApplyAction(5, 0, newUpdate(governance.Update{Address: candidate.Address}).Encode()), "already used")
	})
}

func TestVersionNeedsNinetyPercentOfSignersAndProducers(t *testing.T) {
	current := &protocoltest.NewVersion1Fixture(40, 10, 30).Genesis.Configuration
	next, err := newVersionChange(2).ApplyUnchecked(current)
	checkUpgrades := func(oldMembers ...protocol.MemberIndex) error {
		return governance.CheckAvailability(current, next, func(member protocol.MemberIndex, version uint32) bool {
			return version == protocol.Version1 || !slices.Contains(oldMembers, member)
		})
	}
	if err == nil {
		err = checkUpgrades(0, 10, 11, 35, 36, 37)
	}
	if err != nil {
		t.Fatal(err)
	}
	assertRefusal(t, "producers", checkUpgrades(0, 1), "8 of 10 producers advertise")
	assertRefusal(t, "signers", checkUpgrades(10, 11, 12, 13), "26 of 30 signers advertise")
}
