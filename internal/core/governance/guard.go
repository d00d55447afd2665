package governance

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The guards in this file are no rules of the ledger: execution never calls them. Nodes apply them
// before they accept an action, and the commands before they sign one or assemble a genesis. Each refuses
// only what is worse than before, so that a weak configuration can be repaired in steps.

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
	return CheckConfiguration(&protocol.Configuration{Parameters: protocol.GetDefaultParameters()}, &genesis.Configuration)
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
func checkNewIdentifiers(members []protocol.Member, firstNewIndex int) error {
	owners := map[string]string{}
	for index := range members {
		member := &members[index]
		identifiers := []string{member.Name}
		if member.State != protocol.MemberRemoved {
			identifiers = append(identifiers, member.BIC, member.ClearingID)
		}
		for _, identifier := range identifiers {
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

// CheckNewKeys refuses a key that next adds to current if an epoch of network has listed it. A key
// that was revoked or replaced may be in other hands.
func CheckNewKeys(network *protocol.Network, current, next *protocol.Configuration) error {
	newKeyOwners := map[protocol.PublicKey]string{}
	for index := range next.Members {
		var currentKeys []protocol.PublicKey
		if index < len(current.Members) {
			currentKeys = listKeys(&current.Members[index].Keys)
		}
		for keyIndex, key := range listKeys(&next.Members[index].Keys) {
			if key != (protocol.PublicKey{}) && (keyIndex >= len(currentKeys) || key != currentKeys[keyIndex]) {
				newKeyOwners[key] = next.Members[index].Name
			}
		}
	}
	for number := uint32(0); number <= current.Number && len(newKeyOwners) > 0; number++ {
		epoch, err := network.GetEpoch(number)
		if err != nil {
			return err
		}
		for index := range epoch.Members {
			for _, key := range listKeys(&epoch.Members[index].Keys) {
				if owner, isNew := newKeyOwners[key]; isNew {
					return fmt.Errorf("member %q: key %s was already registered in epoch %d and cannot be registered again; generate a new one with 'lindqvist keygen rotate'", owner, key, number)
				}
			}
		}
	}
	return nil
}

// listKeys returns the keys at indexes that depend only on their purpose and memo generation.
func listKeys(keys *protocol.MemberKeys) []protocol.PublicKey {
	return append([]protocol.PublicKey{keys.Identity, keys.Consensus, keys.Payment, keys.Administration}, keys.Memo...)
}

// OmitCurrentValues returns u without the values that member already has. The result of a repeated
// update is thus zero.
func (u Update) OmitCurrentValues(member *protocol.Member) Update {
	keys := &member.Keys
	clearIfEqual(&u.Address, member.Address)
	clearIfEqual(&u.IdentityKey, keys.Identity)
	clearIfEqual(&u.ConsensusKey, keys.Consensus)
	clearIfEqual(&u.PaymentKey, keys.Payment)
	clearIfEqual(&u.AdministrationKey, keys.Administration)
	clearIfEqual(&u.MemoKey, keys.Memo[len(keys.Memo)-1])
	return u
}

func clearIfEqual[T comparable](field *T, value T) {
	if *field == value {
		*field = *new(T)
	}
}
