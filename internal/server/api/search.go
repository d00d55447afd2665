package api

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// referenceSchemeVersion must rise with every change to the result of listReferences that stored entries need.
const referenceSchemeVersion = "5"

// NewReferenceFactory returns the statestore.Config.NewReferences that searches need.
func NewReferenceFactory(self protocol.MemberIndex, memoKeys [][32]byte) func(*protocol.Network) (memberhistory.References, error) {
	return func(network *protocol.Network) (memberhistory.References, error) {
		keyring, err := memo.NewKeyring(network, self, memoKeys)
		if err != nil {
			return memberhistory.References{}, err
		}
		index := duplicatecheck.Index{Self: self, Keyring: keyring}
		return memberhistory.References{
			Version:         referenceSchemeVersion,
			MemoKeys:        keyring.GetPrivateKeys(),
			Extract:         func(entry ledger.Entry) []string { return listReferences(index, entry, false) },
			ExtractVersion3: func(entry ledger.Entry) []string { return listReferences(index, entry, true) },
		}, nil
	}
}

// listReferences gives an expiry marker or a cancellation the references of its attempt.
func listReferences(index duplicatecheck.Index, entry ledger.Entry, mayPredateVersion4 bool) []string {
	operation := entry.Operation
	references, attempt := []string{formatIDReference(operation.ID)}, cmp.Or(operation.DecodeExpiredAttempt(), operation.GetAttempt())
	plaintext := index.OpenISOMemo(attempt)
	if endToEndID := readMemoReference(plaintext); endToEndID != "" {
		references = append(references, endToEndID)
	}
	return append(references, index.ListKeys(entry, plaintext, mayPredateVersion4)...)
}

// readMemoReference returns the normalized EndToEndId in plaintext, or "".
func readMemoReference(plaintext []byte) string {
	if plaintext == nil {
		return ""
	}
	endToEndID := normalizeReference(iso20022.FindEndToEndID(plaintext))
	if endToEndID == iso20022.NotProvided {
		return ""
	}
	return endToEndID
}

func readEndToEndReference(keyring *memo.Keyring, operation *protocol.Operation) string {
	return readMemoReference(duplicatecheck.Index{Keyring: keyring}.OpenISOMemo(operation))
}

// formatIDReference starts with a byte that no UTF-8 text has.
func formatIDReference(id protocol.OperationID) string { return "\xff" + string(id[:]) }

// normalizeReference gives a UETR and its ClrSysRef one key, and ignores case and surrounding white space.
func normalizeReference(text string) string {
	if id, isID := parseIDReference(text); isID {
		return formatIDReference(id)
	}
	return strings.ToUpper(strings.TrimSpace(text))
}

// listSearchKeys returns the normalized reference and, if it is an ID, those of its retries. The index cannot give a
// retry the key of its first ID, because protocol.DeriveRetryID is one-way.
func (s *queryService) listSearchKeys(query client.SearchQuery, debtor protocol.MemberIndex) []string {
	keys := []string{normalizeReference(query.Reference)}
	id, mayHaveRetries := parseIDReference(query.Reference)
	if mayHaveRetries && query.Debtor != "" { // A message with returns searches for thousands of paid IDs.
		resolution, err := s.Store.ResolveID(protocol.OperationKey{Member: debtor, ID: id})
		mayHaveRetries = err != nil || !resolution.IsApplied() || resolution.Entry.Outcome == protocol.OutcomeReserved
	}
	for mayHaveRetries && len(keys) <= protocol.MaxRetryCount {
		id = protocol.DeriveRetryID(id)
		keys = append(keys, formatIDReference(id))
	}
	return keys
}

func parseIDReference(text string) (protocol.OperationID, bool) {
	const maxLength = 36 // uuid.Parse does not check the ends of a longer form.
	text = strings.TrimSpace(text)
	id, err := uuid.Parse(text)
	return id, err == nil && len(text) <= maxLength
}

func (s *queryService) searchTransfers(writer http.ResponseWriter, request *http.Request) error {
	parser := newQueryParser(request)
	query := client.SearchQuery{Reference: parser.Get("reference"), Debtor: parser.Get("debtor"), Limit: statestore.DefaultListingEntryCount}
	var cursor *uint64
	if parser.Get("cursor") != "" {
		cursor = new(parser.parseUint("cursor", 0, math.MaxInt64))
	}
	if parser.Get("limit") != "" {
		query.Limit = parser.parsePageSize()
	}
	if normalizeReference(query.Reference) == "" {
		parser.rejectParameter("reference", "an EndToEndId, a UETR or a ClrSysRef")
	}
	omitMemos := parser.parseOmitMemos(request)
	if parser.err != nil {
		return parser.err
	}
	id, isID := parseIDReference(query.Reference)
	scopeErr := checkMemoScope(request, "a search by EndToEndId")
	if scopeErr != nil && !isID {
		return scopeErr
	}
	return s.writePage(writer, request, query.Limit, func(bool) (any, error) {
		page, err := s.readSearchPage(request.Context(), query, cursor, omitMemos)
		if scopeErr != nil { // An EndToEndId can have the form of an ID.
			page.Transfers = slices.DeleteFunc(page.Transfers, func(transfer client.Operation) bool { return !iso20022.IsUETROf(id.String(), transfer.ID) })
		}
		return &page, err
	})
}

// checkMemoScope refuses feature, which discloses the content of memos, unless the request's token may read them.
func checkMemoScope(request *http.Request, feature string) error {
	if token := getToken(request); !token.HasScope(client.ScopeReadMemos) {
		return newProblem(http.StatusForbidden, client.CodeMissingScope, "%s needs the scope %q, which token %q does not have", feature, client.ScopeReadMemos, token.GetName())
	}
	return nil
}

// readSearchPage examines at most query.Limit entries, so a page for one debtor can be short and have a next one.
func (s *queryService) readSearchPage(ctx context.Context, query client.SearchQuery, cursor *uint64, omitMemos bool) (page client.SearchPage, err error) {
	isCurrent, err := s.checkSynced()
	debtor := s.Self
	if err == nil && query.Debtor != "" {
		debtor, err = s.findMember("debtor", query.Debtor)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return page, err
	}
	if err = checkPageCursor(cursor, s.describeCheckpoint(s.Store.GetHead(), isCurrent)); err != nil {
		return page, err
	}
	// The index has only final entries. The outbox is read first, so that an operation which becomes final meanwhile is found.
	unindexed, err := s.findUnindexedStates(query.Reference, debtor)
	if err != nil {
		return page, err
	}
	keys := s.listSearchKeys(query, debtor)
	found, err := s.Store.FindByReference(statestore.PageQuery{Cursor: cursor, IsDescending: true, Limit: query.Limit}, keys...)
	if err != nil {
		return page, err
	}
	var states []outbox.State
	cache, listedKeys := idStates{}, map[protocol.OperationKey]bool{}
	if cursor != nil { // The first page has those.
		for _, state := range unindexed {
			listedKeys[state.Operation.GetKey()] = true
		}
		unindexed = nil
	}
	for _, entry := range found.Entries {
		isMarkerID := entry.Operation.Kind == protocol.KindExpiryMarker && slices.Contains(keys, formatIDReference(entry.Operation.ID))
		if isMarkerID || (query.Debtor != "" && entry.Operation.Member != debtor) {
			continue
		}
		row, hasRow, err := s.resolveRow(entry, cache)
		if err != nil {
			return page, err
		}
		if isUnpaid := entry.Outcome.IsRejection() || row.Status == outbox.StatusExpired; hasRow && (!isUnpaid || !listedKeys[row.Operation.GetKey()]) {
			states, listedKeys[row.Operation.GetKey()] = append(states, row), true
		}
	}
	unindexed = slices.DeleteFunc(unindexed, func(state outbox.State) bool { return listedKeys[state.Operation.GetKey()] })
	states = append(unindexed, states...)
	if id, isID := parseIDReference(query.Reference); isID && len(states) == 0 && cursor == nil && debtor == s.Self {
		if err := s.checkPredecessorID(protocol.OperationKey{Member: s.Self, ID: id}); err != nil {
			return page, err
		}
	}
	page = client.SearchPage{Checkpoint: s.describeCheckpoint(found.Head, isCurrent), LacksMemoKey: s.Keyring.LacksAnyKey()}
	if page.LacksMemoKey {
		page.LacksMemoKeyUntil = s.findEndOfMissingKeys(found.Head.Configuration)
	}
	if found.NextCursor != nil {
		page.NextCursor = strconv.FormatUint(*found.NextCursor, 10)
	}
	page.Transfers, err = s.describePage(states, omitMemos, query.Limit > 1)
	if err == nil && len(page.Transfers) < len(states) {
		query.Limit = max(1, min(len(page.Transfers)-len(unindexed), query.Limit-1))
		return s.readSearchPage(ctx, query, cursor, omitMemos)
	}
	return page, err
}
