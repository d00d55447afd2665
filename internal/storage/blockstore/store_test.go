package blockstore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

func openStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	store, err := Open(fs, "blocks", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store
}

func newBlock(t *testing.T, slot protocol.Slot) *protocol.Block {
	t.Helper()
	signer := protocoltest.GetSigner(0, "payment")
	batch, err := protocol.SignBatch(protocol.Hash{}, signer, protocol.Reference{}, []protocol.Operation{protocoltest.NewTransfer(uint64(slot), 0, 1, 5, 1)})
	if err != nil {
		t.Fatal(err)
	}
	return protocol.SignBlock(protocol.Hash{}, signer, protocol.Header{Slot: slot, Parents: []protocol.Hash{{1}}}, []*protocol.Batch{batch})
}

func TestFlushedItemsSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	var flushed []*protocol.Block
	for index := range 12 {
		block := newBlock(t, protocol.Slot(100-index)) // Descending, so that the scan has to sort.
		view := protocol.View{Number: uint64(block.Slot)}
		store.AddCertificate(&protocol.Certificate{Statement: protocol.Statement{View: view}})
		store.AddBlock(block)
		store.AddRecord(block.Header, []byte{byte(block.Slot)})
		if err := store.Flush(); err != nil {
			t.Fatal(err)
		}
		flushed = slices.Insert(flushed, 0, block)
		random := rand.New(rand.NewPCG(uint64(index), 0))
		checkContents(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (index % 3), RNG: random})), flushed)
	}
	store.Release(flushed)
	if store.GetCachedBlock(flushed[0].Hash) != nil {
		t.Fatal("a released block is still cached")
	}
	checkContents(t, store, flushed)
}

func checkContents(t *testing.T, store *Store, expected []*protocol.Block) {
	t.Helper()
	index := 0
	err := store.ScanRecords(expected[0].Slot, func(header *protocol.Header, record []byte) error {
		block, blockErr := store.ReadBlock(header.Hash)
		storedHeader, headerErr := store.ReadHeader(header.Hash)
		certificate, certificateErr := store.ReadCertificate(protocol.View{Number: uint64(header.Slot)})
		if err := errors.Join(blockErr, headerErr, certificateErr); err != nil {
			return err
		}
		if block.Hash != expected[index].Hash || storedHeader.Hash != block.Hash || record[0] != byte(block.Slot) || certificate == nil {
			t.Errorf("item %d is block %s with record %v and certificate %v, expected block %s", index, block.Hash, record, certificate, expected[index].Hash)
		}
		index++
		return nil
	})
	if err != nil || index != len(expected) {
		t.Fatalf("scanned %d records with error %v, expected %d", index, err, len(expected))
	}
}

func TestUnflushedBlockIsReadableAndMissingBlockIsCorruption(t *testing.T) {
	store, block := openStore(t, vfs.NewMem()), newBlock(t, 1)
	if _, err := store.ReadBlock(block.Hash); !errors.Is(err, recordlog.ErrCorrupt) {
		t.Fatalf("reading a missing block gives %v, expected ErrCorrupt", err)
	}
	store.AddBlock(block)
	store.Release([]*protocol.Block{block})
	if actual, err := store.ReadBlock(block.Hash); actual != block {
		t.Fatalf("reading an unflushed block gives %v and %v", actual, err)
	}
}

func TestOnlyALargeBacklogNeedsItsOwnFlush(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	requireFlushNeed := func(expected bool) {
		t.Helper()
		if _, actual := store.GetBacklog(); actual != expected {
			t.Fatalf("needsFlush is %v, expected %v", actual, expected)
		}
	}
	for slot := range protocol.Slot(flushThresholdItemCount) {
		requireFlushNeed(false)
		store.AddBlock(newBlock(t, slot))
	}
	requireFlushNeed(true)
	if err := store.Flush(); err != nil {
		t.Fatal(err)
	}
	requireFlushNeed(false)
	largeBlock := newBlock(t, flushThresholdItemCount)
	largeBlock.BodySizeBytes = flushThresholdBytes
	store.AddBlock(largeBlock)
	requireFlushNeed(true)
}
