package protocol

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Anchor names a notarized block and the view that notarized it.
type Anchor struct {
	View  View
	Block Hash
	Slot  Slot // The slot of Block.
}

// AppendTo appends the encoding of a.
func (a Anchor) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(a.Block.AppendTo(a.View.AppendTo(buffer)), a.Slot)
}

// ReadAnchor decodes an anchor.
func ReadAnchor(reader *codec.Reader) Anchor {
	return Anchor{View: ReadView(reader), Block: ReadHash(reader), Slot: ReadSlot(reader)}
}

// MaxStride is the highest number of slots in a round.
const MaxStride = 4

// No header of version 1 starts with one of these markers, because none is a member index.
const (
	// strideMarker precedes the stride of a header of version 2.
	strideMarker = MaxMemberCount + iota
	// detachedSizeMarker precedes a nonzero DetachedSizeBytes, which is the first field.
	detachedSizeMarker
	// filteredBlockMarker precedes the header of a block with a filtered body.
	filteredBlockMarker
)

// Header places a block in the DAG. The block's epoch is that of its anchor.
type Header struct {
	Producer       MemberIndex
	Slot           Slot
	Anchor         Anchor
	Parents        []Hash
	BodyHash       Hash
	BodySizeBytes  uint32 // With every envelope.
	OperationCount uint32
	// DetachedSizeBytes is how much smaller the body's core is. It is 0 before protocol version 4.
	DetachedSizeBytes uint32
	// PreferredStride is the number of slots per round that the producer asks for, from 1 to MaxStride.
	// It is 0 in version 1, whose encoding omits it.
	PreferredStride uint8
	// QueueDelayMs is the producer's report of how long work waits in its node. Version 1 omits it.
	QueueDelayMs uint16
	// LateProducers are the reports of release 0.3.0 and earlier. This build makes none, and ignores them. Version 1 omits them.
	LateProducers []MemberIndex
	Signature     Signature

	// Hash identifies the block. It covers the signature, so that a header which is vouched for by
	// a certificate cannot be stored with another, invalid signature.
	Hash Hash
}

// MaxLateProducerCount bounds Header.LateProducers.
const MaxLateProducerCount = 64

// GetCoreSizeBytes returns the size of the body with a descriptor for each detachable memo.
func (h *Header) GetCoreSizeBytes() int { return int(h.BodySizeBytes) - int(h.DetachedSizeBytes) }

func (h *Header) appendContent(buffer []byte) []byte {
	if h.DetachedSizeBytes > 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, detachedSizeMarker), h.DetachedSizeBytes)
	}
	if h.PreferredStride > 0 {
		buffer = codec.AppendUint(codec.AppendUint(buffer, strideMarker), h.PreferredStride-1)
		buffer = codec.AppendList(codec.AppendUint(buffer, h.QueueDelayMs), h.LateProducers, func(member MemberIndex, buffer []byte) []byte {
			return codec.AppendUint(buffer, member)
		})
	}
	buffer = h.Anchor.AppendTo(codec.AppendUint(codec.AppendUint(buffer, h.Producer), h.Slot))
	buffer = h.BodyHash.AppendTo(codec.AppendList(buffer, h.Parents, Hash.AppendTo))
	return codec.AppendUint(codec.AppendUint(buffer, h.BodySizeBytes), h.OperationCount)
}

// AppendTo appends the encoding of h.
func (h *Header) AppendTo(buffer []byte) []byte {
	return append(h.appendContent(buffer), h.Signature[:]...)
}

// Sign sets Signature and Hash from the other fields.
func (h *Header) Sign(genesisHash Hash, signer Signer) {
	h.Signature = signer.Sign(BuildSignedMessage(DomainHeader, genesisHash, h.appendContent(nil)))
	h.Hash = sha256.Sum256(h.AppendTo(nil))
}

// ReadHeader decodes a header and sets its Hash. The result does not alias the buffer.
func ReadHeader(reader *codec.Reader) *Header {
	startOffset := reader.GetOffset()
	var preferredStride uint8
	var queueDelayMs uint16
	var lateProducers []MemberIndex
	var detachedSizeBytes uint32
	producer := MemberIndex(reader.ReadBounded("member", detachedSizeMarker))
	hasDetachedSize := producer == detachedSizeMarker
	if hasDetachedSize {
		detachedSizeBytes = uint32(reader.ReadBounded("detached size", MaxBodySizeBytes))
		producer = MemberIndex(reader.ReadBounded("member", strideMarker))
	}
	if producer == strideMarker {
		preferredStride = 1 + uint8(reader.ReadBounded("preferred stride less one", MaxStride-1))
		queueDelayMs = uint16(reader.ReadBounded("queue delay", math.MaxUint16))
		lateProducers = codec.ReadList(reader, "late producer count", MaxLateProducerCount, ReadMemberIndex)
		producer = ReadMemberIndex(reader)
	}
	header := &Header{
		PreferredStride: preferredStride,
		QueueDelayMs:    queueDelayMs,
		LateProducers:   lateProducers,
		Producer:        producer,
		Slot:            ReadSlot(reader),
		Anchor:          ReadAnchor(reader),
		Parents:         codec.ReadList(reader, "parent count", MaxParentCount, ReadHash),
		BodyHash:        ReadHash(reader),
		BodySizeBytes:   uint32(reader.ReadBounded("body size", MaxBodySizeBytes)),
		OperationCount:  uint32(reader.ReadBounded("operation count", maxHeaderOperationCount)),
		Signature:       ReadSignature(reader),
	}
	if header.DetachedSizeBytes = detachedSizeBytes; hasDetachedSize && (detachedSizeBytes == 0 || detachedSizeBytes > header.BodySizeBytes) {
		reader.Fail("detached size is %d, expected 1 to the body size %d", detachedSizeBytes, header.BodySizeBytes)
	}
	header.Hash = sha256.Sum256(reader.GetBytesSince(startOffset))
	return header
}

// CollectSignatures implements Signed. It checks slot ownership and the highest block limits. The DAG checks the GrowthRule.
func (h *Header) CollectSignatures(checks *SignatureChecks) error {
	epoch, err := checks.Network.GetEpoch(h.Anchor.View.Epoch)
	if err != nil {
		return err
	}
	limits := epoch.GetSlotLimits(checks.Network.Timing, h.Slot, h.Producer, MaxBlockGrowthPercent)
	switch parameters := &epoch.Parameters; {
	case epoch.IsVersion2() != (h.PreferredStride > 0), h.DetachedSizeBytes > 0 && !epoch.IsVersion4():
		return fmt.Errorf("the header is not in the encoding of protocol version %d", epoch.ProtocolVersion)
	case !slices.Contains(epoch.GetSlotProducers(h.Slot), h.Producer):
		return fmt.Errorf("producer %d does not own slot %d", h.Producer, h.Slot)
	case len(h.Parents) == 0 || len(h.Parents) > parameters.MaxParents:
		return fmt.Errorf("parent count %d is outside 1 to max_parents %d", len(h.Parents), parameters.MaxParents)
	case int(h.BodySizeBytes) > limits.SizeBytes:
		return fmt.Errorf("body size %d exceeds %d, the most that max_block_bytes allows", h.BodySizeBytes, limits.SizeBytes)
	case int(h.OperationCount) > limits.OperationCount:
		return fmt.Errorf("operation count %d exceeds %d, the most that max_block_operations allows", h.OperationCount, limits.OperationCount)
	}
	checks.Add(epoch.Members[h.Producer].Keys.Consensus, DomainHeader, h.appendContent(nil), h.Signature)
	return nil
}
