package memo

import (
	"crypto/ecdh"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCachedSecretCount bounds a secretCache, which is emptied when it is full.
const maxCachedSecretCount = 4 * protocol.MaxMemberCount

// secretCache holds the results of key agreement, which takes 30 times as long as the rest of a memo.
type secretCache struct {
	mutex   sync.RWMutex
	secrets map[keyPair]Key
}

type keyPair struct {
	own  *ecdh.PrivateKey
	peer protocol.PublicKey
}

func (c *secretCache) getSecret(pair keyPair) (Key, error) {
	c.mutex.RLock()
	secret, isCached := c.secrets[pair]
	c.mutex.RUnlock()
	if isCached {
		return secret, nil
	}
	secret, err := agreeOnSecret(pair.own, pair.peer)
	if err != nil {
		return Key{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.secrets == nil || len(c.secrets) == maxCachedSecretCount {
		c.secrets = map[keyPair]Key{}
	}
	c.secrets[pair] = secret
	return secret, nil
}
