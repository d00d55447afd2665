package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	pageSize = 10_000
	// maxPendingPageCount bounds the concurrent requests, and so the load on the node.
	maxPendingPageCount = 4
	// syncIntervalBytes bounds what a power loss can damage. Resuming discards no more than that and
	// one page, so that it cannot destroy entries which the node may no longer hold.
	syncIntervalBytes = 64 << 20
)

// Exporter appends to an export file, which it locks.
type Exporter struct {
	// StartCount is the number of entries that the file already had, and EndCount the number that
	// Run brings it to.
	StartCount, EndCount uint64

	node        *client.Client
	network     *protocol.Network
	file        *os.File
	receipt     []byte // Covers EndCount entries.
	isCertified bool   // Whether the file ends with a receipt.
}

// OpenExporter creates the file at path or resumes it, up to the node's current checkpoint.
func OpenExporter(ctx context.Context, node *client.Client, path string) (*Exporter, error) {
	genesisJSON, err := node.GetGenesis(ctx)
	if err != nil {
		return nil, err
	}
	genesis, err := protocol.ParseGenesis(genesisJSON)
	if err != nil {
		return nil, err
	}
	exporter := &Exporter{node: node, network: protocol.NewNetwork(genesis)}
	if err := exporter.fetchReceipt(ctx); err != nil {
		return nil, err
	}
	if exporter.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	if err = exporter.resumeFile(ctx); err == nil {
		err = durablefile.SyncOutputFile(vfs.Default, path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), exporter.Close())
	}
	return exporter, nil
}

// Close releases the file.
func (e *Exporter) Close() error { return e.file.Close() }

// fetchReceipt selects the checkpoint: any receipt carries the node's latest certificate and the
// committee changes that lead to it.
func (e *Exporter) fetchReceipt(ctx context.Context) error {
	status, err := e.node.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Checkpoint.LedgerSize == 0 {
		return errors.New("the node's ledger has no entries to export")
	}
	page, err := e.node.ReadLedger(ctx, client.LedgerQuery{From: status.Checkpoint.LedgerSize - 1, Limit: 1, OmitMemos: true})
	if err != nil || len(page.Entries) == 0 {
		return errors.Join(errors.New("the node did not return its last entry"), err)
	}
	// The look-up of the entry's ID may give another entry, or none.
	last := page.Entries[0]
	e.receipt, err = e.node.GetReceipt(ctx, last.Debtor, last.ID, client.Options{OmitMemos: true, Position: last.Position})
	if err != nil {
		return err
	}
	document, err := receiptbuilder.Verify(e.network.Genesis, e.receipt)
	if err != nil {
		return fmt.Errorf("the node's receipt is not valid: %w", err)
	}
	e.EndCount = document.Checkpoint.LedgerSize
	return nil
}

// fetchEntries returns 1 to count entries.
func (e *Exporter) fetchEntries(ctx context.Context, from uint64, count int) (entries []ledger.Entry, _ error) {
	page, err := e.node.ReadBinaryLedgerPrefix(ctx, from, count)
	if err == nil && len(page) > 0 {
		entries, err = codec.Decode(page, func(reader *codec.Reader) []ledger.Entry { return readEntries(reader, from) })
	}
	if err == nil && (len(entries) == 0 || len(entries) > count) {
		err = fmt.Errorf("the node returned %d entries, expected 1 to %d", len(entries), count)
	}
	if err != nil {
		return nil, fmt.Errorf("read the ledger from position %d: %w", from, err)
	}
	return entries, nil
}

// resumeFile finds the end of the intact frames, and changes nothing unless the file is an export
// of the node's ledger.
func (e *Exporter) resumeFile(ctx context.Context) error {
	if err := unix.Flock(int(e.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another export may be writing the file: %w", err)
	}
	info, err := e.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() == 0 {
		_, err := e.file.Write(encodeHeader(e.network.GenesisHash))
		return errors.Join(err, e.file.Sync())
	}
	reader, err := newFrameReader(io.NewSectionReader(e.file, 0, info.Size()), e.network.GenesisHash)
	if err != nil {
		return err
	}
	var lastEntry ledger.Entry
	for err == nil {
		var current frame
		if current, err = reader.readFrame(); err == nil {
			if e.isCertified = current.receipt != nil; !e.isCertified {
				lastEntry = current.entries[len(current.entries)-1]
			}
			err = ctx.Err()
		}
	}
	isTornTail := errors.Is(err, durablefile.ErrCorrupt) && info.Size()-reader.offset <= syncIntervalBytes+maxFrameSizeBytes
	if !isTornTail && !errors.Is(err, io.EOF) {
		return err
	}
	// Either request shows that the node can replace what the truncation discards.
	if e.StartCount = reader.entryCount; e.StartCount > 0 {
		err = e.compareEntry(ctx, lastEntry)
	} else {
		_, err = e.fetchEntries(ctx, 0, 1)
	}
	if err != nil {
		return err
	}
	return e.file.Truncate(reader.offset)
}

func (e *Exporter) compareEntry(ctx context.Context, stored ledger.Entry) error {
	if stored.Position >= e.EndCount {
		return fmt.Errorf("the file has %d entries and the node only %d; let the node catch up, or use another", stored.Position+1, e.EndCount)
	}
	entries, err := e.fetchEntries(ctx, stored.Position, 1)
	if err == nil && (entries[0].Operation.Hash != stored.Operation.Hash || entries[0].Outcome != stored.Outcome) {
		err = fmt.Errorf("the file and the node differ at position %d; export to a new file and audit both", stored.Position)
	}
	return err
}

// Run appends the missing entries and the receipt. It calls addProgress with each count of entries
// written. After an error, a new Exporter resumes the file.
func (e *Exporter) Run(ctx context.Context, addProgress func(count int)) error {
	if e.StartCount == e.EndCount && e.isCertified {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan chan encodedPage, maxPendingPageCount-1)
	group.Go(func() error {
		defer close(pages)
		for from := e.StartCount; from < e.EndCount; from += pageSize {
			result := make(chan encodedPage, 1)
			select {
			case pages <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				return e.fetchRange(ctx, from, min(from+pageSize, e.EndCount), result)
			})
		}
		return nil
	})
	group.Go(func() error { return e.writePages(ctx, pages, addProgress) })
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(durablefile.WriteFrame(e.file, append([]byte{frameReceipt}, e.receipt...)), e.file.Sync())
}

// fetchRange sends the pages of the positions in [from, end) to result, up to one with an error, and closes it.
func (e *Exporter) fetchRange(ctx context.Context, from, end uint64, result chan<- encodedPage) error {
	defer close(result)
	for from < end {
		page := e.fetchPage(ctx, from, int(end-from))
		select {
		case result <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if from += uint64(page.entryCount); page.err != nil {
			break
		}
	}
	return nil
}

// encodedPage holds the frames of one request's entries.
type encodedPage struct {
	frames     bytes.Buffer
	entryCount int
	err        error
}

func (e *Exporter) fetchPage(ctx context.Context, from uint64, count int) (page encodedPage) {
	var entries []ledger.Entry
	entries, page.err = e.fetchEntries(ctx, from, count)
	for page.entryCount < len(entries) && page.err == nil {
		payload := slices.Grow(startEntryFrame(from+uint64(page.entryCount)), entryFrameSizeBytes+protocol.MaxMemoBytes)
		for ; page.entryCount < len(entries) && len(payload) < entryFrameSizeBytes; page.entryCount++ {
			payload = ledger.AppendEntryCore(payload, entries[page.entryCount])
		}
		page.err = durablefile.WriteFrame(&page.frames, payload)
	}
	return page
}

func (e *Exporter) writePages(ctx context.Context, pages <-chan chan encodedPage, addProgress func(count int)) error {
	unsyncedSizeBytes := 0
	for result := range pages {
		for page := range result {
			if page.err != nil {
				return page.err
			}
			if _, err := e.file.Write(page.frames.Bytes()); err != nil {
				return err
			}
			if unsyncedSizeBytes += page.frames.Len(); unsyncedSizeBytes >= syncIntervalBytes {
				if err := e.file.Sync(); err != nil {
					return err
				}
				unsyncedSizeBytes = 0
			}
			addProgress(page.entryCount)
		}
		if ctx.Err() != nil { // The range may be incomplete, so the next one must not follow it.
			return ctx.Err()
		}
	}
	return nil
}
