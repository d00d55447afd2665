package tokenstore

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A token ends with the named token that created it, because a thief may have done that. See journal/bugs/removed-secondary-keeps-tokens.md.

// collectDescendants appends to ancestors each of tokens that one of them has created, directly or not.
func collectDescendants(tokens, ancestors []*Token, getCreatorHash func(*Token) protocol.Hash) []*Token {
	children, isCollected := map[protocol.Hash][]*Token{}, map[protocol.Hash]bool{}
	for _, token := range tokens {
		creatorHash := getCreatorHash(token)
		children[creatorHash] = append(children[creatorHash], token)
	}
	for _, ancestor := range ancestors {
		isCollected[ancestor.Hash] = true
	}
	delete(children, protocol.Hash{})
	for index := 0; index < len(ancestors); index++ {
		for _, child := range children[ancestors[index].Hash] {
			if !isCollected[child.Hash] {
				isCollected[child.Hash], ancestors = true, append(ancestors, child)
			}
		}
	}
	return ancestors
}

// revokeDescendants ends each of tokens whose stated creator is revoked. A token of release 0.4.0 states none, and ends only with
// an ancestor that has endsDescendants. So the upgrade does not end those whose creator was revoked before it.
func revokeDescendants(tokens []*Token) {
	revoked := slices.DeleteFunc(slices.Clone(tokens), func(token *Token) bool { return !token.IsRevoked() })
	if slices.ContainsFunc(tokens, func(token *Token) bool { return !token.IsRevoked() && !token.statesCreator() }) {
		ancestors := slices.DeleteFunc(slices.Clone(revoked), func(token *Token) bool { return !token.endsDescendants.Load() })
		revoked = append(revoked, collectDescendantsOfAnyRelease(slices.SortedFunc(slices.Values(tokens), compareAges), ancestors)...)
	}
	for _, token := range collectDescendants(tokens, revoked, func(token *Token) protocol.Hash { return token.CreatorHash }) {
		token.endValidity()
	}
}

// statesCreator is false if a named token has created t at a node of release 0.4.0 or earlier, or such a node has relayed t.
func (t *Token) statesCreator() bool {
	return t.CreatorHash != (protocol.Hash{}) || t.CreatedBy == RootName
}

// collectDescendantsOfAnyRelease is collectDescendants, and finds an unstated creator by its name. tokens are oldest first.
func collectDescendantsOfAnyRelease(tokens, ancestors []*Token) []*Token {
	tokensByName := map[string][]*Token{}
	for _, token := range tokens {
		tokensByName[token.GetName()] = append(tokensByName[token.GetName()], token)
	}
	return collectDescendants(tokens, ancestors, func(token *Token) protocol.Hash {
		if token.statesCreator() {
			return token.CreatorHash
		}
		return findHolderOfName(tokensByName[token.CreatedBy], token.CreatedAt)
	})
}

// ListAffectedTokens returns the tokens that a revocation of name ends: those with that name, oldest first, and then their descendants.
func (s *Store) ListAffectedTokens(name string) []*Token {
	tokens, affected := s.ListTokens(), s.listNamesakes(name)
	for _, token := range tokens { // The store may lack the creator itself.
		if token.CreatedBy == name && token.GetName() != name {
			affected = append(affected, token)
		}
	}
	return collectDescendantsOfAnyRelease(tokens, affected)
}

// findHolderOfName returns the hash of the last of namesakes, which are oldest first, that was created by instant.
// Otherwise it returns that of the first, or zero.
func findHolderOfName(namesakes []*Token, instant time.Time) (hash protocol.Hash) {
	for index, token := range namesakes {
		if index == 0 || !token.CreatedAt.After(instant) {
			hash = token.Hash
		}
	}
	return hash
}

// listNamesakes returns the tokens with name, oldest first.
func (s *Store) listNamesakes(name string) (namesakes []*Token) {
	for _, token := range *s.tokensByHash.Load() {
		if token.GetName() == name {
			namesakes = append(namesakes, token)
		}
	}
	slices.SortFunc(namesakes, compareAges)
	return namesakes
}

// findCreator returns the named token that created t, or nil.
func (s *Store) findCreator(token *Token) *Token {
	if token.CreatorHash == (protocol.Hash{}) {
		return nil
	}
	return (*s.tokensByHash.Load())[token.CreatorHash]
}

// findCreatorOfAnyRelease is findCreator, and finds an unstated creator by its name.
func (s *Store) findCreatorOfAnyRelease(token *Token) *Token {
	if token.statesCreator() {
		return s.findCreator(token)
	}
	return (*s.tokensByHash.Load())[findHolderOfName(s.listNamesakes(token.CreatedBy), token.CreatedAt)]
}

// FormatDescendantsName returns the argument of ComputeNameRevocationID for the entries that end the earlier tokens whose unstated
// creator has name. It is no valid name of a token. See journal/bugs/unknown-name-spares-old-descendant.md.
func FormatDescendantsName(name string) string { return name + "/descendants" }

// MayLackDescendants reports whether the store has no token with name, or such a token can have created one at another node.
func (s *Store) MayLackDescendants(name string) bool {
	return len(s.listNamesakes(name)) == 0 || (s.IsShared() && s.HasNameWithScope(name, client.ScopeOperate))
}

// HasDescendantsRevocation reports whether ledger has an entry of FormatDescendantsName after the creation of every known token with name.
func (s *Store) HasDescendantsRevocation(ledger Ledger, name string) bool {
	entries, _ := ListNameRevocations(ledger, FormatDescendantsName(name)) // A failed read proves no entry.
	tokens := s.listNamesakes(name)
	return slices.ContainsFunc(entries, func(entry *LedgerEntry) bool {
		return !slices.ContainsFunc(tokens, func(token *Token) bool { return !token.wasCreatedBefore(entry) })
	})
}

// applyDescendantsRevocation durably revokes token if ledger has an entry of FormatDescendantsName for it or for one of its ancestors.
func (s *Store) applyDescendantsRevocation(token *Token, ledger Ledger) error {
	// A forged record can form a cycle.
	for depth := 0; token != nil && depth < s.CountTokens(); token, depth = s.findCreatorOfAnyRelease(token), depth+1 {
		if token.statesCreator() {
			continue
		}
		entries, err := ListNameRevocations(ledger, FormatDescendantsName(token.CreatedBy))
		if err != nil {
			return err
		} else if slices.ContainsFunc(entries, token.wasCreatedBefore) {
			s.mergeState(sharedState{Tokens: []tokenRecord{{Definition: token.definition, IsRevoked: true, EndsDescendants: true}}})
			return s.syncFiles()
		}
	}
	return nil
}

// IsKnownToEveryPeer reports whether each of the member's other nodes has sent token as valid. A later revocation of its
// creator at any of them then fences it too.
func (s *Store) IsKnownToEveryPeer(token *Token) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.holdsForEveryPeer(func(peer protocol.PublicKey) bool { return slices.Contains(token.holdingPeers, peer) })
}

// recordHolderLocked must follow the merge of records, which skips those past their retention.
func (s *Store) recordHolderLocked(sender protocol.PublicKey, records []tokenRecord) {
	for _, record := range records {
		if token := (*s.tokensByHash.Load())[record.Definition.Hash]; token != nil && !record.IsRevoked && !slices.Contains(token.holdingPeers, sender) {
			token.holdingPeers = append(token.holdingPeers, sender)
		}
	}
}

// DiscardToken durably revokes a token whose secret nobody has received.
func (s *Store) DiscardToken(token *Token) error {
	s.mergeState(sharedState{Tokens: []tokenRecord{{Definition: token.definition, IsRevoked: true}}})
	return s.syncFiles()
}
