package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// After a loss of every disk, the signers may refuse the node with the newest backup, because only that backup has the epoch that lists
// its key. So any key may open a proof session, while the server accepts those. The server sends the number of epoch ends that it
// has verified, and the client one frame with the next ones, which authenticate themselves.

// maxProofSizeBytes covers four configurations of 400 members with their certificates.
const maxProofSizeBytes = 4 << 20

// maxIncompleteProofBytes bounds the frames of all sessions. The oldest session is evicted, so that an idle one blocks no other.
const maxIncompleteProofBytes = 4 * maxProofSizeBytes

// ProofReceiver is the server's side of a proof session.
type ProofReceiver interface {
	// GetProvenEpochCount returns false unless the node accepts a session now.
	GetProvenEpochCount() (count uint32, isAccepted bool)
	// HandleEpochProof must not block.
	HandleEpochProof(messageType protocol.MessageType, payload []byte) error
}

func (t *Transport) formatProofProtocol() string {
	return fmt.Sprintf("lindqvist/epochs/%s", t.config.Network.GenesisHash)
}

// offerProofSession makes the server with tlsConfig also accept a proof session. VerifyConnection must be set.
func (t *Transport) offerProofSession(tlsConfig *tls.Config) {
	if t.config.ProofReceiver == nil {
		return
	}
	verifyPeer := tlsConfig.VerifyConnection
	tlsConfig.NextProtos = append(slices.Clip(tlsConfig.NextProtos), t.formatProofProtocol())
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != t.formatProofProtocol() {
			return verifyPeer(state)
		}
		return nil
	}
}

// receiveProof serves a proof session.
func (t *Transport) receiveProof(session *tls.Conn) error {
	defer session.Close()
	count, isAccepted := t.config.ProofReceiver.GetProvenEpochCount()
	if !isAccepted {
		return fmt.Errorf("%w: this node accepts no proof of epochs now", errUnauthorized)
	}
	if err := binary.Write(session, binary.BigEndian, count); err != nil {
		return err
	}
	var header [frameHeaderSizeBytes]byte
	if _, err := io.ReadFull(session, header[:]); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	messageType, sizeBytes := decodeFrameHeader(header)
	if sizeBytes > maxProofSizeBytes {
		return fmt.Errorf("proof of epochs: size %d exceeds the maximum %d", sizeBytes, maxProofSizeBytes)
	}
	own := &reservation{source: session.NetConn()}
	defer t.proofBudget.resizeReservation(own, 0)
	for _, evicted := range t.proofBudget.resizeReservation(own, int(sizeBytes)) {
		evicted.Close()
	}
	payload := make([]byte, sizeBytes)
	if _, err := io.ReadFull(session, payload); err != nil {
		return err
	}
	return t.config.ProofReceiver.HandleEpochProof(messageType, payload)
}

// IsRefusedBy reports whether the latest dial to node has failed in the authentication, on either side.
func (t *Transport) IsRefusedBy(node protocol.MemberIndex) bool {
	p := t.membership.Load().findPeer(node)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return isRejection(p.lastError)
}

// SendEpochProof opens a proof session with node of the peer epoch, and sends the result of buildProof unless that is nil.
// It does not authenticate node, which may still present an earlier key.
func (t *Transport) SendEpochProof(ctx context.Context, node protocol.MemberIndex, buildProof func(provenCount uint32) protocol.Message) error {
	ctx, cancel := context.WithTimeout(ctx, t.timing.handshakeTimeout)
	defer cancel()
	conn, err := t.config.Dial(ctx, node, t.config.Network.GetPeerEpoch().Members[node].Address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	tlsConfig := t.tlsConfig.Clone()
	tlsConfig.NextProtos, tlsConfig.Certificates = []string{t.formatProofProtocol()}, []tls.Certificate{t.selectCertificate(nil, LaneHistory)}
	session := tls.Client(conn, tlsConfig)
	var provenCount uint32
	if err := binary.Read(session, binary.BigEndian, &provenCount); err != nil {
		return err
	}
	if proof := buildProof(provenCount); proof != nil {
		if _, err := session.Write(encodeFrame(proof)); err != nil {
			return err
		}
	}
	return session.Close()
}
