package governance_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRemovalsLeaveMoreThanAThirdOfTheRecentSigners(t *testing.T) {
	// The letter r is a removed member.
	newVersionedConfiguration := func(roles string, version uint32) *protocol.Configuration {
		configuration := newConfiguration(roles)
		configuration.ProtocolVersion = version
		for index, role := range roles {
			if role == 'r' {
				configuration.Members[index].State = protocol.MemberRemoved
			}
		}
		return configuration
	}
	for name, test := range map[string]struct {
		recentRoles, currentRoles, nextRoles string
		version                              uint32
		expected                             string
	}{
		"whole committee":        {"bbbb-----", "bbbb-----", "rrrrbbbb-", protocol.Version4, "0 of the 4 signers"},
		"exactly a third stays":  {"bbbbss----", "bbbbss----", "rrrr--bbbb", protocol.Version4, "2 of the 6 signers"},
		"half stays":             {"bbbb-----", "bbbb-----", "rr--bbbb-", protocol.Version4, ""},
		"suspension":             {"bbbb-----", "bbbb-----", "xxxxbbbb-", protocol.Version4, ""},
		"second removal":         {"bbbb-----", "rr--bbbb-", "rrr-bbbb-", protocol.Version4, "1 of the 4 signers"},
		"unrelated removal":      {"bbbb-----", "rrrrbbbb-", "rrrrbbbbr", protocol.Version4, ""},
		"every node has a block": {"bbbb-----", "bbbb-----", "rrrrbbbb-", protocol.Version3, ""},
	} {
		assertRefusal(t, name, governance.CheckRemovals(newVersionedConfiguration(test.recentRoles, test.version),
			newVersionedConfiguration(test.currentRoles, test.version), newVersionedConfiguration(test.nextRoles, test.version)), test.expected)
	}
}
