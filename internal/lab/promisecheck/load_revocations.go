package promisecheck

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	tokenCount = 30
	// maxTokenPaymentInterval is the longest time between two payments of a token at one node.
	maxTokenPaymentInterval = 6 * time.Second
	// keyRevocationAttemptCount attempts follow the request that revokes a payment key, one per keyRevocationAttemptInterval.
	keyRevocationAttemptCount    = 160
	keyRevocationAttemptInterval = 50 * time.Millisecond
	keyRevocationAttemptLifetime = 2 * time.Second
)

// tokenReport is the life cycle of a named token.
type tokenReport struct {
	name, secret string
	creatorNode  int
	// revocationSentAt is the start of the first request to revoke it, and revocation is the one that succeeded, or nil.
	revocationSentAt time.Time
	revocation       *origin
	// revokedSize is a ledger size that the node of revocation reported afterwards, or 0.
	revokedSize int64
	// nameRevocationIDs has, for each request to revoke it, the IDs, in protocol versions 2 and 3, of the entry that this may add for its name.
	nameRevocationIDs []uuid.UUID
}

// startRevocationSessions starts the clients of named tokens, for the members with a secondary node if there are any,
// and those that pay while the schedule revokes their payment key.
func (r *recorder) startRevocationSessions(ctx context.Context, seed uint64, sessions *sync.WaitGroup) {
	seeds := rand.New(rand.NewPCG(seed+1, seed))
	newSession := func(member int) session {
		return session{r, rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())), member}
	}
	members := slices.DeleteFunc(slices.Clone(r.honestMembers), func(member int) bool { return len(r.listNodes(member)) == 1 })
	if len(members) == 0 {
		members = r.honestMembers
	}
	for index := range tokenCount {
		s := newSession(members[index%len(members)])
		sessions.Go(func() { s.useAndRevokeToken(ctx) })
	}
	for _, fault := range r.faults {
		for _, member := range fault.Members {
			if fault.Action == labnet.ActionRevoke && slices.Contains(r.honestMembers, member) {
				s := newSession(member)
				sessions.Go(func() { s.payDuringKeyRevocation(ctx, r.loadStart.Add(fault.GetOffset())) })
			}
		}
	}
}

// useAndRevokeToken pays with a new token at each node of the member until the load ends, and revokes it at a random time.
func (s session) useAndRevokeToken(ctx context.Context) {
	var token client.Token
	request := client.TokenRequest{Name: "token-" + s.generateID().String()[:8], Scopes: []client.Scope{client.ScopeSubmit, client.ScopeReadMemos}}
	creation, err := s.sendRequest(ctx, s.pickOwnNode(), "/v1/tokens", request, &token)
	if err != nil {
		return
	}
	_ = devnet.Sleep(ctx, time.Until(s.loadStart)) // The next request fails if ctx has ended.
	var payers sync.WaitGroup
	for _, node := range s.listNodes(s.member) {
		payer := session{s.recorder, rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())), s.member}
		payers.Go(func() {
			for ctx.Err() == nil && time.Until(s.loadEnd) > maxTokenPaymentInterval {
				payer.sleepUpTo(ctx, maxTokenPaymentInterval)
				sent := payer.buildSubmission(1)
				sent.secret = token.Secret
				payer.submitTransfers(ctx, node, sent, "")
			}
		})
	}
	report := tokenReport{name: token.Name, secret: token.Secret, creatorNode: creation.node}
	s.sleepWithinLoad(ctx)
	s.revokeToken(ctx, token.Name, &report)
	appendRecord(s.recorder, &s.tokens, report)
	payers.Wait()
}

// revokeToken repeats its request at one node until that succeeds or the load ends.
func (s session) revokeToken(ctx context.Context, name string, report *tokenReport) {
	report.revocationSentAt = time.Now()
	for node := s.pickOwnNode(); ctx.Err() == nil && time.Now().Before(s.loadEnd); s.sleepUpTo(ctx, 2*time.Second) {
		id := tokenstore.ComputeNameRevocationID(name, uint64(len(report.nameRevocationIDs)/2))
		report.nameRevocationIDs = append(report.nameRevocationIDs, id, protocol.DeriveRevocationID(id))
		source, err := s.executeRequest(ctx, node, apiRequest{method: http.MethodDelete, path: "/v1/tokens/" + name}, &client.Token{})
		if err == nil {
			report.revocation, report.revokedSize = source, int64(s.readStatus(ctx, node).Checkpoint.LedgerSize)
			return
		}
	}
}

// payDuringKeyRevocation leaves attempts at the member's nodes that the revoked payment key can no longer sign.
func (s session) payDuringKeyRevocation(ctx context.Context, requestedAt time.Time) {
	var requests sync.WaitGroup
	for index := range keyRevocationAttemptCount {
		_ = devnet.Sleep(ctx, time.Until(requestedAt.Add(time.Duration(index)*keyRevocationAttemptInterval))) // The request fails if ctx has ended.
		sent, node := s.buildSubmission(1), s.pickOwnNode()
		sent.expiresAt = computeExpiry(keyRevocationAttemptLifetime)
		requests.Go(func() { s.submitTransfers(ctx, node, sent, "") })
	}
	requests.Wait()
}
