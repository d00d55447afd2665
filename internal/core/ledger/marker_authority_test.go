package ledger_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestIdentityKeySignsOnlyItsMembersExpiryMarkersInVersion2(t *testing.T) {
	configuration := &protocoltest.NewVersion1Fixture(4, 4, 4).Genesis.Configuration
	for number := 1; number <= 2; number++ {
		keys := protocoltest.NewMember(protocol.MemberIndex(10 + number)).Keys
		configuration.Members = append(configuration.Members, new(configuration.Members[1].NewSecondary(number, "", keys.Identity, keys.Consensus)))
	}
	configuration.Members[5].State = protocol.MemberRemoved
	for _, configuration.ProtocolVersion = range []uint32{1, protocol.Version2} {
		for nodeIndex, node := range configuration.Members {
			for kind := range protocol.OperationKind(32) {
				expected := configuration.IsVersion2() && (kind == protocol.KindExpiryMarker || kind == protocol.KindTokenRevocation) && (nodeIndex == 1 || nodeIndex == 4)
				if actual := ledger.HasAuthority(configuration, 1, node.Keys.Identity, kind); actual != expected {
					t.Errorf("version %d, node %s, kind %d: expected authority %t, actual %t", configuration.ProtocolVersion, node.Name, kind, expected, actual)
				}
			}
		}
	}
}
