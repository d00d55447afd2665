package memberhistory

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The index keeps its references across a change of the memo keys. See journal/decisions/storage/reference-reindexing.md.

// reindexingStepRecordCount records have about 2 MiB. StartIndexing takes the first step itself, so a short range causes no refusal.
const reindexingStepRecordCount = 256

// ErrReindexing reports that a search by reference could miss an entry.
var ErrReindexing = errors.New("this node is still indexing the references of its member's history; repeat the request later, or at another node of the member")

// referenceState describes the references in the index, which stores it.
type referenceState struct {
	version    string
	publicKeys []protocol.PublicKey // Of the memo keys, sorted.
	// The secret of the references' hashes is stored only encrypted, with all of the memo keys. So the data directory
	// confirms no guessed reference, even to the holder of a retired key.
	salt, encryptedSecret [16]byte
	// unindexed has every entry of which the index may lack a reference.
	unindexed Range
}

func (s *referenceState) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendBytes(buffer, []byte(s.version)), s.publicKeys, func(key protocol.PublicKey, buffer []byte) []byte { return append(buffer, key[:]...) })
	buffer = append(append(buffer, s.salt[:]...), s.encryptedSecret[:]...)
	return codec.AppendUint(codec.AppendUint(buffer, s.unindexed.FirstPosition), s.unindexed.EndPosition)
}

func readReferenceState(reader *codec.Reader) (state referenceState) {
	state.version = string(reader.ReadBytes("version", math.MaxInt))
	state.publicKeys = codec.ReadList(reader, "key count", math.MaxInt, func(reader *codec.Reader) (key protocol.PublicKey) {
		reader.ReadInto(key[:])
		return key
	})
	reader.ReadInto(state.salt[:])
	reader.ReadInto(state.encryptedSecret[:])
	state.unindexed = Range{FirstPosition: reader.ReadUint("first position"), EndPosition: reader.ReadUint("end position")}
	return state
}

// applyKeyStream encrypts or decrypts the secret. memoKeys includes all of publicKeys.
func (s *referenceState) applyKeyStream(input [16]byte, memoKeys map[protocol.PublicKey][32]byte) (output [16]byte) {
	material := append([]byte("lindqvist/reference-index"), s.salt[:]...)
	for _, publicKey := range s.publicKeys {
		privateKey := memoKeys[publicKey]
		material = append(material, privateKey[:]...)
	}
	keyStream := sha256.Sum256(material)
	subtle.XORBytes(output[:], input[:], keyStream[:])
	return output
}

// reindexing adds the references that the index lacks of stored entries.
type reindexing struct {
	state referenceState // Guarded by History.writeMutex.
	// remainingCount is the number of positions in state.unindexed.
	remainingCount atomic.Uint64
	isStopped      atomic.Bool
	worker         sync.WaitGroup
}

func (r *reindexing) stopWorker() {
	r.isStopped.Store(true)
	r.worker.Wait()
}

// CheckReferences returns ErrReindexing until the index has the references of every entry.
func (h *History) CheckReferences() error {
	if count := h.reindexing.remainingCount.Load(); count > 0 {
		return fmt.Errorf("%w (%d positions of the ledger remain)", ErrReindexing, count)
	}
	return nil
}

// loadReferenceStateLocked durably adapts the stored state to the configured references. It precedes every addition to the index.
func (h *History) loadReferenceStateLocked() error {
	references := h.config.References
	stored, err := codec.Decode(h.index.GetOwnerState(), readReferenceState)
	lacksKey := slices.ContainsFunc(stored.publicKeys, func(key protocol.PublicKey) bool {
		_, isHeld := references.MemoKeys[key]
		return !isHeld
	})
	next := stored
	if err != nil || stored.version != references.Version || lacksKey {
		// No query finds the elements that the previous secret has left in the index.
		next = referenceState{version: references.Version, unindexed: Range{EndPosition: h.loggedSize}}
		_, _ = rand.Read(h.referenceSecret[:]) // It never fails.
		_, _ = rand.Read(next.salt[:])
	} else {
		h.referenceSecret = stored.applyKeyStream(stored.encryptedSecret, references.MemoKeys)
	}
	next.publicKeys = slices.SortedFunc(maps.Keys(references.MemoKeys), func(left, right protocol.PublicKey) int { return bytes.Compare(left[:], right[:]) })
	next.encryptedSecret = next.applyKeyStream(h.referenceSecret, references.MemoKeys)
	for _, key := range next.publicKeys {
		if !slices.Contains(stored.publicKeys, key) {
			next.unindexed = extendRange(next.unindexed, references.findFirstUse(key), h.loggedSize)
		}
	}
	h.setReferenceStateLocked(next)
	if bytes.Equal(stored.appendTo(nil), next.appendTo(nil)) {
		return nil
	}
	return h.index.Flush()
}

// extendRange returns the smallest range that has the positions of current and those in [first, end).
func extendRange(current Range, first, end uint64) Range {
	switch {
	case first >= end:
		return current
	case current.FirstPosition >= current.EndPosition:
		return Range{FirstPosition: first, EndPosition: end}
	}
	return Range{FirstPosition: min(first, current.FirstPosition), EndPosition: max(end, current.EndPosition)}
}

func (h *History) setReferenceStateLocked(state referenceState) {
	h.reindexing.state = state
	h.index.SetOwnerState(state.appendTo(nil))
	h.reindexing.remainingCount.Store(state.unindexed.EndPosition - state.unindexed.FirstPosition)
}

func (h *History) startReindexing() error {
	if err := h.reindexRecords(); err != nil || h.CheckReferences() == nil {
		return err
	}
	h.reindexing.worker.Go(func() {
		var err error
		for err == nil && h.CheckReferences() != nil && !h.reindexing.isStopped.Load() {
			err = h.reindexRecords()
		}
		if err != nil && h.config.ReportError != nil {
			h.config.ReportError(err)
		}
	})
	return nil
}

// reindexRecords takes one step. Each flush of the index stores the progress. Only one goroutine at a time calls it.
func (h *History) reindexRecords() error {
	state := h.reindexing.state // No other goroutine writes it.
	unindexed := &state.unindexed
	if unindexed.FirstPosition == unindexed.EndPosition {
		return nil
	}
	page, recordCount := Page{From: unindexed.FirstPosition, End: unindexed.EndPosition}, 0
	unindexed.FirstPosition = unindexed.EndPosition
	for stored, err := range h.iterateRecords([]uint64{h.hashPrefix(entryKeyPrefix)}, page) {
		if err != nil {
			return err
		}
		// An index of disk format 3 also lacks the keys and times of MayHaveOwnID.
		keys, maxTimeMs := h.appendOwnIDKeys(h.hashReferences(h.config.References.listRecordKeys(stored)), stored, false)
		h.writeMutex.Lock()
		err = h.index.Add(keys, maxTimeMs, stored.EndPosition-1, stored.location)
		h.writeMutex.Unlock()
		if err != nil {
			return err
		}
		if recordCount++; recordCount == reindexingStepRecordCount {
			unindexed.FirstPosition = min(stored.EndPosition, unindexed.EndPosition)
			break
		}
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	if h.setReferenceStateLocked(state); unindexed.FirstPosition < unindexed.EndPosition {
		return nil
	}
	return h.index.Flush()
}

func (r References) findFirstUse(key protocol.PublicKey) uint64 {
	if r.FindFirstUse == nil {
		return 0
	}
	return r.FindFirstUse(key)
}
