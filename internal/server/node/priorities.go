package node

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/repair"
	"github.com/lindqvist-cooperative/ledger/internal/replica/subscription"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

// maxUnscheduledFrameBytes covers a few headers or a certificate.
const maxUnscheduledFrameBytes = 32 << 10

// needsPermit reports whether a frame is bulk work, which waits for a CPU permit. A shard is not: hashing it costs
// about as much as its decryption did, and a whole region waits for its relay. Only the reconstruction waits.
func needsPermit(messageType protocol.MessageType, sizeBytes int) bool {
	switch messageType.GetRange() {
	case protocol.FirstFinalityMessageType, protocol.FirstRepairMessageType:
		return false
	case protocol.FirstBroadcastMessageType:
		return messageType == broadcast.TypeBlock && sizeBytes > maxUnscheduledFrameBytes
	case protocol.FirstFetchMessageType, protocol.FirstSubscriptionMessageType:
		return sizeBytes > maxUnscheduledFrameBytes
	}
	return true
}

// acquireFramePermit waits for a core for a frame of from. It needs no cancellation, because every holder returns when the node stops.
func acquireFramePermit(scheduler *cpuscheduler.Scheduler, class cpuscheduler.Class, from protocol.MemberIndex) (permit cpuscheduler.Permit) {
	if class == cpuscheduler.MemberWork {
		permit, _ = scheduler.AcquireSenderPermit(context.Background(), int(from))
	} else {
		permit, _ = scheduler.AcquirePermit(context.Background(), class)
	}
	return permit
}

// runReconstruction is PeerWork whichever member relayed the last shard, because a producer has signed for it.
func (n *node) runReconstruction(run func()) {
	permit := acquireFramePermit(n.scheduler, cpuscheduler.PeerWork, n.self)
	defer permit.Release()
	run()
}

// selectWorkClass keeps the frames of members without a role apart from blocks. Only a node without a role
// depends on blocks from such members.
func selectWorkClass(epoch *protocol.Epoch, self, from protocol.MemberIndex, messageType protocol.MessageType) cpuscheduler.Class {
	if !epoch.HasRole(from) && (epoch.HasRole(self) || messageType.GetRange() == protocol.FirstSubmissionMessageType) {
		return cpuscheduler.MemberWork
	}
	return cpuscheduler.PeerWork
}

// selectLane keeps votes and requests apart from blocks, and live blocks apart from bulk history.
func selectLane(message protocol.Message) transport.Lane {
	messageType := message.GetType()
	if replica.IsBulk(message) || snapshot.IsBulk(message) || messageType.GetRange() == protocol.FirstBackfillMessageType || messageType.GetRange() == protocol.FirstArchiveMessageType {
		return transport.LaneHistory
	}
	_, isAnchor := message.(*catchup.AnchorResponse)
	isRequest := catchup.IsRequest(messageType) || messageType == broadcast.TypeRepairRequest || messageType == repair.TypeRequest
	isCertificate := messageType == subscription.TypeCertificate || messageType == subscription.TypeFinalizationNotice
	if isAnchor || isRequest || isCertificate || messageType.GetRange() == protocol.FirstFinalityMessageType {
		return transport.LaneControl
	}
	return transport.LaneBlock
}
