package outboxservice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const (
	// maxMessageIDCount bounds the IDs of one idMessage.
	maxMessageIDCount = 256
	// nodeRequestTimeout bounds the wait for the responses of the member's other nodes. One of release 0.4.0 sends none.
	nodeRequestTimeout = 2 * time.Second
)

// idMessage is a request to another node of the member, or the response with the same sequence.
type idMessage struct {
	protocol.Unsigned
	messageType protocol.MessageType
	sequence    uint64
	ids         []protocol.OperationID
}

func (m *idMessage) GetType() protocol.MessageType { return m.messageType }

func (m *idMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint(buffer, m.sequence), m.ids, func(id protocol.OperationID, buffer []byte) []byte { return append(buffer, id[:]...) })
}

func readIDMessage(reader *codec.Reader) *idMessage {
	message := &idMessage{sequence: reader.ReadUint("sequence")}
	message.ids = codec.ReadList(reader, "ID count", maxMessageIDCount, func(reader *codec.Reader) (id protocol.OperationID) {
		reader.ReadInto(id[:])
		return id
	})
	return message
}

// pendingRequest identifies the response that a request to one node awaits.
type pendingRequest struct {
	node     protocol.MemberIndex
	sequence uint64
}

// pendingRequests maps each pendingRequest to a chan []protocol.OperationID. The waiting API requests bound it.
type pendingRequests struct{ sync.Map }

// requestOtherNodes returns the IDs in the responses of the member's other nodes, and whether all of those have responded.
func (s *Service) requestOtherNodes(ctx context.Context, messageType protocol.MessageType, ids []protocol.OperationID) (responseIDs []protocol.OperationID, isComplete bool) {
	nodes := s.listOtherNodes()
	recipients := slices.DeleteFunc(slices.Clone(nodes), s.isUnreachable)
	if len(recipients) == 0 {
		return nil, len(nodes) == 0
	}
	request := &idMessage{messageType: messageType, sequence: rand.Uint64(), ids: ids} // A counter would repeat after a restart.
	responses := make(chan []protocol.OperationID, len(recipients))
	for _, node := range recipients {
		s.pendingRequests.Store(pendingRequest{node, request.sequence}, responses)
		defer s.pendingRequests.Delete(pendingRequest{node, request.sequence})
	}
	s.config.Send(protocol.Envelope{Recipients: recipients, Message: request})
	ctx, cancel := context.WithTimeout(ctx, nodeRequestTimeout)
	defer cancel()
	for range recipients {
		select {
		case response := <-responses:
			responseIDs = append(responseIDs, response...)
		case <-ctx.Done():
			return responseIDs, false
		}
	}
	return responseIDs, len(recipients) == len(nodes)
}

func (s *Service) isUnreachable(node protocol.MemberIndex) bool {
	_, isLive := s.config.Peers.GetRoundTripTime(node)
	return !isLive
}

func (s *Service) handleIDMessage(sender protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	message, err := codec.Decode(payload, readIDMessage)
	if err != nil {
		return fmt.Errorf("message type %d: %w", messageType, err)
	}
	response := &idMessage{messageType: TypeIDResponse, sequence: message.sequence}
	switch messageType {
	case TypeIDResponse:
		if responses, isAwaited := s.pendingRequests.LoadAndDelete(pendingRequest{sender, message.sequence}); isAwaited {
			responses.(chan []protocol.OperationID) <- message.ids
		}
		return nil
	case TypeOrderNotice:
		if err := s.rowLinks.addNotice(message.ids); err != nil {
			return err
		}
	case TypeIDRequest:
		response.ids = slices.DeleteFunc(message.ids, func(id protocol.OperationID) bool {
			_, mayBeUsed := s.findOwnStatus(id)
			return !mayBeUsed
		})
	}
	s.config.Send(protocol.Envelope{Recipients: []protocol.MemberIndex{sender}, Message: response})
	return nil
}

// findOwnStatus returns the status of the member's operation with id, without waiting for its fsync. mayBeUsed is false for a proven absence.
func (s *Service) findOwnStatus(id protocol.OperationID) (status outbox.Status, mayBeUsed bool) {
	s.runStep(func() {
		result, isFound, err := s.machine.FindState(protocol.OperationKey{Member: s.config.Self, ID: id})
		status, mayBeUsed = result.Status, isFound || err != nil
	})
	return status, mayBeUsed
}

// FilterIDsOfOtherNodes returns those of ids, at most 256 IDs of the member, that another of its nodes may have stored.
// They are all of ids unless every such node responds.
func (s *Service) FilterIDsOfOtherNodes(ctx context.Context, ids []protocol.OperationID) []protocol.OperationID {
	if storedIDs, isComplete := s.requestOtherNodes(ctx, TypeIDRequest, ids); isComplete {
		return storedIDs
	}
	return ids
}
