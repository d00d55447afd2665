package client

import (
	"context"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const institutionBICLength = 8

// resolveMemberName returns the name of the one member whose BIC or clearing ID is identifier, or else identifier.
// It uses only proven configurations, so a failover node cannot substitute another member.
func (c *Client) resolveMemberName(ctx context.Context, identifier string) string {
	genesis := c.root.genesis.Load()
	if genesis == nil {
		return identifier
	}
	configuration := &genesis.Configuration
	for _, epochs := range c.listKnownEpochs(ctx) {
		if epochs.Last.Number > configuration.Number {
			configuration = epochs.Last.Configuration
		}
	}
	bic := resolveBranchBIC(configuration, identifier)
	var activeNames, removedNames []string
	for index := range configuration.Members {
		switch member := configuration.Members[index]; {
		case member.Name == identifier:
			return identifier
		case identifier == "" || (member.ClearingID != identifier && expandBIC(member.BIC) != bic):
		case member.State == protocol.MemberRemoved:
			removedNames = append(removedNames, member.Name)
		default:
			activeNames = append(activeNames, member.Name)
		}
	}
	if len(activeNames) == 0 {
		activeNames = removedNames
	}
	if len(activeNames) != 1 {
		return identifier
	}
	return activeNames[0]
}

// resolveBranchBIC is expandBIC, except that a branch means its head office if none of the institution's branches
// is a member, as at a node.
func resolveBranchBIC(configuration *protocol.Configuration, identifier string) string {
	bic := expandBIC(identifier)
	if !protocol.IsBIC(bic) {
		return bic
	}
	headOffice := expandBIC(bic[:institutionBICLength])
	for index := range configuration.Members {
		for _, registered := range []string{expandBIC(configuration.Members[index].BIC), expandBIC(configuration.Members[index].Name)} {
			if len(registered) == len(headOffice) && registered != headOffice && registered[:institutionBICLength] == bic[:institutionBICLength] {
				return bic
			}
		}
	}
	return headOffice
}

// expandBIC adds the branch code XXX, which names the same office as no branch code.
func expandBIC(bic string) string {
	if len(bic) == institutionBICLength {
		bic += "XXX"
	}
	return strings.ToUpper(bic)
}
