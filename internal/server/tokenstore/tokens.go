package tokenstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

const (
	// maxTokenCount includes revoked tokens, which are kept so that no node revives them. Creation then fails.
	maxTokenCount = 10_000
	// Beyond maxRetainedTokenCount tokens, a store deletes those that the ledger has revoked expiredTokenRetention ago.
	maxRetainedTokenCount = maxTokenCount / 2
	// rootTokenReserve is the part of maxTokenCount that only the root token can create, as after the theft of a token with operate.
	rootTokenReserve = 1000
	unlimited        = math.MaxUint64
)

var allScopes = []client.Scope{client.ScopeRead, client.ScopeReadMemos, client.ScopeSubmit, client.ScopeDecide, client.ScopeApprove, client.ScopeOperate}

// limit is a client.TokenLimit in minor units.
type limit struct {
	Currency                             protocol.CurrencyCode
	Exponent                             uint8
	PerPayment, Daily, ApprovalThreshold uint64
}

func (l *limit) formatMoney(amount uint64) string {
	return protocol.FormatAmount(amount, l.Exponent) + " " + l.Currency.String()
}

// definition is the immutable part of a token.
type definition struct {
	Hash      protocol.Hash // Of the secret, by hashExpiringSecret if the token expires.
	Request   client.TokenRequest
	Limits    []limit
	CreatedAt time.Time
	CreatedBy string
	// CreatorHash is zero if the root token, or release 0.4.0 or earlier, has created the token.
	CreatorHash protocol.Hash `json:",omitzero"`
	// LedgerSize is that of the creating node. It is nil for a token of release 0.2.0.
	LedgerSize *uint64 `json:",omitzero"`
}

// Token is a credential with its permissions.
type Token struct {
	definition
	credential protocol.Credential
	// Validity ends when the token is revoked.
	Validity    context.Context
	endValidity context.CancelFunc
	isRoot      bool
	config      *Config
	// The first checkedLedgerSize entries have no revocation of the token, and use the first nextNameIndex IDs of its name.
	checkedLedgerSize, nextNameIndex atomic.Uint64
	// revocationTime is that of the ledger's entry that names the token. It is nil until the node has read that entry.
	revocationTime atomic.Pointer[time.Time]
	// endsDescendants is set by RevokeToken. A revocation by release 0.4.0 lacks it, and spares the tokens that that release created.
	endsDescendants atomic.Bool
	// isSuspended is set while the token's revocation by another node awaits ImportDeferred.
	isSuspended atomic.Bool
	// isFromThisRun is set if this process has created the token.
	isFromThisRun atomic.Bool
	// upgradedPeers is nil unless this process has created the token. It lists the nodes that had sent a storeReport by then.
	upgradedPeers atomic.Pointer[[]protocol.PublicKey]
	// holdingPeers are the other nodes that have sent the token as valid since this node started. Store.mutex guards it.
	holdingPeers []protocol.PublicKey
}

func (s *Store) newToken(defined definition) *Token {
	token := &Token{definition: defined, config: &s.config, credential: protocol.NewCredential(defined.Request.Name, 0)}
	if defined.LedgerSize != nil {
		token.credential.LedgerSize = *defined.LedgerSize
	}
	token.Validity, token.endValidity = context.WithCancel(context.Background())
	return token
}

// GetName returns the name by which logs and approvals refer to t.
func (t *Token) GetName() string { return t.Request.Name }

// GetCredential returns the credential of a named token, without NodeData.
func (t *Token) GetCredential() protocol.Credential { return t.credential }

// IsRoot reports whether t is the token in the node's token file.
func (t *Token) IsRoot() bool { return t.isRoot }

// IsRevoked reports whether t and its pending operations must be refused.
func (t *Token) IsRevoked() bool { return t.Validity.Err() != nil }

// HasScope reports whether t has scope.
func (t *Token) HasScope(scope client.Scope) bool {
	return t.isRoot || slices.Contains(t.Request.Scopes, scope)
}

// HasLimits reports whether the payments of t need a Spending.
func (t *Token) HasLimits() bool { return len(t.Limits) > 0 }

func (d *definition) findLimit(currency protocol.CurrencyCode) *limit {
	index := slices.IndexFunc(d.Limits, func(candidate limit) bool { return candidate.Currency == currency })
	if index < 0 {
		return nil
	}
	return &d.Limits[index]
}

func newFieldError(field, format string, arguments ...any) error {
	return &operationbuilder.FieldError{Field: field, Detail: fmt.Sprintf(format, arguments...)}
}

// checkScopes refuses a token that could do more than its creator, or could replace its own limits.
func checkScopes(creator *Token, request client.TokenRequest) error {
	for _, scope := range request.Scopes {
		if !slices.Contains(allScopes, scope) {
			return newFieldError("scopes", "%.30q is not one of %v", scope, allScopes)
		}
		// A creator has no limits, so submit gives it the authority of decide.
		if !creator.HasScope(scope) && (scope != client.ScopeDecide || !creator.HasScope(client.ScopeSubmit)) {
			return fmt.Errorf("%w: token %q cannot grant the scope %s, which it does not have", ErrForbidden, creator.GetName(), scope)
		}
	}
	switch {
	case len(request.Scopes) == 0:
		return newFieldError("scopes", "expected at least one of %v", allScopes)
	case slices.Contains(request.Scopes, client.ScopeDecide) && !slices.Contains(request.Scopes, client.ScopeSubmit):
		return newFieldError("scopes", "the scope decide needs the scope submit")
	case len(request.Limits) > 0 && (slices.Contains(request.Scopes, client.ScopeOperate) || !slices.Contains(request.Scopes, client.ScopeSubmit)):
		return newFieldError("limits", "a token with limits needs the scope submit, and cannot have operate, which creates tokens without limits")
	}
	return nil
}

func parseLimit(field string, requested client.TokenLimit, currencies []protocol.Currency) (parsed limit, err error) {
	index := slices.IndexFunc(currencies, func(currency protocol.Currency) bool { return currency.Code.String() == requested.Currency })
	if index < 0 {
		return parsed, newFieldError(field+".currency", "%.10q is not a currency of the ledger", requested.Currency)
	}
	parsed.Currency, parsed.Exponent = currencies[index].Code, currencies[index].Exponent
	parseBound := func(name, text string) uint64 {
		if text == "" {
			return unlimited
		}
		amount, parseErr := protocol.ParseAmount(text, parsed.Exponent)
		if parseErr != nil {
			err = newFieldError(field+"."+name, "%v", parseErr)
		}
		return amount
	}
	parsed.PerPayment = parseBound("per_payment", requested.PerPayment)
	parsed.Daily = parseBound("daily", requested.Daily)
	parsed.ApprovalThreshold = parseBound("approval_threshold", requested.ApprovalThreshold)
	return parsed, err
}

func parseDefinition(creator *Token, request client.TokenRequest, currencies []protocol.Currency) (definition, error) {
	request.Scopes = slices.Compact(slices.Sorted(slices.Values(request.Scopes)))
	defined := definition{Request: request, CreatedBy: creator.GetName()}
	if !creator.isRoot {
		defined.CreatorHash = creator.Hash
	}
	if err := protocol.ValidateName(request.Name); err != nil {
		return defined, newFieldError("name", "%v", err)
	}
	for index, requested := range request.Limits {
		field := fmt.Sprintf("limits[%d]", index)
		parsed, err := parseLimit(field, requested, currencies)
		if err != nil {
			return defined, err
		}
		if defined.findLimit(parsed.Currency) != nil {
			return defined, newFieldError(field+".currency", "%s occurs twice", parsed.Currency)
		}
		defined.Limits = append(defined.Limits, parsed)
	}
	return defined, checkScopes(creator, request)
}

// CreateToken durably adds a token, and returns it with its secret. No entry below ledgerSize revokes it.
func (s *Store) CreateToken(creator *Token, request client.TokenRequest, currencies []protocol.Currency, ledgerSize uint64) (client.Token, error) {
	defined, err := parseDefinition(creator, request, currencies)
	if err != nil {
		return client.Token{}, err
	}
	if err := s.checkExpiry(creator, request.ExpiresAt); err != nil {
		return client.Token{}, err
	}
	if !creator.isRoot && len(s.listAncestors(creator)) >= protocol.MaxTokenAncestorCount {
		return client.Token{}, fmt.Errorf("%w: token %q descends from %d named tokens, which is the maximum; create the token with one of those or with the root token",
			ErrLimitExceeded, creator.GetName(), protocol.MaxTokenAncestorCount)
	}
	secret := generateSecret(s.config.GetTime())
	defined.Hash, defined.CreatedAt, defined.LedgerSize = hashSecret(secret), s.config.GetTime().UTC(), &ledgerSize
	if !request.ExpiresAt.IsZero() {
		defined.Hash = hashExpiringSecret(secret)
	}
	upgradedPeers := s.listUpgradedPeers()
	if err := s.addToken(defined); err != nil {
		return client.Token{}, err
	}
	token := s.FindToken(secret)
	token.isFromThisRun.Store(true)
	token.upgradedPeers.Store(&upgradedPeers)
	if err := s.syncFiles(); err != nil {
		token.endValidity() // Nobody has its secret, and a repeat needs its name.
		s.stateFile.version.Add(1)
		return client.Token{}, err
	}
	description := s.describeToken(token)
	description.Secret = secret
	return description, nil
}

func (s *Store) addToken(defined definition) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteExpiredTokensLocked()
	name, tokens := defined.Request.Name, s.ListTokens()
	if name == RootName || slices.ContainsFunc(tokens, func(token *Token) bool { return token.GetName() == name && !token.IsRevoked() }) {
		return fmt.Errorf("%w: token %q exists; choose another name, or revoke it first", ErrNameConflict, name)
	}
	if len(tokens) >= maxTokenCount || (defined.CreatedBy != RootName && len(tokens) >= maxTokenCount-rootTokenReserve) {
		return fmt.Errorf("%w: the member has %d tokens, including recently revoked or expired ones; the maximum is %d, and only the root token can create the last %d",
			ErrLimitExceeded, len(tokens), maxTokenCount, rootTokenReserve)
	}
	for _, key := range defined.listUsageKeys() {
		s.usages[key] = &usage{holds: map[*Spending]uint64{}}
	}
	s.usageFile.version.Add(1) // The new file ID exposes a copy that lacks the token.
	s.mergeTokensLocked([]tokenRecord{{Definition: defined}})
	return nil
}

// RevokeToken durably revokes every token with name, since two nodes can each have created one, and their descendants.
// It returns the latest with name, or ErrNotFound.
func (s *Store) RevokeToken(name string) (client.Token, error) {
	if name == RootName {
		return client.Token{}, newFieldError("name", "%q is the token in api.token_file; replace that file and restart the node", name)
	}
	s.revokeDeferredTokens(name)
	var latest *Token
	var revocations []tokenRecord
	for _, token := range s.ListAffectedTokens(name) {
		if revocations = append(revocations, tokenRecord{Definition: token.definition, IsRevoked: true, EndsDescendants: true}); token.GetName() == name {
			latest = token
		}
	}
	s.mergeState(sharedState{Tokens: revocations})
	err := s.syncFiles()
	if latest == nil {
		return client.Token{}, cmp.Or(err, fmt.Errorf("token %.70q: %w", name, ErrNotFound))
	}
	return s.describeToken(latest), err
}

// DescribeTokens returns the named tokens, oldest first.
func (s *Store) DescribeTokens() (descriptions []client.Token) {
	for _, token := range s.ListTokens() {
		descriptions = append(descriptions, s.describeToken(token))
	}
	return descriptions
}

// CountTokens returns the number of named tokens, including revoked ones.
func (s *Store) CountTokens() int { return len(*s.tokensByHash.Load()) }

// ListTokens returns the named tokens, including revoked ones, oldest first.
func (s *Store) ListTokens() []*Token {
	return slices.SortedFunc(maps.Values(*s.tokensByHash.Load()), compareAges)
}

func compareAges(left, right *Token) int {
	return cmp.Or(left.CreatedAt.Compare(right.CreatedAt), slices.Compare(left.Hash[:], right.Hash[:]))
}

func (s *Store) describeToken(token *Token) client.Token {
	return client.Token{
		TokenRequest: token.Request, CreatedAt: token.CreatedAt.Truncate(time.Millisecond), CreatedBy: token.CreatedBy,
		IsRevoked: token.IsRevoked(), IsExpired: token.IsExpired(), SpentToday: s.describeUsage(token),
	}
}
