package api

import (
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// maxOutboxMatchCount bounds the pending transfers with one reference, and the expiries of protocol version 1, of
// which a search finds the latest. The first page has them all, and their memos stay below maxPageExpansionBytes.
const maxOutboxMatchCount = statestore.DefaultListingEntryCount

// outboxReferences caches the EndToEndIds of the own transfers that no entry holds, so that a search decrypts each memo once.
type outboxReferences struct {
	mutex sync.Mutex
	// pendingByHash has the hash of the encrypted memo as its key, since a pending operation may lack its own.
	pendingByHash map[uint64]string
	hashSeed      maphash.Seed
	// expiredIDs has the expiries of protocol version 1 up to lastExpirySequence, since their markers hold no attempt.
	expiredIDs         map[string][]protocol.OperationID
	lastExpirySequence uint64
}

// listOutboxIDs returns the IDs of the own transfers with the normalized reference that the index lacks, pending ones first.
func (s *queryService) listOutboxIDs(reference string) (ids []protocol.OperationID, _ error) {
	cache, pending := &s.outboxReferences, s.Submissions.ListPendingTransfers()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.pendingByHash == nil || len(cache.pendingByHash) > 2*len(pending) {
		cache.pendingByHash, cache.hashSeed = map[uint64]string{}, maphash.MakeSeed()
	}
	for _, transfer := range pending {
		memoHash := maphash.Bytes(cache.hashSeed, transfer.Memo)
		actual, isCached := cache.pendingByHash[memoHash]
		if !isCached {
			actual = readEndToEndReference(s.Keyring, transfer)
			cache.pendingByHash[memoHash] = actual
		}
		if actual == reference {
			ids = append(ids, transfer.ID)
		}
	}
	if len(ids) > maxOutboxMatchCount {
		return nil, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"%d pending transfers have this reference, and a search lists at most %d; repeat it when they are terminal", len(ids), maxOutboxMatchCount)
	}
	if err := s.cacheVersion1Expiries(cache); err != nil {
		return nil, fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
	}
	return append(ids, cache.expiredIDs[reference]...), nil
}

// cacheVersion1Expiries reads the expiries that cache lacks, up to the first one after the activation of version 2.
func (s *queryService) cacheVersion1Expiries(cache *outboxReferences) error {
	if cache.expiredIDs == nil {
		cache.expiredIDs = map[string][]protocol.OperationID{}
	}
	for activationSize := s.Store.GetLogFormat().UntimedEntryCount; ; {
		expiries, err := s.Submissions.ReadExpiries(cache.lastExpirySequence, 1)
		if len(expiries) == 0 || expiries[0].LedgerSize > activationSize {
			return err
		}
		if reference := readEndToEndReference(s.Keyring, expiries[0].Operation); reference != "" {
			ids := cache.expiredIDs[reference]
			cache.expiredIDs[reference] = slices.Insert(ids[:min(len(ids), maxOutboxMatchCount-1)], 0, expiries[0].Operation.ID)
		}
		cache.lastExpirySequence = expiries[0].Sequence
	}
}

// findUnindexedStates returns the pending, tentative and expired operations of debtor that reference names, unless the index has them.
func (s *queryService) findUnindexedStates(reference string, debtor protocol.MemberIndex) (states []outbox.State, _ error) {
	var ids []protocol.OperationID
	statedID, isID := parseIDReference(reference)
	if isID {
		ids = append(ids, statedID)
	}
	reference = normalizeReference(reference)
	if debtor == s.Self {
		outboxIDs, err := s.listOutboxIDs(reference)
		if err != nil {
			return nil, err
		}
		ids = append(ids, outboxIDs...)
	}
	for index := 0; index < len(ids); index++ {
		id := ids[index]
		key := protocol.OperationKey{Member: debtor, ID: id}
		state, err := s.findState(key)
		isFound := err == nil
		if errors.Is(err, outbox.ErrNotCurrent) && debtor != s.Self && s.isRemoved() {
			state, isFound, err = s.findStateAtRemoval(key)
		}
		if s.isOwnOutcomeUndetermined(key, err) || errors.Is(err, outbox.ErrInterrupted) {
			return nil, err
		}
		isInChain := isID && protocol.IsInRetryChain(statedID, id)
		if isFound && isInChain && state.IsPermanent && !s.mayBePaid(state) {
			ids = append(ids, protocol.DeriveRetryID(id))
		}
		isIndexed := state.Status.IsTerminal() && (state.Status != outbox.StatusExpired || state.HasPosition())
		if !isFound || slices.Contains(ids[:index], id) || isIndexed || !memberhistory.IsParty(s.Self, state.Operation) {
			continue
		}
		// A later attempt of an expired ID can have another EndToEndId.
		if isInChain || readEndToEndReference(s.Keyring, state.Operation) == reference {
			states = append(states, state)
		}
	}
	return states, nil
}
