package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
)

// recordingDriver implements the part of Driver that the peer handler uses.
type recordingDriver struct {
	Driver
	now    time.Time
	events []consensus.Event
	drops  []string
}

func (d *recordingDriver) GetTime() time.Time { return d.now }

func (*recordingDriver) StartTimer(time.Duration, func()) broadcast.Timer {
	return time.NewTimer(time.Hour)
}

func (d *recordingDriver) EnqueuePeerEvent(event consensus.Event) { d.events = append(d.events, event) }

func (*recordingDriver) HasRecentBlock(protocol.Hash) bool { return false }

func (d *recordingDriver) CountDrop(reason string) { d.drops = append(d.drops, reason) }

// testHandler is the peer handler of a producer that is no signer, with real encodings and signatures.
type testHandler struct {
	*peerHandler
	*recordingDriver
}

const senderIndex = 1

func newTestHandler() testHandler { return newTestHandlerOf(protocoltest.NewFixture(5, 5, 4)) }

func newTestHandlerOf(fixture *protocoltest.Fixture) testHandler {
	network := protocol.NewNetwork(fixture.Genesis)
	driver := &recordingDriver{now: network.StartTime}
	return testHandler{newPeerHandler(Config{Core: consensus.Config{Network: network, Self: 4}, Driver: driver}, nil), driver}
}

func (h testHandler) receiveMessage(message protocol.Message) error {
	return h.handleFrame(h.now, senderIndex, EncodedFrame{message.GetType(), message.AppendTo(nil)})
}

func (h testHandler) sendRequest() {
	h.allowances.expectResponses(protocol.NewEnvelope(senderIndex, &catchup.HeaderRequest{}))
}

// flippingSigner inverts the bits of mask in each signature's first byte.
type flippingSigner struct {
	protocol.Signer
	mask byte
}

func (s flippingSigner) Sign(message []byte) protocol.Signature {
	signature := s.Signer.Sign(message)
	signature[0] ^= s.mask
	return signature
}

func (h testHandler) signBlock(t *testing.T, headerMask, batchMask byte) *protocol.Block {
	batch, err := protocol.SignBatch(h.network.GenesisHash, flippingSigner{protocoltest.GetSigner(0, "payment"), batchMask},
		protocol.Reference{}, []protocol.Operation{protocoltest.NewTransfer(1, 0, 1, 1, 1)})
	if err != nil {
		t.Fatal(err)
	}
	header := protocol.Header{Producer: h.network.GetCurrentEpoch().GetSlotProducers(1)[1], Slot: 1, PreferredStride: 1, Parents: []protocol.Hash{h.network.GenesisHash}}
	return protocol.SignBlock(h.network.GenesisHash, flippingSigner{protocoltest.GetSigner(header.Producer, "consensus"), headerMask}, header, []*protocol.Batch{batch})
}

func (h testHandler) signVote(signer protocol.MemberIndex, epoch uint32, mask byte) protocol.Vote {
	statement := protocol.Statement{Kind: protocol.VoteFinalize, View: protocol.View{Epoch: epoch, Number: 20}}
	return protocol.SignVote(h.network.GenesisHash, signer, flippingSigner{protocoltest.GetSigner(signer, "consensus"), mask}, statement)
}

// listSignedMessages returns messages in each of which mask alters one signature.
func (h testHandler) listSignedMessages(t *testing.T, mask byte) map[string]protocol.Message {
	block, vote := h.signBlock(t, mask, 0), h.signVote(2, 0, mask)
	certificate := &protocol.Certificate{
		Statement:  vote.Statement,
		Signatures: []protocol.VoteSignature{h.signVote(0, 0, 0).VoteSignature, h.signVote(1, 0, 0).VoteSignature, vote.VoteSignature},
	}
	return map[string]protocol.Message{
		"broadcast block": broadcast.NewBlockMessage(block),
		"fetched block":   &catchup.BlockResponse{Block: block},
		"fetched headers": &catchup.HeaderResponse{Headers: []*protocol.Header{h.signBlock(t, 0, 0).Header, block.Header}},
		"vote":            &finality.VoteMessage{Votes: []protocol.Vote{vote}},
		"certificate":     finality.NewCertificateMessage(certificate),
		"restart reply":   &finality.RestartReply{Certificates: []*protocol.Certificate{certificate}},
		"anchor":          &catchup.AnchorResponse{Certificate: certificate},
		"history":         &catchup.HistoryResponse{Segments: []catchup.Segment{{Certificate: certificate}}},
	}
}

func TestOnlyValidSignaturesReachConsensus(t *testing.T) {
	for mask, expectedErr := range []error{nil, protocol.ErrInvalidSignature} {
		for name, message := range newTestHandler().listSignedMessages(t, byte(mask)) {
			h := newTestHandler()
			h.sendRequest()
			if err := h.receiveMessage(message); !errors.Is(err, expectedErr) || len(h.events) != 1-mask {
				t.Errorf("%s: error %v and %d events, expected %v and %d", name, err, len(h.events), expectedErr, 1-mask)
			}
		}
	}
}

func TestInvalidBatchSignatureRejectsTheBlockAndNotItsRelay(t *testing.T) {
	block := newTestHandler().signBlock(t, 0, 1)
	for _, message := range []protocol.Message{broadcast.NewBlockMessage(block), &catchup.BlockResponse{Block: block}} {
		h, expected := newTestHandler(), []consensus.Event{consensus.InvalidBlockEvent{Hash: block.Hash}}
		h.sendRequest()
		if err := h.receiveMessage(message); err != nil || !slices.Equal(h.events, expected) {
			t.Errorf("%T: error %v and events %v, expected no error and %v", message, err, h.events, expected)
		}
	}
}

func TestPeerCausesBoundedVerification(t *testing.T) {
	for name, expectedDrop := range map[string]string{"anchor": dropUnrequested, "vote": dropSignatureLimit} {
		const sentCount = 700
		h := newTestHandler()
		h.sendRequest()
		message := h.listSignedMessages(t, 0)[name]
		for range sentCount {
			if err := h.receiveMessage(message); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Contains(h.drops, expectedDrop) || len(h.events) == 0 || len(h.events)+len(h.drops) != sentCount {
			t.Errorf("%s: %d events and %d drops of %d messages, expected the rest to be %q", name, len(h.events), len(h.drops), sentCount, expectedDrop)
		}
	}
}

func TestNextEpochVoteIsDeliveredInItsEpochUnlessItIsOld(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{maxDeferralAge: 1, maxDeferralAge + 1: 0} {
		h := newTestHandler()
		if err := h.receiveMessage(&finality.VoteMessage{Votes: []protocol.Vote{h.signVote(senderIndex, 1, 0)}}); err != nil || len(h.events) > 0 {
			t.Fatalf("error %v and %d events before the epoch, expected none", err, len(h.events))
		}
		next := h.network.Configuration
		next.Number++
		h.network.AddEpoch(&next)
		h.now = h.now.Add(delay)
		h.replayDeferredFrames()
		if len(h.events) != expectedCount {
			t.Errorf("%d events after %s, expected %d", len(h.events), delay, expectedCount)
		}
	}
}
