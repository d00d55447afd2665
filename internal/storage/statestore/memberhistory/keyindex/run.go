package keyindex

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// A run file is an immutable B-tree whose pages follow their children, so the root is the last page.
// An element of an interior page is the last element of a child, with the child's index as its offset.
const (
	pageSizeBytes       = 4096
	elementSizeBytes    = 28
	pageChecksumOffset  = pageSizeBytes - 4
	pageHeightOffset    = pageChecksumOffset - 1
	pageCountOffset     = pageHeightOffset - 1
	maxPageElementCount = pageCountOffset / elementSizeBytes
	streamBufferBytes   = 32 * pageSizeBytes
)

var (
	byteOrder = binary.LittleEndian
	pagePool  = sync.Pool{New: func() any { return new(page) }}
)

type page [pageSizeBytes]byte

func (p *page) getCount() int { return int(p[pageCountOffset]) }
func (p *page) isLeaf() bool  { return p[pageHeightOffset] == 0 }

func (p *page) getElement(index int) Element {
	data := p[index*elementSizeBytes:]
	location := recordlog.Location{Segment: byteOrder.Uint32(data[16:]), Offset: byteOrder.Uint32(data[20:]), Size: byteOrder.Uint32(data[24:])}
	return Element{byteOrder.Uint64(data), byteOrder.Uint64(data[8:]), location}
}

func (p *page) appendElement(element Element) {
	data := p[p.getCount()*elementSizeBytes:]
	byteOrder.PutUint64(data, element.Key)
	byteOrder.PutUint64(data[8:], element.Position)
	byteOrder.PutUint32(data[16:], element.Location.Segment)
	byteOrder.PutUint32(data[20:], element.Location.Offset)
	byteOrder.PutUint32(data[24:], element.Location.Size)
	p[pageCountOffset]++
}

// searchElement returns the index of the first element that does not precede target.
func (p *page) searchElement(target Element) int {
	return sort.Search(p.getCount(), func(index int) bool { return compareElements(p.getElement(index), target) >= 0 })
}

// runDescriptor is what the manifest holds of a run.
type runDescriptor struct {
	number, pageCount uint64
	tier              uint64 // The number of merges that the elements have passed through.
}

func (d runDescriptor) getFileName() string { return fmt.Sprintf("%010d.run", d.number) }

func (d runDescriptor) computeChecksum(pageIndex uint64, p *page) uint32 {
	return durablefile.ComputeChecksum(d.number<<44+pageIndex, p[:pageChecksumOffset])
}

// run is an open run file. Only its root is in memory.
type run struct {
	runDescriptor
	path      string
	file      vfs.File
	root      page
	isMerging bool // Guarded by Index.manifestMutex.
}

func (i *Index) openRun(descriptor runDescriptor) (opened *run, err error) {
	opened = &run{runDescriptor: descriptor, path: i.getPath(descriptor.getFileName())}
	if opened.file, err = i.config.FS.Open(opened.path); err != nil {
		return nil, err
	}
	if err := opened.readPage(descriptor.pageCount-1, &opened.root); err != nil {
		opened.file.Close()
		return nil, err
	}
	return opened, nil
}

func (r *run) readPage(pageIndex uint64, p *page) error {
	_, err := r.file.ReadAt(p[:], int64(pageIndex*pageSizeBytes))
	if err == nil && byteOrder.Uint32(p[pageChecksumOffset:]) != r.computeChecksum(pageIndex, p) {
		err = fmt.Errorf("%w: page %d fails its checksum", durablefile.ErrCorrupt, pageIndex)
	}
	if err != nil {
		return durablefile.NewPathError("read", r.path, durablefile.ClassifyReadError(err))
	}
	return nil
}

// appendMatches appends the elements of key below p that query selects, until matches has maxCount.
func (r *run) appendMatches(matches []Element, p *page, key uint64, query *Query, maxCount int) (_ []Element, err error) {
	highest := Element{Key: key, Position: query.HighPosition}
	firstIndex := p.searchElement(Element{Key: key, Position: query.LowPosition})
	lastIndex := min(p.searchElement(highest), p.getCount()-1)
	index, step := firstIndex, 1
	if query.IsDescending {
		index, step = lastIndex, -1
	}
	child := pagePool.Get().(*page)
	defer pagePool.Put(child)
	for ; firstIndex <= index && index <= lastIndex && len(matches) < maxCount; index += step {
		element := p.getElement(index)
		if p.isLeaf() {
			if compareElements(element, highest) <= 0 {
				matches = append(matches, element)
			}
			continue
		}
		if err := r.readPage(uint64(element.Location.Offset), child); err != nil {
			return nil, err
		}
		if matches, err = r.appendMatches(matches, child, key, query, maxCount); err != nil {
			return nil, err
		}
	}
	return matches, nil
}

// runWriter writes elements that arrive in order. It holds one incomplete page per height.
type runWriter struct {
	runDescriptor
	output *bufio.Writer // Keeps its first error.
	pages  []*page
}

func (w *runWriter) addElement(height int, element Element) {
	if height == len(w.pages) {
		w.pages = append(w.pages, &page{pageHeightOffset: byte(height)})
	}
	if w.pages[height].getCount() == maxPageElementCount {
		w.addElement(height+1, w.writePage(w.pages[height]))
	}
	w.pages[height].appendElement(element)
}

// writePage writes and empties p, and returns the element for its parent.
func (w *runWriter) writePage(p *page) Element {
	reference := p.getElement(p.getCount() - 1)
	reference.Location = recordlog.Location{Offset: uint32(w.pageCount)}
	byteOrder.PutUint32(p[pageChecksumOffset:], w.computeChecksum(w.pageCount, p))
	_, _ = w.output.Write(p[:])
	w.pageCount++
	clear(p[:pageHeightOffset])
	return reference
}

// writeRun writes and opens a run of elements, which are sorted and not empty.
func (i *Index) writeRun(tier uint64, elements iter.Seq2[Element, error]) (*run, error) {
	writer := &runWriter{runDescriptor: runDescriptor{number: i.lastRunNumber.Add(1), tier: tier}}
	err := durablefile.ReplaceInBackground(i.ctx, i.config.FS, i.getPath(writer.getFileName()), func(output io.Writer) error {
		writer.output = bufio.NewWriterSize(output, streamBufferBytes)
		for element, err := range elements {
			if err == nil {
				err = i.ctx.Err()
			}
			if err != nil {
				return err
			}
			writer.addElement(0, element)
		}
		for height := 0; height < len(writer.pages)-1; height++ {
			writer.addElement(height+1, writer.writePage(writer.pages[height]))
		}
		writer.writePage(writer.pages[len(writer.pages)-1])
		return writer.output.Flush()
	})
	if err != nil {
		return nil, err
	}
	return i.openRun(writer.runDescriptor)
}

// runCursor reads the elements of a run in order.
type runCursor struct {
	element       Element
	run           *run
	page          page
	nextPageIndex uint64
	nextIndex     int
}

func (c *runCursor) advanceElement() (hasElement bool, _ error) {
	for !c.page.isLeaf() || c.nextIndex == c.page.getCount() {
		if c.nextPageIndex == c.run.pageCount {
			return false, nil
		}
		if err := c.run.readPage(c.nextPageIndex, &c.page); err != nil {
			return false, err
		}
		c.nextPageIndex, c.nextIndex = c.nextPageIndex+1, 0
	}
	c.element = c.page.getElement(c.nextIndex)
	c.nextIndex++
	return true, nil
}

// iterateMerged yields the elements of runs in order, or ends with an error.
func iterateMerged(runs []*run) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		cursors := make([]*runCursor, len(runs))
		for index, input := range runs {
			cursors[index] = &runCursor{run: input}
			if _, err := cursors[index].advanceElement(); err != nil {
				yield(Element{}, err)
				return
			}
		}
		for len(cursors) > 0 {
			lowest := slices.MinFunc(cursors, func(left, right *runCursor) int { return compareElements(left.element, right.element) })
			element := lowest.element
			hasElement, err := lowest.advanceElement()
			if !yield(element, err) || err != nil {
				return
			}
			if !hasElement {
				cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return cursor == lowest })
			}
		}
	}
}
