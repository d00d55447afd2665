package blockstore

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestPruneDeletesOnlySegmentsBelowTheSlot(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, err := openWithSegmentSize(fs, "blocks", slog.New(slog.DiscardHandler), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var blocks []*protocol.Block
	for _, slot := range []protocol.Slot{1, 3, 2, 5, 4, 6} { // The late block of slot 4 stays behind that of slot 5.
		block := newBlock(t, slot)
		store.AddCertificate(&protocol.Certificate{Statement: protocol.Statement{View: protocol.View{Number: uint64(slot)}, Checkpoint: protocol.Checkpoint{Slot: slot}}})
		store.AddBlock(block)
		store.AddRecord(block.Header, []byte{byte(slot)})
		blocks = append(blocks, block)
	}
	err = store.Flush()
	for hasPruned := true; hasPruned && err == nil; {
		hasPruned, err = store.Prune(5, func() error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	recovered := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	checkContents(t, recovered, []*protocol.Block{blocks[4], blocks[3], blocks[5]})
	for _, block := range blocks[:3] {
		header, headerErr := recovered.ReadHeader(block.Hash)
		encoded, err := recovered.ReadEncodedBlock(block.Hash)
		if err = errors.Join(err, headerErr); header != nil || encoded != nil || err != nil {
			t.Errorf("slot %d has the header %v, %d bytes and the error %v, expected nothing", block.Slot, header, len(encoded), err)
		}
	}
}
