package paymentfile

import (
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

const institutionBICLength = 8

// directory finds members by their identifiers.
type directory struct {
	currencies                  []client.Currency
	byName, byBIC, byClearingID map[string][]*client.Member
	// hasBranchMember holds the first 8 characters of every member BIC or name that has the form of a branch BIC.
	hasBranchMember map[string]bool
	// clearingNumbers holds the clearing IDs of all members, without their systems.
	clearingNumbers map[string]bool
	// removedByBIC and removedByClearingID have the removed members.
	removedByBIC, removedByClearingID map[string][]*client.Member
}

func newDirectory(network *client.Network) *directory {
	d := &directory{network.Currencies, map[string][]*client.Member{}, map[string][]*client.Member{}, map[string][]*client.Member{}, map[string]bool{}, map[string]bool{},
		map[string][]*client.Member{}, map[string][]*client.Member{}}
	for index := range network.Members {
		member := &network.Members[index]
		d.byName[member.Name] = append(d.byName[member.Name], member)
		if bic := normalizeBIC(member.BIC); bic != "" {
			d.byBIC[bic] = append(d.byBIC[bic], member)
		}
		for _, identifier := range []string{member.BIC, member.Name} {
			if bic := normalizeBIC(identifier); len(bic) == institutionBICLength+3 {
				d.hasBranchMember[bic[:institutionBICLength]] = true
			}
		}
		if member.ClearingID != "" {
			d.byClearingID[member.ClearingID] = append(d.byClearingID[member.ClearingID], member)
			d.clearingNumbers[DescribeAgent("", "", member.ClearingID).ClearingID] = true
		}
	}
	for _, indexes := range [][2]map[string][]*client.Member{{d.byBIC, d.removedByBIC}, {d.byClearingID, d.removedByClearingID}} {
		for identifier, members := range indexes[0] {
			if indexes[0][identifier] = omitPredecessors(members); len(members) > 1 || members[0].State == string(protocol.MemberRemoved) {
				indexes[1][identifier] = slices.DeleteFunc(slices.Clone(members), func(member *client.Member) bool { return member.State != string(protocol.MemberRemoved) })
			}
		}
	}
	return d
}

// omitPredecessors drops the removed members if another member has taken over their identifier.
func omitPredecessors(members []*client.Member) []*client.Member {
	isRemoved := func(member *client.Member) bool { return member.State == string(protocol.MemberRemoved) }
	if successors := slices.DeleteFunc(slices.Clone(members), isRemoved); len(successors) > 0 {
		return successors
	}
	return members
}

// normalizeBIC drops the branch code XXX, which names the same office as no branch code.
func normalizeBIC(bic string) string {
	if bic = strings.ToUpper(bic); len(bic) == institutionBICLength+3 {
		return strings.TrimSuffix(bic, "XXX")
	}
	return bic
}

// matchBIC returns the members with that BIC. A branch that is no member means its head office, unless
// another branch is a member: it could then be a typo of that branch.
func (d *directory) matchBIC(bic string) []*client.Member {
	bic = normalizeBIC(bic)
	if len(bic) == institutionBICLength+3 && protocol.IsBIC(bic) && !d.hasBranchMember[bic[:institutionBICLength]] {
		bic = bic[:institutionBICLength]
	}
	return d.byBIC[bic]
}

// selectMember returns the one member that matches, or nil if none does.
func selectMember(field string, matches []*client.Member) (*client.Member, error) {
	switch matches = slices.Compact(matches); len(matches) {
	case 0:
		return nil, nil
	case 1:
		return matches[0], nil
	default:
		return nil, iso20022.NewError("RC01", "%s identifies both %s and %s", field, matches[0].Name, matches[1].Name)
	}
}

// findMember takes a name, BIC or clearing ID. It returns nil if no member matches.
func (d *directory) findMember(field, identifier string) (*client.Member, error) {
	return selectMember(field, slices.Concat(d.byName[identifier], d.matchBIC(identifier), d.byClearingID[identifier]))
}

// findAgent returns nil if no member matches. A clearing ID is unique only within its clearing
// system, so it does not stand in for a BIC that belongs to no member, unless its member has no BIC.
func (d *directory) findAgent(field string, agent iso20022.Agent) (*client.Member, error) {
	if agent.BIC != "" && !protocol.IsBIC(strings.ToUpper(agent.BIC)) {
		return nil, iso20022.NewError("RC01", "%s: %.20q is not a BIC of 8 or 11 characters", field, agent.BIC)
	}
	bicMatches, clearingID := d.matchBIC(agent.BIC), agent.ClearingID
	if agent.ClearingSystem != "" {
		clearingID = agent.ClearingSystem + ":" + clearingID
	}
	member, err := selectMember(field, slices.Concat(bicMatches, d.byClearingID[clearingID]))
	// A member that registered the number without a system may or may not be meant.
	if others := d.byClearingID[agent.ClearingID]; err == nil && len(d.byClearingID[clearingID]) == 0 && len(others) > 0 && others[0] != member {
		return nil, iso20022.NewError("RC08", "%s has the ClrSysId and MmbId %.80q, but %s has registered %q without a clearing system; identify the member by its BIC",
			field, clearingID, others[0].Name, agent.ClearingID)
	}
	if member != nil && agent.BIC != "" && member.BIC != "" && len(bicMatches) == 0 {
		return nil, iso20022.NewError("RC01", "%s has the clearing ID of %s, but BIC %s instead of %s", field, member.Name, agent.BIC, member.BIC)
	}
	if member != nil && len(bicMatches) > 0 && d.hasOtherClearingID(agent, member) {
		return nil, iso20022.NewError("RC01", "%s has the BIC of %s, but the clearing ID %.80q instead of %q", field, member.Name, clearingID, member.ClearingID)
	}
	return member, err
}

// hasOtherClearingID reports whether the clearing ID of agent is known not to be that of member: member has another
// number in the same system, or there is no system and the number is that of another member.
func (d *directory) hasOtherClearingID(agent iso20022.Agent, member *client.Member) bool {
	registered := DescribeAgent(member.Name, member.BIC, member.ClearingID)
	if agent.ClearingID == "" || agent.ClearingID == registered.ClearingID || agent.ClearingID == member.ClearingID {
		return false
	}
	return (registered.ClearingID != "" && strings.EqualFold(agent.ClearingSystem, registered.ClearingSystem)) ||
		(agent.ClearingSystem == "" && d.clearingNumbers[agent.ClearingID])
}

func (d *directory) findCurrency(code string) (protocol.Currency, error) {
	var knownCodes []string
	for _, currency := range d.currencies {
		if strings.EqualFold(currency.Code, code) {
			parsedCode, err := protocol.ParseCurrencyCode(currency.Code)
			return protocol.Currency{Code: parsedCode, Exponent: currency.Exponent}, err
		}
		knownCodes = append(knownCodes, currency.Code)
	}
	return protocol.Currency{}, iso20022.NewError("AM03", "currency %.10q is not one of the ledger's currencies %v", code, knownCodes)
}
