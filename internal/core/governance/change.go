package governance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// Change is the subject of a vote. Its fields apply in order, and all together or not at all.
type Change struct {
	Admit     []protocol.Member `json:"admit,omitempty"`
	Reinstate []string          `json:"reinstate,omitempty"`
	// Suspend and Remove also take away the members' roles. Removal is permanent.
	Suspend []string `json:"suspend,omitempty"`
	Remove  []string `json:"remove,omitempty"`
	Roles   []Roles  `json:"roles,omitempty"`
	// QuotaWeights needs protocol version 2.
	QuotaWeights []QuotaWeight `json:"quota_weights,omitempty"`
	// Updates recover members that lost their administration key.
	Updates []MemberUpdate `json:"updates,omitempty"`
	// Currencies adds currencies, or replaces the issuers of existing ones.
	Currencies []protocol.Currency `json:"currencies,omitempty"`
	// Parameters replaces all parameters.
	Parameters      *protocol.Parameters `json:"parameters,omitempty"`
	ProtocolVersion uint32               `json:"protocol_version,omitempty"`
	// ReplacedHash, unless zero, is the ComputeReplacedHash of the configuration from which the change was
	// derived. It keeps the change from reverting a later one.
	ReplacedHash protocol.Hash `json:"replaced_hash,omitzero"`
}

// Roles sets both roles of a member.
type Roles struct {
	Member     string `json:"member"`
	IsProducer bool   `json:"is_producer"`
	IsSigner   bool   `json:"is_signer"`
}

// Encode returns the compact JSON encoding.
func (c *Change) Encode() []byte { return canonicaljson.Encode(c, protocol.LatestVersion) }

// ComputeHash returns the SHA-256 of the compact JSON encoding, which identifies the proposal.
func (c *Change) ComputeHash() protocol.Hash { return sha256.Sum256(c.Encode()) }

// ComputeReplacedHash returns the hash of the roles, currencies and parameters in current that c replaces
// as a whole, or zero if there are none.
func (c *Change) ComputeReplacedHash(current *protocol.Configuration) protocol.Hash {
	if len(c.Roles) == 0 && len(c.Currencies) == 0 && c.Parameters == nil {
		return protocol.Hash{}
	}
	var replaced Change
	names, codes := map[string]bool{}, map[protocol.CurrencyCode]bool{}
	for _, roles := range c.Roles {
		names[roles.Member] = true
	}
	for _, currency := range c.Currencies {
		codes[currency.Code] = true
	}
	for index := range current.Members {
		if member := current.Members[index]; names[member.Name] {
			replaced.Roles = append(replaced.Roles, Roles{member.Name, member.IsProducer, member.IsSigner})
		}
	}
	for _, currency := range current.Currencies {
		if codes[currency.Code] {
			replaced.Currencies = append(replaced.Currencies, currency)
		}
	}
	if c.Parameters != nil {
		replaced.Parameters = &current.Parameters
	}
	return replaced.ComputeHash()
}

// Apply returns the valid configuration that results from c, with the epoch number of current. It
// does not modify current. A client calls it to learn why a proposal would be rejected.
func (c *Change) Apply(current *protocol.Configuration, timing protocol.Timing) (*protocol.Configuration, error) {
	return c.applyInVersion(current.ProtocolVersion, current, timing)
}

// applyInVersion validates the result by the rules of the epoch that executes c, whichever version it activates.
func (c *Change) applyInVersion(protocolVersion uint32, current *protocol.Configuration, timing protocol.Timing) (*protocol.Configuration, error) {
	next, err := c.ApplyUnchecked(current)
	if err != nil {
		return nil, err
	}
	// A structural comparison would tell nil from empty lists, which differ between equal genesis files.
	if next.ComputeHash() == current.ComputeHash() {
		return nil, errors.New("the change has no effect")
	}
	if err := errors.Join(next.ValidateInVersion(protocolVersion, timing), validateNewMemoKeys(current, next)); err != nil {
		return nil, fmt.Errorf("the resulting configuration is invalid: %w", err)
	}
	return next, nil
}

func validateNewMemoKeys(current, next *protocol.Configuration) error {
	for index := range next.Members {
		member, oldKeyCount := next.Members[index], 0
		if index < len(current.Members) {
			oldKeyCount = len(current.Members[index].Keys.Memo)
		}
		switch newKeys := member.Keys.Memo[oldKeyCount:]; {
		case len(newKeys) > 1:
			return fmt.Errorf("member %q has %d new memo keys, expected at most 1", member.Name, len(newKeys))
		case len(newKeys) == 1 && !newKeys[0].IsSafeMemoKey():
			return fmt.Errorf("member %q: memo key %s is not an X25519 point of large order", member.Name, newKeys[0])
		}
	}
	return nil
}

// ApplyUnchecked is Apply without the validation of the result, which dominates its cost.
func (c *Change) ApplyUnchecked(current *protocol.Configuration) (*protocol.Configuration, error) {
	if c.ReplacedHash != (protocol.Hash{}) && c.ReplacedHash != c.ComputeReplacedHash(current) {
		return nil, errors.New("replaced_hash is outdated: the roles, issuers or parameters that the change replaces have changed since, so propose it again")
	}
	next := *current
	next.Members, next.Currencies = append(current.Members.Clone(), protocol.NewMemberList(c.Admit...)...), slices.Clone(current.Currencies)
	if index := slices.IndexFunc(c.Admit, func(member protocol.Member) bool { return member.State != protocol.MemberActive }); index >= 0 {
		return nil, fmt.Errorf("admit: member %q has state %q, expected none", c.Admit[index].Name, c.Admit[index].State)
	}
	if index := slices.IndexFunc(c.Admit, func(member protocol.Member) bool { return member.IsSecondary() }); index >= 0 {
		return nil, fmt.Errorf("admit: %w", protocol.ValidateName(c.Admit[index].Name))
	}
	if err := c.applyToMembers(&next); err != nil {
		return nil, err
	}
	for _, currency := range c.Currencies {
		switch existing := next.FindCurrency(currency.Code); {
		case existing == nil:
			next.Currencies = append(next.Currencies, currency)
		case existing.Exponent != currency.Exponent:
			return nil, fmt.Errorf("the exponent of %s is %d and cannot change to %d", currency.Code, existing.Exponent, currency.Exponent)
		default:
			*existing = currency
		}
	}
	if c.Parameters != nil {
		next.Parameters = *c.Parameters
	}
	if c.ProtocolVersion != 0 {
		if c.ProtocolVersion <= current.ProtocolVersion {
			return nil, fmt.Errorf("protocol_version %d is not above the current version %d", c.ProtocolVersion, current.ProtocolVersion)
		}
		next.ProtocolVersion = c.ProtocolVersion
	}
	return &next, nil
}

func (c *Change) applyToMembers(next *protocol.Configuration) error {
	var firstErr error
	editMember := func(name string, edit func(*protocol.Member)) {
		if firstErr != nil {
			return
		}
		var member *protocol.Member
		member, firstErr = findMember(next, name)
		if firstErr == nil {
			edit(member)
		}
	}
	deactivateMembers := func(names []string, state protocol.MemberState) {
		for _, name := range names {
			editMember(name, func(member *protocol.Member) { member.State, member.IsProducer, member.IsSigner = state, false, false })
		}
	}
	for _, weight := range c.QuotaWeights {
		editMember(weight.Member, weight.applyTo)
	}
	for _, name := range c.Reinstate {
		editMember(name, func(member *protocol.Member) { member.State = protocol.MemberActive })
	}
	deactivateMembers(c.Suspend, protocol.MemberSuspended)
	deactivateMembers(c.Remove, protocol.MemberRemoved)
	for _, roles := range c.Roles {
		editMember(roles.Member, func(member *protocol.Member) { member.IsProducer, member.IsSigner = roles.IsProducer, roles.IsSigner })
	}
	for index := range next.Members {
		if node := next.Members[index]; node.State == protocol.MemberSecondary && slices.Contains(c.Remove, node.GetOwnerName()) {
			node.State = protocol.MemberRemoved
		}
	}
	for index := 0; index < len(c.Updates) && firstErr == nil; index++ {
		firstErr = c.Updates[index].applyTo(next)
	}
	return firstErr
}
