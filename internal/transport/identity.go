package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// identity is one of this member's identity keys, in the certificate that carries it.
type identity struct {
	key         protocol.PublicKey
	certificate tls.Certificate
}

func newIdentities(config Config) ([]identity, error) {
	var identities []identity
	for _, seed := range append([][32]byte{config.IdentitySeed}, config.RotatedIdentitySeeds...) {
		key := ed25519.NewKeyFromSeed(seed[:])
		template := &x509.Certificate{SerialNumber: big.NewInt(1)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			return nil, fmt.Errorf("create the identity certificate: %w", err)
		}
		identities = append(identities, identity{
			protocol.PublicKey(key.Public().(ed25519.PublicKey)), tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key},
		})
	}
	return identities, nil
}

// findRegisteredIdentity returns the index of the identity that epoch lists, or else 0. A mismatch is
// no error, because the key may be that of an epoch still to be fetched.
func (t *Transport) findRegisteredIdentity(epoch *protocol.Epoch) int {
	registered := epoch.GetMemberKeys(t.config.Self).Identity
	index := slices.IndexFunc(t.identities, func(held identity) bool { return held.key == registered })
	if index < 0 {
		t.config.Logger.Warn("this node lacks the registered identity key; peers in this epoch refuse it", "epoch", epoch.Number, "registered_key", registered)
	}
	return max(0, index)
}

// selectCertificate returns the certificate for a connection. For an inbound one, dialed is nil.
func (t *Transport) selectCertificate(dialed *peer, lane Lane) tls.Certificate {
	index := t.refreshMembership().identityIndex
	if dialed != nil {
		dialed.mutex.Lock()
		defer dialed.mutex.Unlock()
		index += dialed.links[lane].identityOffset
	}
	return t.identities[index%len(t.identities)].certificate
}

// recordRejectionLocked selects the next identity for the link, and reports whether all were refused.
// The peers may have finalized a rotation of this member's key that this node has missed, and only
// the new key can then fetch it.
func (p *peer) recordRejectionLocked(l *link) (hasTriedAll bool) {
	l.identityOffset = (l.identityOffset + 1) % len(p.transport.identities)
	return l.identityOffset == 0
}
