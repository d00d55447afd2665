package statestore

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

const heightEntrySizeBytes = 60

// heightEntry is the element of the height file for one chain block. Element 0 is height 1.
type heightEntry struct {
	protocol.Reference
	ledgerSize uint64
	location   recordlog.Location // Of the chain record.
}

func appendHeightEntry(buffer []byte, entry heightEntry) []byte {
	buffer = binary.LittleEndian.AppendUint64(entry.Block.AppendTo(buffer), uint64(entry.Slot))
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.ledgerSize)
	for _, field := range []uint32{entry.location.Segment, entry.location.Offset, entry.location.Size} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func decodeHeightEntry(data []byte) heightEntry {
	order := binary.LittleEndian
	return heightEntry{
		Reference:  protocol.Reference{Block: protocol.Hash(data), Slot: protocol.Slot(order.Uint64(data[32:]))},
		ledgerSize: order.Uint64(data[40:]),
		location:   recordlog.Location{Segment: order.Uint32(data[48:]), Offset: order.Uint32(data[52:]), Size: order.Uint32(data[56:])},
	}
}

func (s *ledgerReader) readHeightEntry(height uint64) (heightEntry, error) {
	if height == 0 {
		return heightEntry{Reference: protocol.Reference{Block: s.config.Network.GenesisHash}}, nil
	}
	encoded, err := s.heights.Read(height-1, 1)
	if err != nil {
		return heightEntry{}, err
	}
	return decodeHeightEntry(encoded), nil
}

// searchHeights returns the lowest height from low to high for which the monotonic isReached holds,
// or high + 1.
func (s *ledgerReader) searchHeights(low, high uint64, isReached func(heightEntry) bool) (uint64, error) {
	// The first probe is low itself, which is the result for a sequential reader.
	for end, probe := high+1, low; ; probe = low + (end-low)/2 {
		if low >= end {
			return low, nil
		}
		entry, err := s.readHeightEntry(probe)
		switch {
		case err != nil:
			return 0, err
		case isReached(entry):
			end = probe
		default:
			low = probe + 1
		}
	}
}

// findFirstPosition returns a position that separates the member's entries before slot from its others.
func (s *ledgerReader) findFirstPosition(head Head, slot protocol.Slot) (uint64, error) {
	return readCovered(s.finalState, func(coverage *Coverage) (uint64, error) {
		if coverage.BaseHeight > 0 && slot <= coverage.BaseSlot {
			disputedRanges := s.GetDisputedRanges()
			position, isFound, err := s.archive.findFirstPosition(slot)
			if !isFound {
				position = coverage.FirstPosition
			}
			for _, disputed := range disputedRanges { // Their slots need not ascend with their positions.
				if slot <= disputed.FirstSlot {
					position = min(position, disputed.FirstPosition)
				}
			}
			return position, err
		}
		height, err := s.searchHeights(coverage.BaseHeight+1, head.Height, func(entry heightEntry) bool { return entry.Slot >= slot })
		if err != nil || height == coverage.BaseHeight+1 {
			return coverage.FirstPosition, err
		}
		previous, err := s.readHeightEntry(height - 1)
		return previous.ledgerSize, err
	})
}

// subtractDuration returns the earliest slot that is within durationMs of slot.
func (s *ledgerReader) subtractDuration(slot protocol.Slot, durationMs int64) protocol.Slot {
	return slot - min(slot, s.config.Network.Timing.CountSlots(durationMs))
}

// dropOldReferences removes the references beyond the maximum lifetime of the last one.
func (s *ledgerReader) dropOldReferences(references []protocol.Reference) []protocol.Reference {
	oldestSlot := s.subtractDuration(references[len(references)-1].Slot, s.config.Network.Timing.MaxLifetimeMs)
	index, _ := slices.BinarySearchFunc(references, oldestSlot, compareReferenceSlot)
	return references[index:]
}

func compareReferenceSlot(reference protocol.Reference, slot protocol.Slot) int {
	return cmp.Compare(reference.Slot, slot)
}

// countReferences returns how many chain blocks up to height can be within its maximum lifetime.
func (s *ledgerReader) countReferences(height uint64) uint64 {
	// Slots strictly increase along the chain, so a lifetime has no more heights than slots.
	timing := s.config.Network.Timing
	return min(height, uint64(timing.CountSlots(timing.MaxLifetimeMs))+1)
}

// readLatestReferences returns the last countReferences chain blocks up to height.
func (s *ledgerReader) readLatestReferences(height uint64) (references []protocol.Reference, _ error) {
	count := s.countReferences(height)
	encoded, err := s.heights.Read(height-count, int(count))
	for element := range slices.Chunk(encoded, heightEntrySizeBytes) {
		references = append(references, decodeHeightEntry(element).Reference)
	}
	return references, err
}

// readReferences returns the chain blocks within the maximum lifetime of the one at height.
func (s *ledgerReader) readReferences(height uint64) ([]protocol.Reference, error) {
	references, err := s.readLatestReferences(height)
	return s.dropOldReferences(slices.Insert(references, 0, protocol.Reference{Block: s.config.Network.GenesisHash})), err
}

// HasChainBlock implements ledger.FinalState.
func (s *ledgerReader) HasChainBlock(reference protocol.Reference) bool {
	references := s.head.Load().references
	index, isFound := slices.BinarySearchFunc(references, reference.Slot, compareReferenceSlot)
	return isFound && references[index] == reference
}
