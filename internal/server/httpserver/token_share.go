package httpserver

import (
	"net/http"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

const (
	// rootReserveDivisor keeps that fraction of each limit from the named tokens together.
	rootReserveDivisor = 32
	// MaxHeldToFreeRatio lets one token use most of a limit, but leave a part to each further token.
	MaxHeldToFreeRatio = 16
	// readerShareDivisor keeps a token that cannot submit far below the load at which payments lose their waits.
	readerShareDivisor = 4
)

// TokenShares counts how much of one limit each named token holds. The caller synchronizes it.
type TokenShares map[*tokenstore.Token]int

// IsNamedToken reports whether token is neither nil nor the root token.
func IsNamedToken(token *tokenstore.Token) bool { return token != nil && !token.IsRoot() }

// AcquireShare counts one more unit for token, or refuses it. usedCount is the use of limit by all tokens.
func (s TokenShares) AcquireShare(token *tokenstore.Token, usedCount, limit int, isUsedByPayments bool, unitName string) error {
	if !IsNamedToken(token) {
		return nil
	}
	maxCount := MaxHeldToFreeRatio * (limit - limit/rootReserveDivisor - usedCount)
	if isUsedByPayments && !token.HasScope(client.ScopeSubmit) {
		maxCount = min(maxCount, limit/readerShareDivisor)
	}
	if s[token] >= maxCount {
		return NewRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "token %q has %d of the %d %s, which is its share", token.GetName(), s[token], usedCount, unitName)
	}
	s[token]++
	return nil
}

// ReleaseShare returns a unit that AcquireShare has counted.
func (s TokenShares) ReleaseShare(token *tokenstore.Token) {
	if s[token] > 1 {
		s[token]--
	} else {
		delete(s, token)
	}
}
