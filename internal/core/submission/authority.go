package submission

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// SelectSigner returns the key with which a node of member signs its batches: that of paymentSigner if the ledger lists it.
// Otherwise it is the identity key, which has authority only for operations that move no money.
func SelectSigner(configuration *protocol.Configuration, member protocol.MemberIndex, paymentSigner, identitySigner protocol.Signer) protocol.Signer {
	if paymentSigner != nil {
		listedKey := configuration.GetMemberKeys(member).Payment
		signer := protocol.SelectSigner(paymentSigner, listedKey)
		if signer.GetPublicKey() == listedKey || identitySigner == nil {
			return signer
		}
	}
	return protocol.SelectSigner(identitySigner, configuration.ListIdentityKeys(member)...)
}

// iterateBatchable yields the oldest operations for which the router's key has equal authority. In a mixed batch,
// a payment that waits for a key would hold back the expiry markers.
func (r *Router) iterateBatchable(yield func(*protocol.Operation) bool) {
	hasPaymentKey := ledger.HasAuthority(r.epoch.Configuration, r.config.Self, r.signer.GetPublicKey(), protocol.KindTransfer)
	for _, operation := range r.operations {
		first := r.operations[0]
		isBatchable := hasPaymentKey || operation.Kind == first.Kind || (!operation.Kind.IsSignableByNode() && !first.Kind.IsSignableByNode())
		if !isBatchable || !yield(operation) {
			return
		}
	}
}

// adoptEpoch follows final changes of keys and member states. The node's batches under a replaced key
// are signed again; operations that have just executed become duplicates, which have no effect. A batch
// without authority is not sent until it regains it, because its omission is no fault of a producer.
func (r *Router) adoptEpoch() {
	epoch := r.config.Network.GetCurrentEpoch()
	if epoch == r.epoch {
		return
	}
	r.epoch = epoch
	for _, state := range r.history.states { // The member's quota weight may have changed.
		state.lowQuotaUntil = time.Time{}
	}
	r.allowance.OverQuotaUntil = time.Time{}
	r.signer = SelectSigner(epoch.Configuration, r.config.Self, r.config.PaymentSigner, r.config.IdentitySigner)
	for _, digest := range slices.SortedFunc(maps.Keys(r.tracked), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		tracked := r.tracked[digest]
		hasReplacedKey := tracked.isOwn && tracked.batch.Key != r.signer.GetPublicKey()
		if hasReplacedKey || tracked.hasAuthority != HasAuthority(epoch.Configuration, tracked.batch) {
			r.requeueBatch(tracked)
		}
	}
}

// requeueBatch makes tracked new work. The node's own batch gets the current key and reference.
func (r *Router) requeueBatch(tracked *trackedBatch) {
	batch := tracked.batch
	r.releaseBatch(tracked)
	r.addReleasedBatch(batch, tracked.isOwn)
}

func (r *Router) addReleasedBatch(batch *protocol.Batch, isOwn bool) {
	if !isOwn {
		r.AddBatch(batch)
		return
	}
	var rows []protocol.Operation
	for _, operation := range batch.Operations {
		if operation.Kind.IsSignableByNode() {
			r.AddOperation(&operation)
		} else {
			rows = append(rows, operation)
		}
	}
	r.queueOwnBatch(rows, batch.Extensions)
}

// pruneUnauthorized releases the batches that expired while they had no authority.
func (r *Router) pruneUnauthorized() {
	for _, tracked := range r.unauthorized {
		r.releaseIfExpired(tracked)
	}
	r.unauthorized = slices.DeleteFunc(r.unauthorized, func(tracked *trackedBatch) bool { return tracked.batch == nil })
}
