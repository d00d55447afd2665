package broadcast

import (
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSecondaryNodesReceiveShardsButAreTheLastRelayCandidates(t *testing.T) {
	const memberCount, regionMemberCount = 20, 4
	configuration := &protocoltest.NewVersion3Fixture(memberCount, 4, 4).Genesis.Configuration
	for number := range protocol.MaxSecondaryCount {
		node := protocoltest.NewMember(protocol.MemberIndex(memberCount + number))
		configuration.Members = append(configuration.Members, new(configuration.Members[0].NewSecondary(number+1, node.Address, node.Keys.Identity, node.Keys.Consensus)))
	}
	epoch, expected := protocol.NewEpoch(protocol.Hash{}, configuration), []protocol.MemberIndex{memberCount, memberCount + 1}
	for slot := range protocol.Slot(20) {
		order := shuffleRegion(epoch, epoch.Members[0].Region, blockID{producer: 1, slot: slot})
		if actual := slices.Sorted(slices.Values(order[regionMemberCount:])); !slices.Equal(actual, expected) {
			t.Fatalf("slot %d has the order %v, expected it to end with %v", slot, order, expected)
		}
	}
}
