package submission

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// adoptPaymentKey follows a final rotation of the member's payment key. A batch under an earlier key
// can no longer execute, so its operations are signed again. Those that have just executed become
// duplicates, which have no effect.
func (r *Router) adoptPaymentKey() {
	epoch := r.config.Network.GetCurrentEpoch()
	if r.config.PaymentSigner == nil || epoch == r.paymentEpoch {
		return
	}
	r.paymentEpoch = epoch
	key := epoch.GetMemberKeys(r.config.Self).Payment
	signer := protocol.SelectSigner(r.config.PaymentSigner, key)
	if signer.GetPublicKey() != key {
		return
	}
	r.paymentSigner = signer
	for _, digest := range slices.SortedFunc(maps.Keys(r.tracked), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		if tracked := r.tracked[digest]; tracked.isOwn && tracked.batch.Key != key {
			for index := range tracked.batch.Operations {
				r.AddOperation(&tracked.batch.Operations[index])
			}
			r.releaseBatch(tracked)
		}
	}
}
