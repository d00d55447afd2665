package outboxservice

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

const unreachableNode = 9

type peersWithoutOneNode struct{}

func (peersWithoutOneNode) GetRoundTripTime(node protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, node != unreachableNode
}

func TestRequestCannotFollowAFinalRowOfAnUnreachableNode(t *testing.T) {
	for otherNode, expected := range map[protocol.MemberIndex]any{unreachableNode: outbox.ErrUnknownPrecedingID, 8: outbox.StatusPending} {
		f := newFixture(t, func(config *Config) {
			config.Peers, config.ListOtherNodes = peersWithoutOneNode{}, func() []protocol.MemberIndex { return []protocol.MemberIndex{otherNode} }
		})
		own, foreign := newTransfer(1, 5, f.getExpiryMs(9999)), newTransfer(2, 5, f.getExpiryMs(9999))
		requireResults(t, f.submitOperations(own), outbox.StatusPending)
		f.commitBatches(1, f.signBatch(own, foreign))
		requireResults(t, f.Submit(t.Context(), []protocol.Operation{newTransfer(3, 5, 0)}, outbox.SubmitOptions{After: own.ID}), outbox.StatusPending)
		requireResults(t, f.Submit(t.Context(), []protocol.Operation{newTransfer(4, 5, 0)}, outbox.SubmitOptions{After: foreign.ID}), expected)
	}
}
