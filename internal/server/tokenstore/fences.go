package tokenstore

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ComputeFenceID returns the ID of the fence of credential that a node submits while finalBlock is its last checkpoint.
func ComputeFenceID(credential protocol.Credential, finalBlock protocol.Hash) protocol.OperationID {
	return deriveRevocationID(credential.AppendTo(finalBlock.AppendTo([]byte("lindqvist/fence"))))
}

// ComputeDeclineID returns the ID of the token revocation that records the decline of the offer with approvalID.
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

// ListUnfencedCredentials returns the credentials of the revoked tokens that ledger has not fenced. It omits one whose fence would
// also end a valid token, as after a reuse of its name before protocol version 4, and one that is ahead of ledger.
func (s *Store) ListUnfencedCredentials(ledger Ledger) (credentials []protocol.Credential) {
	tokens, ledgerSize := s.ListTokens(), ledger.GetSize()
	for _, token := range tokens {
		credential := token.credential
		isEnded := func(other *Token) bool {
			return other.credential.NameHash == credential.NameHash && other.credential.LedgerSize <= credential.LedgerSize && !other.IsRevoked()
		}
		if token.IsRevoked() && credential.LedgerSize <= ledgerSize && !ledger.IsFenced(credential) && !slices.ContainsFunc(tokens, isEnded) {
			credentials = append(credentials, credential)
		}
	}
	return credentials
}
