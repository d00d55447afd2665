package governance

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CheckConfiguration and CheckNewKeys are rules of the ledger from protocol version 2 on. In any version, nodes
// apply them before they accept an action, and the commands before they sign one or assemble a genesis. Each
// refuses only what is worse than before, so that a weak configuration can be upgraded and repaired in steps.

// Lower limits of a workable configuration.
const (
	minProducerCount = 4
	// minLifetimeMs leaves time for a resend and for several failed views.
	minLifetimeMs = 30_000
	// minBlockDelayBoundMs keeps k, max_parents and max_mergeset_blocks, whose minimums derive from
	// the bound, large enough to merge honest blocks.
	minBlockDelayBoundMs = 200
)

// GetChange returns the change that a, signed by member of current, helps to enact, or nil if there is none.
func (a Action) GetChange(current *protocol.Configuration, member protocol.MemberIndex) *Change {
	switch a.Type {
	case ActionUpdate:
		return &Change{Updates: []MemberUpdate{{current.Members[member].Name, *a.Update}}}
	case ActionPropose, ActionVote, ActionReady:
		return a.Change
	}
	return nil
}

// CheckGenesis returns why a ledger should not start from genesis, although that is valid.
func CheckGenesis(genesis *protocol.Genesis) error {
	return errors.Join(
		CheckConfiguration(&protocol.Configuration{Parameters: protocol.GetDefaultParameters()}, &genesis.Configuration),
		CheckMergeCapacity(&protocol.Parameters{}, &genesis.Configuration.Parameters, genesis.Timing),
		checkSlotDuration(genesis.Timing),
	)
}

// CheckConfiguration returns why next should not follow current, whichever nodes run.
func CheckConfiguration(current, next *protocol.Configuration) error {
	currentProducerCount := minProducerCount
	if len(current.Members) > 0 {
		currentProducerCount = len(listMembers(current, isProducer))
	}
	return errors.Join(
		checkMinimum("the producer count", currentProducerCount, len(listMembers(next, isProducer)), minProducerCount),
		checkMinimum("default_lifetime_ms", current.Parameters.DefaultLifetimeMs, next.Parameters.DefaultLifetimeMs, minLifetimeMs),
		checkMinimum("block_delay_bound_ms", current.Parameters.BlockDelayBoundMs, next.Parameters.BlockDelayBoundMs, minBlockDelayBoundMs),
		checkNewIdentifiers(next.Members, len(current.Members)),
	)
}

func checkMinimum[T int | int64](name string, currentValue, nextValue, minValue T) error {
	if nextValue < min(minValue, currentValue) {
		return fmt.Errorf("%s would be %d, expected at least %d", name, nextValue, minValue)
	}
	return nil
}

// checkNewIdentifiers refuses a member from firstNewIndex on whose name, BIC or clearing ID could
// be taken for another's, since a payment file may use any of the three.
func checkNewIdentifiers(members protocol.MemberList, firstNewIndex int) error {
	owners := map[string]string{}
	for index := range members {
		member := members[index]
		if member.IsSecondary() {
			continue
		}
		identifiers := []string{member.Name}
		if member.State != protocol.MemberRemoved {
			identifiers = append(identifiers, member.BIC, member.ClearingID)
		}
		for _, identifier := range identifiers {
			// The case mapping of other characters depends on the build's Unicode version.
			if index >= firstNewIndex && strings.ContainsFunc(identifier, func(character rune) bool { return character > unicode.MaxASCII }) {
				return fmt.Errorf("member %q: %q has a character outside ASCII", member.Name, identifier)
			}
			normalized := normalizeIdentifier(identifier)
			owner, isUsed := owners[normalized]
			if isUsed && identifier != "" && owner != member.Name && index >= firstNewIndex {
				return fmt.Errorf("member %q: %q is also the name, BIC or clearing ID of member %q", member.Name, identifier, owner)
			}
			owners[normalized] = member.Name
		}
	}
	return nil
}

// normalizeIdentifier ignores letter case, outer white space and the branch code XXX of a head office.
func normalizeIdentifier(identifier string) string {
	identifier = strings.ToUpper(strings.TrimSpace(identifier))
	if institution := strings.TrimSuffix(identifier, "XXX"); protocol.IsBIC(institution) {
		return institution
	}
	return identifier
}
