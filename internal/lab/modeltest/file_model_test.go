package modeltest

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const day = 24 * time.Hour

// fileRun is one run of the file command.
type fileRun struct {
	// rows has the content of each row. A content is an amount in minor units that no other payment has.
	rows []uint64
	// reference is empty if every row states its ID.
	reference                                    string
	isMessage, isRetry, allowsEqual, isUpperCase bool
	isCancellation                               bool
}

// fileModel is the part of the model that checks payment files.
type fileModel struct {
	rows map[uuid.UUID]sentRow
	// manifestRuns is by the label of a manifest, and lastManifests by reference.
	manifestRuns, lastManifests map[string]fileRun
	payments                    []*idRecord // Every row that was paid or reserved.
}

type sentRow struct {
	fileRun
	index int
}

// isReservedContent selects the rows that pay to the account that requires acceptance.
func isReservedContent(content uint64) bool { return content%4 == 0 }

func getStatedID(content uint64) uuid.UUID { return uuid.MustParse(apitest.FormatUETR(int(content))) }

func (r fileRun) encodeFile() []byte {
	lines := []string{"id,debit_account,creditor,credit_account,amount,currency,memo"}
	var transactions []string
	for _, content := range r.rows {
		id, account, amount := getStatedID(content).String(), "usd", protocol.FormatAmount(content, 2)
		transaction := strings.Replace(apitest.FormatCreditTransfer(int(content)), ">10.00<", ">"+amount+"<", 1)
		if r.reference != "" {
			id, transaction = "", strings.Replace(transaction, "<UETR>"+id+"</UETR>", "", 1)
		}
		if isReservedContent(content) {
			account = "eur"
		}
		lines = append(lines, strings.Join([]string{id, account, creditorName, account, amount, strings.ToUpper(account), "salary"}, ","))
		transactions = append(transactions, transaction)
	}
	if r.isMessage { // An equal MsgId would make an equal payment count at any age.
		return []byte(strings.Replace(apitest.FormatTransferMessage(transactions...), "<MsgId>", "<MsgId>"+r.reference, 1))
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}

func (r fileRun) getOptions() paymentfile.Options {
	options := paymentfile.Options{Reference: r.reference, RetriesRejected: r.isRetry, AllowsEqualPayments: r.allowsEqual}
	if r.isUpperCase {
		options.Reference = strings.ToUpper(r.reference)
	}
	if r.isMessage {
		options.DebitAccount, options.CreditAccount = "usd", "usd"
	}
	return options
}

// recordingNode tells the model what one run sends.
type recordingNode struct {
	*client.Client
	model *model
	run   fileRun
}

func (n recordingNode) SubmitNote(ctx context.Context, note client.NoteRequest, options client.Options) (client.Operation, error) {
	n.model.mutex.Lock()
	if strings.HasPrefix(note.Label, "manifest ") {
		n.model.files.manifestRuns[note.Label] = n.run
	}
	n.model.mutex.Unlock()
	return n.Client.SubmitNote(ctx, note, options)
}

// SubmitOrderedTransfers is the first request that has a row.
func (n recordingNode) SubmitOrderedTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error) {
	n.model.mutex.Lock()
	for _, transfer := range transfers {
		id, content := uuid.MustParse(transfer.ID), must(strconv.ParseUint(strings.Replace(transfer.Amount, ".", "", 1), 10, 64))
		row := sentRow{n.run, slices.Index(n.run.rows, content)}
		row.allowsEqual = row.allowsEqual || n.model.files.rows[id].allowsEqual
		n.model.files.rows[id] = row
	}
	n.model.mutex.Unlock()
	return n.Client.SubmitOrderedTransfers(ctx, transfers, options)
}

// checkFileEntry checks a note that is final, or a transfer that is paid or reserved.
func (m *model) checkFileEntry(record *idRecord) {
	operation := record.entry.Operation
	if run, isManifest := m.files.manifestRuns[string(operation.Extensions.GetValue(protocol.ExtensionLabel))]; isManifest {
		m.files.lastManifests[run.reference] = run
		m.eventCounts["manifest"]++
		m.checkManifests()
	}
	row, isRow := m.files.rows[operation.ID]
	if !isRow {
		return
	}
	m.eventCounts["paid row"]++
	window := 5 * day
	if row.isMessage {
		window = 14 * day
	}
	for _, earlier := range m.files.payments {
		earlierID := earlier.entry.Operation.ID
		isRecent := m.network.GetSlotTime(record.entry.Slot).Sub(m.network.GetSlotTime(earlier.entry.Slot)) <= window
		switch {
		case !isPaying(earlier.status) || earlier.entry.Operation.Amount != operation.Amount:
		case m.files.rows[earlierID].reference == row.reference:
			m.reportViolation(ruleManifests, "reference %q paid content %d as %s and as %s", row.reference, operation.Amount, earlierID, operation.ID)
		case isRecent && !row.allowsEqual:
			m.reportViolation(ruleFingerprints, "two origins paid content %d, as %s and as %s", operation.Amount, earlierID, operation.ID)
		}
	}
	m.files.payments = append(m.files.payments, record)
	m.checkManifests()
}

func (m *model) checkManifests() {
	for _, payment := range m.files.payments {
		operation := payment.entry.Operation
		row := m.files.rows[operation.ID]
		expected := m.files.lastManifests[row.reference].rows
		if row.reference != "" && isPaying(payment.status) && slices.Index(expected, operation.Amount) != row.index {
			m.reportViolation(ruleManifests, "id %s paid content %d as row %d of %q, whose last manifest has %v",
				operation.ID, operation.Amount, row.index, row.reference, expected)
		}
	}
}

// observeReport checks the results of a run that began at startLedgerSize.
func (m *model) observeReport(source protocol.MemberIndex, run fileRun, startLedgerSize uint64, results []paymentfile.Result) {
	for index, result := range results {
		if !result.Status.IsTerminal() {
			continue
		}
		m.observeAnswer(source, &client.Operation{ID: result.ID, Status: result.Status, Reason: result.Reason, RetryID: result.RetryID})
		id := uuid.MustParse(result.ID)
		m.updateRecord(id, func(record *idRecord) {
			retry := m.ids[protocol.DeriveRetryID(id)]
			switch {
			case record.status == client.StatusFinal && record.entry.Operation.Amount != run.rows[index]:
				m.reportViolation(ruleManifests, "content %d is reported as paid by id %s, which paid %d", run.rows[index], id, record.entry.Operation.Amount)
			case retry != nil && retry.status != "" && retry.entry.Position < startLedgerSize:
				m.reportViolation(ruleManifests, "node %d reports id %s as %s in a run that began after its retry was final", source, id, result.Status)
			}
		})
	}
}
