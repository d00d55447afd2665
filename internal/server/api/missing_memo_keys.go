package api

import (
	"sort"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// findEndOfMissingKeys returns the ledger time after which no transfer has a memo under a key of the member that the keyring
// lacks. It is zero unless configuration, which is that of a checkpoint, has replaced all of those.
func (s *queryService) findEndOfMissingKeys(configuration *protocol.Configuration) time.Time {
	if s.Keyring.LacksNewestKey() || int(s.Self) >= len(configuration.Members) {
		return time.Time{}
	}
	keys := configuration.Members[s.Self].Keys.Memo
	replacedCount := len(keys)
	for replacedCount > 0 && s.Keyring.HasKey(keys[replacedCount-1]) {
		replacedCount--
	}
	if replacedCount == 0 || replacedCount == len(keys) {
		return time.Time{}
	}
	number := sort.Search(int(configuration.Number), func(number int) bool {
		epoch, err := s.Network.GetEpoch(uint32(number))
		return err == nil && int(s.Self) < len(epoch.Members) && len(epoch.Members[s.Self].Keys.Memo) > replacedCount
	})
	var slot protocol.Slot
	if number > 0 {
		slot = s.Store.GetEpochEndSlot(uint32(number - 1))
	}
	return s.Network.GetSlotTime(slot).Add(time.Duration(s.Network.Timing.MaxLifetimeMs) * time.Millisecond)
}
