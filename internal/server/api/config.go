// Package api serves a node's HTTP API. Its JSON types are those of the public client package.
package api

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backfill"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Config connects the API to a node.
type Config struct {
	Network *protocol.Network
	Self    protocol.MemberIndex
	// IdentityKey distinguishes this node from the member's other nodes in an event's cursor.
	IdentityKey protocol.PublicKey
	// Tokens are the bearer tokens of /v1.
	Tokens *tokenstore.Store
	// Certificate is nil for cleartext.
	Certificate *httpserver.Certificate
	Store       *statestore.Store
	// Archive, unless nil, supplies the ledger pages that Store has pruned.
	Archive     *archive.Service
	Submissions *outboxservice.Service
	Keyring     *memo.Keyring
	// PredecessorIDs is nil unless the ledger is a successor.
	PredecessorIDs *predecessorids.Index
	Node           NodeView
	// Scheduler shares the CPU between bulk requests and the rest of the node. Nil selects one for the API alone.
	Scheduler *cpuscheduler.Scheduler
	// GetReachability, unless nil, reports whether a node of member responded to the latest probe, and whether there was one.
	GetReachability func(member protocol.MemberIndex) (isReachable, isKnown bool)
	// DescribeGovernanceNode, unless nil, returns the node's keys and its ability to sign.
	DescribeGovernanceNode func() client.GovernanceNode
	Gatherer               prometheus.Gatherer
	Registerer             prometheus.Registerer
	Logger                 *slog.Logger
	// AccessLogger, unless nil, receives one record for each request with a known token. It must not block.
	AccessLogger *slog.Logger
	// ReportError, unless nil, receives each unexpected error, such as a read of a corrupt file.
	ReportError func(error)
	// SyncLog, unless nil, returns once the records of Logger have left the process, or its output is blocked.
	SyncLog func()
	// Console and CaptureImage are optional. They serve /v1/console and /v1/backup.
	Console      *console.Monitor
	CaptureImage func() (*backup.Image, error)
	// GetTime returns the node's time. Only that may be compared with ledger time.
	GetTime func() time.Time
}

// NodeStatus is the node's view of consensus. New submissions are refused while its State is
// client.NodeSyncing or IsRefusingSubmissions is set.
type NodeStatus = client.NodeStatus

// PeerStatus is the state of one peer connection.
type PeerStatus = client.Peer

// NodeView is what the API reads from the running node. Any goroutine may call it.
type NodeView interface {
	// GetStatus is called for every request, so it must be cheap.
	GetStatus() NodeStatus
	// HasCaughtUp reports whether the node has committed a checkpoint from after its start, by the signers' clocks. No
	// timeout sets it, and no stall clears it. Without it, a stalled node may lack anything that happened while it was down.
	HasCaughtUp() bool
	GetPeers() []PeerStatus
	GetSignerHealth() client.SignerHealth
	// CheckLag fails while another node of the member can pay, and gets its checkpoints sooner.
	CheckLag() error
	// CheckAvailability is governance.CheckAvailability for the nodes that this one reaches. It can take seconds.
	CheckAvailability(current, next *protocol.Configuration) error
	// FetchAuditPath is that of backfill.Service. It can take seconds.
	FetchAuditPath(ctx context.Context, entry ledger.Entry) error
	GetBackfillStatus() backfill.Status
	// WaitForNewCheckpoint returns once the node has committed a checkpoint whose slot began after the call. It then has
	// every entry that was final at any node before the call.
	WaitForNewCheckpoint(ctx context.Context) error
	// GetTentativeChain returns the executed selected chain in ascending order. It may overlap the
	// committed head.
	GetTentativeChain() []*ledger.Diff
}
