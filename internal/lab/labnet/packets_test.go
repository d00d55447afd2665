package labnet

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
)

func TestPacketConditionsFollowTheSchedule(t *testing.T) {
	spec := Spec{
		NodeCount: 7, ProducerCount: 4, SignerCount: 5, Network: NetworkHarsh, LossPercent: 1,
		Packets: &PacketOptions{LinkMbit: 200, PlainLinkMbit: 20, BurstTimePercent: 2, UDPBlockedCount: 1, UDPBlockOffset: 2 * time.Second},
		Faults: []Fault{
			{AtSeconds: 1, Action: ActionPartition, Sides: [][]int{{0}, {1}}},
			{AtSeconds: 2, Action: ActionHeal},
			{AtSeconds: 2, Action: ActionDegrade, Members: []int{0}, Degradation: Degradation{DoublesDelay: true, LossPercent: 10, MbitPerSecond: 40}},
			{AtSeconds: 3, Action: ActionRecover},
		},
	}
	for seconds, expected := range []struct {
		link packetnet.Link
		path packetnet.Path
	}{
		{packetnet.Link{MbitPerSecond: 200}, packetnet.Path{Delay: harshDelay, LossPercent: 1, BurstTimePercent: 2}},
		{packetnet.Link{MbitPerSecond: 200}, packetnet.Path{Delay: harshDelay, LossPercent: 1, BurstTimePercent: 2, IsPartitioned: true}},
		{packetnet.Link{MbitPerSecond: 40, BlocksUDP: true}, packetnet.Path{Delay: 2 * harshDelay, LossPercent: 10, BurstTimePercent: 2}},
		{packetnet.Link{MbitPerSecond: 200, BlocksUDP: true}, packetnet.Path{Delay: harshDelay, LossPercent: 1, BurstTimePercent: 2}},
	} {
		conditions := spec.buildPacketConditions(time.Duration(seconds) * time.Second)
		if link, path := conditions.Links[0], conditions.Paths[1][0]; link != expected.link || path != expected.path {
			t.Errorf("at %d s: link %+v and path %+v, expected %+v", seconds, link, path, expected)
		}
	}
	conditions := spec.buildPacketConditions(0)
	if link, path := conditions.Links[5], conditions.Paths[0][5]; link.MbitPerSecond != 20 || path != (packetnet.Path{Delay: 10 * time.Millisecond}) {
		t.Errorf("a plain member has link %+v and regional path %+v, expected 20 Mbit/s and 10 ms without loss", link, path)
	}
	if faults := removeNetworkFaults(spec.Faults); len(faults) != 2 || faults[0].Degradation != (Degradation{Name: ActionDegrade}) {
		t.Errorf("the nodes apply the faults %+v, expected none that affects the network", faults)
	}
}
