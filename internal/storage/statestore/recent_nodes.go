package statestore

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// CountRecentNodes returns the number of member's nodes that are active, or were so in an epoch that ended both above
// ledgerSize and at or after since.
func (s *Store) CountRecentNodes(network *protocol.Network, member protocol.MemberIndex, ledgerSize uint64, since time.Time) int {
	wasActive, transitions := map[protocol.MemberIndex]bool{member: true}, s.GetTransitions()
	for number := int(network.GetCurrentEpoch().Number); number >= 0; number-- {
		if number < len(transitions) {
			if end := transitions[number].Certificate.Checkpoint; end.LedgerSize <= ledgerSize || network.GetSlotTime(end.Slot).Before(since) {
				break
			}
		}
		epoch, _ := network.GetEpoch(uint32(number)) // Every earlier epoch is known.
		for _, node := range epoch.ListNodes(member)[1:] {
			if epoch.Members[node].State != protocol.MemberRemoved {
				wasActive[node] = true
			}
		}
	}
	return len(wasActive)
}
