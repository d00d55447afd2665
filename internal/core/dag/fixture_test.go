package dag

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// makeHash pads name with zeros, so hashes compare like names.
func makeHash(name string) (hash protocol.Hash) {
	copy(hash[:], name)
	return hash
}

func getName(block *Block) string { return strings.TrimRight(string(block.Hash[:]), "\x00") }

func joinNames(blocks []*Block) string {
	var names []string
	for _, block := range blocks {
		names = append(names, getName(block))
	}
	return strings.Join(names, " ")
}

func makeParameters(k, maxParents, maxMergesetBlocks int) *protocol.Parameters {
	return &protocol.Parameters{
		K: k, MaxParents: maxParents, MaxMergesetBlocks: maxMergesetBlocks,
		MaxMergesetBytes: 1000 * maxMergesetBlocks, MaxMergesetOperations: 100 * maxMergesetBlocks,
	}
}

// makeConfig returns a configuration with genesis "A" and a constant priority.
func makeConfig(parameters *protocol.Parameters, mergeDepthSlots protocol.Slot) Config {
	return Config{
		GenesisHash:     makeHash("A"),
		MergeDepthSlots: mergeDepthSlots,
		EpochGraceSlots: 5,
		GetParameters:   func(uint32) *protocol.Parameters { return parameters },
		GetPriority:     func(protocol.Slot, protocol.MemberIndex) uint64 { return 0 },
	}
}

func getHashedPriority(slot protocol.Slot, producer protocol.MemberIndex) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(slot)<<16|uint64(producer)))
	return binary.BigEndian.Uint64(digest[:])
}

// fixture builds a DAG from block names. Every header gets a new producer and the current anchor.
type fixture struct {
	*DAG
	t             testing.TB
	anchor        protocol.Anchor
	producerCount protocol.MemberIndex
}

func newFixture(t testing.TB, config Config) *fixture {
	return &fixture{DAG: New(config), t: t, anchor: protocol.Anchor{Block: config.GenesisHash}}
}

func (f *fixture) getNamed(name string) *Block { return f.GetBlock(makeHash(name)) }

func (f *fixture) setAnchor(epoch uint32, number uint64, name string) {
	f.anchor = protocol.Anchor{View: protocol.View{Epoch: epoch, Number: number}, Block: makeHash(name), Slot: f.getNamed(name).Slot}
}

func (f *fixture) makeHeader(name string, slot protocol.Slot, parents ...string) *protocol.Header {
	f.producerCount++
	header := &protocol.Header{Hash: makeHash(name), Producer: f.producerCount, Slot: slot, Anchor: f.anchor}
	for _, parent := range parents {
		header.Parents = append(header.Parents, makeHash(parent))
	}
	return header
}

func (f *fixture) insertHeader(header *protocol.Header) *Block {
	f.t.Helper()
	block, err := f.Insert(header)
	if err != nil {
		f.t.Fatalf("insert block in slot %d: %v", header.Slot, err)
	}
	return block
}

func (f *fixture) addBlock(name string, slot protocol.Slot, parents ...string) *Block {
	f.t.Helper()
	return f.insertHeader(f.makeHeader(name, slot, parents...))
}

// produceBlock inserts an honest block and checks the guarantee of SelectParents.
func (f *fixture) produceBlock(name string, slot protocol.Slot, best *Block, isExcluded func(*Block) bool) *Block {
	f.t.Helper()
	header := f.makeHeader(name, slot)
	header.Parents = f.SelectParents(best, f.anchor, slot, isExcluded)
	block := f.insertHeader(header)
	if block.SelectedParent != best {
		f.t.Fatalf("selected parent of %s: expected %s, actual %s", name, getName(best), getName(block.SelectedParent))
	}
	return block
}

// getOrder returns the execution order up to and including block, without pruned blocks.
func getOrder(block *Block) []*Block {
	if block.SelectedParent == nil {
		return []*Block{block}
	}
	return append(append(getOrder(block.SelectedParent), block.GetMergeset()...), block)
}

func splitByColor(block *Block) (blues, reds []*Block) {
	blues = []*Block{block.SelectedParent}
	for index, member := range block.GetMergeset() {
		if block.IsBlueInMergeset(index) {
			blues = append(blues, member)
		} else {
			reds = append(reds, member)
		}
	}
	return blues, reds
}

func assertEqual[T comparable](t testing.TB, label string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Fatalf("%s: expected %v, actual %v", label, expected, actual)
	}
}

// addChain adds blocks in consecutive slots, named by prefix and slot, and returns the last one.
func (f *fixture) addChain(prefix, parent string, firstSlot protocol.Slot, length int) *Block {
	block := f.getNamed(parent)
	for slot := firstSlot; slot < firstSlot+protocol.Slot(length); slot++ {
		block = f.addBlock(fmt.Sprint(prefix, uint64(slot)), slot, getName(block))
	}
	return block
}

func (f *fixture) addSiblings(prefix, parent string, slot protocol.Slot, count int) {
	for index := range count {
		f.addBlock(fmt.Sprint(prefix, index), slot, parent)
	}
}
