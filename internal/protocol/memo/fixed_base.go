package memo

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// singleUseKey is the ephemeral X25519 key of one verifiable envelope. It multiplies only points that rarely change, so
// constant-time table look-ups replace the Montgomery ladder, with equal results. See journal/measurements/own-transfer-cost.md.
type singleUseKey struct {
	seed    Key
	clamped scalar.Scalar // Not reduced, so that it clears a point's component of small order as X25519 does.
}

func newSingleUseKey(seed Key) *singleUseKey {
	key := &singleUseKey{seed: seed}
	seed[0], seed[31] = seed[0]&248, seed[31]&127|64 // RFC 7748, section 5.
	if _, err := key.clamped.SetBits(seed[:]); err != nil {
		panic(err) // A Key has the size of a scalar.
	}
	return key
}

func (k *singleUseKey) multiplyPoint(table *curve.EdwardsBasepointTable) (product curve.MontgomeryPoint) {
	product.SetEdwards(curve.NewEdwardsPoint().MulBasepoint(table, &k.clamped))
	return product
}

func (k *singleUseKey) computePublicKey() protocol.PublicKey {
	return protocol.PublicKey(k.multiplyPoint(curve.ED25519_BASEPOINT_TABLE))
}

// agreeOnSecret has the results of the function agreeOnSecret.
func (k *singleUseKey) agreeOnSecret(peerKey protocol.PublicKey) (Key, error) {
	table := recipientTables.getTable(peerKey)
	if table == nil {
		return agreeOnSecret(newPrivateKey(k.seed), peerKey)
	}
	point := k.multiplyPoint(table)
	return deriveSecret(point[:])
}

// maxCachedTableCount bounds a tableCache, which is emptied when it is full. A table takes 40 KiB.
const maxCachedTableCount = 1280

// tableCache holds the multiples of public keys.
type tableCache struct {
	mutex  sync.Mutex
	tables map[protocol.PublicKey]*curve.EdwardsBasepointTable
}

var recipientTables = tableCache{tables: map[protocol.PublicKey]*curve.EdwardsBasepointTable{}}

// getTable returns nil for a publicKey that is on the curve's twist or has a small order.
func (c *tableCache) getTable(publicKey protocol.PublicKey) *curve.EdwardsBasepointTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table := c.tables[publicKey]; table != nil {
		return table
	}
	point, err := curve.NewEdwardsPoint().SetMontgomery(new(curve.MontgomeryPoint(publicKey)), 0)
	if err != nil || point.IsSmallOrder() {
		return nil
	}
	if len(c.tables) == maxCachedTableCount {
		clear(c.tables)
	}
	c.tables[publicKey] = curve.NewEdwardsBasepointTable(point)
	return c.tables[publicKey]
}
