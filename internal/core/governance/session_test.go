package governance_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

const hourMs = 3_600_000

// harness runs each group of actions as one chain block, from the decoded state of the previous one.
type harness struct {
	t             *testing.T
	state         governance.State
	configuration *protocol.Configuration
	network       *protocol.Network
	timeMs        int64
	// Every action has position 0 unless countsPositions is set.
	countsPositions bool
	position        uint64
}

func (h *harness) takePosition() uint64 {
	if h.countsPositions {
		h.position++
	}
	return h.position
}

// newHarness has seven members, of which the first four are producers and signers. Five votes decide.
func newHarness(t *testing.T) *harness {
	return &harness{t: t, configuration: &versiontest.ApplyVersion(t, protocoltest.NewVersion1Fixture(7, 4, 4)).Genesis.Configuration}
}

func (h *harness) runBlock(applyActions func(*governance.Session)) {
	h.t.Helper()
	h.timeMs += 200
	if h.network == nil {
		h.network = protocol.NewNetwork(&protocol.Genesis{Timing: protocol.GetDefaultTiming(), Configuration: *h.configuration})
	}
	stateBefore, hashBefore := h.state.AppendTo(nil), h.configuration.ComputeHash()
	session := governance.NewSession(h.state, h.configuration, h.network, h.timeMs)
	applyActions(session)
	state, next := session.Finish()
	if !bytes.Equal(h.state.AppendTo(nil), stateBefore) || h.configuration.ComputeHash() != hashBefore {
		h.t.Fatal("the session modified its parent's state or configuration")
	}
	var err error
	if h.state, err = codec.Decode(state.AppendTo(nil), governance.ReadState); err != nil {
		h.t.Fatal(err)
	}
	if next != nil {
		if err := next.Validate(protocol.GetDefaultTiming()); err != nil || next.Number != h.configuration.Number+1 {
			h.t.Fatalf("epoch %d follows epoch %d; validation error: %v", next.Number, h.configuration.Number, err)
		}
		h.configuration = h.network.AddEpoch(next).Configuration
	}
}

func (h *harness) tryAction(member protocol.MemberIndex, action governance.Action) (err error) {
	h.t.Helper()
	h.runBlock(func(session *governance.Session) {
		err = session.ApplyAction(member, h.takePosition(), action.Encode())
	})
	return err
}

func (h *harness) applyActions(actionType governance.ActionType, change *governance.Change, members ...protocol.MemberIndex) {
	h.t.Helper()
	for _, member := range members {
		if err := h.tryAction(member, governance.Action{Type: actionType, Change: change}); err != nil {
			h.t.Fatalf("%s of member %d: %v", actionType, member, err)
		}
	}
}

func (h *harness) assertEpoch(expected uint32) {
	h.t.Helper()
	if h.configuration.Number != expected {
		h.t.Fatalf("epoch is %d, expected %d", h.configuration.Number, expected)
	}
}

func (h *harness) assertRejection(member protocol.MemberIndex, action governance.Action, expected string) {
	h.t.Helper()
	if err := h.tryAction(member, action); err == nil || !strings.Contains(err.Error(), expected) {
		h.t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func newAction(actionType governance.ActionType, change *governance.Change) governance.Action {
	return governance.Action{Type: actionType, Change: change}
}

func newUpdate(update governance.Update) governance.Action {
	return governance.Action{Type: governance.ActionUpdate, Update: &update}
}

func newVersionChange(version int) *governance.Change {
	return &governance.Change{ProtocolVersion: uint32(version)}
}

func TestProposalNeedsMoreThanTwoThirdsOfActiveMembers(t *testing.T) {
	h := newHarness(t)
	version, suspension := newVersionChange(2), &governance.Change{Suspend: []string{"member-006"}}
	h.applyActions(governance.ActionPropose, version, 6, 0, 0, 1)
	h.applyActions(governance.ActionReady, version, 2, 3, 4)
	h.applyActions(governance.ActionPropose, suspension, 0, 1, 2, 3)
	h.assertEpoch(0)
	h.applyActions(governance.ActionVote, suspension, 4)
	h.assertEpoch(1)
	h.assertRejection(5, newAction(governance.ActionVote, suspension), "is not open")
	h.assertRejection(6, newAction(governance.ActionVote, version), "not active")

	// Four of six is exactly two thirds, and the vote of the suspended member no longer counts.
	h.applyActions(governance.ActionVote, version, 2, 3)
	h.assertEpoch(1)
	h.applyActions(governance.ActionPropose, &governance.Change{Reinstate: []string{"member-006"}}, 0, 1, 2, 3, 4)
	h.assertEpoch(2)
	h.applyActions(governance.ActionVote, version, 3) // Reinstatement does not restore the vote.
	h.assertEpoch(2)
	h.applyActions(governance.ActionVote, version, 6)
	if h.assertEpoch(3); h.configuration.ProtocolVersion != 2 || len(h.state.Proposals) != 0 {
		t.Fatalf("version is %d with proposals %v", h.configuration.ProtocolVersion, h.state.Proposals)
	}
}

func TestRepeatedVoteCountsAgainAfterTheMembershipChanged(t *testing.T) {
	h, version := newHarness(t), newVersionChange(2)
	h.applyActions(governance.ActionPropose, version, 0, 1, 2, 3)
	h.enactChange(&governance.Change{Suspend: []string{"member-005", "member-006"}})
	h.assertEpoch(1)
	h.applyActions(governance.ActionVote, version, 3) // Four of five now decide.
	if h.assertEpoch(2); h.configuration.ProtocolVersion != 2 {
		t.Fatalf("version is %d, expected 2", h.configuration.ProtocolVersion)
	}
}

func TestSignerChangeWaitsForQuorumOfNewSigners(t *testing.T) {
	versiontest.RunOnVersions(t, checkSignerChangeWaitsForQuorumOfNewSigners)
}

func checkSignerChangeWaitsForQuorumOfNewSigners(t *testing.T) {
	h := newHarness(t)
	change := &governance.Change{Remove: []string{"member-000"}, Roles: []governance.Roles{{Member: "member-004", IsSigner: true}}}
	change.Roles[0].IsProducer = h.configuration.IsVersion2() // Protocol version 2 requires 4 producers.
	h.applyActions(governance.ActionPropose, change, 0, 1, 2, 3, 4, 5, 6)
	h.applyActions(governance.ActionReady, change, 0, 5, 6, 1, 1, 4)
	if h.configuration.IsVersion2() { // It also requires one ready signer more than the quorum of 3.
		h.applyActions(governance.ActionReady, change, 3)
	}
	h.assertEpoch(0)
	h.applyActions(governance.ActionReady, change, 2)
	h.assertEpoch(1)
	if signers := protocol.NewEpoch(protocol.Hash{}, h.configuration).Signers; !slices.Equal(signers, []protocol.MemberIndex{1, 2, 3, 4}) {
		t.Fatalf("signers are %v", signers)
	}
	h.assertRejection(1, newAction(governance.ActionPropose, &governance.Change{Reinstate: []string{"member-000"}}), "is removed")
}

func TestChangeAppliesAllFields(t *testing.T) {
	h := newHarness(t)
	parameters, key := protocol.GetDefaultParameters(), protocoltest.GetSigner(50, "administration").GetPublicKey()
	parameters.K++
	issuers := []protocol.Issuer{{Member: "member-007", CapMinorUnits: 5}}
	h.applyActions(governance.ActionPropose, &governance.Change{
		Admit:      []protocol.Member{protocoltest.NewMember(7)},
		Roles:      []governance.Roles{{Member: "member-007", IsProducer: true}},
		Updates:    []governance.MemberUpdate{{Member: "member-001", Update: governance.Update{AdministrationKey: key}}},
		Currencies: []protocol.Currency{{Code: protocoltest.EUR, Exponent: 2, Issuers: issuers}, {Code: protocol.CurrencyCode{'J', 'P', 'Y'}}},
		Parameters: &parameters,
	}, 0, 1, 2, 3, 4)
	if actual := h.configuration; !actual.IsProducer(7) || actual.Members[1].Keys.Administration != key || actual.Parameters != parameters ||
		len(actual.Currencies) != 3 || !slices.Equal(actual.Currencies[1].Issuers, issuers) {
		t.Fatalf("configuration is %+v", actual)
	}
}

func TestInvalidChangeCannotBeProposed(t *testing.T) {
	suspended, unsafeMemo := protocoltest.NewMember(7), protocoltest.NewMember(7)
	suspended.State, unsafeMemo.Keys.Memo = protocol.MemberSuspended, []protocol.PublicKey{{}}
	for expected, change := range map[string]*governance.Change{
		"no effect":          {Reinstate: []string{"member-001"}},
		"signer count is 3":  {Suspend: []string{"member-001"}},
		"does not exist":     {Remove: []string{"nobody"}},
		"already used":       {Admit: []protocol.Member{protocoltest.NewMember(1)}},
		"expected none":      {Admit: []protocol.Member{suspended}},
		"X25519":             {Admit: []protocol.Member{unsafeMemo}},
		"cannot change to 3": {Currencies: []protocol.Currency{{Code: protocoltest.USD, Exponent: 3}}},
		"max_parents":        {Parameters: &protocol.Parameters{}},
		"is not above":       newVersionChange(1),
	} {
		newHarness(t).assertRejection(0, newAction(governance.ActionPropose, change), expected)
	}
}

func TestEmptyIssuerListEqualsAbsentOne(t *testing.T) {
	h := newHarness(t)
	h.configuration.Currencies[1].Issuers = []protocol.Issuer{}
	h.assertRejection(0, newAction(governance.ActionPropose, &governance.Change{Currencies: h.configuration.Currencies}), "no effect")
}

func TestDecidingVoteValidatesAgainstCurrentConfiguration(t *testing.T) {
	h := newHarness(t)
	admission := &governance.Change{Admit: []protocol.Member{protocoltest.NewMember(7)}}
	h.applyActions(governance.ActionPropose, admission, 0, 1, 2, 3)
	if err := h.tryAction(6, newUpdate(governance.Update{Address: admission.Admit[0].Address})); err != nil {
		t.Fatal(err)
	}
	h.assertRejection(4, newAction(governance.ActionVote, admission), "already used")
	h.assertEpoch(1)
}

func TestOpenProposalsAreBoundedAndExpire(t *testing.T) {
	h := newHarness(t)
	for index := range governance.MaxOpenProposalsPerMember {
		h.applyActions(governance.ActionPropose, newVersionChange(2+index), 0)
	}
	h.assertRejection(0, newAction(governance.ActionPropose, newVersionChange(20)), "open proposals")
	h.assertRejection(1, newAction(governance.ActionWithdraw, newVersionChange(2)), "belongs to member 0")
	h.applyActions(governance.ActionWithdraw, newVersionChange(2), 0)
	h.applyActions(governance.ActionPropose, newVersionChange(20), 0)
	h.timeMs += governance.ProposalLifetimeMs
	h.assertRejection(1, newAction(governance.ActionVote, newVersionChange(20)), "is not open")
	if actual := h.state.AppendTo(nil); !bytes.Equal(actual, governance.State{}.AppendTo(nil)) {
		t.Fatalf("state is %x, expected an empty one", actual)
	}
}

func TestUpdatesAreRateLimitedButRevocationIsNot(t *testing.T) {
	h := newHarness(t)
	keys := protocoltest.NewMember(50).Keys
	h.assertRejection(1, newUpdate(governance.Update{PaymentKey: h.configuration.Members[2].Keys.Payment}), "already used")
	for _, update := range []governance.Update{
		{Address: "bank.example:1"}, {IdentityKey: keys.Identity, ConsensusKey: keys.Consensus}, {MemoKey: keys.Memo[0]}, {AdministrationKey: keys.Administration},
	} {
		if err := h.tryAction(1, newUpdate(update)); err != nil {
			t.Fatal(err)
		}
	}
	rotation, revocation := newUpdate(governance.Update{PaymentKey: keys.Payment}), governance.Action{Type: governance.ActionRevokePaymentKey}
	h.assertRejection(1, rotation, "rate limited")
	if err := h.tryAction(1, revocation); err != nil || h.configuration.Members[1].Keys.Payment != (protocol.PublicKey{}) {
		t.Fatalf("revocation failed: %v", err)
	}
	h.assertRejection(1, revocation, "already revoked")
	h.timeMs += 6 * hourMs
	if err := h.tryAction(1, rotation); err != nil {
		t.Fatal(err)
	}
	h.assertRejection(1, newUpdate(governance.Update{Address: "bank.example:2"}), "rate limited")
	keys.Memo = append(protocoltest.NewMember(1).Keys.Memo, keys.Memo...)
	if actual := h.configuration.Members[1]; fmt.Sprint(actual.Keys) != fmt.Sprint(keys) || actual.Address != "bank.example:1" {
		t.Fatalf("member is %+v, expected keys %+v", actual, keys)
	}
}

func TestValidationsAreBoundedPerBlockAndPerMember(t *testing.T) {
	h := newHarness(t)
	payload, validationCount := newAction(governance.ActionPropose, &governance.Change{}).Encode(), 0
	for block := range 10 {
		h.runBlock(func(session *governance.Session) {
			for range 100 {
				if !errors.Is(session.ApplyAction(0, 0, payload), governance.ErrRateLimited) {
					validationCount++
				}
			}
		})
		if expected := min(8*(block+1), 32); validationCount != expected {
			t.Fatalf("%d validations after block %d, expected %d", validationCount, block, expected)
		}
	}
	h.applyActions(governance.ActionPropose, newVersionChange(2), 1)
}

// TestRandomActionsKeepConfigurationValid relies on the checks in runBlock.
func TestRandomActionsKeepConfigurationValid(t *testing.T) {
	types := []governance.ActionType{governance.ActionPropose, governance.ActionVote, governance.ActionReady}
	for seed := range testtier.SelectSeedCount(3, 10) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			names := []string{fmt.Sprintf("member-%03d", random.IntN(8))}
			changes := []*governance.Change{
				{Suspend: names}, {Reinstate: names}, {Remove: names}, {Admit: []protocol.Member{protocoltest.NewMember(7)}},
				{Roles: []governance.Roles{{Member: names[0], IsSigner: random.IntN(3) > 0, IsProducer: random.IntN(2) > 0}}},
			}
			h.timeMs += 48 * hourMs
			for range 3 {
				h.runBlock(func(session *governance.Session) {
					change := changes[random.IntN(len(changes))]
					for range 40 {
						// Most of these actions are invalid at this point, and must change nothing.
						_ = session.ApplyAction(protocol.MemberIndex(random.IntN(8)), 0, newAction(types[random.IntN(len(types))], change).Encode())
					}
				})
			}
		}
		if h.configuration.Number == 0 {
			t.Errorf("seed %d enacted no proposal", seed)
		}
	}
}

func TestDecodeActionRefusesOtherEncodings(t *testing.T) {
	for _, payload := range []string{
		``, `null`, `{"type":"vote"}`, `{"type":"other"}`, `{"type":"update","change":{}}`, `{"Type":"revoke_payment_key"}`,
		`{"type": "revoke_payment_key"}`, `{"type":"vote","type":"revoke_payment_key"}`, `{"type":"vote","change":{"other":1}}`,
		`{"type":"vote","change":{"remove":["` + strings.Repeat("a", governance.MaxActionSizeBytes) + `"]}}`,
	} {
		if _, err := governance.DecodeAction([]byte(payload), protocol.Version1); err == nil {
			t.Errorf("payload %.80q decodes", payload)
		}
	}
}

func FuzzApplyAction(f *testing.F) {
	parameters := protocol.GetDefaultParameters()
	f.Add(newAction(governance.ActionPropose, &governance.Change{Admit: []protocol.Member{protocoltest.NewMember(7)}, Parameters: &parameters}).Encode())
	f.Add(newAction(governance.ActionPropose, &governance.Change{Suspend: []string{"member-005"}, Currencies: []protocol.Currency{{Code: protocoltest.USD, Exponent: 2}}}).Encode())
	f.Add(newUpdate(governance.Update{Address: "bank.example:1"}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		newHarness(t).runBlock(func(session *governance.Session) {
			for member := range protocol.MemberIndex(8) {
				_ = session.ApplyAction(member, 0, payload)
			}
		})
	})
}

func FuzzReadState(f *testing.F) {
	f.Add(governance.State{Proposals: []governance.Proposal{{Voters: []protocol.MemberIndex{1, 300}}}}.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := codec.Decode(data, governance.ReadState); err == nil && !bytes.Equal(state.AppendTo(nil), data) {
			t.Fatalf("%x decodes but is not canonical", data)
		}
	})
}

func BenchmarkApplyChange(b *testing.B) {
	genesis := protocoltest.NewVersion1Fixture(400, 50, 100).Genesis
	for b.Loop() {
		if _, err := newVersionChange(2).Apply(&genesis.Configuration, genesis.Timing); err != nil {
			b.Fatal(err)
		}
	}
}
