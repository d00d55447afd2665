package api

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

const (
	statementMessageFormat = "camt.053"
	// statementStepEntryCount keeps the output of one step near stepSizeBytes.
	statementStepEntryCount = 200
)

// streamStatementMessage writes the whole period as one camt.053, in constant memory.
func (s *queryService) streamStatementMessage(request *http.Request, writer http.ResponseWriter, account accountRequest, query statementQuery) error {
	var statement *iso20022.Statement
	err := s.historyWorkers.RunStep(request.Context(), func() (err error) {
		statement, err = s.describeStatementMessage(account, &query)
		return err
	})
	if err == nil {
		err = s.checkStatementMemos(request.Context(), account, query)
	}
	if err != nil {
		return err
	}
	stream := newResponseStream(writer, xmlContentType)
	defer stream.finishResponse()
	document, err := iso20022.NewStatementWriter(stream, statement)
	page := statestore.StatementPage{HasMore: true}
	for ; page.HasMore && err == nil && stream.err == nil; stream.writeChunk() {
		err = s.historyWorkers.RunStep(request.Context(), func() (err error) {
			query.Cursor, query.Limit = page.NextCursor, statementStepEntryCount
			page, err = s.readStatementPage(account, query)
			if err != nil {
				return err
			}
			return s.appendInParts(stream.Buffer, len(page.Lines), func(output *bytes.Buffer, index int) error {
				entry, err := s.describeStatementLine(&page.Lines[index], page.Currency, query.omitMemos)
				if err == nil {
					output.Write(document.AppendEntry(output.AvailableBuffer(), entry))
				}
				return err
			})
		})
	}
	if stream.err = cmp.Or(stream.err, err); stream.err == nil {
		stream.err = document.Close()
	}
	return nil
}

// appendInParts calls appendItem with each index below count. If a core is idle, a second goroutine takes the second half.
func (s *queryService) appendInParts(output *bytes.Buffer, count int, appendItem func(output *bytes.Buffer, index int) error) error {
	appendRange := func(output *bytes.Buffer, first, end int) (err error) {
		for index := first; index < end && err == nil; index++ {
			err = appendItem(output, index)
		}
		return err
	}
	if count < minSplitEntryCount || !s.historyWorkers.HasIdleCore() {
		return appendRange(output, 0, count)
	}
	second := acquireBuffer()
	defer releaseBuffer(second)
	var group errgroup.Group
	group.Go(func() error { return appendRange(second, count/2, count) })
	err := cmp.Or(appendRange(output, 0, count/2), group.Wait())
	if err == nil {
		output.Write(second.Bytes())
	}
	return err
}

// describeStatementMessage reads both balances, which precede the entries. It ends a query without an end at the latest checkpoint.
func (s *queryService) describeStatementMessage(account accountRequest, query *statementQuery) (*iso20022.Statement, error) {
	if query.ToSlot == 0 {
		query.ToSlot = s.Store.GetHead().Checkpoint.Slot + 1
		query.to = s.Network.GetSlotTime(query.ToSlot)
	}
	if query.from.IsZero() {
		query.from = s.Network.GetSlotTime(0)
	}
	if !query.from.Before(query.to) {
		return nil, newFieldProblem(http.StatusBadRequest, "from", "%s is not before the end of the period, %s", query.from.UTC().Format(time.RFC3339Nano), query.to.UTC().Format(time.RFC3339Nano))
	}
	query.Limit = 1
	emptyQuery := *query
	emptyQuery.FromSlot = query.ToSlot
	first, firstErr := s.readStatementPage(account, *query)
	last, lastErr := s.readStatementPage(account, emptyQuery)
	// The ID is that of the period, so an importer detects a repeated download.
	id := uuid.NewSHA1(uuid.Nil, fmt.Appendln(nil, s.Network.GenesisHash, account.memberName, account.name, query.FromSlot, query.ToSlot))
	return &iso20022.Statement{
		ID: iso20022.FormatClearingReference(id.String()), CreatedAt: s.GetTime().Truncate(time.Millisecond),
		From: query.from, Through: query.to.Add(-time.Nanosecond).Truncate(time.Millisecond),
		Owner: account.memberName, Account: account.name, Currency: first.Currency.String(),
		OpeningBalance: s.formatMoney(first.OpeningBalance, first.Currency), ClosingBalance: s.formatMoney(last.ClosingBalance, first.Currency),
	}, cmp.Or(firstErr, lastErr)
}

func (s *queryService) describeStatementLine(line *statestore.StatementLine, currency protocol.CurrencyCode, omitMemo bool) (*iso20022.StatementEntry, error) {
	operation := line.Entry.Operation
	entry := &iso20022.StatementEntry{
		Position: line.Entry.Position, Time: s.Network.GetSlotTime(line.Entry.Slot), Kind: operation.Kind, ID: operation.ID.String(),
		Amount: s.formatMoney(line.Posting.Amount, currency), IsDebit: line.Posting.IsDebit, IsReservation: line.Entry.Outcome == protocol.OutcomeReserved,
	}
	if operation.Kind.IsLinked() {
		link, _ := operation.DecodeLink() // Execution decoded it.
		entry.OriginalID, entry.Reason, entry.Debtor, entry.Creditor = link.ID.String(), link.Reason, s.describeAgent(link.Debtor), s.describeAgent(link.Creditor)
		if omitMemo {
			return entry, nil
		}
		original, err := s.readOriginal(operation)
		if original == nil {
			return entry, err
		}
		return entry, s.addTransferContent(entry, original)
	}
	if !omitMemo {
		if err := s.addTransferContent(entry, operation); err != nil {
			return nil, err
		}
	}
	entry.Creditor = s.describeAgent(s.Self)
	if opposite, isFound := s.findOppositePosting(operation, line.Posting); isFound {
		entry.Debtor = s.describeAgent(opposite.Member)
	}
	if entry.IsDebit {
		entry.Debtor, entry.Creditor = entry.Creditor, entry.Debtor
	}
	return entry, nil
}

func (s *queryService) addTransferContent(entry *iso20022.StatementEntry, transfer *protocol.Operation) (err error) {
	entry.Label = string(transfer.Extensions.GetValue(protocol.ExtensionLabel))
	entry.Memo, entry.IsMemoUnreadable, err = s.openMemo(transfer)
	return err
}

func (s *queryService) describeAgent(index protocol.MemberIndex) iso20022.Agent {
	member := s.Network.GetCurrentEpoch().Members[index]
	return paymentfile.DescribeAgent(member.Name, member.BIC, member.ClearingID)
}
