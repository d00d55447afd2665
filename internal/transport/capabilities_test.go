package transport

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const optionalMessageType protocol.MessageType = 200

type optionalMessage struct{ testMessage }

func (optionalMessage) GetType() protocol.MessageType { return optionalMessageType }

func enableOptionalType(config *Config) {
	config.ProtocolVersion, config.OptionalMessageTypes = 7, []protocol.MessageType{optionalMessageType}
}

func TestOptionalMessageReachesOnlyPeersThatAdvertiseIt(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	sender := cluster.startNode(0, enableOptionalType)
	if actual, isKnown := sender.GetCapabilities(1); isKnown {
		t.Fatalf("capabilities are %+v before a handshake, expected none", actual)
	}
	recipients := []protocol.MemberIndex{1, 2}
	sender.Send(LaneHistory, protocol.Envelope{Recipients: recipients, Message: optionalMessage{testMessage{payload: []byte("optional")}}})
	sender.Send(LaneHistory, protocol.Envelope{Recipients: recipients, Message: testMessage{payload: []byte("required")}})
	upgraded, plain := cluster.startNode(1, enableOptionalType), cluster.startNode(2)
	upgraded.expectMessage(t, 0, "optional")
	plain.expectMessage(t, 0, "required")
	if actual := sender.countDrops(t, LaneHistory, dropUnsupported); actual != 1 {
		t.Errorf("%v unsupported messages were dropped, expected 1", actual)
	}
	for member, expected := range map[protocol.MemberIndex]protocol.Capabilities{
		1: protocol.NewCapabilities(7, optionalMessageType), 2: protocol.NewCapabilities(protocol.LatestVersion),
	} {
		if actual, _ := sender.GetCapabilities(member); actual != expected {
			t.Errorf("member %d has capabilities %+v, expected %+v", member, actual, expected)
		}
	}
}

func TestUnknownMessageTypeIsIgnored(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 4, 4, 4)
	sender, receiver := cluster.startNode(0), cluster.startNode(1)
	// The sender filters a queue entry by its first frame only.
	frames := append(encodeFrame(testMessage{payload: []byte("before")}), encodeFrame(optionalMessage{})...)
	sender.membership.Load().findPeer(1).enqueueFrame(LaneHistory, queuedFrame{frame: frames, queuedAt: sender.getUptime()})
	sender.sendPayload(LaneHistory, 1, []byte("after"))
	receiver.expectMessage(t, 0, "before")
	receiver.expectMessage(t, 0, "after")
	if actual := readCounter(t, receiver.metrics.ignoredMessages); actual != 1 {
		t.Errorf("%v messages were ignored, expected 1", actual)
	}
}
