// Package submission carries batches from a member's node into blocks. The Router decides when and
// to which producers a node sends, and the Queue holds what a producer has received.
//
// The package is deterministic. Package outbox adds durability, statuses and concurrency.
//
// The Router sends at the send deadline: the round's start, less the delay to the producer and a margin that grows with the
// load and with missed rounds. A large request goes to several blocks at once, and takes at most half of each. The Router
// resends a batch in these cases:
//   - The block omits it, is overdue, or is passed by finality. A small message then goes to several producers, and a
//     large one does from its second failure on. The Router avoids the first producer. After repeated failures, some copies go to
//     the farther producers, so a faulty near region cannot get them all.
//   - Later blocks do not cite the block. The Router resends likewise, and avoids nobody.
//   - The block is full, or the producer refuses for a quota. The Router resends one copy, once there is room.
//
// A needless resend is a duplicate that every node must process. So the timeouts grow with the delay of recent blocks, and
// on full links, in an overload or while finality is behind, a resend has one copy.
//
// The Queue gives sending peers equal shares of a block, and counts each sender's copy of a batch separately, so no sender
// can delay another's. It drops repeats, batches that a recent block holds, batches whose key has no authority, and batches
// that missed their slot.
package submission

import (
	"errors"
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// The message types.
const (
	BatchMessageType = protocol.FirstSubmissionMessageType + iota
	QuotaMessageType
)

// maxMessageBatchCount bounds the signature checks that one message can demand.
const maxMessageBatchCount = 1024

// BatchMessage asks a producer to include Batches in its block for Slot. It also forwards an expired
// batch to the node of its member, which confirms the expiry.
type BatchMessage struct {
	Slot    protocol.Slot
	Batches []*protocol.Batch
}

// IsRelevantTo reports whether the node with the index member has a use for the message.
func (m *BatchMessage) IsRelevantTo(epoch *protocol.Epoch, member protocol.MemberIndex) bool {
	return epoch.IsProducer(member) || (len(m.Batches) == 1 && m.Batches[0].Member == epoch.GetOwner(member))
}

// GetType implements protocol.Message.
func (*BatchMessage) GetType() protocol.MessageType { return BatchMessageType }

// AppendTo implements protocol.Message.
func (m *BatchMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint(buffer, m.Slot), m.Batches, (*protocol.Batch).AppendTo)
}

// CollectSignatures implements protocol.Signed.
func (m *BatchMessage) CollectSignatures(checks *protocol.SignatureChecks) error {
	for _, batch := range m.Batches {
		if err := batch.CollectSignatures(checks); err != nil {
			return err
		}
	}
	return nil
}

// DecodeMessage decodes a message of this package. The result aliases payload.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	if messageType == QuotaMessageType {
		return codec.Decode(payload, readQuotaMessage)
	}
	if messageType != BatchMessageType {
		return nil, fmt.Errorf("unknown submission message type %d", messageType)
	}
	return DecodeBatchMessage(payload, math.MaxInt)
}

// ErrOversized reports a BatchMessage that is well-formed as far as it was read, but exceeds its receiver's limits.
var ErrOversized = errors.New("the batches exceed the limits of a block")

// DecodeBatchMessage stops with ErrOversized at the batch that exceeds maxOperationCount in total.
func DecodeBatchMessage(payload []byte, maxOperationCount int) (protocol.Message, error) {
	operationCount := 0
	return codec.Decode(payload, func(reader *codec.Reader) protocol.Message {
		return &BatchMessage{protocol.ReadSlot(reader), codec.ReadList(reader, "batch count", maxMessageBatchCount, func(reader *codec.Reader) *protocol.Batch {
			batch := protocol.ReadBatch(reader)
			if operationCount += len(batch.Operations); operationCount > maxOperationCount {
				reader.Fail("%w", ErrOversized)
			}
			return batch
		})}
	})
}
