package tokenstore

import (
	"crypto/sha512"
	"fmt"
	"maps"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// hashExpiringSecret differs from hashSecret so that release 0.3.0, which drops the expiry from a replicated
// token, cannot authenticate that token. See journal/decisions/security/token-expiry.md.
func hashExpiringSecret(secret string) protocol.Hash { return sha512.Sum512_256([]byte(secret)) }

// getDurationUntil uses the later of the node's time and the ledger's, so that a clock that is set back revives no token.
func (c *Config) getDurationUntil(deadline time.Time) time.Duration {
	return min(deadline.Sub(c.GetTime()), deadline.Sub(c.GetLedgerTime()))
}

// HasExpiry reports whether t has an expiry time.
func (t *Token) HasExpiry() bool { return !t.Request.ExpiresAt.IsZero() }

// GetRemainingLifetime returns the duration until t expires. It requires HasExpiry.
func (t *Token) GetRemainingLifetime() time.Duration {
	return t.config.getDurationUntil(t.Request.ExpiresAt)
}

// IsExpired reports whether t has reached its expiry time. Unlike a revocation, that ends no pending operation.
func (t *Token) IsExpired() bool { return t.HasExpiry() && t.GetRemainingLifetime() <= 0 }

// IsValid reports whether t is neither revoked nor expired.
func (t *Token) IsValid() bool { return !t.IsRevoked() && !t.IsExpired() }

// checkExpiry refuses an expiresAt in the past, or after the expiry of creator. Zero means no expiry.
func (s *Store) checkExpiry(creator *Token, expiresAt time.Time) error {
	if !expiresAt.IsZero() && s.config.getDurationUntil(expiresAt) <= 0 {
		return newFieldError("expires_at", "%s is not after the node's time and the ledger's", expiresAt.Format(time.RFC3339))
	}
	if limit := creator.Request.ExpiresAt; creator.HasExpiry() && (expiresAt.IsZero() || expiresAt.After(limit)) {
		return fmt.Errorf("%w: token %q can create only tokens whose expires_at is at most its own, %s", ErrForbidden, creator.GetName(), limit.Format(time.RFC3339))
	}
	return nil
}

// expiredTokenRetention is how long a store keeps an expired token. It outlasts the token's approvals and pending operations.
const expiredTokenRetention = 7 * 24 * time.Hour

// isPastRetention reports whether a store with tokenCount tokens deletes that of record. No node can revive it, because every valid
// copy has its expiry, or ApplyLedgerRevocation finds its entry.
func (s *Store) isPastRetention(record tokenRecord, tokenCount int) bool {
	isOld := func(instant time.Time) bool { return s.config.GetLedgerTime().Sub(instant) > expiredTokenRetention }
	expiresAt := record.Definition.Request.ExpiresAt
	return (!expiresAt.IsZero() && isOld(expiresAt)) || (tokenCount > maxRetainedTokenCount && record.RevocationTime != nil && isOld(*record.RevocationTime))
}

func (s *Store) deleteUsagesLocked(defined *definition) {
	for _, key := range defined.listUsageKeys() {
		delete(s.usages, key)
	}
}

func (s *Store) deleteExpiredTokensLocked() {
	var remaining map[protocol.Hash]*Token
	tokenCount := s.CountTokens()
	for hash, token := range *s.tokensByHash.Load() {
		if s.isPastRetention(token.getRecord(), tokenCount) {
			tokenCount--
			if remaining == nil {
				remaining = maps.Clone(*s.tokensByHash.Load())
			}
			delete(remaining, hash)
			s.deleteUsagesLocked(&token.definition)
		}
	}
	if remaining != nil {
		s.tokensByHash.Store(&remaining)
		s.stateFile.version.Add(1)
	}
}

// captureExpiries returns the content of the expiries file, which release 0.3.0 leaves unchanged when it rewrites the tokens without them.
func (s *Store) captureExpiries() map[protocol.Hash]time.Time {
	expiries := map[protocol.Hash]time.Time{}
	for hash, token := range *s.tokensByHash.Load() {
		if token.HasExpiry() {
			expiries[hash] = token.Request.ExpiresAt
		}
	}
	return expiries
}

// restoreExpiries completes records with expiries, and reports whether that has the expiry of each.
func restoreExpiries(records []tokenRecord, expiries map[protocol.Hash]time.Time) (isComplete bool) {
	isComplete = true
	for index := range records {
		defined := &records[index].Definition
		if expiresAt, isStored := expiries[defined.Hash]; isStored {
			defined.Request.ExpiresAt = expiresAt
		} else if !defined.Request.ExpiresAt.IsZero() {
			isComplete = false
		}
	}
	return isComplete
}

// restoreExpiry returns the replacement of a token whose expiry release 0.3.0 has dropped. A revocation of either ends both.
func (s *Store) restoreExpiry(token *Token, expiresAt time.Time) *Token {
	restored := &Token{definition: token.definition, config: &s.config, credential: token.credential, Validity: token.Validity, endValidity: token.endValidity}
	restored.Request.ExpiresAt = expiresAt
	return restored
}
