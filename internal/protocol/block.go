package protocol

import (
	"crypto/sha256"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Block is a header with the body that it commits to. The body is the concatenation of the batches.
type Block struct {
	*Header
	Batches []*Batch

	filteredBody []byte // The argument of DecodeFilteredBody, if that returned the block.
}

// SignBlock completes the body commitment of header from batches, and signs it.
func SignBlock(genesisHash Hash, signer Signer, header Header, batches []*Batch) *Block {
	header.BodyHash, header.BodySizeBytes, header.DetachedSizeBytes, header.OperationCount = summarizeBody(batches)
	header.Sign(genesisHash, signer)
	return &Block{Header: &header, Batches: batches}
}

// summarizeBody hashes each batch's digest and signature, so that payload bytes are hashed once.
func summarizeBody(batches []*Batch) (hash Hash, sizeBytes, detachedSizeBytes, operationCount uint32) {
	hasher := sha256.New()
	for _, batch := range batches {
		hasher.Write(batch.Digest[:])
		hasher.Write(batch.Signature[:])
		sizeBytes += uint32(batch.GetSizeBytes())
		detachedSizeBytes += uint32(batch.memos.detachedSizeBytes)
		operationCount += uint32(len(batch.Operations))
	}
	return Hash(hasher.Sum(nil)), sizeBytes, detachedSizeBytes, operationCount
}

// AppendBody appends the encoded body of a whole block.
func (b *Block) AppendBody(buffer []byte) []byte {
	for _, batch := range b.Batches {
		buffer = batch.AppendTo(buffer)
	}
	return buffer
}

// AppendTo appends the encoded header and body. Unless the block IsWhole, only ReadFilteredBlock decodes them.
func (b *Block) AppendTo(buffer []byte) []byte {
	if !b.IsWhole() {
		return appendFilteredBlock(buffer, b.Header, b.getFilteredBody())
	}
	return b.AppendBody(b.Header.AppendTo(buffer))
}

// DecodeBlock decodes one block that fills data.
func DecodeBlock(data []byte) (*Block, error) { return codec.Decode(data, ReadBlock) }

// ReadBlock decodes a whole block and checks its body against its header.
func ReadBlock(reader *codec.Reader) *Block {
	header := ReadHeader(reader)
	block, err := DecodeBody(header, reader.ReadFixed(int(header.BodySizeBytes)))
	if err != nil {
		reader.Fail("%w", err)
	}
	return block
}

// DecodeBody decodes a whole body and checks it against the commitment in header.
func DecodeBody(header *Header, body []byte) (*Block, error) {
	return decodeBatches(header, body, ReadBatch)
}

func decodeBatches(header *Header, body []byte, readBatch func(*codec.Reader) *Batch) (*Block, error) {
	block := &Block{Header: header}
	reader := codec.NewReader(body)
	for remainingCount := int(header.OperationCount); remainingCount > 0 && reader.HasMore(); {
		batch := readBatch(reader)
		block.Batches = append(block.Batches, batch)
		remainingCount -= len(batch.Operations)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("body of block %s: %w", header.Hash, err)
	}
	hash, sizeBytes, detachedSizeBytes, operationCount := summarizeBody(block.Batches)
	if hash != header.BodyHash || sizeBytes != header.BodySizeBytes || detachedSizeBytes != header.DetachedSizeBytes || operationCount != header.OperationCount {
		return nil, fmt.Errorf("body of block %s does not match its header", header.Hash)
	}
	return block, nil
}

// CollectSignatures implements Signed.
func (b *Block) CollectSignatures(checks *SignatureChecks) error {
	return b.collectSignatures(checks, func(*Batch) bool { return true })
}

// collectSignatures runs the stateless checks of every batch, and adds the signatures of those that isVerified selects.
func (b *Block) collectSignatures(checks *SignatureChecks, isVerified func(*Batch) bool) error {
	if err := b.Header.CollectSignatures(checks); err != nil {
		return err
	}
	epoch, err := checks.Network.GetEpoch(b.Anchor.View.Epoch)
	if err != nil {
		return err
	}
	signatureCount, limits := 0, epoch.GetSlotLimits(checks.Network.Timing, b.Slot, b.Producer, 0)
	for _, batch := range b.Batches {
		if !batch.IsValidIn(epoch.Configuration) {
			return fmt.Errorf("block %s of protocol version %d has batch %s, which needs version %d", b.Hash, epoch.ProtocolVersion, batch.Digest, epoch.ProtocolVersion+1)
		}
		if signatureCount += batch.CountSignatures(); signatureCount > limits.SignatureCount {
			return fmt.Errorf("block %s exceeds max_block_signatures %d", b.Hash, limits.SignatureCount)
		}
		previousCount := len(checks.entries)
		if err := batch.CollectSignatures(checks); err != nil {
			return err
		}
		if !isVerified(batch) {
			checks.entries = checks.entries[:previousCount]
		}
	}
	return nil
}
