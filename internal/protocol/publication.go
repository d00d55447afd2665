package protocol

// MaxRebroadcastCount bounds the rebroadcasts of one Publication. Their size is at most twice max_block_bytes.
const MaxRebroadcastCount = 16

// Publication is an own block with the instructions for its broadcast.
type Publication struct {
	*Block
	// IsRedundant asks for every shard to be sent, because nodes have recently lacked blocks.
	IsRedundant bool
	// Rebroadcasts follow the block, in this order.
	Rebroadcasts []Rebroadcast
}

// Rebroadcast names the regions that lack a block in the past of a Publication.
type Rebroadcast struct {
	Block   *Block
	Regions []string
}
