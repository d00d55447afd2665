package dag

const (
	leafWordCount = 4
	leafBitCount  = 64 * leafWordCount
	tailBitCount  = 2 * leafBitCount
	fanOutBits    = 4
	fanOut        = 1 << fanOutBits
)

// indexSet is a persistent bitset of block indexes: a copy can be extended without changing the original.
// The highest indexes are inline in tail, where nearly all queries end. Lower ones are in a radix trie whose
// nodes are immutable and shared between copies, so a copy costs the same at every history length.
// See journal/decisions/consensus/reachability.md.
type indexSet struct {
	tailStart uint64 // A multiple of leafBitCount. The trie holds only lower indexes.
	tail      [2 * leafWordCount]uint64
	root      *trieNode
	rootLevel uint
}

// trieNode uses words at level 0 and children at higher levels. A nil node is empty.
type trieNode struct {
	children [fanOut]*trieNode
	words    leafWords
}

type leafWords [leafWordCount]uint64

func (set *indexSet) hasIndex(index uint64) bool {
	return set.hasTailIndex(index) || (index < set.tailStart && set.hasTrieIndex(index))
}

// hasTailIndex is the part of hasIndex that the compiler can inline. A false result is inconclusive.
func (set *indexSet) hasTailIndex(index uint64) bool {
	offset := index - set.tailStart
	return offset < tailBitCount && set.tail[offset/64]>>(offset%64)&1 != 0
}

func (set *indexSet) hasTrieIndex(index uint64) bool {
	leafIndex := index / leafBitCount
	if leafIndex>>(fanOutBits*set.rootLevel) != 0 {
		return false
	}
	node := set.root
	for level := set.rootLevel; level > 0 && node != nil; level-- {
		node = node.children[leafIndex>>(fanOutBits*(level-1))%fanOut]
	}
	return node != nil && node.words[index%leafBitCount/64]>>(index%64)&1 != 0
}

// addIndex inserts index. It may drop indexes below firstRetainedIndex.
func (set *indexSet) addIndex(index, firstRetainedIndex uint64) {
	if index < set.tailStart {
		var words leafWords
		words[index%leafBitCount/64] = 1 << (index % 64)
		set.mergeLeaf(index/leafBitCount, words, firstRetainedIndex)
		return
	}
	for index-set.tailStart >= tailBitCount {
		set.mergeLeaf(set.tailStart/leafBitCount, leafWords(set.tail[:leafWordCount]), firstRetainedIndex)
		copy(set.tail[:], set.tail[leafWordCount:])
		clear(set.tail[leafWordCount:])
		set.tailStart += leafBitCount
		if leafWords(set.tail[:leafWordCount]) == (leafWords{}) {
			set.tailStart = max(set.tailStart, (index/leafBitCount-1)*leafBitCount)
		}
	}
	offset := index - set.tailStart
	set.tail[offset/64] |= 1 << (offset % 64)
}

// mergeLeaf sets the bits of words in one leaf. It copies the path to that leaf, without the pruned subtrees.
func (set *indexSet) mergeLeaf(leafIndex uint64, words leafWords, firstRetainedIndex uint64) {
	for ; leafIndex>>(fanOutBits*set.rootLevel) != 0; set.rootLevel++ {
		set.root = &trieNode{children: [fanOut]*trieNode{set.root}}
	}
	node := cloneTrieNode(set.root)
	set.root = node
	for level := set.rootLevel; level > 0; level-- {
		shift := fanOutBits * (level - 1)
		childIndex, firstRetainedChildIndex := leafIndex>>shift, firstRetainedIndex/leafBitCount>>shift
		if childIndex/fanOut == firstRetainedChildIndex/fanOut {
			clear(node.children[:firstRetainedChildIndex%fanOut])
		}
		child := cloneTrieNode(node.children[childIndex%fanOut])
		node.children[childIndex%fanOut] = child
		node = child
	}
	for wordIndex, word := range words {
		node.words[wordIndex] |= word
	}
}

func cloneTrieNode(node *trieNode) *trieNode {
	clone := new(trieNode)
	if node != nil {
		*clone = *node
	}
	return clone
}
