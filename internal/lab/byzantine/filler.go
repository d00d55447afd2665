package byzantine

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// largeBatchOperationCount operations with the largest memo fit in one batch.
const largeBatchOperationCount = 50

// unreachableReference cites a slot that no run reaches. Protocol version 4 gives an expired transfer an entry if it cites an earlier slot.
var unreachableReference = protocol.Reference{Slot: 1 << 34}

// buildFiller returns a body with as many operations and signatures as limits allow.
func (m *machine) buildFiller(limits protocol.BlockLimits) (batches []*protocol.Batch) {
	remainingCount, remainingBytes := limits.OperationCount, limits.SizeBytes
	if m.config.MaxFillerCount > 0 {
		remainingCount = min(remainingCount, m.config.MaxFillerCount)
	}
	for batchCount := min(limits.SignatureCount, remainingCount); batchCount > 0; batchCount-- {
		batch := m.signFillerBatch(min(remainingCount/batchCount, protocol.MaxBatchOperationCount))
		if remainingBytes -= len(batch.Encoded); remainingBytes < 0 {
			break
		}
		batches, remainingCount = append(batches, batch), remainingCount-len(batch.Operations)
	}
	return batches
}

// signFillerBatch returns new tiny transfers of this member.
func (m *machine) signFillerBatch(operationCount int) *protocol.Batch {
	firstID := m.producer.fillerCount + 1
	m.producer.fillerCount += operationCount
	return m.signExpiredTransfers(m.config.Self, firstID, operationCount, nil)
}

// signExpiredTransfers returns transfers that nodes transmit, verify, store and execute. They get no
// position, so the ledger holds only the workload's transfers. With memoSource, each has a memo of the maximum size.
func (m *machine) signExpiredTransfers(member protocol.MemberIndex, firstID, count int, memoSource *rand.ChaCha8) *protocol.Batch {
	operations := make([]protocol.Operation, count)
	for index := range operations {
		operation := &operations[index]
		*operation = protocol.Operation{Kind: protocol.KindTransfer, Member: member, Creditor: member, Amount: 1}
		binary.BigEndian.PutUint64(operation.ID[:], uint64(firstID+index))
		if memoSource != nil {
			operation.Memo = make([]byte, protocol.MaxMemoPlaintextBytes)
			_, _ = memoSource.Read(operation.Memo) // It cannot fail.
		}
	}
	batch, err := protocol.SignBatch(m.node.Network.GenesisHash, m.config.Keys[member].Payment, unreachableReference, operations)
	if err != nil {
		panic(err) // The operations are within every limit.
	}
	return batch
}

// getLargeBlock returns a block with a body of nearly the size limit for header. All Byzantine members derive the same
// body, so they exchange only headers and keep their uplinks for the attack.
func (m *machine) getLargeBlock(header *protocol.Header) *protocol.Block {
	limits := m.getEpoch().GetSlotLimits(m.node.Network.Timing, header.Slot, header.Producer, 0)
	if block := m.producer.largeBlocks[limits]; block != nil {
		return block
	}
	memoSource := rand.NewChaCha8([32]byte{})
	maxCount := min(limits.OperationCount, cmp.Or(m.config.MaxLargeFillerCount, m.config.MaxFillerCount, limits.OperationCount))
	var batches []*protocol.Batch
	remainingBytes := limits.SizeBytes
	for count := 0; count < maxCount; count += largeBatchOperationCount {
		batch := m.signExpiredTransfers(m.config.Members[0], count+1, min(largeBatchOperationCount, maxCount-count), memoSource)
		if remainingBytes -= len(batch.Encoded); remainingBytes < 0 {
			break
		}
		batches = append(batches, batch)
	}
	if m.producer.largeBlocks == nil {
		m.producer.largeBlocks = map[protocol.BlockLimits]*protocol.Block{}
	}
	m.producer.largeBlocks[limits] = m.signBlock(protocol.Header{}, batches)
	return m.producer.largeBlocks[limits]
}

// restoreLargeBlock returns the block for a Byzantine member's announcement of a large block, or nil.
func (m *machine) restoreLargeBlock(from protocol.MemberIndex, message protocol.Message) *protocol.Block {
	response, isHeader := message.(*catchup.HeaderResponse)
	if !isHeader || len(response.Headers) != 1 || !m.configured.hasAny(largeBlocks|mixedAll) || !m.isColluder(from) {
		return nil
	}
	if large := m.getLargeBlock(response.Headers[0]); response.Headers[0].BodyHash == large.BodyHash {
		return &protocol.Block{Header: response.Headers[0], Batches: large.Batches}
	}
	return nil
}
