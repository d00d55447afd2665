package keyindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// A run file is an immutable B-tree whose pages follow their children, so the root is the last page.
// An element of an interior page is the last element of a child, with the child's index as its offset.
const (
	elementSizeBytes    = 28
	pageHeightOffset    = pageChecksumOffset - 1
	pageCountOffset     = pageHeightOffset - 1
	maxPageElementCount = pageCountOffset / elementSizeBytes
)

var byteOrder = binary.LittleEndian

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
	maxTime           uint64 // The highest argument of Add for the elements.
	isSummarized      bool   // The summary has every key.
}

func (d runDescriptor) getFileName() string { return fmt.Sprintf("%010d.run", d.number) }

func (d runDescriptor) getMaxElementCount() uint64 { return d.pageCount * maxPageElementCount }

// run is an open run file. Only its root and its filter are in memory.
type run struct {
	runDescriptor
	pageFile
	root     page
	sequence uint64        // Numbers the runs in the order in which look-ups began to search them, from 1 on.
	filter   *bloom.Filter // Nil if the run is summarized, or until the filter is built.
	isBusy   bool          // A task reads the run. Guarded by Index.manifestMutex.
}

func (i *Index) openRun(descriptor runDescriptor) (opened *run, err error) {
	opened = &run{runDescriptor: descriptor}
	if opened.pageFile, err = i.openPageFile(descriptor.getFileName(), descriptor.number); err != nil {
		return nil, err
	}
	if err := opened.readPage(descriptor.pageCount-1, &opened.root); err != nil {
		return nil, errors.Join(err, opened.closeFile())
	}
	return opened, nil
}

// releaseResources frees a run that look-ups can no longer reach.
func (r *run) releaseResources() error {
	r.filter.Release()
	return r.closeFile()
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
	pageWriter
	descriptor runDescriptor
	pages      []*page
	last       Element // No record has the zero Location.
}

func (i *Index) newRunWriter(descriptor runDescriptor) *runWriter {
	return &runWriter{pageWriter: i.newPageWriter(descriptor.number, descriptor.getFileName()), descriptor: descriptor}
}

func (w *runWriter) appendTo(buffer []byte) []byte {
	buffer = appendUints(buffer, w.pageCount, uint64(len(w.pages)))
	for _, incomplete := range w.pages {
		buffer = append(buffer, incomplete[:]...)
	}
	return buffer
}

func (w *runWriter) readState(reader *codec.Reader) {
	w.pageCount = reader.ReadUint("page count")
	for height := range reader.ReadCount("height", math.MaxUint8) {
		w.pages = append(w.pages, new(page))
		reader.ReadInto(w.pages[height][:])
	}
	if len(w.pages) > 0 && reader.GetError() == nil {
		w.last = w.pages[0].getElement(w.pages[0].getCount() - 1)
	}
}

// addElement omits repeats, which would count toward the limit of a query and so hide later elements.
func (w *runWriter) addElement(element Element) {
	if element != w.last {
		w.addAtHeight(0, element)
	}
	w.last = element
}

func (w *runWriter) addAtHeight(height int, element Element) {
	if height == len(w.pages) {
		w.pages = append(w.pages, &page{pageHeightOffset: byte(height)})
	}
	if w.pages[height].getCount() == maxPageElementCount {
		w.addAtHeight(height+1, w.finishPage(w.pages[height]))
	}
	w.pages[height].appendElement(element)
}

// finishPage writes and empties p, and returns the element for its parent.
func (w *runWriter) finishPage(p *page) Element {
	reference := p.getElement(p.getCount() - 1)
	reference.Location = recordlog.Location{Offset: uint32(w.pageCount)}
	w.writePage(p)
	clear(p[:pageHeightOffset])
	return reference
}

// writeRun writes and opens a run of the elements that produce adds to writer, which are at least one.
func (i *Index) writeRun(writer *runWriter, produce func() error) (*run, error) {
	if err := writer.writeFile(i.ctx, func() error {
		if err := produce(); err != nil {
			return err
		}
		for height := 0; height < len(writer.pages)-1; height++ {
			writer.addAtHeight(height+1, writer.finishPage(writer.pages[height]))
		}
		writer.finishPage(writer.pages[len(writer.pages)-1])
		return nil
	}); err != nil {
		return nil, err
	}
	writer.descriptor.pageCount = writer.pageCount
	written, err := i.openRun(writer.descriptor)
	if err != nil {
		return nil, err
	}
	if written.filter, err = i.buildFilter(written); err != nil {
		return nil, errors.Join(err, written.closeFile())
	}
	return written, nil
}

// runCursor reads the elements of a run in order.
type runCursor struct {
	element       Element
	run           *run
	page          page
	nextPageIndex uint64
	nextIndex     int
}

// seekElement makes the next element the first that does not precede target.
func (c *runCursor) seekElement(target Element) error {
	c.page, c.nextPageIndex = c.run.root, c.run.pageCount
	for c.nextIndex = c.page.searchElement(target); !c.page.isLeaf() && c.nextIndex < c.page.getCount(); c.nextIndex = c.page.searchElement(target) {
		childIndex := uint64(c.page.getElement(c.nextIndex).Location.Offset)
		if err := c.run.readPage(childIndex, &c.page); err != nil {
			return err
		}
		c.nextPageIndex = childIndex + 1
	}
	return nil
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

// mergeCursor reads the elements of several runs in order.
type mergeCursor struct {
	cursors []*runCursor // Those that have an element.
	lowest  *runCursor
}

// newMergeCursor starts at the first element that does not precede first.
func newMergeCursor(runs []*run, first Element) (*mergeCursor, error) {
	merged := &mergeCursor{}
	for _, input := range runs {
		merged.lowest = &runCursor{run: input}
		merged.cursors = append(merged.cursors, merged.lowest)
		if err := cmp.Or(merged.lowest.seekElement(first), merged.advanceElement()); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func (m *mergeCursor) hasElement() bool    { return len(m.cursors) > 0 }
func (m *mergeCursor) getElement() Element { return m.lowest.element }

func (m *mergeCursor) advanceElement() error {
	hasElement, err := m.lowest.advanceElement()
	if !hasElement {
		m.cursors = slices.DeleteFunc(m.cursors, func(cursor *runCursor) bool { return cursor == m.lowest })
	}
	if len(m.cursors) > 0 {
		m.lowest = slices.MinFunc(m.cursors, func(left, right *runCursor) int { return compareElements(left.element, right.element) })
	}
	return err
}
