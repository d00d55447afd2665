package idindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// A run file is pages, filters, a frame with its runContent, and a footer. Format 1, which releases up to 0.3.0 wrote,
// has one filter of whole blocks and no frame. Such a run is read as it is, until a merge replaces it.
const (
	formatVersion1 = 1
	formatVersion  = 2
)

// runFooter is stored little-endian, followed by its checksum.
type runFooter struct {
	Positions       positionRange
	HashKey         hashKey
	LastSlot        protocol.Slot
	PageCount       uint64
	FilterSizeBytes uint64 // Of all filters.
	FilterChecksum  uint32
	Version         uint32
}

var footerSizeBytes = binary.Size(runFooter{}) + 4

func (f *runFooter) encodeFooter() []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, f)
	if err != nil {
		panic(err) // Every field has a fixed size.
	}
	return binary.LittleEndian.AppendUint32(encoded, durablefile.ComputeChecksum(0, encoded))
}

// filterShape is the size of a stored filter. It is zero if the run was written outside the duplicate window.
type filterShape struct{ blockCount, wordCount int }

func (s filterShape) getSizeBytes() int { return s.blockCount * s.wordCount * bloom.WordSizeBytes }

// runContent describes the keys of a run.
type runContent struct {
	bounds     memberBounds
	datedCount uint64
	// hasSharedFilter is set if the filter of classUndated has all keys, as in format 1.
	hasSharedFilter bool
	shapes          [classCount]filterShape
	// filters are nil outside the duplicate window. The index's runsMutex guards those of a run.
	filters [classCount]*bloom.Filter
}

func (c *runContent) appendTo(buffer []byte) []byte {
	buffer = codec.AppendList(buffer, c.bounds, func(bound keyBound, buffer []byte) []byte {
		return codec.AppendBool(codec.AppendUint(buffer, uint64(bound.maxTimeMs)), bound.hasMarkerKey)
	})
	buffer = codec.AppendBool(codec.AppendUint(buffer, c.datedCount), c.hasSharedFilter)
	for _, shape := range c.shapes {
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(shape.blockCount)), uint64(shape.wordCount))
	}
	return buffer
}

func readRunContent(reader *codec.Reader) (content runContent) {
	content.bounds = codec.ReadList(reader, "member count", math.MaxUint16+1, func(reader *codec.Reader) keyBound {
		return keyBound{int64(reader.ReadBounded("time", math.MaxInt64)), reader.ReadBool("has marker key")}
	})
	content.datedCount, content.hasSharedFilter = reader.ReadUint("dated count"), reader.ReadBool("has shared filter")
	for class := range content.shapes {
		content.shapes[class] = filterShape{int(reader.ReadBounded("block count", math.MaxInt32)), int(reader.ReadBounded("word count", bloom.MaxWordCount))}
	}
	return content
}

func (c *runContent) hasFilters() bool { return c.filters[classUndated] != nil }

// allocateFilters creates empty filters of the stored shapes, if there are any.
func (c *runContent) allocateFilters() {
	for class, shape := range c.shapes {
		if c.shapes[classUndated].blockCount > 0 {
			c.filters[class] = bloom.New(shape.blockCount, shape.wordCount)
		}
	}
}

// takeFilters returns the filters, which the caller must release.
func (c *runContent) takeFilters() []*bloom.Filter {
	filters := c.filters
	clear(c.filters[:])
	return filters[:]
}

func (c *runContent) releaseFilters() {
	for _, filter := range c.takeFilters() {
		filter.Release()
	}
}

// computeFilterChecksum returns the checksum of format 1 if there is only one filter.
func (c *runContent) computeFilterChecksum() uint32 {
	checksum := durablefile.ComputeChecksum(0, c.filters[classUndated].GetData())
	if dated := c.filters[classDated].GetData(); len(dated) > 0 {
		checksum = durablefile.ComputeChecksum(uint64(checksum), dated)
	}
	return checksum
}

func (r *run) readFooter(positions positionRange) error {
	information, err := r.file.Stat()
	if err != nil {
		return err
	}
	encoded, offset := make([]byte, footerSizeBytes), max(0, information.Size()-int64(footerSizeBytes))
	if _, err := r.file.ReadAt(encoded, offset); err != nil {
		return err
	}
	if _, err := binary.Decode(encoded, binary.LittleEndian, &r.runFooter); err != nil {
		return err
	}
	contentOffset := int64(r.PageCount*pageSizeBytes + r.FilterSizeBytes)
	switch {
	case !bytes.Equal(r.encodeFooter(), encoded) || r.Positions != positions:
	case r.Version == formatVersion1 && contentOffset == offset:
		r.hasSharedFilter, r.shapes[classUndated] = true, filterShape{int(r.FilterSizeBytes) / (bloom.MaxWordCount * bloom.WordSizeBytes), bloom.MaxWordCount}
		return nil
	case r.Version == formatVersion && contentOffset < offset:
		r.runContent, err = durablefile.DecodeFrame(io.NewSectionReader(r.file, contentOffset, offset-contentOffset), readRunContent)
		return err
	}
	return fmt.Errorf("%w: the footer is not that of this run in a format version up to %d", durablefile.ErrCorrupt, formatVersion)
}

func (r *run) loadFilters() error {
	r.allocateFilters()
	offset := int64(r.PageCount * pageSizeBytes)
	for _, filter := range r.filters {
		if _, err := r.file.ReadAt(filter.GetData(), offset); err != nil {
			return r.describeError(err)
		}
		offset += int64(len(filter.GetData()))
	}
	if r.computeFilterChecksum() != r.FilterChecksum {
		return r.describeError(fmt.Errorf("%w: the filters fail their checksum", durablefile.ErrCorrupt))
	}
	return nil
}
