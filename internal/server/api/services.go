package api

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

// queryService reads the ledger and the outbox, and describes their content: look-ups, listings, statements and events.
// Each later type in this file embeds the previous one, so the compiler refuses a call in the other direction.
type queryService struct {
	Config
	*budget
	directory        atomic.Pointer[memberDirectory]
	outboxReferences outboxReferences
	problemCounter   *prometheus.CounterVec
	// idListPermits has a *semaphore.Weighted for each token that has looked up a list of IDs.
	idListPermits sync.Map
}

// governanceService describes proposals, and refuses unsafe actions.
type governanceService struct {
	queryService
}

// revocationService publishes the revocations of tokens on the ledger.
type revocationService struct {
	governanceService
	// fenceBounds maps the name of a revoked token to the ledger size at its last revocation here, which its fence states.
	fenceBounds sync.Map
}

// submissionService builds operations, applies the limits of tokens to them, and passes them to the outbox.
type submissionService struct {
	revocationService
	denialLogLimiters sync.Map // From *tokenstore.Token, which is nil for an unknown one, to *rate.Limiter.
	// cancellationRows has a *semaphore.Weighted for each token that has cancelled a file.
	cancellationRows sync.Map
	// permitQueues has a *cpuscheduler.Scheduler for each token that has sent a list.
	permitQueues          sync.Map
	batchVerifier         batchVerifier
	submissionLog         *submissionLog
	barrier               *sharedBarrier
	verifiableMemoLimiter *rate.Limiter
	charges               *chargeCounter
}

// server authenticates, admits and routes requests, and serves the administration of the node and its tokens.
type server struct {
	submissionService
	pacing          httpserver.PacingPolicy
	drain           drainState
	metricsGroup    singleflight.Group
	responseCounter *prometheus.CounterVec
}

func newServer(config Config, budget *budget) *server {
	s := &server{}
	s.Config, s.budget = config, budget
	return s
}
