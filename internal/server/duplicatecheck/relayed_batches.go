package duplicatecheck

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// MayRepeatID reports whether a replay of batch can give one of its IDs a second entry, because execution has forgotten
// the first one by then, or whether store cannot rule that out. An honest node sends no such batch, so a producer
// drops one that another member relays. See journal/bugs/faulty-node-pays-old-id-again.md.
func MayRepeatID(network *protocol.Network, store *statestore.Store, batch *protocol.Batch) bool {
	return slices.ContainsFunc(batch.Operations, func(operation protocol.Operation) bool {
		minTimeMs := ledger.GetRememberedTimeMs(network, batch.Reference, &operation)
		// Before protocol version 4, an ID could get its entry long before its time.
		kind, isRecent := operation.Kind, ledger.IsUnusedBefore(network, operation.ID, minTimeMs)
		if kind == protocol.KindGovernance || kind == protocol.KindExpiryMarker || kind.RevokesToken() || (isRecent && network.Configuration.IsVersion4()) {
			return false
		}
		resolution, err := store.ResolveID(operation.GetKey())
		switch {
		case isRecent: // Only an entry that the node holds counts, since every failover has such IDs.
		case err != nil, resolution.MissingEntry != protocol.NoPredecessor, resolution.MissingMarker != protocol.NoPredecessor:
			return true
		case resolution.Missing != nil && resolution.GetDecidingEntry().Operation == nil:
			// A node without the history admits these kinds too, since a second entry of theirs moves no money.
			return !ledger.IsRepeatHarmless(kind) && !ledger.IsUnusedBefore(network, operation.ID, network.GetSlotTimeMs(resolution.FirstKnownSlot))
		}
		// Before protocol version 4, an attempt can follow an expiry or a lack of funds.
		deciding := resolution.GetDecidingEntry()
		hasOutcome := deciding.Operation != nil && (resolution.IsConsumed() || resolution.IsPermanent)
		return hasOutcome && network.GetSlotTimeMs(deciding.Slot) < minTimeMs
	})
}
