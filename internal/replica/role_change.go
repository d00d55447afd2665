package replica

import (
	"errors"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A vote or an acknowledgment states that its signer has synced the whole block and its unfinalized past. So a replica that
// has been a subscriber never enters an epoch in which it has a role, and a holder starts without unfinalized filtered blocks.

// ErrRoleGained asks the driver to start a new replica from the stored state, as a holder, once IsWriting is false.
// No event or timer of the old replica may reach the new one. The node's other components keep running.
var ErrRoleGained = errors.New("the subscriber became a signer or producer")

// isRoleGained reports whether commit gives a subscriber a role.
func (h *peerHandler) isRoleGained(commit consensus.Commit) bool {
	return h.isSubscriber() && !commit.Diffs[len(commit.Diffs)-1].Configuration.IsSubscriber(h.self)
}

// FilteredBlockStore is a consensus.BlockStore that may have been written by a subscriber.
type FilteredBlockStore interface {
	consensus.BlockStore
	// IsFiltered reports whether the latest addition of a block lacks an envelope.
	IsFiltered(protocol.Hash) (bool, error)
}

// holderStore hides the records of unfinalized filtered blocks and of their descendants, so that the core fetches them again.
type holderStore struct {
	FilteredBlockStore
	finalBlock protocol.Hash
}

// selectBlockStore returns the store from which the core resumes.
func selectBlockStore(config consensus.Config, stored consensus.StoredState) consensus.BlockStore {
	epoch := config.Network.GetCurrentEpoch()
	if store, canFilter := config.Blocks.(FilteredBlockStore); canFilter && epoch.IsVersion4() && !epoch.IsSubscriber(config.Self) {
		return holderStore{store, stored.Head.Checkpoint.Block}
	}
	return config.Blocks
}

// ScanRecords implements consensus.BlockStore.
func (s holderStore) ScanRecords(fromSlot protocol.Slot, visit func(*protocol.Header, []byte) error) error {
	var headers []*protocol.Header
	var records [][]byte
	err := s.FilteredBlockStore.ScanRecords(fromSlot, func(header *protocol.Header, record []byte) error {
		headers, records = append(headers, header), append(records, record)
		return nil
	})
	isFinal, isHidden := map[protocol.Hash]bool{s.finalBlock: true}, map[protocol.Hash]bool{}
	for _, header := range slices.Backward(headers) {
		for _, parent := range header.Parents {
			isFinal[parent] = isFinal[parent] || isFinal[header.Hash]
		}
	}
	for index := 0; err == nil && index < len(headers); index++ {
		header := headers[index]
		if slices.ContainsFunc(header.Parents, func(parent protocol.Hash) bool { return isHidden[parent] }) {
			isHidden[header.Hash] = true
		} else if !isFinal[header.Hash] {
			isHidden[header.Hash], err = s.IsFiltered(header.Hash)
		}
		if err == nil && !isHidden[header.Hash] {
			err = visit(header, records[index])
		}
	}
	return err
}
