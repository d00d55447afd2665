package memberhistory

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory/keyindex"
)

// appendOwnIDKeys appends the keys for MayHaveOwnID, and returns their latest time. An ID shares its key with its expiry
// markers. With hasOperationKeys it omits those that equal the key of their operation.
func (h *History) appendOwnIDKeys(keys []uint64, stored *record, hasOperationKeys bool) (_ []uint64, maxTimeMs uint64) {
	for index := range stored.items {
		key := stored.items[index].Operation.GetKey()
		if key.Member != h.config.Member {
			continue
		}
		base := key.GetMarkerBase()
		if maxTimeMs = max(maxTimeMs, uint64(base.GetTimeMs())); base != key || !hasOperationKeys {
			keys = append(keys, h.hashOperationKey(base))
		}
	}
	return keys, maxTimeMs
}

// MayHaveOwnID returns false only if the history has no entry under key, which is the member's, or under the key of its
// expiry markers. For a new ID it reads about one page, or none if the ID is dated after the older ones.
func (h *History) MayHaveOwnID(key protocol.OperationKey) (bool, error) {
	if h.CheckReferences() == nil {
		base := key.GetMarkerBase()
		return h.index.MayContain(h.hashOperationKey(base), uint64(base.GetTimeMs()))
	}
	// An index of disk format 3 gets the results of appendOwnIDKeys together with its references.
	mayExist, err := h.index.MayContain(h.hashOperationKey(key), 0)
	if mayExist || err != nil {
		return mayExist, err
	}
	return h.index.MayContain(h.hashOperationKey(key.ToggleExpiryMarker()), 0)
}

// HasUnfilteredKeys reports whether MayHaveOwnID reads the disk for most new IDs that are not dated.
func (h *History) HasUnfilteredKeys() bool { return h.index.HasUnfilteredRun() }

// GetIndexStatistics returns the sizes and counters of the index.
func (h *History) GetIndexStatistics() keyindex.Statistics { return h.index.GetStatistics() }

// WaitForIndexTasks returns once the index has no flush or merge in progress. It must not overlap with Add.
func (h *History) WaitForIndexTasks() { h.index.WaitForTasks() }
