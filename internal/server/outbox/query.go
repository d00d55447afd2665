package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// GetState returns the state of any member's operation: from the final ledger, the outbox, the
// stored expiries or the tentative chain.
func (s *Service) GetState(key protocol.OperationKey) (State, bool, error) {
	s.mutex.Lock()
	result, isFound, err := s.findStateLocked(key)
	var group *writeGroup
	if result.record != nil {
		group = result.record.group
	}
	s.mutex.Unlock()
	if group != nil {
		err = s.waitForSync(context.Background(), group, false)
	}
	return result.State, isFound, err
}

// WaitForKey is GetState, but it waits until the key is known and terminal, or until ctx ends.
func (s *Service) WaitForKey(ctx context.Context, key protocol.OperationKey) (State, bool, error) {
	for {
		commitSignal := s.GetCommitSignal()
		state, isFound, err := s.GetState(key)
		if (err != nil && !errors.Is(err, ErrUndetermined)) || state.Status.IsTerminal() || ctx.Err() != nil {
			return state, isFound, err
		}
		select {
		case <-commitSignal:
		case <-ctx.Done():
		case <-s.stopped:
		}
	}
}

// GetCommitSignal returns a channel that closes when the service has applied the next commit,
// including its expiries.
func (s *Service) GetCommitSignal() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.commitSignal
}

// ReadExpiries returns up to limit expiries of the node's member whose Sequence is above
// afterSequence, in ascending order.
func (s *Service) ReadExpiries(afterSequence uint64, limit int) ([]Expiry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	return s.expiries.readOwn(afterSequence, limit)
}

// GetLastExpirySequence returns the sequence after which ReadExpiries returns only future expiries.
func (s *Service) GetLastExpirySequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiries.lastSequence
}

// WaitUntilTerminal updates results, which Submit or SubmitBatch returned, until each is terminal
// or has an error. If ctx ends first, the others have their current state.
func (s *Service) WaitUntilTerminal(ctx context.Context, results []Result) {
	for chunk := range slices.Chunk(results, maxLockedOperationCount) {
		for index := 0; index < len(chunk); {
			var resolved <-chan struct{}
			if index, resolved = s.copyResolutions(chunk, index); resolved == nil {
				break
			}
			select {
			case <-resolved:
				continue
			case <-ctx.Done():
			case <-s.stopped:
			}
			s.refreshResults(chunk[index:])
			break
		}
	}
}

// copyResolutions updates results from index on, up to the first whose record is unresolved. It
// returns the index of that result and a channel that closes on its resolution, or nil.
func (s *Service) copyResolutions(results []Result, index int) (int, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; index < len(results); index++ {
		switch record := results[index].record; {
		case record == nil:
		case record.isResolved:
			results[index] = record.resolution
		default:
			if record.resolved == nil {
				record.resolved = make(chan struct{})
			}
			return index, record.resolved
		}
	}
	return index, nil
}

// refreshResults gives each unresolved result its current state. It keeps the previous state,
// which is not terminal, if the service has stopped.
func (s *Service) refreshResults(results []Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range results {
		switch result := &results[index]; {
		case result.record == nil:
		case result.record.isResolved:
			*result = result.record.resolution
		default:
			if current, _, err := s.findStateLocked(result.Operation.GetKey()); err == nil {
				*result = s.matchState(result.Operation, current)
			}
		}
	}
}

// findAttemptLocked returns what is durably known about key, or is being written. It asks the store
// first, because the store is ahead of the records.
func (s *Service) findAttemptLocked(key protocol.OperationKey) (Result, bool, error) {
	if s.err != nil {
		return Result{}, false, s.err
	}
	entry, isFound, err := s.config.Store.FindEntry(key)
	if err == nil && isFound {
		return Result{State: NewFinalState(entry)}, true, nil
	}
	if statestore.IsPruned(err) {
		return Result{}, false, err
	}
	var state State
	if err == nil {
		if record := s.records[key]; record != nil {
			return Result{State: State{Operation: record.operation}, record: record}, true, nil
		}
		state, isFound, err = s.expiries.findExpiry(key)
	}
	if err != nil {
		s.stopLocked(err)
		return Result{}, false, err
	}
	return Result{State: state}, isFound, nil
}

// findStateLocked is findAttemptLocked together with the tentative chain.
func (s *Service) findStateLocked(key protocol.OperationKey) (Result, bool, error) {
	chain := s.tentativeChain.Load() // Before the store, so that a diff being committed is in one of them.
	hasHistoryGap := s.hasHistoryGap()
	result, isFound, err := s.findAttemptLocked(key)
	if err != nil || result.Status.HasPosition() {
		return result, isFound, err
	}
	result, isTentative := s.addTentativeStateLocked(chain, key, result)
	if result.Status == StatusExpired {
		if err := s.checkExpiryReportLocked(result.State, hasHistoryGap); err != nil {
			return Result{}, false, fmt.Errorf("id %s: %w", key.ID, err)
		}
	}
	return result, isFound || isTentative, nil
}
