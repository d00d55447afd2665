package keyindex

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The summary is the set of the fingerprints of all keys in the large runs, so one read shows that none of them has a key.
// A fingerprint is the leading bits of a key plus one. Each is in its home page, which it determines, or overflows to a following
// page. A page has ascending fingerprints as variable-length differences, which end at a zero byte.
const (
	// fingerprintShift leaves 48 bits. With 50 billion keys they take 2 bytes each, and one absent key in 5,000 matches.
	fingerprintShift      = 16
	summaryOverflowOffset = pageChecksumOffset - 1
	maxSummaryDataBytes   = summaryOverflowOffset - 1
	// meanSummaryDataBytes is three standard deviations below a full page.
	meanSummaryDataBytes = maxSummaryDataBytes * 88 / 100
)

func getFingerprint(key uint64) uint64 { return key>>fingerprintShift + 1 }

// summaryDescriptor is what the manifest holds of the summary. It is zero if there is none.
type summaryDescriptor struct{ number, pageCount, homePageCount, keyCount uint64 }

func (d summaryDescriptor) getFileName() string { return fmt.Sprintf("%010d.summary", d.number) }

func (d summaryDescriptor) appendTo(buffer []byte) []byte {
	return appendUints(buffer, d.number, d.pageCount, d.homePageCount, d.keyCount)
}

func readSummaryDescriptor(reader *codec.Reader) summaryDescriptor {
	return summaryDescriptor{reader.ReadUint("summary number"), reader.ReadUint("page count"), reader.ReadUint("home page count"), reader.ReadUint("key count")}
}

func (d summaryDescriptor) getHomePage(fingerprint uint64) uint64 {
	index, _ := bits.Mul64((fingerprint-1)<<fingerprintShift, d.homePageCount)
	return index
}

// countHomePages returns the pages for keyCount random keys, whose differences are distributed exponentially.
func countHomePages(keyCount uint64) uint64 {
	const varintBitCount = 7
	meanSizeBytes := 1.0
	for bitCount := varintBitCount; bitCount < 64-fingerprintShift; bitCount += varintBitCount {
		meanSizeBytes += math.Exp(-math.Ldexp(float64(keyCount), bitCount+fingerprintShift-64))
	}
	return uint64(float64(keyCount)*meanSizeBytes/meanSummaryDataBytes) + 1
}

// summary is an open summary file.
type summary struct {
	summaryDescriptor
	pageFile
}

func (i *Index) openSummary(descriptor summaryDescriptor) (opened summary, err error) {
	if opened.summaryDescriptor = descriptor; descriptor.pageCount > 0 {
		opened.pageFile, err = i.openPageFile(descriptor.getFileName(), descriptor.number)
	}
	return opened, err
}

// iterateFingerprints yields the fingerprints from first on, or ends with an error. With isSingle it reads only the pages that can have first.
func (s *summary) iterateFingerprints(first uint64, isSingle bool) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		current := pagePool.Get().(*page)
		defer pagePool.Put(current)
		for pageIndex := s.getHomePage(first); pageIndex < s.pageCount; pageIndex++ {
			if err := s.readPage(pageIndex, current); err != nil {
				yield(0, err)
				return
			}
			for offset, fingerprint := 0, uint64(0); current[offset] != 0; {
				difference, sizeBytes := binary.Uvarint(current[offset:])
				if offset, fingerprint = offset+sizeBytes, fingerprint+difference; fingerprint >= first && !yield(fingerprint, nil) {
					return
				}
			}
			if isSingle && current[summaryOverflowOffset] == 0 {
				return
			}
		}
	}
}

func (s *summary) mayContain(key uint64) (bool, error) {
	for fingerprint, err := range s.iterateFingerprints(getFingerprint(key), true) {
		return fingerprint == getFingerprint(key), err
	}
	return false, nil
}

// summaryWriter writes fingerprints that arrive in order.
type summaryWriter struct {
	pageWriter
	homePageCount, keyCount uint64
	last                    uint64 // The last fingerprint.
	data                    []byte // Of the current page.
}

func (w *summaryWriter) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(appendUints(buffer, w.pageCount, w.homePageCount, w.keyCount, w.last), w.data)
}

func (w *summaryWriter) readState(reader *codec.Reader) {
	w.pageCount, w.homePageCount, w.keyCount = reader.ReadUint("page count"), reader.ReadUint("home page count"), reader.ReadUint("key count")
	w.last, w.data = reader.ReadUint("fingerprint"), append(w.data, reader.ReadBytes("page size", maxSummaryDataBytes)...)
}

func (w *summaryWriter) getDescriptor() summaryDescriptor {
	return summaryDescriptor{w.number, w.pageCount, w.homePageCount, w.keyCount}
}

func (w *summaryWriter) finishPage(overflows bool) {
	var finished page
	if copy(finished[:], w.data); overflows {
		finished[summaryOverflowOffset] = 1
	}
	w.writePage(&finished)
	w.data = w.data[:0]
}

func (w *summaryWriter) addFingerprint(fingerprint uint64) {
	if fingerprint <= w.last {
		return
	}
	for homePage := w.getDescriptor().getHomePage(fingerprint); w.pageCount < homePage; {
		w.finishPage(false)
	}
	if len(w.data)+binary.MaxVarintLen64 > maxSummaryDataBytes {
		w.finishPage(true)
	}
	if len(w.data) == 0 {
		w.last = 0
	}
	w.data, w.last = binary.AppendUvarint(w.data, fingerprint-w.last), fingerprint
	w.keyCount++
}

// writeSummary writes the union of previous and the keys of task's inputs.
func (i *Index) writeSummary(task *task, previous *summary) (summary, error) {
	writer := task.summaryWriter
	err := writer.writeFile(i.ctx, func() error {
		first := max(1, writer.last)
		cursor, err := newMergeCursor(task.inputs, Element{Key: (first - 1) << fingerprintShift})
		// addRunKeys adds those of the inputs up to the fingerprint last.
		addRunKeys := func(last uint64) error {
			for err == nil && cursor.hasElement() && getFingerprint(cursor.getElement().Key) <= last {
				if writer.addFingerprint(getFingerprint(cursor.getElement().Key)); writer.file.IsCheckpointDue() {
					err = writer.saveCheckpoint(task.encodeCheckpoint())
				}
				err = cmp.Or(err, writer.err, cursor.advanceElement())
			}
			return cmp.Or(err, writer.err)
		}
		for fingerprint, readErr := range previous.iterateFingerprints(first, false) {
			if err := cmp.Or(readErr, addRunKeys(fingerprint)); err != nil {
				return err
			}
			writer.addFingerprint(fingerprint)
		}
		err = addRunKeys(math.MaxUint64)
		writer.finishPage(false)
		return err
	})
	if err != nil {
		return summary{}, err
	}
	return i.openSummary(writer.getDescriptor())
}
