// Package node runs one member's node: it connects the deterministic replica to goroutines,
// sockets, disks and the clock.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

// Config is everything that a node needs to run, with files already read and defaults applied.
type Config struct {
	Genesis *protocol.Genesis
	// ProvenEpochs, unless nil, are checkpoints that the ledger must have. The last epoch supplies the peers,
	// and the index of a member admitted later, until the node has executed up to it.
	ProvenEpochs *protocol.ProvenEpochs
	// BalancesFile is the opening balances file. A node with a state reads it only for some backfills.
	BalancesFile string
	// Member is the name of the member that runs this node.
	Member        string
	Keys          Keys
	DataDirectory string

	PeerListenAddress string
	// UsesDatagrams also binds the UDP port of PeerListenAddress, for the messages of replica.AllowsDatagrams.
	UsesDatagrams    bool
	APIListenAddress string
	APIToken         string
	// TokensDirectory holds the named tokens. It is outside DataDirectory.
	TokensDirectory string
	// APICertificate is nil for cleartext, which only a loopback address may use.
	APICertificate *httpserver.Certificate
	// Collectors are metrics of the process that the node serves with its own.
	Collectors []prometheus.Collector

	// MaxIDFilterSizeBytes is that of statestore.Config.
	MaxIDFilterSizeBytes int
	// StallTimeout, IgnoresStalls and MinimumLead are those of consensus.Config.
	StallTimeout      time.Duration
	IgnoresStalls     bool
	VoteDissemination voterelay.Mode

	History snapshot.Settings
	// KeepsOnlyArchiveShare is archive.Config.KeepsOnlyShare.
	KeepsOnlyArchiveShare bool

	Logger *slog.Logger
	// AccessLogger is that of api.Config.
	AccessLogger *slog.Logger
	// SyncLog is that of api.Config.
	SyncLog func()
	// ReportParameters, unless nil, receives the parameters of the final state at the start, and after each epoch.
	ReportParameters func(*protocol.Parameters)
	Hooks            Hooks

	// hasLiveEpoch is set if the node verified an epoch that is not read-only before its last restart.
	hasLiveEpoch bool
}

// Keys holds the private keys that a node uses. The administration key is never among them.
type Keys struct {
	Identity, Consensus [32]byte
	// Payment is nil and ExternalPayment is empty if only the member's clients sign batches.
	Payment *[32]byte
	// ExternalPayment holds the payment keys of external signers, including the rotated ones.
	ExternalPayment []protocol.ExternalSigner
	Memo            [][32]byte
	Rotated         RotatedKeys
}

// Hooks let the lab interpose on a node. A production node has none.
type Hooks struct {
	// HostClock replaces the operating system's clocks.
	HostClock clock.Host
	// Dial opens the connection to a peer, below TLS.
	Dial func(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error)
	// WrapListener replaces the listener for peers.
	WrapListener func(net.Listener) net.Listener
	// FileSystem replaces the operating system's.
	FileSystem vfs.FS
	// WrapMachine replaces the protocol logic that the node drives.
	WrapMachine func(*consensus.Core, consensus.Config) consensus.Machine
	// WrapSend replaces the function through which every message leaves the node. It is called concurrently.
	WrapSend func(send func(protocol.Envelope)) func(protocol.Envelope)
}

func (h *Hooks) getFileSystem() vfs.FS { return cmp.Or(h.FileSystem, vfs.Default) }
