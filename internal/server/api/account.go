package api

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

var csvContentType = []string{"text/csv; charset=utf-8"}

// accountRequest is the account that a path names, on a node that is not syncing.
type accountRequest struct {
	member           protocol.MemberIndex
	memberName, name string
	isCurrent        bool
}

func (s *queryService) parseAccountRequest(request *http.Request) (accountRequest, error) {
	return s.findAccount(request.PathValue("member"), request.PathValue("account"))
}

func (s *queryService) findAccount(memberName, name string) (account accountRequest, err error) {
	account.name = name
	if err := protocol.ValidateName(account.name); err != nil {
		return account, newFieldProblem(http.StatusBadRequest, "account", "%v", err)
	}
	if account.isCurrent, err = s.checkSynced(); err == nil {
		account.member, err = s.findMember("member", memberName)
		account.memberName = s.getMemberName(account.member)
	}
	return account, err
}

func (s *queryService) describeUnknownAccount(account accountRequest, head statestore.Head) error {
	problem := newProblem(http.StatusNotFound, client.CodeNotFound, "account: %s has no account %q at ledger size %d", account.memberName, account.name, head.Checkpoint.LedgerSize)
	problem.Field, problem.Checkpoint = "account", new(s.describeCheckpoint(head, account.isCurrent))
	return withReason("AC01", problem)
}

func (s *queryService) getAccount(writer http.ResponseWriter, request *http.Request) error {
	account, err := s.parseAccountRequest(request)
	if err != nil {
		return err
	}
	description, err := s.describeAccount(account)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &description)
}

func (s *queryService) describeAccount(account accountRequest) (client.Account, error) {
	chain := s.Node.GetTentativeChain()
	final, exists, head, err := s.Store.ReadAccount(account.member, []byte(account.name))
	if err != nil {
		return client.Account{}, err
	} else if !exists {
		return client.Account{}, s.describeUnknownAccount(account, head)
	}
	tentativeBalance := findTentativeBalance(trimTentativeChain(chain, head), ledger.AccountChange{Member: account.member, Name: []byte(account.name), Account: final})
	policy, reservedAmount := head.Records.GetPolicy(account.member, []byte(account.name)), head.Records.GetReservedAmount(account.member, []byte(account.name))
	return client.Account{
		Member: account.memberName, Account: account.name, Currency: final.Currency.String(),
		Balance: s.formatMoney(final.Balance, final.Currency), TentativeBalance: s.formatMoney(tentativeBalance, final.Currency),
		ReservedAmount: s.formatMoney(reservedAmount, final.Currency), Incoming: policy.Incoming.String(), TimeoutSeconds: policy.TimeoutSeconds,
		Checkpoint: s.describeCheckpoint(head, account.isCurrent),
	}, nil
}

// getFirstSlotFrom returns the first slot whose ledger time is not before instant.
func (s *queryService) getFirstSlotFrom(instant time.Time) protocol.Slot {
	slot := s.Network.GetSlotAt(instant)
	if s.Network.GetSlotTime(slot).Before(instant) {
		slot++
	}
	return slot
}

// statementQuery is a query with the period and the format as the client stated them.
type statementQuery struct {
	statestore.StatementQuery
	from, to  time.Time
	format    string
	omitMemos bool
}

func (s *queryService) parseStatementQuery(request *http.Request) (statementQuery, error) {
	query := newQueryParser(request)
	from, to := query.parseTime("from"), query.parseTime("to")
	parsed := statestore.StatementQuery{FromSlot: s.getFirstSlotFrom(from), Cursor: query.parseUint("cursor", 0, math.MaxInt64), Limit: query.parsePageSize()}
	if query.Get("to") != "" {
		// ToSlot 0 would mean no bound. Slot 0 is genesis and has no entries.
		if parsed.ToSlot = max(1, s.getFirstSlotFrom(to)); to.Before(from) {
			query.rejectParameter("to", "at or after the parameter from")
		}
	}
	format := query.parseFormat("csv", statementMessageFormat)
	parsed.AcceptsDisputedTimes = format != "csv" && format != statementMessageFormat // Only JSON can mark them.
	for _, name := range []string{"cursor", "limit"} {
		if format == statementMessageFormat && query.Get(name) != "" {
			query.rejectParameter(name, "valid with format=camt.053, which streams the whole period")
		}
	}
	return statementQuery{parsed, from, to, format, query.parseOmitMemos(request)}, query.err
}

func (s *queryService) readStatement(writer http.ResponseWriter, request *http.Request) error {
	query, err := s.parseStatementQuery(request)
	if err != nil {
		return err
	}
	account, err := s.parseAccountRequest(request)
	if err != nil {
		return err
	}
	if account.member != s.Self {
		return newFieldProblem(http.StatusUnprocessableEntity, "member", "this node keeps statements only for its own member %s", s.getMemberName(s.Self))
	}
	if query.format == statementMessageFormat {
		return s.streamStatementMessage(request, writer, account, query)
	}
	var document bytes.Buffer
	var contentType []string
	reservation := s.newReservation(request)
	defer reservation.setSize(0)
	err = s.historyWorkers.RunStep(request.Context(), func() (err error) {
		// The page is held in memory, and each entry can have a memo.
		if err := reservation.growToSize(int64(query.Limit)*protocol.MaxMemoBytes, historyMemoryLimitBytes); err != nil {
			return err
		}
		contentType, err = s.encodeStatement(&document, writer.Header(), request, account, query)
		return err
	})
	if err != nil {
		return err
	}
	reservation.setSize(int64(document.Cap()))
	writeBody(writer, http.StatusOK, contentType, document.Bytes())
	return nil
}

func (s *queryService) readStatementPage(account accountRequest, query statementQuery) (statestore.StatementPage, error) {
	query.Account = []byte(account.name)
	page, err := s.Store.ReadStatement(query.StatementQuery)
	if errors.Is(err, statestore.ErrUnknownAccount) {
		return page, s.describeUnknownAccount(account, s.Store.GetHead())
	}
	if err != nil {
		return page, err
	}
	// Later chain blocks have higher slots than the checkpoint.
	switch checkpoint := s.describeCheckpoint(page.Head, account.isCurrent); {
	case page.Head.Checkpoint.Slot+1 < query.ToSlot:
		return page, describeOpenPeriod(query.to, checkpoint)
	case page.Head.Checkpoint.Slot+1 < query.FromSlot:
		return page, describeOpenBalance("from", query.from, checkpoint)
	default:
		return page, checkPageCursor(&query.Cursor, checkpoint)
	}
}

// encodeStatement writes one page to document, and the fields that CSV lacks to header.
func (s *queryService) encodeStatement(document *bytes.Buffer, header http.Header, request *http.Request, account accountRequest, query statementQuery) (contentType []string, _ error) {
	page, err := s.readStatementPage(account, query)
	if err != nil {
		return nil, err
	}
	statement, err := s.describeStatement(account, &page, query.omitMemos)
	if err != nil {
		return nil, err
	}
	statement.From, statement.To, statement.IsPeriodClosed = query.from.UTC(), query.to.UTC(), query.ToSlot != 0
	document.Grow(estimateStatementSize(&statement))
	if query.format != "csv" {
		return encodeNegotiated(document, request, &statement)
	}
	if err := statement.WriteCSV(document, true, true); err != nil {
		return nil, err
	}
	if page.HasMore {
		header.Set("Next-Cursor", statement.NextCursor)
	}
	header.Set("Checkpoint-Ledger-Size", strconv.FormatUint(statement.Checkpoint.LedgerSize, 10))
	header.Set("Checkpoint-Is-Current", strconv.FormatBool(statement.Checkpoint.IsCurrent))
	header.Set("Period-Is-Closed", strconv.FormatBool(statement.IsPeriodClosed))
	return csvContentType, nil
}

// estimateStatementSize spares a page's buffer most of its growth.
func estimateStatementSize(statement *client.Statement) (sizeBytes int) {
	const typicalEntrySizeBytes = 256
	for index := range statement.Entries {
		sizeBytes += typicalEntrySizeBytes + len(statement.Entries[index].Memo)
	}
	return sizeBytes
}

// describeOpenPeriod refuses a statement whose closing balance can still change.
func describeOpenPeriod(to time.Time, checkpoint client.Checkpoint) error {
	return newBeyondCheckpointProblem("to", checkpoint, "the period before %s is not closed, since the ledger is final only up to %s; repeat the request later, or omit to",
		to.UTC().Format(time.RFC3339Nano), checkpoint.Time.Format(time.RFC3339Nano))
}

func (s *queryService) describeStatement(account accountRequest, page *statestore.StatementPage, omitMemos bool) (_ client.Statement, err error) {
	statement := client.Statement{
		Member: account.memberName, Account: account.name, Currency: page.Currency.String(), HasDisputedTimes: page.HasDisputedTimes,
		OpeningBalance: s.formatMoney(page.OpeningBalance, page.Currency), ClosingBalance: s.formatMoney(page.ClosingBalance, page.Currency),
		Entries: make([]client.StatementEntry, len(page.Lines)), Checkpoint: s.describeCheckpoint(page.Head, account.isCurrent),
	}
	if page.HasMore {
		statement.NextCursor = strconv.FormatUint(page.NextCursor, 10)
	}
	for index, line := range page.Lines {
		operation := line.Entry.Operation
		entry := client.StatementEntry{
			Position: line.Entry.Position, Time: s.Network.GetSlotTime(line.Entry.Slot), Type: operation.Kind.String(),
			Debtor: s.getMemberName(operation.Member), ID: operation.ID.String(), Direction: client.DirectionCredit,
			Amount: s.formatMoney(line.Posting.Amount, page.Currency), Balance: s.formatMoney(line.Balance, page.Currency),
		}
		if !omitMemos {
			if entry.Memo, entry.IsMemoUnreadable, err = s.openEntryMemo(operation, line.Entry.Outcome); err != nil {
				return statement, err
			}
		}
		details, reason := receiptbuilder.DescribeDetails(page.Head.Configuration, operation)
		entry.OriginalDebtor, entry.OriginalID, entry.Reason = details.OriginalDebtor, details.OriginalID, reason
		entry.IsReservation = line.Entry.Outcome == protocol.OutcomeReserved
		if line.Posting.IsDebit {
			entry.Direction = client.DirectionDebit
		}
		if opposite, isFound := s.findOppositePosting(operation, line.Posting); isFound {
			entry.Counterparty, entry.CounterpartyAccount = s.getMemberName(opposite.Member), string(opposite.Account)
		}
		statement.Entries[index] = entry
	}
	return statement, nil
}

// findOppositePosting returns the other side of the leg of an own posting. A member has at most one
// debit and one credit in an operation, and the postings of a leg are adjacent. The other side of a
// decision is the other account of its transfer.
func (s *queryService) findOppositePosting(operation *protocol.Operation, own ledger.Posting) (ledger.Posting, bool) {
	if operation.Kind == protocol.KindAcceptance {
		return ledger.Posting{Member: operation.Creditor, Account: operation.CreditAccount}, true
	} else if operation.Kind.IsDecision() {
		return ledger.Posting{Member: operation.Member, Account: operation.DebitAccount}, true
	}
	postings := ledger.GetPostings(operation)
	for index, posting := range postings {
		if posting.Member == s.Self && posting.IsDebit == own.IsDebit && index^1 < len(postings) {
			return postings[index^1], true
		}
	}
	return ledger.Posting{}, false
}
