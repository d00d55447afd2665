// Package tokenstore holds a member's named API tokens, their daily sums and their approvals. Its files
// are outside the data directory, so neither a lost disk nor a restored backup changes them.
// journal/decisions/security/token-limits.md has the reasons for the design.
package tokenstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// RootName is the name of the token in the node's token file. It has every scope and no limit.
const RootName = "root"

// The errors of a Store. Invalid input is an *operationbuilder.FieldError.
var (
	ErrNotFound         = errors.New("not found")
	ErrNameConflict     = errors.New("the name is in use")
	ErrForbidden        = errors.New("the token lacks the permission")
	ErrLimitExceeded    = errors.New("limit exceeded")
	ErrApprovalRequired = errors.New("approval required")
	ErrApprovalDeclined = errors.New("approval declined")
)

// Config configures a Store.
type Config struct {
	FS vfs.FS
	// Directory is created by the first write, so a node without named tokens needs no write access to it.
	Directory  string
	RootSecret string
	// GetTime returns the node's time, and GetLedgerTime that of its last checkpoint.
	GetTime, GetLedgerTime func() time.Time
	// IsCurrent, unless nil, reports whether those two times agree with the network's.
	IsCurrent func() bool
	// MaxLifetime is that of an operation.
	MaxLifetime time.Duration
	// CountNodes returns the number of the member's nodes, including removed ones. It decreases only in a replay of the ledger.
	CountNodes func() int
	// CountRecentNodes, unless nil, is statestore.Store.CountRecentNodes for the member.
	CountRecentNodes func(ledgerSize uint64, since time.Time) int
	// IdentityKey distinguishes the charges of this node from those of the member's other nodes.
	IdentityKey protocol.PublicKey
	// HasPaymentKey tells the member's other nodes that this one can cancel the IDs of their declined payments.
	HasPaymentKey bool
	// HasOutcome, unless nil, is statestore.Store.HasPermanentOutcome. It can read a disk.
	HasOutcome func(protocol.OperationKey) bool
	// ListPeers returns the identity keys of the member's other nodes that are not removed.
	ListPeers func() []protocol.PublicKey
	// ListFormerPeers, unless nil, returns the identity keys of other nodes that the ledger has removed or replaced at or after since.
	ListFormerPeers func(since time.Time) []protocol.PublicKey
	// FindRegistrationTime, unless nil, returns when the ledger added this node to the member's active ones, or zero.
	FindRegistrationTime func() time.Time
	// ComputeProof returns a value for a node's identity key that only a holder of the member's memo key can compute.
	ComputeProof func(identityKey protocol.PublicKey) (protocol.Hash, error)
}

// Store is safe for concurrent use. It holds no open file.
type Store struct {
	config Config
	root   *Token
	// tokensByHash is replaced on each change, so that authentication takes no lock.
	tokensByHash                       atomic.Pointer[map[protocol.Hash]*Token]
	stateFile, usageFile, expiriesFile stateFile
	wasShared, isTimeConfirmed         atomic.Bool
	openedAt                           time.Time // Only its monotonic reading is used.

	mutex     sync.Mutex
	approvals map[protocol.Hash]Approval
	// expiredApprovals are those of named approvers under which an operation can still be pending. They authorize nothing.
	expiredApprovals map[protocol.Hash]Approval
	// approvalIDsByPayment indexes approvals by the key of their operation.
	approvalIDsByPayment map[protocol.OperationKey][]protocol.Hash
	// waitingCounts is the number of undecided approvals by the hash of their token.
	waitingCounts map[protocol.Hash]int
	// approvalHolds are the approvals that requests in progress may still use. The file counts them as used.
	approvalHolds map[*Spending][]protocol.Hash
	usages        map[usageKey]*usage
	// importTimes is when each peer last sent tokens.
	importTimes map[protocol.PublicKey]time.Time
	peerReports map[protocol.PublicKey]peerReport
	peerProofs  map[protocol.PublicKey]protocol.Hash
	deferred    map[protocol.PublicKey]deferredState // By sender.
	// startTime is when this store began to record usage. It knows nothing of an older token's earlier payments.
	// It is zero until ConfirmTime has determined it.
	startTime time.Time
	// isOverwritten, overwriteTime and identityKeys are those of usageState.
	isOverwritten bool
	overwriteTime time.Time
	identityKeys  []protocol.PublicKey
}

// Open reads the store in config.Directory, which may be absent.
func Open(config Config) (*Store, error) {
	s := &Store{
		config: config, openedAt: time.Now(), approvals: map[protocol.Hash]Approval{}, waitingCounts: map[protocol.Hash]int{}, approvalHolds: map[*Spending][]protocol.Hash{},
		usages: map[usageKey]*usage{}, importTimes: map[protocol.PublicKey]time.Time{}, peerProofs: map[protocol.PublicKey]protocol.Hash{},
		expiredApprovals: map[protocol.Hash]Approval{}, peerReports: map[protocol.PublicKey]peerReport{},
		deferred: map[protocol.PublicKey]deferredState{}, approvalIDsByPayment: map[protocol.OperationKey][]protocol.Hash{},
	}
	s.root = s.newToken(definition{Hash: hashSecret(config.RootSecret), Request: client.TokenRequest{Name: RootName}})
	s.root.isRoot = true
	s.tokensByHash.Store(&map[protocol.Hash]*Token{})
	s.stateFile = stateFile{
		config: &s.config, name: "tokens", capture: func() any { return s.captureState() },
		lossConsequence: "then create the named tokens again, unless another node of the member has them",
	}
	s.usageFile = stateFile{
		config: &s.config, name: "usage", capture: func() any { return s.captureUsage() },
		lossConsequence: "tokens with a daily limit can then pay through this node from the next day",
	}
	s.expiriesFile = stateFile{config: &s.config, name: "expiries", capture: func() any { return s.captureExpiries() }}
	state, usage, expiries := sharedState{}, usageState{}, map[protocol.Hash]time.Time{}
	if err := errors.Join(s.stateFile.readValue(&state), s.usageFile.readValue(&usage)); err != nil {
		return nil, fmt.Errorf("open the tokens in %s: %w", config.Directory, err)
	}
	isCopy := s.isCopy(usage)
	if isCopy {
		usage.StartTime, usage.Records, usage.IdentityKeys, usage.FileID = time.Time{}, nil, nil, ""
	}
	s.restoreUsage(usage)
	_ = s.expiriesFile.readValue(&expiries) // An unreadable file is written again from the tokens.
	hasAllExpiries := restoreExpiries(state.Tokens, expiries)
	s.mergeState(state)
	if !hasAllExpiries {
		_ = s.expiriesFile.syncChanges() // CheckWrites reports and repeats a failed write.
	}
	for _, id := range usage.HeldApprovalIDs {
		s.markApprovalUsedLocked(id)
	}
	if isCopy { // This precedes the next write of the usage file, after which the directory no longer counts as a copy.
		if err := s.resetApprovals(); err != nil {
			return nil, fmt.Errorf("reset the approvals in the copied directory %s: %w", config.Directory, err)
		}
	}
	if len(state.Tokens) > 0 && (isCopy || usage.DirectoryID == "") {
		s.usageFile.version.Add(1)
		_ = s.usageFile.syncChanges() // CheckWrites reports and repeats a failed write.
	}
	return s, nil
}

func hashSecret(secret string) protocol.Hash { return sha256.Sum256([]byte(secret)) }

// FindToken returns the token with secret, even if it is revoked or expired, or nil. It compares only hashes, so its
// duration reveals no secret.
func (s *Store) FindToken(secret string) *Token {
	hash := hashSecret(secret)
	if hash == s.root.Hash && secret != "" {
		return s.root
	}
	tokens := *s.tokensByHash.Load()
	if token := tokens[hash]; token != nil {
		return token
	}
	if token := tokens[hashExpiringSecret(secret)]; token != nil && token.HasExpiry() {
		return token
	}
	return nil
}
