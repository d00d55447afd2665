package governance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// newVersionedHarness has seven members, of which the first six are producers and signers. Five votes decide.
func newVersionedHarness(t *testing.T, protocolVersion uint32) *harness {
	genesis := protocoltest.NewVersion2Fixture(7, 6, 6).Genesis
	genesis.Configuration.ProtocolVersion = protocolVersion
	network := protocol.NewNetwork(genesis)
	return &harness{t: t, network: network, configuration: &network.Configuration, countsPositions: true}
}

// runInVersions2And3 shows a rule of version 3, and that version 2 still executes as it was released.
func runInVersions2And3(t *testing.T, name string, run func(t *testing.T, h *harness, isVersion3 bool)) {
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		t.Run(fmt.Sprintf("%s/version %d", name, version), func(t *testing.T) { run(t, newVersionedHarness(t, version), version == protocol.Version3) })
	}
}

func newVotedUpdate(member string, update governance.Update) *governance.Change {
	return &governance.Change{Updates: []governance.MemberUpdate{{Member: member, Update: update}}}
}

func newWeightChange(weight uint16) *governance.Change {
	return &governance.Change{QuotaWeights: []governance.QuotaWeight{{Member: "member-006", Weight: weight}}}
}

func (h *harness) tryActionCiting(referenceTimeMs int64, member protocol.MemberIndex, action governance.Action) (err error) {
	h.runBlock(func(session *governance.Session) {
		session.SetReferenceTime(referenceTimeMs)
		err = session.ApplyAction(member, h.takePosition(), action.Encode())
	})
	return err
}

func TestDecidingVoteMustCiteTheLastChangeOfNodes(t *testing.T) {
	move := newVotedUpdate("member-005", governance.Update{Address: "127.0.0.1:100"})
	removal := &governance.Change{Roles: []governance.Roles{{Member: "member-004", IsProducer: true}}}
	for name, testCase := range map[string]struct {
		applyEarlier func(h *harness)
		later        *governance.Change
		isSerialized bool
	}{
		"removed signer": {func(h *harness) {
			h.applyActions(governance.ActionPropose, removal, 0, 1, 2, 3, 4)
			h.applyActions(governance.ActionReady, removal, 0, 1, 2, 3)
		}, move, true},
		"admission": {func(h *harness) {
			h.enactChange(&governance.Change{Admit: []protocol.Member{protocoltest.NewMember(7)}, Suspend: []string{"member-006"}})
		}, move, true},
		"update of a signer": {func(h *harness) {
			require.NoError(h.t, h.tryAction(4, newUpdate(governance.Update{Address: "127.0.0.1:101"})))
		}, move, true},
		"update of a plain member": {func(h *harness) {
			require.NoError(h.t, h.tryAction(6, newUpdate(governance.Update{Address: "127.0.0.1:101"})))
		}, move, false},
		"earlier weight": {func(h *harness) { h.enactChange(newWeightChange(5)) }, move, false},
		"later weight":   {func(h *harness) { h.enactChange(move) }, newWeightChange(5), false},
	} {
		runInVersions2And3(t, name, func(t *testing.T, h *harness, isVersion3 bool) {
			vote := newAction(governance.ActionVote, testCase.later)
			h.applyActions(governance.ActionPropose, testCase.later, 0, 1, 2)
			testCase.applyEarlier(h)
			h.assertEpoch(1)
			changedAtMs := h.timeMs
			require.NoError(t, h.tryActionCiting(changedAtMs-200, 3, vote), "a vote that does not decide may cite any block")
			err := h.tryActionCiting(changedAtMs-200, 4, vote)
			if isVersion3 && testCase.isSerialized {
				require.ErrorIs(t, err, governance.ErrOutdatedReference)
				h.assertEpoch(1)
				err = h.tryActionCiting(changedAtMs, 4, vote)
			}
			require.NoError(t, err)
			h.assertEpoch(2)
		})
	}
}

func TestChainBlockEnactsOneChangeOfNodes(t *testing.T) {
	runInVersions2And3(t, "moves", func(t *testing.T, h *harness, isVersion3 bool) {
		first, second := newVotedUpdate("member-004", governance.Update{Address: "127.0.0.1:100"}), newVotedUpdate("member-005", governance.Update{Address: "127.0.0.1:101"})
		h.applyActions(governance.ActionPropose, first, 0, 1, 2, 3)
		h.applyActions(governance.ActionPropose, second, 0, 1, 2, 3)
		h.runBlock(func(session *governance.Session) {
			require.NoError(t, session.ApplyAction(4, h.takePosition(), newAction(governance.ActionVote, first).Encode()))
			require.Equal(t, isVersion3, session.ApplyAction(5, h.takePosition(), newAction(governance.ActionVote, second).Encode()) != nil)
		})
	})
}

func TestLedgerRejectsParametersThatStarveMerging(t *testing.T) {
	runInVersions2And3(t, "max_parents", func(t *testing.T, h *harness, isVersion3 bool) {
		parameters := protocol.GetDefaultParameters()
		parameters.BlockDelayBoundMs, parameters.MaxParents = 200, 3
		err := h.tryAction(0, newAction(governance.ActionPropose, &governance.Change{Parameters: &parameters}))
		require.Equal(t, isVersion3, err != nil, "error: %v", err)
	})
}

func TestWithdrawalCannotVoidTheVotesForAChangeAgainstTheProposer(t *testing.T) {
	for name, change := range map[string]*governance.Change{
		"suspension":  {Suspend: []string{"member-006"}},
		"removal":     {Remove: []string{"member-006"}},
		"replacement": newVotedUpdate("member-006", governance.Update{AdministrationKey: protocoltest.NewMember(50).Keys.Administration}),
	} {
		runInVersions2And3(t, name, func(t *testing.T, h *harness, isVersion3 bool) {
			h.applyActions(governance.ActionPropose, change, 6)
			h.applyActions(governance.ActionVote, change, 0, 1, 2)
			require.Equal(t, isVersion3, h.tryAction(6, newAction(governance.ActionWithdraw, change)) != nil)
			require.Equal(t, isVersion3, h.tryAction(3, newAction(governance.ActionVote, change)) == nil)
			require.Equal(t, isVersion3, h.configuration.Number == 1)
		})
	}
}

func TestWithdrawalPassesTheProposalToAnotherProposer(t *testing.T) {
	h, change := newVersionedHarness(t, protocol.Version3), &governance.Change{Suspend: []string{"member-006"}}
	requireProposal := func(proposer protocol.MemberIndex, voters ...protocol.MemberIndex) {
		t.Helper()
		require.Equal(t, []any{proposer, voters}, []any{h.state.Proposals[0].Proposer, h.state.Proposals[0].Voters})
	}
	h.applyActions(governance.ActionPropose, change, 5, 1, 2)
	h.applyActions(governance.ActionVote, change, 0)
	h.assertRejection(0, newAction(governance.ActionWithdraw, change), "belongs to member 5")
	for weight := range uint16(governance.MaxOpenProposalsPerMember) {
		h.applyActions(governance.ActionPropose, newWeightChange(weight+1), 1)
	}
	h.applyActions(governance.ActionWithdraw, change, 5)
	requireProposal(2, 0, 1, 2) // Member 1 has no room for it.
	h.applyActions(governance.ActionWithdraw, change, 1)
	requireProposal(2, 0, 2)
	h.applyActions(governance.ActionWithdraw, change, 2)
	h.assertRejection(3, newAction(governance.ActionVote, change), "is not open")

	h = newVersionedHarness(t, protocol.Version2)
	h.applyActions(governance.ActionPropose, change, 5, 1)
	h.applyActions(governance.ActionWithdraw, change, 5)
	require.Empty(t, h.state.Proposals)
}

func newReplacement(keyIndex protocol.MemberIndex) governance.Update {
	keys := protocoltest.NewMember(keyIndex).Keys
	return governance.Update{IdentityKey: keys.Identity, ConsensusKey: keys.Consensus, PaymentKey: keys.Payment, AdministrationKey: keys.Administration, MemoKey: keys.Memo[0]}
}

func TestStolenKeyCannotInvalidateItsReplacement(t *testing.T) {
	keys := protocoltest.NewMember(50).Keys
	signingKey := keys.ListKeys()[slices.IndexFunc(keys.ListKeys()[:4], protocol.PublicKey.IsSafeMemoKey)]
	for name, memoKey := range map[string]protocol.PublicKey{"memo key": keys.Memo[0], "signing key": signingKey} {
		runInVersions2And3(t, name, func(t *testing.T, h *harness, isVersion3 bool) {
			change := newVotedUpdate("member-006", newReplacement(50))
			h.applyActions(governance.ActionPropose, change, 0, 1, 2, 3)
			h.requireAction(6, h.proveUpdate(6, newReplacement(51), 51))
			h.requireAction(6, governance.Action{Type: governance.ActionRevokePaymentKey})
			h.requireAction(6, newUpdate(governance.Update{MemoKey: memoKey}))
			err := h.tryAction(4, newAction(governance.ActionVote, change))
			require.Equal(t, isVersion3, h.configuration.Members[6].Keys.Administration == keys.Administration, "error: %v", err)
			h.assertRejection(0, newAction(governance.ActionPropose, newVotedUpdate("member-006", newReplacement(6))), "registered in epoch 0")
		})
	}
}

func TestReplacementOfTheAdministrationKeyRemovesTheSecondaries(t *testing.T) {
	runInVersions2And3(t, "vote", func(t *testing.T, h *harness, isVersion3 bool) {
		countSecondaries := func(member protocol.MemberIndex) int { return len(h.configuration.ListIdentityKeys(member)) - 1 }
		h.requireAction(5, h.proveUpdate(5, newRegistration(1, 52), 52))
		h.requireAction(6, h.proveUpdate(6, newRegistration(1, 53), 53))
		h.requireAction(6, h.proveUpdate(6, newRegistration(2, 54), 54))
		h.requireAction(6, h.proveUpdate(6, newReplacement(51), 51))
		h.enactChange(newVotedUpdate("member-006", governance.Update{PaymentKey: protocoltest.NewMember(55).Keys.Payment}))
		require.Equal(t, 2, countSecondaries(6))
		h.enactChange(newVotedUpdate("member-006", newReplacement(50)))
		require.Equal(t, isVersion3, countSecondaries(6) == 0)
		require.Equal(t, 1, countSecondaries(5))
	})
}

func TestProposalCannotOverwriteALaterKeyAddressOrWeight(t *testing.T) {
	paymentChange := newVotedUpdate("member-006", governance.Update{PaymentKey: protocoltest.NewMember(50).Keys.Payment})
	moveNode := func(h *harness) { h.requireAction(6, newUpdate(governance.Update{Address: "127.0.0.1:101"})) }
	for name, testCase := range map[string]struct {
		change     *governance.Change
		applyLater func(h *harness)
		isOutdated bool
	}{
		"weight": {newWeightChange(5), func(h *harness) { h.enactChange(newWeightChange(50)) }, true},
		"rotation": {paymentChange, func(h *harness) {
			h.requireAction(6, h.proveUpdate(6, governance.Update{PaymentKey: protocoltest.NewMember(51).Keys.Payment}, 51))
		}, true},
		"revocation":        {paymentChange, func(h *harness) { h.requireAction(6, governance.Action{Type: governance.ActionRevokePaymentKey}) }, true},
		"address":           {newVotedUpdate("member-006", governance.Update{Address: "127.0.0.1:100"}), moveNode, true},
		"voted replacement": {newVotedUpdate("member-006", newReplacement(50)), func(h *harness) { h.enactChange(newVotedUpdate("member-006", newReplacement(51))) }, true},
		"other field":       {paymentChange, moveNode, false},
	} {
		runInVersions2And3(t, name, func(t *testing.T, h *harness, isVersion3 bool) {
			h.applyActions(governance.ActionPropose, testCase.change, 5, 1, 2, 3)
			testCase.applyLater(h)
			if !isVersion3 || !testCase.isOutdated {
				h.applyActions(governance.ActionVote, testCase.change, 4)
				h.assertEpoch(2)
				return
			}
			h.assertRejection(4, newAction(governance.ActionVote, testCase.change), "is outdated")
			h.applyActions(governance.ActionPropose, testCase.change, 0)
			h.assertEpoch(1)
			require.Equal(t, []protocol.MemberIndex{0}, h.state.Proposals[0].Voters, "a new proposal needs new votes")
			h.applyActions(governance.ActionVote, testCase.change, 1, 2, 3, 4)
			h.assertEpoch(2)
		})
	}
}

func TestRoutineUpdatesDoNotBlockAFailoverOrTheResponseToATheft(t *testing.T) {
	keys := protocoltest.NewMember(60).Keys
	for name, update := range map[string]governance.Update{
		"promotion": {PromoteSecondary: 1}, "removal": {RemoveSecondary: 2},
		"payment key": {PaymentKey: keys.Payment}, "administration key": {AdministrationKey: keys.Administration},
	} {
		runInVersions2And3(t, name, func(t *testing.T, h *harness, isVersion3 bool) {
			require.NoError(t, h.tryAction(0, h.proveUpdate(0, newRegistration(1, 50), 50)))
			require.NoError(t, h.tryAction(0, h.proveUpdate(0, newRegistration(2, 51), 51)))
			moveCount := 0
			for h.tryAction(0, newUpdate(governance.Update{Address: fmt.Sprintf("127.0.0.1:%d", 100+moveCount)})) == nil {
				moveCount++
			}
			require.Equal(t, map[bool]int{false: 2, true: 4}[isVersion3], moveCount)
			require.NoError(t, h.tryAction(0, governance.Action{Type: governance.ActionRevokePaymentKey}))
			err := h.tryAction(0, h.proveUpdate(0, update, 60))
			require.Equal(t, isVersion3, err == nil, "error: %v", err)
		})
	}
}

func TestEpochsWithoutAVoteStayBounded(t *testing.T) {
	h := newVersionedHarness(t, protocol.Version3)
	for keyIndex := range protocol.MemberIndex(20) {
		for _, action := range []governance.Action{
			h.proveUpdate(0, newRegistration(1, 50+keyIndex), 50+keyIndex), newUpdate(governance.Update{PromoteSecondary: 1}), newUpdate(governance.Update{RemoveSecondary: 1}),
		} {
			h.timeMs += 60_000         // The limit of configuration checks does not bind.
			_ = h.tryAction(0, action) // The epoch number counts those that succeed.
		}
	}
	const cycleCount = 6 // Four come from the limits of registrations and recoveries, and two from that of updates.
	h.assertEpoch(3 * cycleCount)
}

func TestInvalidPayloadsAreLimitedBeforeTheyAreDecoded(t *testing.T) {
	runInVersions2And3(t, "flood", func(t *testing.T, h *harness, isVersion3 bool) {
		const floodCount = 200
		change, decodedBytes := &governance.Change{Suspend: []string{"member-006"}}, 0
		h.runBlock(func(session *governance.Session) {
			for _, sizeBytes := range []int{governance.MaxActionSizeBytes, 1000, 1} {
				for range floodCount {
					if err := session.ApplyAction(6, h.takePosition(), make([]byte, sizeBytes)); strings.Contains(err.Error(), "decode action") {
						decodedBytes += sizeBytes
					}
				}
			}
			for member := range protocol.MemberIndex(5) {
				require.NoError(t, session.ApplyAction(member, h.takePosition(), newAction(governance.ActionPropose, change).Encode()))
			}
		})
		h.assertEpoch(1)
		require.Equal(t, isVersion3, decodedBytes <= 1<<20+16<<10, "%d bytes were decoded", decodedBytes)
		h.timeMs += 1000
		h.runBlock(func(session *governance.Session) {
			require.ErrorContains(t, session.ApplyAction(0, h.takePosition(), make([]byte, governance.MaxActionSizeBytes)), "decode action")
		})
	})
}

func TestProposalsThatAreOpenAtTheActivationStayDecidable(t *testing.T) {
	for _, version := range []uint32{protocol.Version1, protocol.Version2} {
		h, activation := newVersionedHarness(t, version), newVersionChange(protocol.Version3)
		roles := &governance.Change{Roles: []governance.Roles{{Member: "member-006", IsSigner: true}}}
		roles.ReplacedHash = roles.ComputeReplacedHash(h.configuration)
		replacement, withdrawn := newVotedUpdate("member-006", newReplacement(50)), &governance.Change{Remove: []string{"member-006"}}
		for _, change := range []*governance.Change{roles, replacement, withdrawn, activation} {
			h.applyActions(governance.ActionPropose, change, 0, 1, 2, 3)
			h.applyActions(governance.ActionReady, change, 0, 1, 2, 3, 4, 5)
		}
		for index, change := range []*governance.Change{activation, roles, replacement} {
			h.applyActions(governance.ActionVote, change, 4)
			h.assertEpoch(uint32(index + 1))
		}
		h.applyActions(governance.ActionWithdraw, withdrawn, 0)
		require.Empty(t, h.state.Proposals)
	}
}

func TestVersion3ActionsMatchGoldenVectors(t *testing.T) {
	h := newVersionedHarness(t, protocol.Version3)
	var vectors goldentest.Vectors
	recordState := func(name string) {
		vectors.AddEncoding(name+"_configuration_hash", h.configuration.ComputeHash())
		vectors.AddEncoding(name+"_state", h.state)
	}
	replacement := newVotedUpdate("member-001", newReplacement(51))
	h.applyActions(governance.ActionPropose, newWeightChange(3), 5, 2, 3)
	h.applyActions(governance.ActionWithdraw, newWeightChange(3), 5)
	recordState("withdrawal")
	for _, action := range []governance.Action{h.proveUpdate(1, newRegistration(1, 50), 50), newUpdate(governance.Update{PromoteSecondary: 1}), newUpdate(governance.Update{MemoKey: replacement.Updates[0].MemoKey})} {
		require.NoError(t, h.tryAction(1, action))
	}
	recordState("updates")
	h.enactChange(replacement)
	recordState("replacement")
	h.runBlock(func(session *governance.Session) {
		for range 1100 {
			require.Error(t, session.ApplyAction(6, h.takePosition(), make([]byte, 1000)))
		}
	})
	recordState("flood")
	vectors.RequireFile(t, "testdata/version3_vectors.txt")
}
