package archive

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	treeFileName = "tree"
	// maxDescendantDepth is the number of levels that one response spans: 32 KiB of hashes.
	maxDescendantDepth = 10
)

// upperTree has the Merkle nodes from the roots of the segments up. Every node keeps them all, so that it can verify any
// segment and prove its own in any later ledger size.
type upperTree struct {
	segmentLevel int
	mutex        sync.RWMutex
	// hashes has the tlog layout. A zero hash is unknown.
	hashes []protocol.Hash

	// updateMutex serializes the updates with their writes, and guards the fields below.
	updateMutex sync.Mutex
	isUnsaved   bool
	// walkedSegmentCount is the size at the last search for unknown nodes. incompleteNodes are known, but one of their children is not.
	walkedSegmentCount uint64
	incompleteNodes    []ledger.MerkleNode
}

func (t *upperTree) getSlot(level int, index uint64) int {
	return int(tlog.StoredHashIndex(level-t.segmentLevel, int64(index)))
}

func (t *upperTree) findNode(level int, index uint64) (hash protocol.Hash, isFound bool) {
	if level < t.segmentLevel {
		return hash, false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if slot := t.getSlot(level, index); slot < len(t.hashes) {
		hash = t.hashes[slot]
	}
	return hash, hash != protocol.Hash{}
}

// setNode needs updateMutex.
func (t *upperTree) setNode(node ledger.MerkleNode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := t.getSlot(int(node.Level), node.Index)
	t.hashes = append(t.hashes, make([]protocol.Hash, max(0, slot+1-len(t.hashes)))...)
	t.hashes[slot], t.isUnsaved = node.Hash, true
}

func readTreeHashes(reader *codec.Reader) []protocol.Hash {
	return codec.ReadList(reader, "node count", math.MaxInt, protocol.ReadHash)
}

// updateTree durably adds the upper nodes that the state or a chunk has. It returns the nodes whose children only peers can supply.
func (s *Store) updateTree() ([]ledger.MerkleNode, error) {
	tree := &s.tree
	tree.updateMutex.Lock()
	defer tree.updateMutex.Unlock()
	if segmentCount := s.getLedgerSize() >> tree.segmentLevel; segmentCount != tree.walkedSegmentCount {
		tree.incompleteNodes = nil
		for _, root := range statestore.ListSubtrees(0, segmentCount<<tree.segmentLevel) {
			if _, err := s.completeSubtree(int(root.Level), root.Index); err != nil {
				return nil, err
			}
		}
		tree.walkedSegmentCount = segmentCount
	}
	if tree.isUnsaved {
		if err := s.writeFile(treeFileName, codec.AppendList(nil, tree.hashes, protocol.Hash.AppendTo)); err != nil {
			return nil, err
		}
		tree.isUnsaved = false
	}
	return slices.Clone(tree.incompleteNodes), nil
}

// completeSubtree adds a node and its descendants as far as they are held, and reports whether the node is known.
func (s *Store) completeSubtree(level int, index uint64) (isKnown bool, err error) {
	node := ledger.MerkleNode{Level: uint8(level), Index: index}
	if node.Hash, isKnown = s.tree.findNode(level, index); !isKnown {
		if node.Hash, err = s.ReadMerkleHash(level, index); isMissing(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		s.tree.setNode(node)
	}
	if level > s.tree.segmentLevel {
		hasLeft, leftErr := s.completeSubtree(level-1, 2*index)
		hasRight, rightErr := s.completeSubtree(level-1, 2*index+1)
		if err = errors.Join(leftErr, rightErr); !hasLeft || !hasRight {
			s.tree.incompleteNodes = append(s.tree.incompleteNodes, node)
		}
	}
	return true, err
}

// listDescendants returns the lowest generation below a node that is complete, down to maxDescendantDepth.
func (t *upperTree) listDescendants(level int, index uint64) (hashes []protocol.Hash) {
	for depth := 1; depth <= maxDescendantDepth; depth++ {
		var generation []protocol.Hash
		for offset := range uint64(1) << depth {
			hash, isFound := t.findNode(level-depth, index<<depth+offset)
			if !isFound {
				return hashes
			}
			generation = append(generation, hash)
		}
		hashes = generation
	}
	return hashes
}

// addDescendants adds the result of a peer's listDescendants if it gives the hash of ancestor, and reports whether it does.
func (t *upperTree) addDescendants(ancestor ledger.MerkleNode, hashes []protocol.Hash) bool {
	depth := bits.Len(uint(len(hashes))) - 1
	if depth < 1 || len(hashes) != 1<<depth || int(ancestor.Level)-depth < t.segmentLevel {
		return false
	}
	// The indexes are relative to ancestor, which so becomes the root.
	var log logBuilder
	var nodes []ledger.MerkleNode
	for offset, hash := range hashes {
		nodes = append(nodes, ledger.MerkleNode{Level: ancestor.Level - uint8(depth), Index: uint64(offset), Hash: hash})
		log.appendNode(nodes[len(nodes)-1], func(node ledger.MerkleNode) { nodes = append(nodes, node) })
	}
	if log.frontier[0] != ancestor.Hash {
		return false
	}
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	for _, node := range nodes {
		node.Index += ancestor.Index << (ancestor.Level - node.Level)
		t.setNode(node)
	}
	t.walkedSegmentCount = 0
	return true
}

// writeFile durably replaces a file of one frame in the archive's directory.
func (s *Store) writeFile(name string, payload []byte) error {
	if err := durablefile.CreateDirectory(s.FS, s.Directory); err != nil {
		return err
	}
	return durablefile.ReplaceFrame(s.FS, s.FS.PathJoin(s.Directory, name), payload)
}
