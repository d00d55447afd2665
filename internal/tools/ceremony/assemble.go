package ceremony

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Terms is what the founders agree on, beside their descriptors. The order of its lists is irrelevant.
type Terms struct {
	Name       string
	StartTime  time.Time
	Timing     protocol.Timing
	Parameters protocol.Parameters
	Currencies []protocol.Currency
	// BalancesFile is CSV for ReadBalances. If it is empty, genesis opens no account.
	BalancesFile string
	// Closing is nil unless the ledger is a successor.
	Closing *Closing
}

// Assemble returns the valid genesis and its opening balances. Members are in order of name.
func Assemble(terms Terms, descriptors []*Descriptor) (*protocol.Genesis, *Balances, error) {
	if err := protocol.ValidateName(terms.Name); err != nil {
		return nil, nil, fmt.Errorf("ledger %w", err)
	}
	configuration := protocol.Configuration{ProtocolVersion: protocol.LatestVersion, Parameters: terms.Parameters}
	for _, descriptor := range descriptors {
		configuration.Members = append(configuration.Members, new(descriptor.Member))
	}
	var predecessors []protocol.ClosedLedger
	var policies []protocol.OpeningPolicy
	if terms.Closing != nil {
		if err := terms.Closing.checkStartTime(terms.StartTime, time.Now()); err != nil {
			return nil, nil, err
		}
		configuration.Members, predecessors = terms.Closing.addAbsentMembers(configuration.Members), terms.Closing.Predecessors
		policies = terms.Closing.listOpeningPolicies(terms.Timing)
	}
	slices.SortFunc(configuration.Members, func(a, b *protocol.Member) int { return cmp.Compare(a.Name, b.Name) })
	for _, currency := range slices.SortedFunc(slices.Values(terms.Currencies), compareCurrencies) {
		currency.Issuers = slices.SortedFunc(slices.Values(currency.Issuers), func(a, b protocol.Issuer) int { return cmp.Compare(a.Member, b.Member) })
		configuration.Currencies = append(configuration.Currencies, currency)
	}
	genesis := &protocol.Genesis{
		FormatVersion: protocol.GenesisFormatVersion, Name: terms.Name, StartTime: terms.StartTime.UTC(),
		Timing: terms.Timing, Configuration: configuration, Predecessors: predecessors, OpeningPolicies: policies,
	}
	if err := errors.Join(genesis.Validate(), governance.CheckGenesis(genesis)); err != nil {
		return nil, nil, explainRefusal(err)
	}
	balances := &Balances{}
	if terms.BalancesFile != "" {
		rules := BalanceRules{Currencies: configuration.Currencies}
		for _, member := range configuration.Members {
			rules.MemberNames = append(rules.MemberNames, member.Name)
		}
		var err error
		if balances, err = ReadBalancesFile(terms.BalancesFile, rules); err != nil {
			return nil, nil, err
		}
	}
	hasher := sha256.New()
	err := balances.WriteCanonical(hasher)
	genesis.BalancesHash = protocol.Hash(hasher.Sum(nil))
	return genesis, balances, err
}

// refusalReasons explains a range error of protocol.Genesis.Validate, by the error's first word.
var refusalReasons = map[string]string{
	"member":                  "fewer than 4 members cannot tolerate one that fails or is Byzantine",
	"signer":                  "fewer than 4 signers cannot tolerate one that fails or is Byzantine",
	"producers_per_slot":      "each slot needs that many different producers",
	"k":                       "with a lower k, honest blocks that arrive within the delay bound are colored red",
	"max_parents":             "a block must be able to reference every honest tip",
	"max_block_bytes":         "the largest batch must fit in one block, and a block in one message",
	"max_block_operations":    "the largest batch must fit in one block",
	"max_block_signatures":    "the largest batch must fit in one block",
	"max_mergeset_blocks":     "a chain block must be able to merge all blocks parallel to it, or branches accumulate",
	"max_mergeset_bytes":      "a chain block must be able to merge full blocks",
	"max_mergeset_operations": "a chain block must be able to merge full blocks",
	"merge_depth_ms":          "a branch older than the merge depth is abandoned, so ordinary delays must fit in it",
	"duplicate_window_ms":     "if an ID is forgotten before its transfer expires, the transfer can be paid twice",
	"default_lifetime_ms":     "a transfer must outlast its way into a checkpoint, and the ledger refuses a lifetime above max_lifetime_ms",
}

func explainRefusal(err error) error {
	lines := []string{"the genesis is unsafe or invalid:"}
	for line := range strings.SplitSeq(err.Error(), "\n") {
		firstWord, _, _ := strings.Cut(line, " ")
		if reason, isKnown := refusalReasons[firstWord]; isKnown && !strings.Contains(line, `"`) { // Errors about one member quote its name.
			line += ": " + reason
		}
		lines = append(lines, "  "+line)
	}
	return errors.New(strings.Join(lines, "\n"))
}

// ListWarnings describes the weaknesses of a valid configuration.
func ListWarnings(configuration *protocol.Configuration) []string {
	signerCount, regionSignerCounts := 0, map[string]int{}
	for _, member := range configuration.Members {
		if member.IsSigner {
			signerCount++
			regionSignerCounts[member.Region]++
		}
	}
	var warnings []string
	for _, region := range slices.Sorted(maps.Keys(regionSignerCounts)) {
		if count := regionSignerCounts[region]; 3*count >= signerCount {
			warnings = append(warnings, fmt.Sprintf(
				"region %s holds %d of %d signers, a third or more: finality stalls whenever that region is cut off", region, count, signerCount))
		}
	}
	return warnings
}
