package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The wire versions cover the handshake and the frames. They are independent of protocol.LatestVersion, because
// a build with a later protocol version must connect to earlier builds until that version is activated.
const (
	// capabilitiesWireVersion appends the sender's protocol.Capabilities to each hello.
	capabilitiesWireVersion = 2
)

func formatApplicationProtocol(wireVersion int, genesisHash protocol.Hash) string {
	return fmt.Sprintf("lindqvist/%d/%s", wireVersion, genesisHash)
}

var errUnauthorized = errors.New("unauthorized peer")

// isRejection reports whether either side refused the other's key, genesis or wire version.
func isRejection(err error) bool {
	var operationError *net.OpError
	return errors.Is(err, errUnauthorized) || (errors.As(err, &operationError) && operationError.Op == "remote error")
}

// newTLSConfig returns the settings of both roles. The certificate only carries the identity key:
// each handshake pins the key, and ignores names and validity periods.
func newTLSConfig(genesisHash protocol.Hash) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{formatApplicationProtocol(capabilitiesWireVersion, genesisHash)},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection replaces the chain verification.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// identifyPeer returns the peer of the current epoch that owns the presented key.
func (t *Transport) identifyPeer(state tls.ConnectionState) (*peer, error) {
	if expected := t.tlsConfig.NextProtos; !slices.Contains(expected, state.NegotiatedProtocol) {
		return nil, fmt.Errorf("%w: application protocol %q, expected one of %q", errUnauthorized, state.NegotiatedProtocol, expected)
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, fmt.Errorf("%w: the certificate has no Ed25519 key", errUnauthorized)
	}
	members := t.refreshMembership()
	if p := members.peersByKey[protocol.PublicKey(key)]; p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("%w: identity key %x is not a peer's in epoch %d", errUnauthorized, []byte(key), members.epoch.Number)
}

// establishConnection authenticates conn and attaches it to its peer, or closes it. For an inbound
// connection, dialed is nil and the peer chooses the lane. It modifies tlsConfig.
func (t *Transport) establishConnection(ctx context.Context, conn net.Conn, tlsConfig *tls.Config, dialed *peer, lane Lane) error {
	ctx, cancel := context.WithTimeout(ctx, t.timing.handshakeTimeout)
	defer cancel()
	cancelClose := context.AfterFunc(ctx, func() { conn.Close() })

	c, startedAt := &connection{lane: lane, isDialer: dialed != nil, socket: newSocket(t, conn), closed: make(chan struct{})}, t.getUptime()
	tlsConfig.Certificates = []tls.Certificate{t.selectCertificate(dialed, lane)}
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if c.peer, err = t.identifyPeer(state); err == nil && dialed != nil && c.peer != dialed {
			err = fmt.Errorf("%w: member %d responded at %s, expected member %d", errUnauthorized, c.peer.index, dialed.address, dialed.index)
		}
		return err
	}
	// The handshake's duration is the first, pessimistic, round-trip sample.
	roundTripCount := time.Duration(1)
	if dialed == nil {
		t.offerHandoff(tlsConfig)
		t.offerProofSession(tlsConfig)
		if c.session = tls.Server(c.socket, tlsConfig); t.isHandoff(ctx, c.session) {
			return t.receiveHandoff(ctx, c.session)
		} else if state := c.session.ConnectionState(); state.HandshakeComplete && state.NegotiatedProtocol == t.formatProofProtocol() {
			return t.receiveProof(c.session)
		}
	} else {
		c.session, roundTripCount = tls.Client(c.socket, tlsConfig), 2
	}
	remote, err := c.exchangeHellos(ctx)
	if !cancelClose() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return fmt.Errorf("handshake: %w", err)
	}
	now := t.getUptime()
	c.socket.metrics = &t.metrics.lanes[c.lane]
	c.socket.lastReadAtNs.Store(int64(now))
	c.lastMessageAtNs.Store(int64(now))
	c.peer.attachConnection(c, remote.Incarnation, (now-startedAt)/roundTripCount)
	return nil
}

// hello is the first data in each direction, in big-endian order. The dialer sends first.
type hello struct {
	Lane        Lane
	Incarnation uint64
	// Sequence increases with each connection of the sender's process.
	Sequence uint64
}

// exchangeHellos completes the TLS handshake, and sets the lane, the sequence and the capabilities of c.
func (c *connection) exchangeHellos(ctx context.Context) (remote hello, err error) {
	if err := c.session.HandshakeContext(ctx); err != nil {
		return remote, err
	}
	if !c.isDialer {
		remote, err = c.readHello()
		if err != nil {
			return remote, err
		}
		c.lane = remote.Lane
	}
	if c.lane >= laneCount {
		return remote, fmt.Errorf("lane %d exceeds the maximum %d", c.lane, laneCount-1)
	}
	t := c.peer.transport
	c.sequence = t.connectionCount.Add(1)
	err = c.writeHello(hello{c.lane, t.incarnation, c.sequence})
	if err == nil && c.isDialer {
		remote, err = c.readHello()
	}
	if c.peer.index < t.config.Self {
		c.sequence = remote.Sequence
	}
	return remote, err
}

// capabilitiesHello replaces hello in capabilitiesWireVersion.
type capabilitiesHello struct {
	Hello        hello
	Capabilities protocol.Capabilities
}

func (c *connection) writeHello(local hello) error {
	capabilities := c.peer.transport.capabilities
	if c.offersDatagrams() {
		capabilities.MessageTypes.AddType(datagramCapability)
	}
	return binary.Write(c.session, binary.BigEndian, capabilitiesHello{local, capabilities})
}

func (c *connection) readHello() (hello, error) {
	var remote capabilitiesHello
	err := binary.Read(c.session, binary.BigEndian, &remote)
	c.capabilities = remote.Capabilities
	return remote.Hello, err
}
