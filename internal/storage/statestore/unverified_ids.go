package statestore

import (
	"errors"
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const unverifiedIDsFileName = "unverified-ids"

// unverifiedIDs is the part of an ID index from an unauthenticated backup whose entries were pruned, so that nothing
// proves it complete. Execution still uses it, since a certificate exposes a wrong result. Look-ups do not.
type unverifiedIDs struct {
	endPosition uint64
	endSlot     protocol.Slot
}

// GetFirstKnownID returns the position and the slot from which on look-ups find every entry in the ID index.
func (c *Coverage) GetFirstKnownID() (uint64, protocol.Slot) {
	return max(c.FirstIndexedPosition, c.unverifiedIDs.endPosition), max(c.FirstIndexedSlot, c.unverifiedIDs.endSlot)
}

// markPrunedIDsUnverified durably excludes the positions below the base from the look-ups in the current ID index.
func (s *finalState) markPrunedIDsUnverified() error {
	coverage := s.GetCoverage()
	content := appendUints(nil, coverage.snapshotHeight, coverage.FirstPosition, uint64(coverage.BaseSlot+1))
	if err := durablefile.ReplaceFrame(s.config.FS, s.getPath(unverifiedIDsFileName), content); err != nil {
		return err
	}
	return s.loadUnverifiedIDs()
}

// loadUnverifiedIDs ignores the file once a later snapshot has replaced the ID index.
func (s *finalState) loadUnverifiedIDs() error {
	var snapshotHeight uint64
	unverified, err := durablefile.DecodeFile(s.config.FS, s.getPath(unverifiedIDsFileName), func(reader *codec.Reader) unverifiedIDs {
		snapshotHeight = reader.ReadUint("snapshot height")
		return unverifiedIDs{reader.ReadUint("end position"), protocol.ReadSlot(reader)}
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err == nil && snapshotHeight == s.GetCoverage().snapshotHeight {
		s.updateCoverage(func(next *Coverage) { next.unverifiedIDs = unverified })
	}
	return err
}
