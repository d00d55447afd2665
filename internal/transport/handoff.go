package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A node whose identity key was replaced is no peer. It can still open a handoff session, which has its own application protocol,
// carries frames in one direction, and ends within the handshake timeout. See journal/bugs/replaced-secondary-strands-transfers.md.

// maxHandoffFrameCount bounds the frames of one session.
const maxHandoffFrameCount = 64

func (t *Transport) formatHandoffProtocol() string {
	return fmt.Sprintf("lindqvist/handoff/%s", t.config.Network.GenesisHash)
}

func getPresentedKey(state tls.ConnectionState) protocol.PublicKey {
	if key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); isEd25519 {
		return protocol.PublicKey(key)
	}
	return protocol.PublicKey{}
}

// offerHandoff makes the server with tlsConfig also accept a handoff session. VerifyConnection must be set.
func (t *Transport) offerHandoff(tlsConfig *tls.Config) {
	if t.config.IsReplacedKey == nil {
		return
	}
	verifyPeer := tlsConfig.VerifyConnection
	tlsConfig.NextProtos = append(slices.Clip(tlsConfig.NextProtos), t.formatHandoffProtocol())
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != t.formatHandoffProtocol() {
			return verifyPeer(state)
		}
		if key := getPresentedKey(state); t.refreshMembership().peersByKey[key] != nil || !t.config.IsReplacedKey(key) {
			return fmt.Errorf("%w: identity key %s is not that of a replaced node of this member", errUnauthorized, key)
		}
		return nil
	}
}

// isHandoff completes the TLS handshake. The next use of session returns its error again.
func (t *Transport) isHandoff(ctx context.Context, session *tls.Conn) bool {
	return session.HandshakeContext(ctx) == nil && session.ConnectionState().NegotiatedProtocol == t.formatHandoffProtocol()
}

// receiveHandoff confirms session with one byte, and reads its frames.
func (t *Transport) receiveHandoff(ctx context.Context, session *tls.Conn) error {
	defer session.Close()
	if !t.handoffPermits.acquirePermit(ctx.Done()) {
		return fmt.Errorf("handoff: %w", ctx.Err())
	}
	defer t.handoffPermits.releasePermit()
	if _, err := session.Write([]byte{0}); err != nil {
		return err
	}
	for range maxHandoffFrameCount {
		var header [frameHeaderSizeBytes]byte
		if _, err := io.ReadFull(session, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		messageType, sizeBytes := decodeFrameHeader(header)
		if maxSizeBytes := limits[LaneHistory].maxPayloadBytes; sizeBytes > uint32(maxSizeBytes) {
			return fmt.Errorf("handoff: size %d exceeds the maximum %d", sizeBytes, maxSizeBytes)
		}
		payload, err := t.receiveBudget.readPayload(session, int(sizeBytes), session.NetConn())
		if err == nil {
			err = t.config.HandleHandoff(messageType, payload)
		}
		if err != nil {
			return fmt.Errorf("handoff: %w", err)
		}
	}
	return nil
}

// SendHandoff opens a handoff session with node of the peer epoch. Only if node knows this one as replaced does it call
// takeMessages, and send the result.
func (t *Transport) SendHandoff(ctx context.Context, node protocol.MemberIndex, takeMessages func() []protocol.Message) error {
	ctx, cancel := context.WithTimeout(ctx, t.timing.handshakeTimeout)
	defer cancel()
	recipient := t.config.Network.GetPeerEpoch().Members[node]
	conn, err := t.config.Dial(ctx, node, recipient.Address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	tlsConfig := t.tlsConfig.Clone()
	tlsConfig.NextProtos, tlsConfig.Certificates = []string{t.formatHandoffProtocol()}, []tls.Certificate{t.selectCertificate(nil, LaneHistory)}
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if key := getPresentedKey(state); key != recipient.Keys.Identity {
			return fmt.Errorf("%w: identity key %s responded at %s, expected %s", errUnauthorized, key, recipient.Address, recipient.Keys.Identity)
		}
		return nil
	}
	session := tls.Client(conn, tlsConfig)
	if _, err := io.ReadFull(session, make([]byte, 1)); err != nil {
		return err
	}
	for _, message := range takeMessages() {
		if _, err := session.Write(encodeFrame(message)); err != nil {
			return err
		}
	}
	return session.Close()
}
