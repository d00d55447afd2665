package broadcast

import (
	"fmt"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types of this package.
const (
	TypeBlock = protocol.FirstBroadcastMessageType + iota
	TypeAnnounce
	TypeShard
	TypeRepairRequest
	_ // Release 0.3.0 sends rebroadcast shards to a peer that advertises this type.
)

const (
	// maxHeaderSizeBytes bounds the encoding of a header with protocol.MaxParentCount parents.
	maxHeaderSizeBytes = 16 << 10
	maxProofLength     = 6 // The depth of a Merkle tree over maxShardCount leaves.
)

// DecodeMessage decodes a message of this package. The result aliases payload.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	return codec.Decode(payload, func(reader *codec.Reader) protocol.Message {
		switch messageType {
		case TypeBlock:
			return &BlockMessage{IsTreePush: reader.ReadBool("tree flag"), Header: protocol.ReadHeader(reader), Body: reader.ReadRemainder()}
		case TypeAnnounce:
			return &AnnounceMessage{Header: protocol.ReadHeader(reader)}
		case TypeShard:
			return readShardMessage(reader)
		case TypeRepairRequest:
			return &RepairRequest{Block: protocol.ReadHash(reader), Index: readShardIndex(reader)}
		}
		reader.Fail("message type %d is not a broadcast message", messageType)
		return nil
	})
}

// BlockMessage carries a whole block.
type BlockMessage struct {
	*protocol.Header
	Body []byte
	// Block, in a message that this process created, is the decoded block and replaces Body.
	Block *protocol.Block
	// IsTreePush is set by a peer of release 0.1.0 in tree mode. The block is accepted and not forwarded.
	IsTreePush bool
}

// NewBlockMessage returns the message that carries block.
func NewBlockMessage(block *protocol.Block) *BlockMessage {
	return &BlockMessage{Header: block.Header, Block: block}
}

func (m *BlockMessage) decodeBlock() (*protocol.Block, error) {
	if m.Block != nil {
		return m.Block, nil
	}
	return protocol.DecodeBody(m.Header, m.Body)
}

// GetType implements protocol.Message.
func (*BlockMessage) GetType() protocol.MessageType { return TypeBlock }

// AppendTo implements protocol.Message.
func (m *BlockMessage) AppendTo(buffer []byte) []byte {
	buffer = m.Header.AppendTo(codec.AppendBool(buffer, m.IsTreePush))
	if m.Block != nil {
		return m.Block.AppendBody(slices.Grow(buffer, int(m.BodySizeBytes)))
	}
	return append(buffer, m.Body...)
}

// AnnounceMessage states that the sender has the body of a block.
type AnnounceMessage struct{ *protocol.Header }

// GetType implements protocol.Message.
func (*AnnounceMessage) GetType() protocol.MessageType { return TypeAnnounce }

// Commitment is a producer's signed description of the shards of one encoded block. It is comparable.
type Commitment struct {
	Epoch     uint32
	Producer  protocol.MemberIndex
	Slot      protocol.Slot
	Block     protocol.Hash // The header's hash.
	SizeBytes int           // Of the encoded header and body.
	// DataShardCount shards reconstruct the block. There are as many parity shards.
	DataShardCount int
	Root           protocol.Hash // Of the RFC 6962 Merkle tree over all shards.
	Signature      protocol.Signature
}

func (c *Commitment) appendContent(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, c.Epoch), c.Producer), c.Slot)
	buffer = codec.AppendUint(codec.AppendUint(c.Block.AppendTo(buffer), c.SizeBytes), c.DataShardCount)
	return c.Root.AppendTo(buffer)
}

// Sign sets Signature from the other fields.
func (c *Commitment) Sign(genesisHash protocol.Hash, signer protocol.Signer) {
	c.Signature = signer.Sign(protocol.BuildSignedMessage(protocol.DomainShards, genesisHash, c.appendContent(nil)))
}

// CollectSignatures implements protocol.Signed. It checks slot ownership and the size limit.
func (c *Commitment) CollectSignatures(checks *protocol.SignatureChecks) error {
	epoch, err := checks.Network.GetEpoch(c.Epoch)
	if err != nil {
		return err
	}
	if !slices.Contains(epoch.GetSlotProducers(c.Slot), c.Producer) {
		return fmt.Errorf("producer %d does not own slot %d", c.Producer, c.Slot)
	}
	limits := epoch.AddBatchRoom(checks.Network.Timing, epoch.GetGrownBlockLimits(checks.Network.Timing, protocol.MaxBlockGrowthPercent))
	if maxSizeBytes := limits.SizeBytes + maxHeaderSizeBytes; c.SizeBytes > maxSizeBytes {
		return fmt.Errorf("encoded block size %d exceeds the maximum %d", c.SizeBytes, maxSizeBytes)
	}
	checks.Add(epoch.Members[c.Producer].Keys.Consensus, protocol.DomainShards, c.appendContent(nil), c.Signature)
	return nil
}

func (c *Commitment) getShardCount() int { return 2 * c.DataShardCount }

func (c *Commitment) getShardSize() int {
	return (c.SizeBytes + c.DataShardCount - 1) / c.DataShardCount
}

// ShardMessage carries one shard. A relay forwards, unchanged, one that comes from the producer.
type ShardMessage struct {
	Commitment
	Index int
	Proof []protocol.Hash // The inclusion proof of Data in Root.
	// Header accompanies some shards, so that a block which cannot be reconstructed can be pulled.
	Header *protocol.Header
	Data   []byte
}

// GetType implements protocol.Message.
func (*ShardMessage) GetType() protocol.MessageType { return TypeShard }

// AppendTo implements protocol.Message.
func (m *ShardMessage) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(m.appendContent(buffer), m.Signature[:]...), m.Index)
	if buffer = codec.AppendBool(codec.AppendList(buffer, m.Proof, protocol.Hash.AppendTo), m.Header != nil); m.Header != nil {
		buffer = m.Header.AppendTo(buffer)
	}
	return append(buffer, m.Data...)
}

func readShardMessage(reader *codec.Reader) *ShardMessage {
	message := &ShardMessage{
		Commitment: Commitment{
			Epoch:          uint32(reader.ReadBounded("epoch", math.MaxInt32)),
			Producer:       protocol.ReadMemberIndex(reader),
			Slot:           protocol.ReadSlot(reader),
			Block:          protocol.ReadHash(reader),
			SizeBytes:      int(reader.ReadBounded("block size", protocol.MaxBodySizeBytes+maxHeaderSizeBytes)),
			DataShardCount: int(reader.ReadBounded("data shard count", maxDataShardCount)),
			Root:           protocol.ReadHash(reader),
			Signature:      protocol.ReadSignature(reader),
		},
		Index: readShardIndex(reader),
		Proof: codec.ReadList(reader, "proof length", maxProofLength, protocol.ReadHash),
	}
	if reader.ReadBool("header flag") {
		message.Header = protocol.ReadHeader(reader)
	}
	switch message.Data = reader.ReadRemainder(); {
	case message.Index >= message.getShardCount():
		reader.Fail("shard index %d is not below the shard count %d", message.Index, message.getShardCount())
	case len(message.Data) != message.getShardSize():
		reader.Fail("shard size is %d, expected %d", len(message.Data), message.getShardSize())
	case message.Header != nil && message.Header.Hash != message.Block:
		reader.Fail("header hash is %s, expected %s", message.Header.Hash, message.Block)
	}
	return message
}

func readShardIndex(reader *codec.Reader) int {
	return int(reader.ReadBounded("shard index", maxShardCount-1))
}

// RepairRequest is a relay's request to the producer for one more shard to forward.
type RepairRequest struct {
	protocol.Unsigned
	Block protocol.Hash
	Index int
}

// GetType implements protocol.Message.
func (*RepairRequest) GetType() protocol.MessageType { return TypeRepairRequest }

// AppendTo implements protocol.Message.
func (m *RepairRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(m.Block.AppendTo(buffer), m.Index)
}
