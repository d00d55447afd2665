package api

import (
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

const (
	// rootReserveDivisor keeps that fraction of each limit from the named tokens together.
	rootReserveDivisor = 32
	// maxHeldToFreeRatio lets one token use most of a limit, but leave a part to each further token.
	maxHeldToFreeRatio = 16
	// readerShareDivisor keeps a token that cannot submit far below the load at which payments lose their waits.
	readerShareDivisor = 4
)

// tokenShares counts how much of one limit each named token holds. The caller synchronizes it.
type tokenShares map[*tokenstore.Token]int

func isNamedToken(token *tokenstore.Token) bool { return token != nil && !token.IsRoot() }

// acquireShare counts one more unit for token, or refuses it. usedCount is the use of limit by all tokens.
func (s tokenShares) acquireShare(token *tokenstore.Token, usedCount, limit int, isUsedByPayments bool, unitName string) error {
	if !isNamedToken(token) {
		return nil
	}
	maxCount := maxHeldToFreeRatio * (limit - limit/rootReserveDivisor - usedCount)
	if isUsedByPayments && !token.HasScope(client.ScopeSubmit) {
		maxCount = min(maxCount, limit/readerShareDivisor)
	}
	if s[token] >= maxCount {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "token %q has %d of the %d %s, which is its share", token.GetName(), s[token], usedCount, unitName)
	}
	s[token]++
	return nil
}

func (s tokenShares) releaseShare(token *tokenstore.Token) {
	if s[token] > 1 {
		s[token]--
	} else {
		delete(s, token)
	}
}
