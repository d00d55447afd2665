// Package blockstore keeps blocks, their DAG records and notarizations in one append-only log, with
// a Pebble index that is derived from it.
//
// One fsync of the log makes everything added before it durable. The index is written after that
// fsync and never synced: after a crash it is a prefix, and Open indexes the rest of the log.
package blockstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// IndexDirectory is the store's subdirectory that Open rebuilds if it is absent.
const IndexDirectory = "index"

const (
	defaultSegmentSizeBytes = 128 << 20
	// A smaller backlog shares the fsync of the next vote or commit.
	flushThresholdBytes     = 2 << 20
	flushThresholdItemCount = 64
	// DefaultCacheSizeBytes bounds the decoded blocks that wait for execution. Beyond it the oldest written
	// ones are dropped, and read again when needed.
	DefaultCacheSizeBytes = 96 << 20
	// cachedBlockOverheadBytes and cachedOperationOverheadBytes estimate the decoded structures.
	cachedBlockOverheadBytes     = 1024
	cachedOperationOverheadBytes = 200
)

// Store is safe for concurrent use, except that one goroutine calls Flush.
type Store struct {
	directory string
	log       *recordlog.Log
	index     *pebbledb.DB
	buffer    []byte // Reused by Flush.
	// firstSegmentSlot is a slot that the first log segment is known to reach. Only Prune uses it.
	firstSegmentSlot protocol.Slot

	mutex sync.Mutex
	// unwritten holds the additions since the last Flush, in order.
	unwritten      []item
	unwrittenBytes int
	needsFlush     bool
	blocks         map[protocol.Hash]*cachedBlock
	cacheOrder     []*cachedBlock // Oldest first. It may hold blocks that have left the map.
	cachedBytes    int
	cacheSizeBytes int
	certificates   map[protocol.View]*protocol.Certificate // Those that are not indexed yet.
}

type cachedBlock struct {
	block     *protocol.Block // Nil once dropped.
	isIndexed bool
}

// Open opens the store in directory, and creates it if absent.
func Open(fs vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	return openWithSegmentSize(fs, directory, logger, defaultSegmentSizeBytes)
}

func openWithSegmentSize(fs vfs.FS, directory string, logger *slog.Logger, segmentSizeBytes int) (*Store, error) {
	log, err := recordlog.Open(fs, fs.PathJoin(directory, "log"), recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	if err != nil {
		return nil, err
	}
	index, err := pebbledb.Open(fs, fs.PathJoin(directory, IndexDirectory), logger, pebbledb.Options{})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	store := &Store{
		directory: directory, log: log, index: index, cacheSizeBytes: DefaultCacheSizeBytes,
		blocks: map[protocol.Hash]*cachedBlock{}, certificates: map[protocol.View]*protocol.Certificate{},
	}
	if err := store.indexLogTail(); err != nil {
		return nil, errors.Join(fmt.Errorf("index %s: %w", directory, err), store.Close())
	}
	return store, nil
}

// Close closes the store. Additions since the last Flush are lost.
func (s *Store) Close() error { return errors.Join(s.index.Close(), s.log.Close()) }

// SetCacheSize replaces DefaultCacheSizeBytes from the next Flush on.
func (s *Store) SetCacheSize(sizeBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheSizeBytes = sizeBytes
}

// AddBlock adds a block's header and body.
func (s *Store) AddBlock(block *protocol.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blocks[block.Hash] != nil {
		return
	}
	cached := &cachedBlock{block: block}
	s.blocks[block.Hash], s.cacheOrder = cached, append(s.cacheOrder, cached)
	s.cachedBytes += estimateSizeBytes(block)
	s.unwrittenBytes += int(block.BodySizeBytes)
	s.unwritten, s.needsFlush = append(s.unwritten, item{header: block.Header, block: block, isFiltered: !block.IsWhole()}), true
}

// AddRecord adds the DAG's derived data for a block.
func (s *Store) AddRecord(header *protocol.Header, record []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unwritten, s.needsFlush = append(s.unwritten, item{header: header, record: record}), true
}

// AddCertificate adds the certificate of a view. It needs to be durable only with a block that
// cites it, so it causes no fsync of its own.
func (s *Store) AddCertificate(certificate *protocol.Certificate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.certificates[certificate.View] = certificate
	s.unwritten = append(s.unwritten, item{certificate: certificate})
}

// DiscardCertificate forgets the certificate of view, unless a Flush has taken it.
func (s *Store) DiscardCertificate(view protocol.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.certificates, view)
	s.unwritten = slices.DeleteFunc(s.unwritten, func(added item) bool { return added.certificate != nil && added.certificate.View == view })
}

// GetBacklog returns the body bytes that wait for a Flush, and whether the backlog is large enough for
// one although no vote or commit waits for it.
func (s *Store) GetBacklog() (unwrittenBytes int, needsFlush bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unwrittenBytes, s.needsFlush && (s.unwrittenBytes >= flushThresholdBytes || len(s.unwritten) >= flushThresholdItemCount)
}

// Flush makes every block and record added before the call durable.
func (s *Store) Flush() error {
	var items []item
	s.mutex.Lock()
	if s.needsFlush {
		items, s.unwritten, s.needsFlush = s.unwritten, nil, false
	}
	s.mutex.Unlock()
	if len(items) == 0 {
		return nil
	}
	if err := s.writeItems(items); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, written := range items {
		if written.certificate != nil {
			delete(s.certificates, written.certificate.View)
		} else if written.block != nil {
			s.blocks[written.block.Hash].isIndexed = true
			s.unwrittenBytes -= int(written.block.BodySizeBytes)
		}
	}
	s.trimCache()
	return nil
}

func (s *Store) writeItems(items []item) error {
	batch := s.index.NewBatch()
	defer batch.Close()
	for _, added := range items {
		s.buffer = added.appendTo(s.buffer[:0])
		location, err := s.log.Append(s.buffer)
		if err != nil {
			return err
		}
		if err := indexItem(batch, added, location); err != nil {
			return err
		}
	}
	if err := s.log.Sync(); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// Release drops flushed blocks from memory, because execution is done with them.
func (s *Store) Release(blocks []*protocol.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		if cached := s.blocks[block.Hash]; cached != nil && cached.isIndexed {
			s.dropBlock(cached)
		}
	}
}

// ReleaseAll drops every flushed block from memory. A later AddBlock then replaces a filtered block.
func (s *Store) ReleaseAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cached := range s.blocks {
		if cached.isIndexed {
			s.dropBlock(cached)
		}
	}
}

func (s *Store) trimCache() {
	const maxCachedCount = 16_384 // Also ages out blocks that are never merged.
	for ; len(s.cacheOrder) > 0; s.cacheOrder = s.cacheOrder[1:] {
		if oldest := s.cacheOrder[0]; oldest.block != nil {
			if !oldest.isIndexed || (s.cachedBytes <= s.cacheSizeBytes && len(s.cacheOrder) <= maxCachedCount) {
				return
			}
			s.dropBlock(oldest)
		}
	}
}

func (s *Store) dropBlock(cached *cachedBlock) {
	s.cachedBytes -= estimateSizeBytes(cached.block)
	delete(s.blocks, cached.block.Hash)
	cached.block = nil
}

func estimateSizeBytes(block *protocol.Block) int {
	return cachedBlockOverheadBytes + block.GetHeldSizeBytes() + int(block.OperationCount)*cachedOperationOverheadBytes
}

// GetCachedBlock returns a block that is in memory, or nil.
func (s *Store) GetCachedBlock(hash protocol.Hash) *protocol.Block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.blocks[hash]; cached != nil {
		return cached.block
	}
	return nil
}
