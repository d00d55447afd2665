// Package ledgertest provides an in-memory final state, for tests and the simulator.
package ledgertest

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

type accountKey struct {
	member protocol.MemberIndex
	name   string
}

// State is a ledger.FinalState in memory. It is safe for concurrent use.
type State struct {
	network      *protocol.Network
	mutex        sync.RWMutex
	head         *ledger.Summary
	accounts     map[accountKey]ledger.Account
	consumptions map[protocol.OperationKey]ledger.Consumption
	chainBlocks  map[protocol.Reference]bool
	// bufferingBlocks are those that have a batch of the sequence buffer.
	bufferingBlocks map[protocol.Hash]*protocol.Block
}

// NewState returns the genesis state for an opening balances file.
func NewState(network *protocol.Network, balances []byte) (*State, error) {
	state := &State{
		network:      network,
		accounts:     map[accountKey]ledger.Account{},
		consumptions: map[protocol.OperationKey]ledger.Consumption{},
		chainBlocks:  map[protocol.Reference]bool{{Block: network.GenesisHash}: true},

		bufferingBlocks: map[protocol.Hash]*protocol.Block{},
	}
	supply := map[protocol.CurrencyCode]uint64{}
	if err := network.ReadOpeningBalances(bytes.NewReader(balances), func(opening protocol.OpeningBalance) error {
		state.accounts[accountKey{opening.Member, string(opening.Account)}] = ledger.Account{Currency: opening.Currency, Balance: opening.Balance}
		supply[opening.Currency] += opening.Balance
		return nil
	}); err != nil {
		return nil, err
	}
	state.head = ledger.NewGenesisSummary(network, supply)
	return state, nil
}

// GetHead returns the summary of the last committed chain block.
func (s *State) GetHead() *ledger.Summary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.head
}

// Commit applies diffs, which continue from the head, and adds their epochs to the network.
func (s *State) Commit(diffs []*ledger.Diff) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, diff := range diffs {
		if diff.Parent != s.head.Checkpoint.Block {
			panic(fmt.Sprintf("the diff at height %d has parent %s, expected %s", diff.Height, diff.Parent, s.head.Checkpoint.Block))
		}
		for _, change := range diff.Accounts {
			s.accounts[accountKey{change.Member, string(change.Name)}] = change.Account
		}
		for entry := range diff.GetEntries() {
			s.consumptions[entry.Operation.GetKey()] = ledger.Consumption{Position: entry.Position, Slot: entry.Slot}
		}
		for _, batch := range diff.Buffered {
			s.bufferingBlocks[batch.Block.Hash] = batch.Block
		}
		s.chainBlocks[protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}] = true
		if s.head = diff.Summary; diff.Checkpoint.EndsEpoch() {
			s.network.AddEpoch(diff.Configuration)
		}
	}
}

// GetAccount implements ledger.FinalState.
func (s *State) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	account, exists := s.accounts[accountKey{member, string(name)}]
	return account, exists
}

// FindConsumption implements ledger.FinalState. It omits what the interface allows it to omit.
func (s *State) FindConsumption(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	consumption, isFound := s.consumptions[key]
	return consumption, isFound && consumption.Slot >= s.head.GetWindowStart(s.network.Timing), nil
}

// HasChainBlock implements ledger.FinalState. It omits what the interface allows it to omit.
func (s *State) HasChainBlock(reference protocol.Reference) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.chainBlocks[reference] && s.getAgeMs(reference.Slot) <= s.network.Timing.MaxLifetimeMs
}

// ReadFinalBlock implements ledger.FinalState. It has only the blocks that an executor can request.
func (s *State) ReadFinalBlock(hash protocol.Hash) (*protocol.Block, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if block := s.bufferingBlocks[hash]; block != nil {
		return block, nil
	}
	return nil, fmt.Errorf("block %s has no buffered batch", hash)
}

func (s *State) getAgeMs(slot protocol.Slot) int64 {
	return s.network.GetSlotTimeMs(s.head.Checkpoint.Slot) - s.network.GetSlotTimeMs(slot)
}
