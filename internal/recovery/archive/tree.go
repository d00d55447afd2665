package archive

import (
	"cmp"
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
	// storedHashes is the file as it was at the start. It can be of another ledger, so a node counts only below an ancestor that equals this ledger's.
	storedHashes []protocol.Hash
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

// findStoredNode returns the zero hash for a node that the file lacks.
func (t *upperTree) findStoredNode(level int, index uint64) (hash protocol.Hash) {
	if slot := t.getSlot(level, index); slot < len(t.storedHashes) {
		hash = t.storedHashes[slot]
	}
	return hash
}

// updateTree durably adds the upper nodes that the state or a chunk has. It returns the nodes whose children only peers can supply.
func (s *Store) updateTree() ([]ledger.MerkleNode, error) {
	tree := &s.tree
	tree.updateMutex.Lock()
	defer tree.updateMutex.Unlock()
	if err := s.walkTree(); err != nil {
		return nil, err
	}
	if tree.isUnsaved && !slices.Equal(tree.hashes, tree.storedHashes) {
		if err := s.writeFile(treeFileName, codec.AppendList(nil, tree.hashes, protocol.Hash.AppendTo)); err != nil {
			return nil, err
		}
	}
	tree.isUnsaved = false
	return slices.Clone(tree.incompleteNodes), nil
}

// walkTree completes the tree from the frontier of the head down. It needs updateMutex.
func (s *Store) walkTree() error {
	tree := &s.tree
	segmentCount := s.getLedgerSize() >> tree.segmentLevel
	if segmentCount == tree.walkedSegmentCount {
		return nil
	}
	tree.incompleteNodes = nil
	for _, root := range statestore.ListSubtrees(0, segmentCount<<tree.segmentLevel) {
		var err error
		if root.Hash, err = s.readTrustedHash(int(root.Level), root.Index); err == nil {
			err = s.completeSubtree(root)
		}
		if err != nil && !isMissing(err) {
			return err
		}
	}
	tree.walkedSegmentCount = segmentCount
	return nil
}

// completeSubtree adds node, whose hash is that of the ledger, and its descendants as far as they are held.
func (s *Store) completeSubtree(node ledger.MerkleNode) error {
	if _, isKnown := s.tree.findNode(int(node.Level), node.Index); !isKnown {
		s.tree.setNode(node)
	}
	if int(node.Level) == s.tree.segmentLevel {
		return nil
	}
	children, err := s.readChildren(node)
	if len(children) < 2 {
		s.tree.incompleteNodes = append(s.tree.incompleteNodes, node)
	}
	for _, child := range children {
		err = cmp.Or(err, s.completeSubtree(child))
	}
	return err
}

// readChildren returns the children of parent that are known to be those of the ledger. One from a chunk counts only if both give parent.
func (s *Store) readChildren(parent ledger.MerkleNode) (trusted []ledger.MerkleNode, err error) {
	level, children := int(parent.Level)-1, make([]ledger.MerkleNode, 2)
	isStored := s.tree.findStoredNode(int(parent.Level), parent.Index) == parent.Hash
	for offset := range uint64(2) {
		child := ledger.MerkleNode{Level: uint8(level), Index: 2*parent.Index + offset}
		if child.Hash, err = s.tree.findStoredNode(level, child.Index), nil; !isStored || child.Hash == (protocol.Hash{}) {
			child.Hash, err = s.readTrustedHash(level, child.Index)
		}
		if err == nil {
			trusted = append(trusted, child)
		} else if isMissing(err) {
			child.Hash, err = s.ReadMerkleHash(level, child.Index)
		}
		if children[offset] = child; err != nil && !isMissing(err) {
			return nil, err
		}
	}
	if len(trusted) < 2 && ledger.HashChildren(children[0].Hash, children[1].Hash) == parent.Hash {
		return children, nil
	}
	return trusted, nil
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
