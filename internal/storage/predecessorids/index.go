package predecessorids

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// UsedError reports that an ID has an entry on a predecessor.
type UsedError struct {
	ID          protocol.OperationID
	GenesisHash protocol.Hash
	Position    uint64
}

func (e *UsedError) Error() string {
	return fmt.Sprintf("ID %s has the entry at position %d of the preceding ledger %s, so it may be paid; look it up there before you pay it under another ID",
		e.ID, e.Position, e.GenesisHash)
}

// ErrUnverifiable reports an ID that only the node of its own member can check.
var ErrUnverifiable = errors.New("this node lacks the IDs that the member used on a preceding ledger; use a new dated ID, or the member's own node")

// Index finds the IDs of a ledger's predecessors. It is safe for concurrent use. A nil Index has none.
type Index struct {
	members map[string][]*memberFile
	// payments has an element for each predecessor on which the own member has an entry.
	payments []*memberFile
}

type memberFile struct {
	protocol.UsedIDs
	genesisHash protocol.Hash
	file        *os.File // Nil for another member, and for a payments file that is not installed.
	recordCount int
}

// Open verifies the files of ownMember in directory. It returns nil if there are no predecessors.
func Open(directory string, predecessors []protocol.ClosedLedger, ownMember string) (*Index, error) {
	if len(predecessors) == 0 {
		return nil, nil
	}
	index := &Index{members: map[string][]*memberFile{}}
	for _, predecessor := range predecessors {
		for _, description := range predecessor.UsedIDs {
			file := &memberFile{UsedIDs: description, genesisHash: predecessor.GenesisHash}
			if index.members[file.Member] = append(index.members[file.Member], file); file.Member != ownMember {
				continue
			}
			if err := file.openFile(filepath.Join(directory, file.FileHash.String())); err != nil {
				return nil, errors.Join(fmt.Errorf("open the IDs of the preceding ledger, which audit --closing-dir writes: %w", err), index.Close())
			}
			if err := index.openPayments(directory, predecessor, ownMember); err != nil {
				return nil, errors.Join(fmt.Errorf("open the payments of the preceding ledger, which audit export-payments writes: %w", err), index.Close())
			}
		}
	}
	return index, nil
}

// openFile requires that path ends with the SHA-256 of the file.
func (f *memberFile) openFile(path string) (err error) {
	if f.file, err = os.Open(path); err != nil {
		return err
	}
	hasher := sha256.New()
	sizeBytes, err := io.Copy(hasher, f.file)
	if f.recordCount = int(sizeBytes) / recordSizeBytes; err == nil && !strings.HasSuffix(path, protocol.Hash(hasher.Sum(nil)).String()) {
		return fmt.Errorf("%s has the SHA-256 %x, expected its name", f.file.Name(), hasher.Sum(nil))
	}
	return err
}

// CheckID returns nil if member has no entry with id on any predecessor. Otherwise it returns a *UsedError, ErrUnverifiable or a read error.
func (i *Index) CheckID(member string, id protocol.OperationID) error {
	if i == nil {
		return nil
	}
	timeMs, isDated := protocol.GetIDTimeMs(id)
	for _, file := range i.members[member] {
		isLater := isDated && timeMs > file.LatestTimeMs
		if file.file == nil && !isLater {
			return ErrUnverifiable
		} else if file.file == nil {
			continue
		}
		// Release 0.4.0 recorded an expiry marker under its own ID, which has no time. An expiry of protocol version 1 has
		// no entry, but its retry has.
		recordedIDs := []protocol.OperationID{protocol.OperationKey{ID: id}.ToggleExpiryMarker().ID}
		if !isLater {
			recordedIDs = []protocol.OperationID{id, recordedIDs[0], protocol.DeriveRetryID(id)}
		}
		for _, recordedID := range recordedIDs {
			err := file.checkID(recordedID)
			if used, isUsed := errors.AsType[*UsedError](err); isUsed {
				used.ID = id
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *memberFile) checkID(id protocol.OperationID) (err error) {
	var current record
	compareRecord := func(index int) int {
		_, readErr := f.file.ReadAt(current[:], int64(index*recordSizeBytes))
		err = errors.Join(err, readErr)
		return bytes.Compare(id[:], current[:idSizeBytes])
	}
	// The last comparison of a successful search reads the record that it returns.
	if _, isFound := sort.Find(f.recordCount, compareRecord); isFound && err == nil {
		return &UsedError{ID: id, GenesisHash: f.genesisHash, Position: binary.BigEndian.Uint64(current[idSizeBytes:])}
	}
	return err
}

// Close closes the files.
func (i *Index) Close() (err error) {
	if i == nil {
		return nil
	}
	for _, files := range append(slices.Collect(maps.Values(i.members)), i.payments) {
		for _, file := range files {
			if file.file != nil {
				err = errors.Join(err, file.file.Close())
			}
		}
	}
	return err
}
