package statestore

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/arrayfile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// finalState has the open files and the head, and answers execution's look-ups.
type finalState struct {
	config Config
	limits limits

	log         *recordlog.Log
	accounts    *accounttable.Table
	ids         *idindex.Index
	heights     *arrayfile.File
	merkleNodes *arrayfile.File
	history     *memberhistory.History
	archive     archive
	decisions   archive

	coverage       atomic.Pointer[Coverage]
	coverageMutex  sync.Mutex // Serializes updateCoverage.
	disputedRanges atomic.Pointer[[]Gap]
	correctedEnd   atomic.Uint64 // No entry from this position on has a corrected slot.

	isSavepointRequested atomic.Bool

	head atomic.Pointer[headState]
	// applyMutex is held while accounts and IDs are ahead of head.
	applyMutex sync.RWMutex

	// ctx ends at Close or at the first failed write, which is then its cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
}

func (s *finalState) getPath(name string) string {
	return s.config.FS.PathJoin(s.config.Directory, name)
}

// GetSelf returns the member whose history the store holds.
func (s *finalState) GetSelf() protocol.MemberIndex { return s.config.Self }

// GetHead returns the latest committed chain block.
func (s *finalState) GetHead() Head { return s.head.Load().Head }

// GetTransitions returns one transition per finished epoch. The caller must not modify them.
func (s *finalState) GetTransitions() []Transition { return s.head.Load().transitions }

// GetEpochEndSlot returns the slot of the last checkpoint of an epoch that has ended.
func (s *finalState) GetEpochEndSlot(number uint32) protocol.Slot {
	return s.GetTransitions()[number].Certificate.Checkpoint.Slot
}

// GetAccount implements ledger.FinalState. During a commit it returns the old or the new value.
func (s *finalState) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	account, isFound := s.accounts.Get(member, name)
	runtime.KeepAlive(s)
	return account, isFound
}

// PrefetchOperations implements ledger.Prefetcher.
func (s *finalState) PrefetchOperations(operations []*protocol.Operation) {
	s.accounts.Prefetch(operations)
	keys := make([]protocol.OperationKey, 0, ledger.PrefetchWindowSize)
	for _, operation := range operations {
		keys = append(keys, operation.GetKey())
	}
	s.ids.Prefetch(keys)
	runtime.KeepAlive(s)
}

// ReadAccount returns an account as of the returned head. After an error, which is a memory error, every Commit fails.
func (s *finalState) ReadAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool, Head, error) {
	s.applyMutex.RLock()
	defer s.applyMutex.RUnlock()
	account, isFound, err := s.accounts.GetVerified(member, name)
	return account, isFound, s.GetHead(), s.stopOnError(err)
}

// FindConsumption implements ledger.FinalState. It may omit a consumption that is older than the
// duplicate window of the head.
func (s *finalState) FindConsumption(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	return s.ids.FindInWindow(key)
}

// waitForAppliedHead returns the head once it includes everything that the account table and the ID
// index held at the call.
func (s *finalState) waitForAppliedHead() Head {
	s.applyMutex.RLock()
	defer s.applyMutex.RUnlock()
	return s.GetHead()
}

// WaitForCommit returns once the head's height exceeds afterHeight.
func (s *finalState) WaitForCommit(ctx context.Context, afterHeight uint64) error {
	for head := s.head.Load(); head.Height <= afterHeight; head = s.head.Load() {
		select {
		case <-head.superseded:
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// stopOnError returns err, and makes it the result of every later Commit unless it is nil.
func (s *finalState) stopOnError(err error) error {
	if err != nil {
		s.cancel(err)
	}
	return err
}
