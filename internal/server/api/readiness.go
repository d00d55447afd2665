package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var (
	errMemoEncryption = errors.New("encrypt the memo")
	errRejectedAction = errors.New("the node refuses the batch")
)

// readiness is what the node's state allows a submission to conclude. Get it before reading the epoch
// or the store: what is read afterwards is at least as recent.
type readiness struct {
	// unreadiness is the 503 of a node whose checkpoint is not current, or nil.
	unreadiness error
	// refusal is the error of every new operation, or nil while the node accepts them.
	refusal error
	// mayPredateVersion4 is that of outbox.SubmitOptions.
	mayPredateVersion4 bool
	// isMemberRemoved means that no later checkpoint restores the authority of the operations' member.
	isMemberRemoved bool
}

func (s *revocationService) getReadiness() (result readiness) {
	status := s.Node.GetStatus()
	result.mayPredateVersion4 = !s.Store.GetHead().Configuration.IsVersion4()
	result.isMemberRemoved = s.isRemoved() && !s.Network.IsBeforeProvenEpoch(s.Store.GetHead().Configuration.Number)
	if s.Submissions.CheckWrites() != nil {
		result.refusal = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the node cannot store new operations, because a write to its disk has not returned")
	}
	if status.State == client.NodeReady && !status.IsRefusingSubmissions {
		if age := s.GetTime().Sub(s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot)); age > protocol.MaxFinalityLag {
			result.unreadiness = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
				"the node cannot check the request against a checkpoint that is %s old", age.Round(time.Second))
		}
		return result
	}
	result.unreadiness = describeUnreadiness(&status)
	if status.IsRefusingSubmissions || status.State == client.NodeSyncing {
		result.refusal = result.unreadiness
	}
	return result
}

// mergeWith returns the readiness of a request during which the node had both.
func (r readiness) mergeWith(other readiness) readiness {
	return readiness{cmp.Or(r.unreadiness, other.unreadiness), cmp.Or(r.refusal, other.refusal), r.mayPredateVersion4 || other.mayPredateVersion4,
		r.isMemberRemoved && other.isMemberRemoved}
}

// replaceStaleError returns the retryable 503 instead of err if err may result from outdated state.
func (r readiness) replaceStaleError(err error) error {
	if r.unreadiness != nil && dependsOnLedgerState(err) && (!r.isMemberRemoved || !errors.Is(err, outbox.ErrUnauthorized)) {
		return r.unreadiness
	}
	return err
}

// dependsOnLedgerState reports whether a node with a later checkpoint might not return err.
func dependsOnLedgerState(err error) bool {
	if invalid, isInvalid := errors.AsType[*operationbuilder.FieldError](err); isInvalid {
		return invalid.DependsOnEpoch()
	}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Code == client.CodeNotFinal {
		return problem.IsRetryable
	}
	for _, target := range []error{
		errMemoEncryption, errRejectedAction, outbox.ErrUnreadableMemo, outbox.ErrUnauthorized, outbox.ErrUnknownReference, outbox.ErrInvalidExpiry,
	} {
		if errors.Is(err, target) {
			return !errors.Is(err, outbox.ErrNoPaymentKey)
		}
	}
	return false
}

// diagnosticRouteIDs lists the routes under /v1 that report no result of the ledger.
var diagnosticRouteIDs = []string{"getStatus", "getPeers", "getGenesis", "getConsoleSnapshot", "listTokens", "revokeToken"}

// checkLedgerIsAuthentic refuses every other route while retired keys could have certified the node's ledger.
func (s *server) checkLedgerIsAuthentic(route *route) error {
	if s.Network.GetProvenEpochs() == nil || slices.Contains(diagnosticRouteIDs, route.id) {
		return nil
	}
	number := s.Store.GetHead().Configuration.Number
	if !s.Network.IsBeforeProvenEpoch(number) {
		return nil
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeSyncing, "the node is syncing: catching up from epoch %d to epoch %d", number, s.Network.GetPeerEpoch().Number)
}
