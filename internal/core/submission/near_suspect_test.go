package submission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// nearFaultyPeers has the faulty producers in the router's region, and the others at longRoundTrip with coldWindowBytes.
type nearFaultyPeers struct{ *harness }

func (nearFaultyPeers) GetSendWindow(protocol.MemberIndex) int { return coldWindowBytes }

func (p nearFaultyPeers) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	if p.faults[member] != faultNone {
		return 2 * time.Millisecond, true
	}
	return longRoundTrip, true
}

func TestResendPassesOverNearFaultyProducers(t *testing.T) {
	for name, fault := range map[string]producerFault{"censoring": faultCensoring, "silent": faultSilent, "private": faultPrivate} {
		for _, faultyCount := range []protocol.MemberIndex{1, 16} {
			for _, transferCount := range []int{100, 200} {
				t.Run(fmt.Sprintf("%s/%d_producers/%d_transfers", name, faultyCount, transferCount), func(t *testing.T) {
					genesis := protocoltest.NewFixture(60, 3*int(faultyCount)+2, 3*int(faultyCount)+2).Genesis
					h := newHarnessFrom(genesis)
					h.router.config.Peers = nearFaultyPeers{h}
					for producer := range faultyCount {
						h.faults[producer] = fault
					}
					operations := make([]protocol.Operation, transferCount)
					for index := range operations {
						operations[index] = h.newTransfer(routingMember, 2000)
					}
					h.router.AddRows(operations, nil)
					h.runFor(12 * time.Second)
					require.Zero(t, len(h.submitTimes), "transfers without a block that can become final")
				})
			}
		}
	}
}
