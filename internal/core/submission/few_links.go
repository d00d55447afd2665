package submission

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A producer with few links receives blocks seconds late, which also lengthens every timeout of its router. It therefore does not
// wait for the blocks that it knows to be useless (journal/bugs/network-change-is-slow.md).

// skipsOwnProducer reports whether another producer is connected, while this node's own blocks reach too few signers to be cited.
func (r *Router) skipsOwnProducer(epoch *protocol.Epoch) bool {
	if r.config.IsSecondary || !epoch.IsProducer(r.config.Self) {
		return false
	}
	connectedCount := 0
	for _, signer := range epoch.Signers {
		if _, isConnected := r.getOneWayDelay(signer); isConnected {
			if connectedCount++; connectedCount > len(epoch.Signers)-epoch.Quorum {
				return false
			}
		}
	}
	return slices.ContainsFunc(epoch.Producers, func(producer protocol.MemberIndex) bool {
		_, isConnected := r.getOneWayDelay(producer)
		return isConnected && producer != r.config.Self
	})
}

// resendUnreachableBatches ends the attempts and the inclusions that depend on a lost link, if skipsOwnProducer.
func (r *Router) resendUnreachableBatches() {
	if len(r.tracked) == 0 || r.isStalled(r.advancedAt) || !r.skipsOwnProducer(r.epoch) {
		return
	}
	for _, awaited := range r.dispatches {
		awaited.attempts = slices.DeleteFunc(awaited.attempts, func(pending attempt) bool {
			_, isConnected := r.getOneWayDelay(pending.producer)
			return !isConnected || pending.producer == r.config.Self
		})
	}
	var collected *dispatch
	r.inclusions = slices.DeleteFunc(r.inclusions, func(included inclusion) bool {
		isOwn := included.batch != nil && included.producer == r.config.Self
		if isOwn {
			collected = r.addBypassedBatch(collected, included)
		}
		return isOwn
	})
}
