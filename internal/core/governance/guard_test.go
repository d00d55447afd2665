package governance_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

// assertRefusal requires an error that contains expected, or no error if expected is empty.
func assertRefusal(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
		t.Errorf("%s: error %v, expected %q", name, err, expected)
	}
}

// newConfiguration has one member per letter of roles: p is a producer, s a signer, b both, and x suspended.
func newConfiguration(roles string) *protocol.Configuration {
	configuration := &protocoltest.NewVersion1Fixture(len(roles), 4, 4).Genesis.Configuration
	for index, role := range roles {
		member := configuration.Members[index]
		member.IsProducer, member.IsSigner = role == 'p' || role == 'b', role == 's' || role == 'b'
		if role == 'x' {
			member.State = protocol.MemberSuspended
		}
	}
	return configuration
}

func TestGuardsKeepGovernanceAndFaultTolerance(t *testing.T) {
	versiontest.RunOnVersions(t, checkGuardsKeepGovernanceAndFaultTolerance)
}

func checkGuardsKeepGovernanceAndFaultTolerance(t *testing.T) {
	type members = []protocol.MemberIndex
	type configuration = protocol.Configuration
	for name, test := range map[string]struct {
		currentRoles, nextRoles string
		down, notUpgraded       members
		edit                    func(next *configuration)
		expected                string
	}{
		"live producers":              {currentRoles: "bbbb------------", nextRoles: "sssspppp--------"},
		"every producer down":         {currentRoles: "bbbb------------", nextRoles: "sssspppp--------", down: members{4, 5, 6, 7}, expected: "0 of 4 producers"},
		"one live producer":           {currentRoles: "bbbb------------", nextRoles: "sssspppp--------", down: members{4, 5, 6}, expected: "one failure would stop"},
		"single producer":             {currentRoles: "bbbb", nextRoles: "bsss", expected: "the producer count would be 1"},
		"second producer":             {currentRoles: "bsss", nextRoles: "bbss"},
		"offline signer":              {currentRoles: "bbbb--", nextRoles: "bbbbs-", down: members{4}, expected: "4 of 5 signers"},
		"offline signer with spares":  {currentRoles: "bbbbss-", nextRoles: "bbbbsss", down: members{6}},
		"replaced offline signer":     {currentRoles: "bbbb-", nextRoles: "bbbxb", down: members{3}},
		"suspended live signer":       {currentRoles: "bbbbsss", nextRoles: "bbbbssx", down: members{4}, expected: "5 of 6 signers"},
		"unrelated change in outage":  {currentRoles: "bbbb", nextRoles: "bbbb", down: members{3}, edit: func(next *configuration) { next.Parameters.K++ }},
		"one admission":               {currentRoles: "bbbb", nextRoles: "bbbb-"},
		"successor of one of four":    {currentRoles: "bbbb", nextRoles: "bbbb-", down: members{3}},
		"second absent candidate":     {currentRoles: "bbbb-", nextRoles: "bbbb--", down: members{4}, expected: "4 of 6 active members"},
		"admissions that block votes": {currentRoles: "bbbb", nextRoles: "bbbb--", expected: "4 of 6 active members"},
		"one rekeyed signer":          {currentRoles: "bbbb", nextRoles: "bbbb", edit: func(next *configuration) { next.Members[0].Keys.Consensus[0]++ }},
		"two rekeyed signers": {currentRoles: "bbbb", nextRoles: "bbbb", expected: "2 of 4 signers", edit: func(next *configuration) {
			next.Members[0].Keys.Consensus[0]++
			next.Members[1].Keys.Identity[0]++
		}},
		"short lifetime":    {currentRoles: "bbbb", nextRoles: "bbbb", expected: "default_lifetime_ms would be 300", edit: func(next *configuration) { next.Parameters.DefaultLifetimeMs = 300 }},
		"short delay bound": {currentRoles: "bbbb", nextRoles: "bbbb", expected: "block_delay_bound_ms would be 1", edit: func(next *configuration) { next.Parameters.BlockDelayBoundMs = 1 }},
		"missing upgrade":   {currentRoles: "bbbb", nextRoles: "bbbb", notUpgraded: members{2}, expected: "member-002", edit: func(next *configuration) { next.ProtocolVersion++ }},
	} {
		current, next := newConfiguration(test.currentRoles), newConfiguration(test.nextRoles)
		current.ProtocolVersion = versiontest.SelectVersion(t, current.ProtocolVersion)
		next.ProtocolVersion = current.ProtocolVersion
		if test.edit != nil {
			test.edit(next)
		}
		err := governance.CheckAvailability(current, next, func(member protocol.MemberIndex, protocolVersion uint32) bool {
			return !slices.Contains(test.down, member) && (protocolVersion == current.ProtocolVersion || !slices.Contains(test.notUpgraded, member))
		})
		assertRefusal(t, name, errors.Join(err, governance.CheckConfiguration(current, next)), test.expected)
	}
}

func TestNamesBICsAndClearingIDsShareOneNamespace(t *testing.T) {
	const conflict = `is also the name, BIC or clearing ID of member "member-000"`
	for _, test := range []struct{ name, bic, clearingID, expected string }{
		{name: "OTHRSESS", bic: "OTHRSESS", clearingID: "2"},
		{name: "branch", bic: "LINDSESS001"},
		{name: "LINDSESS", expected: conflict},
		{name: "lindsessxxx", expected: conflict},
		{name: "123456", expected: conflict},
		{name: "MEMBER-000", expected: conflict},
		{name: "head-office", bic: "LINDSESSXXX", expected: conflict},
		{name: "bank", clearingID: "member-000", expected: conflict},
	} {
		current, next := newConfiguration("bbbb"), newConfiguration("bbbb-")
		next.Members[0].BIC, next.Members[0].ClearingID = "LINDSESS", "123456"
		current.Members[0] = new(*next.Members[0])
		next.Members[4].Name, next.Members[4].BIC, next.Members[4].ClearingID = test.name, test.bic, test.clearingID
		assertRefusal(t, "admission of "+test.name, governance.CheckConfiguration(current, next), test.expected)
		assertRefusal(t, "genesis with "+test.name, governance.CheckGenesis(&protocol.Genesis{Configuration: *next}), test.expected)
		assertRefusal(t, "existing "+test.name, governance.CheckConfiguration(next, next), "")
	}
}

func TestKeyOfAnEarlierEpochCannotBeRegisteredAgain(t *testing.T) {
	versiontest.RunOnVersions(t, checkKeyOfAnEarlierEpochCannotBeRegisteredAgain)
}

func checkKeyOfAnEarlierEpochCannotBeRegisteredAgain(t *testing.T) {
	network := protocol.NewNetwork(versiontest.ApplyVersion(t, protocoltest.NewVersion1Fixture(4, 4, 4)).Genesis)
	retired, fresh := network.Configuration.Members[0].Keys, protocoltest.NewMember(7).Keys
	applyUpdate := func(update governance.Update) (*protocol.Configuration, error) {
		current := network.GetCurrentEpoch().Configuration
		next, err := newUpdate(update).GetChange(current, 0).ApplyUnchecked(current)
		if err != nil {
			t.Fatal(err)
		}
		return next, governance.CheckNewKeys(network, current, next)
	}
	rotation := governance.Update{IdentityKey: fresh.Identity, ConsensusKey: fresh.Consensus, PaymentKey: fresh.Payment, AdministrationKey: fresh.Administration, MemoKey: fresh.Memo[0]}
	rotated, err := applyUpdate(rotation)
	assertRefusal(t, "new keys", err, "")
	rotated.Number++
	network.AddEpoch(rotated)
	for name, update := range map[string]governance.Update{
		"identity": {IdentityKey: retired.Identity}, "consensus": {ConsensusKey: retired.Consensus}, "payment": {PaymentKey: retired.Payment},
		"administration": {AdministrationKey: retired.Administration}, "memo": {MemoKey: retired.Memo[0]},
		"other purpose": {ConsensusKey: retired.Payment}, "current memo key": {MemoKey: fresh.Memo[0]},
	} {
		_, err := applyUpdate(update)
		assertRefusal(t, name, err, "cannot be registered again")
	}
	if actual := rotation.OmitCurrentValues(rotated, rotated.Members[0].Name); actual != (governance.Update{}) {
		t.Errorf("a repeated update still sets %+v", actual)
	}
}
