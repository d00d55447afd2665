package client

import (
	"context"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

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
	var activeNames, removedNames []string
	for index := range configuration.Members {
		switch member := &configuration.Members[index]; {
		case member.Name == identifier:
			return identifier
		case identifier == "" || (member.ClearingID != identifier && expandBIC(member.BIC) != expandBIC(identifier)):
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

// expandBIC adds the branch code XXX, which names the same office as no branch code.
func expandBIC(bic string) string {
	const institutionBICLength = 8
	if len(bic) == institutionBICLength {
		bic += "XXX"
	}
	return strings.ToUpper(bic)
}
