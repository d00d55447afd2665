package protocol

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// OpeningPolicy is the AccountPolicy with which an account of a successor starts.
type OpeningPolicy struct {
	Member         string `json:"member"`
	Account        string `json:"account"`
	Incoming       string `json:"incoming"`
	TimeoutSeconds int64  `json:"timeout_seconds"`
}

// WriteFields implements canonicaljson.Object.
func (p OpeningPolicy) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(p.Member)
	w.StartField("account").WriteString(p.Account)
	w.StartField("incoming").WriteString(p.Incoming)
	w.StartField("timeout_seconds").WriteInt(p.TimeoutSeconds)
}

// GetPolicy returns the zero value for an unknown Incoming.
func (p OpeningPolicy) GetPolicy() AccountPolicy {
	return AccountPolicy{IncomingRule(max(0, slices.Index(IncomingRuleNames[:], p.Incoming))), p.TimeoutSeconds}
}

// FindOwner returns the index of p.Member in members, or -1.
func (p OpeningPolicy) FindOwner(members MemberList) int {
	return slices.IndexFunc(members, func(member *Member) bool { return member.Name == p.Member && !member.IsSecondary() })
}

// validateOpeningPolicies limits no count, since one member could then prevent a successor. The predecessor's account pool bounds it.
func (g *Genesis) validateOpeningPolicies() error {
	isListed := map[[2]string]bool{}
	for _, opening := range g.OpeningPolicies {
		policy, err := DecodeAccountPolicy(opening.GetPolicy().AppendTo(nil))
		switch key := [2]string{opening.Member, opening.Account}; {
		case opening.FindOwner(g.Configuration.Members) < 0 || ValidateName(opening.Account) != nil || isListed[key]:
			return fmt.Errorf("opening_policies: %.70q/%.70q is no account of a member, or is listed twice", opening.Member, opening.Account)
		case err != nil || policy.Incoming == IncomingAutomatic || policy.TimeoutSeconds > g.Timing.GetMaxReservationSeconds():
			return fmt.Errorf("opening_policies: %s/%s has incoming %.40q and timeout_seconds %d, expected closed and 0, or require_acceptance and 1 to %d",
				opening.Member, opening.Account, opening.Incoming, opening.TimeoutSeconds, g.Timing.GetMaxReservationSeconds())
		default:
			isListed[key] = true
		}
	}
	return nil
}
