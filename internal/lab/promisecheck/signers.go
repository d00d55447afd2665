package promisecheck

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// retiredKeyLifetime lets a batch whose key has lost its authority expire before the check.
const retiredKeyLifetime = 30 * time.Second

func newSigner(network client.Network, member int, seed [32]byte) (*client.Signer, error) {
	return client.NewSigner(network, devnet.GetMemberName(member), ed25519.NewKeyFromSeed(seed[:]))
}

// replaceSigner gives member's clients its rotated payment key, once a node lists that.
func (r *recorder) replaceSigner(ctx context.Context, member int, seed uint64, rotationTime time.Time) {
	for err := devnet.Sleep(ctx, time.Until(rotationTime)); err == nil; err = devnet.Sleep(ctx, statusInterval) {
		var network client.Network
		_, requestErr := r.sendRequest(ctx, member, "/v1/network", nil, &network)
		signer, signerErr := newSigner(network, member, labnet.GetRotatedKeys(seed, member)[config.PurposePayment])
		if requestErr == nil && signerErr == nil {
			r.mutex.Lock()
			r.signers[member], r.rotationSizes[member] = signer, int64(network.Reference.LedgerSize)
			r.mutex.Unlock()
			return
		}
	}
}

func (s session) signSubmission(unsigned submission) submission {
	s.mutex.Lock()
	signer, isRotated := s.signers[s.member], s.rotationSizes[s.member] != 0
	s.mutex.Unlock()
	unsigned.hasRetiringKey = !isRotated && !s.findKeyChange(s.member).IsZero()
	if unsigned.hasRetiringKey && unsigned.expiresAt.IsZero() {
		unsigned.expiresAt = computeExpiry(retiredKeyLifetime)
	}
	batches, err := signer.SignTransfers(unsigned.buildRequests()...)
	if err != nil {
		panic(err) // The requests are valid by construction.
	}
	unsigned.batch = &batches[0]
	return unsigned
}
