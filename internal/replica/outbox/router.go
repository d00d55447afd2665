package outbox

import (
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Router is the machine around submission.Router. The driver serializes its calls apart from those of
// Machine, so that neither a request nor a disk can make it miss a send deadline.
type Router struct {
	*submission.Router
	hasPaymentKey bool
	store         LedgerReader
	conditions    atomic.Pointer[submission.Conditions]
	status        atomic.Pointer[routerStatus]
	// New batches cite no block after lastVersion3Block, unless that is zero or the Machine has cleared hasVersion3Attempts.
	lastVersion3Block   protocol.Reference
	hasVersion3Attempts atomic.Bool
}

// routerStatus is what a Router publishes after each step.
type routerStatus struct {
	submission.RouterStatistics
	sendDeadline time.Time
	allowance    submission.Allowance
}

func newRouter(settings Settings, final protocol.Checkpoint) *Router {
	r := &Router{hasPaymentKey: settings.PaymentSigner != nil}
	r.Router = submission.NewRouter(submission.RouterConfig{
		Network: settings.Network, Self: settings.Self, IsSecondary: settings.IsSecondary, PaymentSigner: settings.PaymentSigner, Peers: settings.Peers,
		IdentitySigner: settings.IdentitySigner, MinCapacity: settings.MinCapacity, SelectReference: r.selectReference, HasEntry: r.hasEntry,
	}, settings.GetTime(), final)
	r.status.Store(&routerStatus{})
	r.conditions.Store(&submission.Conditions{})
	return r
}

// hasEntry is submission.RouterConfig.HasEntry. The store is at least as recent as the router's reference, and its duplicate window
// covers every operation that has not expired. After a failed read, the operation waits for its expiry or a restart.
func (r *Router) hasEntry(operation *protocol.Operation) bool {
	if operation.Kind == protocol.KindExpiryMarker || operation.Kind.RevokesToken() { // A second entry of these reports no payment as unpaid.
		return false
	}
	resolution, err := r.store.ResolveID(operation.GetKey())
	return err != nil || (&idEntries{resolution}).hasEnded(operation)
}

// ObserveConditions reports the latest conditions. It may run concurrently with the other methods.
func (r *Router) ObserveConditions(conditions submission.Conditions) {
	if *r.conditions.Load() != conditions {
		r.conditions.Store(new(conditions))
	}
}

// AddItems queues Effects.Items.
func (r *Router) AddItems(items []Item) {
	for _, item := range items {
		if item.knownCutoffMs < r.GetCutoffMs() && !item.removeOperations(isRevocable) {
			continue
		}
		switch {
		case item.lateDeadlineMs > 0:
			r.AddLateBatch(item.batch, item.lateDeadlineMs)
		case item.batch != nil:
			r.AddBatch(item.batch)
		case !r.hasPaymentKey && (item.rows != nil || !item.operation.Kind.IsSignableByNode()):
			// A restored operation waits for its earlier copy or for its expiry.
		case item.rows != nil:
			r.AddRows(item.rows, item.sequence)
		default:
			r.AddOperation(item.operation)
		}
	}
}

// Advance returns the messages that are due. A recipient may be the node itself.
func (r *Router) Advance(now time.Time) []protocol.Envelope {
	r.SetConditions(*r.conditions.Load())
	envelopes := r.Router.Advance(now)
	r.status.Store(&routerStatus{r.GetStatistics(), r.GetSendDeadline(), r.GetAllowance()})
	return envelopes
}

func (r *Router) getStatus() *routerStatus { return r.status.Load() }
