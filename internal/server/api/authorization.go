package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// maxDenialLogsPerSecond keeps one token's flood of denied requests from displacing other log records. Any
// further denial only counts in lindqvist_api_problems_total.
const maxDenialLogsPerSecond = 100

type tokenKey struct{}

// withScope declares the scope of those routes that do not declare their own.
// Only the root token can use a route under /v1 that has none.
func withScope(scope client.Scope, routes ...route) []route {
	for index := range routes {
		routes[index].scope = cmp.Or(routes[index].scope, scope)
	}
	return routes
}

// authorizeRequest returns request with its token, if that is valid, has the scope of route and passes the check of decideGrant.
func (s *server) authorizeRequest(writer http.ResponseWriter, request *http.Request, route *route) (*http.Request, error) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	token := s.Tokens.FindToken(secret)
	if token == nil && s.Tokens.IsTokenDeferred(secret) {
		return nil, describeTokenError(tokenstore.ErrDeferred)
	} else if token == nil {
		token = s.Tokens.FindToken(secret) // It may have been deferred until just now.
	}
	var grant tokenGrant
	if token != nil {
		grant = decideGrant(request, route, token)
		s.logAccess(request, route, token, grant.readsMemos)
	}
	if err := s.applyLedgerRevocation(token); err != nil {
		return nil, err
	}
	var problem *client.Problem
	switch {
	case token == nil && secret != "" && strings.EqualFold(scheme, "Bearer") && s.Tokens.MayLackPeerState():
		problem = describeTokenError(tokenstore.ErrDeferred)
		s.logDenial(request, nil, problem)
		return nil, problem
	case token == nil && strings.EqualFold(scheme, "Bearer") && s.Tokens.MayBeAtPeer(secret):
		problem = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"this node does not know the token, but another node of the member may have created it and not sent it yet; repeat the request, or use that node")
		s.logDenial(request, nil, problem)
		return nil, problem
	case token == nil || !strings.EqualFold(scheme, "Bearer"):
		problem = newProblem(http.StatusUnauthorized, client.CodeUnauthenticated, "the Authorization header must be \"Bearer \" and an API token of this node")
	case !token.IsValid():
		problem = describeInvalidToken(token)
	case route.path != "" && !token.HasScope(route.scope): // Any token gets the 404 of an unknown path.
		problem = newProblem(http.StatusForbidden, client.CodeMissingScope, "%s %s needs the scope %q, which token %q does not have", route.method, route.path, route.scope, token.GetName())
	default:
		authorized, err := s.applyGrant(request, token, grant)
		if err != nil {
			s.logDenial(request, token, err)
		}
		return authorized, err
	}
	writer.Header().Set("WWW-Authenticate", "Bearer")
	s.logDenial(request, token, problem)
	return nil, problem
}

// logHandlerDenial logs err if the handler of request has denied its token.
func (s *server) logHandlerDenial(request *http.Request, err error) {
	if errors.Is(err, tokenstore.ErrForbidden) || client.HasCode(err, client.CodeMissingScope) || client.HasCode(err, client.CodeUnauthenticated) {
		s.logDenial(request, getToken(request), err)
	}
}

// describeInvalidToken returns the problem for a token that is revoked or expired.
func describeInvalidToken(token *tokenstore.Token) *client.Problem {
	if !token.IsRevoked() && token.HasExpiry() {
		return newProblem(http.StatusUnauthorized, client.CodeUnauthenticated, "token %q expired at %s", token.GetName(), token.Request.ExpiresAt.Format(time.RFC3339))
	}
	return newProblem(http.StatusUnauthorized, client.CodeUnauthenticated, "token %q is revoked", token.GetName())
}

func (s *submissionService) logDenial(request *http.Request, token *tokenstore.Token, cause error) {
	limiter, _ := s.denialLogLimiters.LoadOrStore(token, rate.NewLimiter(maxDenialLogsPerSecond, maxDenialLogsPerSecond))
	name, isLogged := "", limiter.(*rate.Limiter).Allow()
	if token != nil {
		name = token.GetName()
	}
	if isLogged {
		s.Logger.Warn("request denied", "token", name, "route", request.Pattern, "remote_address", request.RemoteAddr, "error", cause)
	}
}

// getToken returns the token of a request under /v1.
func getToken(request *http.Request) *tokenstore.Token {
	return request.Context().Value(tokenKey{}).(*tokenstore.Token)
}

// parseOmitMemos reports whether the response to request must have no memo, by its parameter or its token.
func (p *queryParser) parseOmitMemos(request *http.Request) bool {
	return p.parseBool("omit_memos") || !mayReadMemos(request)
}

// newRevocableContext returns a context of request that also ends when its token is revoked or expires.
func newRevocableContext(request *http.Request) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(request.Context())
	stopTimer := func() bool { return false }
	if token := getToken(request); token.HasExpiry() {
		stopTimer = time.AfterFunc(token.GetRemainingLifetime(), cancel).Stop
	}
	stopWatching := context.AfterFunc(getToken(request).Validity, cancel)
	return ctx, func() {
		stopWatching()
		stopTimer()
		cancel()
	}
}
