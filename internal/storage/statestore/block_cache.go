package statestore

import (
	"container/list"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sync/singleflight"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCachedBlockBytes bounds the cache of decoded blocks, which evicts the least recently used.
// The latest block stays even if it alone is larger.
const maxCachedBlockBytes = 16 << 20

// blockCache lets consecutive pages, look-ups and proofs share one decoding of a block.
type blockCache struct {
	source BlockReader
	reads  singleflight.Group

	mutex     sync.Mutex
	elements  map[protocol.Hash]*list.Element
	recency   list.List // Of *protocol.Block, most recently used first.
	sizeBytes int
	missCount uint64
}

func newBlockCache(source BlockReader) *blockCache {
	return &blockCache{source: source, elements: map[protocol.Hash]*list.Element{}}
}

func estimateDecodedSize(block *protocol.Block) int {
	return int(unsafe.Sizeof(protocol.Header{})) + len(block.Parents)*len(protocol.Hash{}) + block.GetHeldSizeBytes() +
		len(block.Batches)*int(unsafe.Sizeof(protocol.Batch{})) + int(block.OperationCount)*int(unsafe.Sizeof(protocol.Operation{}))
}

// ReadFinalBlock implements ledger.FinalState. Pruning keeps the blocks that follow the oldest snapshot.
func (s *ledgerReader) ReadFinalBlock(hash protocol.Hash) (*protocol.Block, error) {
	return s.blocks.readBlock(hash)
}

func (c *blockCache) readBlock(hash protocol.Hash) (*protocol.Block, error) {
	if block := c.findBlock(hash); block != nil {
		return block, nil
	}
	block, err, _ := c.reads.Do(string(hash[:]), func() (any, error) {
		block, err := c.source.ReadBlock(hash)
		if err == nil {
			c.addBlock(block)
		}
		return block, err
	})
	if err != nil {
		return nil, fmt.Errorf("read final block %s: %w", hash, err)
	}
	return block.(*protocol.Block), nil
}

func (c *blockCache) findBlock(hash protocol.Hash) *protocol.Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[hash]
	if element == nil {
		c.missCount++
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(*protocol.Block)
}

func (c *blockCache) addBlock(block *protocol.Block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[block.Hash] != nil {
		return
	}
	c.elements[block.Hash] = c.recency.PushFront(block)
	for c.sizeBytes += estimateDecodedSize(block); c.sizeBytes > maxCachedBlockBytes && c.recency.Len() > 1; {
		evicted := c.recency.Remove(c.recency.Back()).(*protocol.Block)
		delete(c.elements, evicted.Hash)
		c.sizeBytes -= estimateDecodedSize(evicted)
	}
}

func (c *blockCache) getMissCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.missCount
}
