package tokenstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ComputeFenceID returns the ID of the fence of credential that a node submits while finalBlock is its last checkpoint.
func ComputeFenceID(credential protocol.Credential, finalBlock protocol.Hash) protocol.OperationID {
	return deriveRevocationID(credential.AppendTo(finalBlock.AppendTo([]byte("lindqvist/fence"))))
}

// ComputeDeclineID returns the ID of the token revocation that records the decline of the approval with approvalID.
func ComputeDeclineID(approvalID protocol.Hash) protocol.OperationID {
	return deriveRevocationID(approvalID.AppendTo([]byte("lindqvist/offer-decline")))
}

// FindRevokedCredential returns the credential whose fence ends every revoked token with name.
func (s *Store) FindRevokedCredential(name string) protocol.Credential {
	credential := protocol.NewCredential(name, 0)
	for _, token := range *s.tokensByHash.Load() {
		if token.IsRevoked() && token.GetName() == name {
			credential.LedgerSize = max(credential.LedgerSize, token.credential.LedgerSize)
		}
	}
	return credential
}

// HasRevokedCredential reports whether a revoked token has credential.
func (s *Store) HasRevokedCredential(credential protocol.Credential) bool {
	return slices.ContainsFunc(s.ListTokens(), func(token *Token) bool { return token.IsRevoked() && token.credential == credential })
}

// HasNameWithScope reports whether a token with name, revoked or not, has scope.
func (s *Store) HasNameWithScope(name string, scope client.Scope) bool {
	return slices.ContainsFunc(s.ListTokens(), func(token *Token) bool { return token.GetName() == name && token.HasScope(scope) })
}

// MayHaveSignedFor reports whether a node can have signed an operation that expires after now for a token that a revocation of
// name ends. It assumes that this process has no payment key, and that the store has the tokens of the member's other nodes.
func (s *Store) MayHaveSignedFor(name string, maxLifetime time.Duration) bool {
	s.ConfirmTime()
	s.mutex.Lock()
	startTime := s.startTime
	s.mutex.Unlock()
	isStoreRecent, tokens := startTime.IsZero() || s.config.GetLedgerTime().Sub(startTime) <= maxLifetime, s.ListAffectedTokens(name)
	return len(tokens) == 0 || slices.ContainsFunc(tokens, func(token *Token) bool {
		if token.isFromThisRun.Load() && !s.IsShared() {
			return false
		}
		// A restored store may lack a later token with the name.
		return token.HasScope(client.ScopeSubmit) || (isStoreRecent && (startTime.IsZero() || token.CreatedAt.Before(startTime)))
	})
}

// ListUnfencedCredentials returns the credentials of the revoked ones of tokens that ledger has not fenced.
func (s *Store) ListUnfencedCredentials(ledger Ledger, tokens []*Token) (credentials []protocol.Credential) {
	needsFence := s.newFenceFilter(ledger)
	for _, token := range tokens {
		if token.IsRevoked() && needsFence(token.credential) {
			credentials = append(credentials, token.credential)
		}
	}
	return credentials
}

// ListUnfencedNames returns a credential for each revocation of a name that ledger has without its fence, as a node without
// a payment key writes it. The bound is the entry's position, so the fence ends the same tokens.
func (s *Store) ListUnfencedNames(ledger Ledger) (credentials []protocol.Credential, _ error) {
	needsFence, isSearched := s.newFenceFilter(ledger), map[string]bool{}
	for _, token := range s.ListTokens() {
		name := token.GetName()
		if !token.IsRevoked() || isSearched[name] {
			continue
		}
		entries, err := ListNameRevocations(ledger, name)
		if isSearched[name] = true; err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			last := slices.MaxFunc(entries, func(left, right *LedgerEntry) int { return cmp.Compare(left.Position, right.Position) })
			if credential := protocol.NewCredential(name, last.Position); needsFence(credential) {
				credentials = append(credentials, credential)
			}
		}
	}
	return credentials, nil
}

// newFenceFilter returns a function that is false for a credential that ledger has fenced or not reached, and for one whose
// fence would also end a valid token, as after a reuse of its name before protocol version 4.
func (s *Store) newFenceFilter(ledger Ledger) func(protocol.Credential) bool {
	valid, ledgerSize := slices.DeleteFunc(s.ListTokens(), (*Token).IsRevoked), ledger.GetSize()
	return func(credential protocol.Credential) bool {
		isEnded := func(token *Token) bool {
			return token.credential.NameHash == credential.NameHash && token.credential.LedgerSize <= credential.LedgerSize
		}
		return credential.LedgerSize <= ledgerSize && !ledger.IsFenced(credential) && !slices.ContainsFunc(valid, isEnded)
	}
}
