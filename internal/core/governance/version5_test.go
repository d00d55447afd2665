package governance_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// runInVersions4And5 shows a rule of version 5, and that version 4 still executes as it was released.
func runInVersions4And5(t *testing.T, name string, run func(t *testing.T, h *harness, isVersion5 bool)) {
	for _, version := range []uint32{protocol.Version4, protocol.Version5} {
		t.Run(fmt.Sprintf("%s/version %d", name, version), func(t *testing.T) { run(t, newVersionedHarness(t, version), version == protocol.Version5) })
	}
}

// enactVariant enacts change under a hash that no other proposal has.
func (h *harness) enactVariant(change governance.Change) {
	h.t.Helper()
	epoch := h.configuration.Number
	change.QuotaWeights = []governance.QuotaWeight{{Member: "member-000", Weight: uint16(epoch + 2)}}
	h.applyActions(governance.ActionPropose, &change, 0)
	h.applyActions(governance.ActionReady, &change, 0, 1, 2, 3, 4, 5)
	for member := protocol.MemberIndex(1); h.configuration.Number == epoch; member++ {
		h.applyActions(governance.ActionVote, &change, member)
	}
}

func TestLedgerRefusesAProposalThatRevertsALaterVote(t *testing.T) {
	const target = "member-006"
	suspension, reinstatement, removal := governance.Change{Suspend: []string{target}}, governance.Change{Reinstate: []string{target}}, governance.Change{Remove: []string{target}}
	setProducer := func(isProducer bool) governance.Change {
		return governance.Change{Roles: []governance.Roles{{Member: target, IsProducer: isProducer}}}
	}
	setIssuers := func(code protocol.CurrencyCode, issuers ...protocol.Issuer) governance.Change {
		return governance.Change{Currencies: []protocol.Currency{{Code: code, Exponent: 2, Issuers: issuers}}}
	}
	initial := newVersionedHarness(t, protocol.Version5).configuration
	issuer, parameters := protocol.Issuer{Member: target, CapMinorUnits: 100}, initial.Parameters
	parameters.DefaultLifetimeMs += 1000
	newCode := protocol.CurrencyCode{'N', 'O', 'K'}
	type changes = []governance.Change
	for name, test := range map[string]struct {
		earlier  changes
		proposal governance.Change
		later    changes
		expected string
	}{
		"reinstatement":           {changes{suspension}, reinstatement, changes{reinstatement, suspension}, "the state of"},
		"suspension":              {nil, suspension, changes{suspension, reinstatement}, "the state of"},
		"removal":                 {nil, removal, changes{suspension, reinstatement}, "the state of"},
		"role":                    {nil, setProducer(true), changes{setProducer(true), setProducer(false)}, "the roles of"},
		"role after a suspension": {nil, setProducer(true), changes{suspension, reinstatement}, "the roles of"},
		"issuer": {
			nil, setIssuers(protocoltest.USD, issuer), changes{setIssuers(protocoltest.USD, issuer), {Currencies: initial.Currencies[:1]}}, "the issuers of USD",
		},
		"new currency": {nil, setIssuers(newCode, issuer), changes{setIssuers(newCode)}, "the issuers of NOK"},
		"parameters":   {nil, governance.Change{Parameters: &parameters}, changes{{Parameters: &parameters}, {Parameters: &initial.Parameters}}, "the parameters"},

		"removal of a suspended member": {nil, removal, changes{suspension}, ""},
		"suspension after a new role":   {nil, suspension, changes{setProducer(true)}, ""},
		"other currency":                {nil, setIssuers(protocoltest.USD, issuer), changes{setIssuers(newCode, issuer)}, ""},
		"other values":                  {nil, governance.Change{Parameters: &parameters}, changes{suspension, setIssuers(protocoltest.USD)}, ""},
	} {
		runInVersions4And5(t, name, func(_ *testing.T, h *harness, isVersion5 bool) {
			for _, change := range test.earlier {
				h.enactVariant(change)
			}
			h.applyActions(governance.ActionPropose, &test.proposal, 0, 1, 2, 3)
			h.applyActions(governance.ActionReady, &test.proposal, 0, 1, 2, 3, 4, 5)
			for _, change := range test.later {
				h.enactVariant(change)
			}
			epoch := h.configuration.Number
			if isVersion5 && test.expected != "" {
				h.assertRejection(4, newAction(governance.ActionVote, &test.proposal), test.expected)
				h.applyActions(governance.ActionPropose, &test.proposal, 0) // It replaces the outdated proposal.
				h.applyActions(governance.ActionReady, &test.proposal, 0, 1, 2, 3, 4, 5)
				h.applyActions(governance.ActionVote, &test.proposal, 1, 2, 3)
			}
			h.assertEpoch(epoch)
			h.applyActions(governance.ActionVote, &test.proposal, 4)
			h.assertEpoch(epoch + 1)
		})
	}
}

func TestProposalStaysOpenAtTheActivationOfVersion5(t *testing.T) {
	for _, isReverting := range []bool{false, true} {
		h, suspension := newVersionedHarness(t, protocol.Version4), governance.Change{Suspend: []string{"member-006"}}
		h.applyActions(governance.ActionPropose, &suspension, 0, 1, 2, 3)
		h.enactVariant(*newVersionChange(int(protocol.Version5)))
		if isReverting {
			h.enactVariant(suspension)
			h.enactVariant(governance.Change{Reinstate: suspension.Suspend})
		}
		require.Equal(t, isReverting, h.tryAction(4, newAction(governance.ActionVote, &suspension)) != nil)
		require.Equal(t, isReverting, h.configuration.IsActive(6))
	}
}

// exhaustUpdates changes the address of member until that is rate-limited.
func (h *harness) exhaustUpdates(member protocol.MemberIndex) {
	var err error
	for port := 100 * int(member); err == nil; port++ {
		err = h.tryAction(member, newUpdate(governance.Update{Address: fmt.Sprint("127.0.0.1:", port)}))
	}
	require.ErrorIs(h.t, err, governance.ErrRateLimited)
}

func TestVotedAdministrationKeyRefillsTheMembersUpdates(t *testing.T) {
	const member, name = 6, "member-006"
	move := newUpdate(governance.Update{Address: "127.0.0.1:9"})
	runInVersions4And5(t, "replacement", func(t *testing.T, h *harness, isVersion5 bool) {
		applyAction := func(action governance.Action) { require.NoError(t, h.tryAction(member, action)) } // No time passes.
		h.exhaustUpdates(member - 1)
		for keyIndex := range protocol.MemberIndex(4) {
			applyAction(h.proveUpdate(member, newAdministrationKeyUpdate(60+keyIndex), 60+keyIndex))
			applyAction(h.proveUpdate(member, newRegistration(1, 70+keyIndex), 70+keyIndex))
			applyAction(newUpdate(governance.Update{RemoveSecondary: 1}))
		}
		h.exhaustUpdates(member)
		h.enactChange(newVotedUpdate(name, governance.Update{PaymentKey: protocoltest.NewMember(49).Keys.Payment}))
		require.ErrorIs(t, h.tryAction(member, move), governance.ErrRateLimited)

		h.enactChange(newVotedUpdate(name, newReplacement(50)))
		require.ErrorIs(t, h.tryAction(member-1, move), governance.ErrRateLimited)
		if !isVersion5 {
			require.ErrorIs(t, h.tryAction(member, move), governance.ErrRateLimited)
			return
		}
		applyAction(move)
		h.exhaustUpdates(member)
		applyAction(h.proveUpdate(member, newRegistration(1, 51), 51))
		applyAction(governance.Action{Type: governance.ActionRevokePaymentKey})
		applyAction(h.proveUpdate(member, governance.Update{PaymentKey: protocoltest.NewMember(52).Keys.Payment}, 52))
	})
}

func TestLateRevocationSparesAKeyThatFollowsACutoff(t *testing.T) {
	const member, name = 6, "member-006"
	revocation, newKey := governance.Action{Type: governance.ActionRevokePaymentKey}, governance.Update{PaymentKey: protocoltest.NewMember(50).Keys.Payment}
	for caseName, test := range map[string]struct {
		applyLater func(h *harness)
		isOutdated bool
	}{
		"revocation and new key": {func(h *harness) {
			h.requireAction(member, revocation)
			h.requireAction(member, h.proveUpdate(member, newKey, 50))
		}, true},
		"voted key":      {func(h *harness) { h.enactChange(newVotedUpdate(name, newKey)) }, true},
		"routine update": {func(h *harness) { h.requireAction(member, h.proveUpdate(member, newKey, 50)) }, false},
		"suspension": {func(h *harness) {
			h.enactChange(&governance.Change{Suspend: []string{name}})
			h.enactChange(&governance.Change{Reinstate: []string{name}})
		}, false},
	} {
		runInVersions4And5(t, caseName, func(t *testing.T, h *harness, isVersion5 bool) {
			citedTimeMs := h.timeMs
			test.applyLater(h)
			err := h.tryActionCiting(citedTimeMs, member, revocation)
			if isVersion5 && test.isOutdated {
				require.ErrorIs(t, err, governance.ErrOutdatedRevocation)
				err = h.tryActionCiting(h.timeMs, member, revocation)
			}
			require.NoError(t, err)
			require.Zero(t, h.configuration.Members[member].Keys.Payment)
		})
	}
}

func TestVersion5RevisionsMatchGoldenVectors(t *testing.T) {
	h := newVersionedHarness(t, protocol.Version5)
	parameters := h.configuration.Parameters
	parameters.DefaultLifetimeMs += 1000
	h.applyActions(governance.ActionPropose, newWeightChange(2), 0)
	h.enactChange(&governance.Change{Suspend: []string{"member-006"}, Currencies: []protocol.Currency{{Code: protocoltest.USD, Exponent: 2}}, Parameters: &parameters})
	var vectors goldentest.Vectors
	vectors.AddEncoding("revisions_state", h.state)
	vectors.RequireFile(t, "testdata/version5_vectors.txt")
}

func TestOneMemberStillBlocksLargeActions(t *testing.T) {
	h := newVersionedHarness(t, protocol.Version5)
	large := newAction(governance.ActionPropose, &governance.Change{Suspend: slices.Repeat([]string{"member-006"}, 2000)}).Encode()
	h.runBlock(func(session *governance.Session) {
		for range 100 {
			require.Error(t, session.ApplyAction(6, h.takePosition(), make([]byte, len(large)/2)))
		}
		testtier.RequireKnownIssue(t, "member-blocks-large-governance-actions", errors.Is(session.ApplyAction(0, h.takePosition(), large), governance.ErrRateLimited))
	})
	h.timeMs += hourMs
	h.runBlock(func(session *governance.Session) { require.NoError(t, session.ApplyAction(0, h.takePosition(), large)) })
}
