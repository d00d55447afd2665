package governancecommands

import (
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestProposalCannotRevertAChangeThatWasEnactedFirst(t *testing.T) {
	const member, otherMember = "member-005", "member-006"
	for name, test := range map[string]struct {
		first, second changeFlags
		isOutdated    bool
	}{
		"parameters":       {changeFlags{parameters: []string{"k=40"}}, changeFlags{parameters: []string{"default_lifetime_ms=90000"}}, true},
		"issuers":          {changeFlags{issuers: []string{"USD:" + member + ":5"}}, changeFlags{issuers: []string{"USD:" + otherMember + ":5"}}, true},
		"new currency":     {changeFlags{currencies: []string{"CHF"}, issuers: []string{"CHF:" + member + ":5"}}, changeFlags{currencies: []string{"CHF"}}, true},
		"roles":            {changeFlags{addedProducers: []string{member}}, changeFlags{addedSigners: []string{member}}, true},
		"other currency":   {changeFlags{issuers: []string{"USD:" + member + ":5"}}, changeFlags{issuers: []string{"EUR:" + member + ":5"}}, false},
		"other member":     {changeFlags{addedProducers: []string{member}}, changeFlags{addedSigners: []string{otherMember}}, false},
		"unrelated fields": {changeFlags{suspended: []string{member}}, changeFlags{parameters: []string{"k=40"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			initial := &protocoltest.NewFixture(7, 4, 4).Genesis.Configuration
			applyFlags := func(flags changeFlags, current *protocol.Configuration) (*protocol.Configuration, error) {
				change, err := flags.buildChange(initial)
				if err != nil {
					t.Fatal(err)
				}
				action, err := governance.DecodeAction(governance.Action{Type: governance.ActionPropose, Change: change}.Encode(), protocol.Version1)
				if err != nil {
					t.Fatal(err)
				}
				return action.Change.Apply(current, protocol.GetDefaultTiming())
			}
			next, err := applyFlags(test.first, initial)
			if err != nil {
				t.Fatal(err)
			}
			if _, err = applyFlags(test.second, next); (err != nil) != test.isOutdated || (err != nil && !strings.Contains(err.Error(), "replaced_hash")) {
				t.Fatalf("error %v, expected an outdated replaced_hash: %t", err, test.isOutdated)
			}
		})
	}
}

func TestProposalRefusesACurrencyThatIsStatedTwice(t *testing.T) {
	flags := changeFlags{currencies: []string{"XXA:2", "XXA:3"}}
	if _, err := flags.buildChange(&protocoltest.NewFixture(4, 4, 4).Genesis.Configuration); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Fatalf("error %v, expected a refusal of the second --currency", err)
	}
}
