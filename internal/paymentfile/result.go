package paymentfile

import (
	"cmp"
	"encoding/csv"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The statuses of a Result besides the node's.
const (
	// StatusUnsent has not been submitted in this run.
	StatusUnsent client.Status = "unsent"
	// StatusUnknown was submitted without a response that settles whether the node stored it.
	StatusUnknown client.Status = "unknown"
	// StatusRefused was refused for a cause that a repeat does not remove.
	StatusRefused client.Status = "refused"
	// StatusUndetermined was reserved when its member was removed, so only another member's node has the decision.
	StatusUndetermined client.Status = "undetermined"
	// StatusSkipped is a transaction of another debtor agent.
	StatusSkipped client.Status = "skipped"
)

// Result is the state of one payment.
type Result struct {
	Number int           `json:"row"`
	ID     string        `json:"id,omitzero"`
	Status client.Status `json:"status"`
	// IsRepeat means that an earlier run sent the payment, and that this run moved no money for it.
	IsRepeat      bool      `json:"already_sent"`
	DebitAccount  string    `json:"debit_account,omitzero"`
	Creditor      string    `json:"creditor,omitzero"`
	CreditAccount string    `json:"credit_account,omitzero"`
	Amount        string    `json:"amount,omitzero"`
	Currency      string    `json:"currency,omitzero"`
	Memo          string    `json:"memo,omitzero"`
	EndToEndID    string    `json:"end_to_end_id,omitzero"`
	Position      *uint64   `json:"position,omitzero"`
	Time          time.Time `json:"time,omitzero"`
	Reason        string    `json:"reason,omitzero"`
	ReasonDetail  string    `json:"reason_detail,omitzero"`
	RetryID       string    `json:"retry_id,omitzero"`
	// IsThrottled is set with StatusUnknown if every submission of this run got 429, so that the run has not stored the payment.
	IsThrottled bool `json:"-"`

	// storedExpiry is that of the attempt which the node stored for this run.
	storedExpiry time.Time
	// mayHaveAttempt is set for a refusal that says nothing about the attempts at the member's other nodes.
	mayHaveAttempt bool
	// refusalCode is the Problem.Code of the node's last refusal. Status is StatusUnknown if an earlier submission is in doubt.
	refusalCode string
}

func (f *File) newResult(index int) Result {
	payment, transfer := &f.Payments[index], &f.Payments[index].Transfer
	result := Result{
		Number: payment.Number, Status: StatusUnsent, DebitAccount: transfer.DebitAccount, Creditor: transfer.Creditor,
		CreditAccount: transfer.CreditAccount, Amount: transfer.Amount, Currency: transfer.Currency, Memo: transfer.Memo,
	}
	if f.Message != nil {
		result.Memo, result.EndToEndID = "", f.Message.Transactions[index].EndToEndID
	}
	if payment.SkipDetail != "" {
		result.Status, result.ReasonDetail = StatusSkipped, payment.SkipDetail
	}
	return result
}

func (r *Result) isOpen() bool {
	return r.Status != StatusSkipped && r.Status != StatusRefused && r.Status != StatusUndetermined && !r.Status.IsTerminal()
}

func (r *Result) appendDetail(detail string) {
	r.ReasonDetail = strings.TrimPrefix(r.ReasonDetail+"; "+detail, "; ")
}

func (r *Result) setOperation(operation *client.Operation) {
	r.ID, r.Status, r.Position, r.Time = operation.ID, operation.Status, operation.Position, cmp.Or(operation.DecisionTime, operation.Time)
	r.Reason, r.ReasonDetail, r.RetryID, r.IsThrottled = operation.Reason, operation.ReasonDetail, operation.RetryID, false
}

// detectRepeat sets r.IsRepeat if response has the entry of an earlier run, which the node lacked when the plan was built. That entry
// precedes sentAt, the time of the first submission. Since clocks differ, the entry must also differ from the stored attempt.
func (r *Result) detectRepeat(response *client.Operation, sentAt time.Time) {
	switch {
	case response == nil:
	case r.Status == StatusUnsent && isInTransit(response.Status):
		r.storedExpiry = response.ExpiresAt
	case (r.Status == StatusUnsent || !r.storedExpiry.IsZero()) && response.Position != nil && !isInTransit(response.Status):
		r.IsRepeat = r.IsRepeat || (response.Time.Before(sentAt) && !response.ExpiresAt.Equal(r.storedExpiry))
	}
}

// setResponse keeps a known state unless the response has a newer one. A refusal says nothing about an
// earlier attempt, except that a conflict which resolveConflicts has kept proves that this payment has none.
func (r *Result) setResponse(response client.Result) {
	isStateKnown := r.Status != StatusUnsent && r.Status != StatusUnknown
	switch problem := response.Error; {
	case response.Operation != nil:
		r.setOperation(response.Operation)
	case problem != nil && (problem.Code == client.CodeIDConflict || (!problem.IsRetryable && !problem.IsInDoubt && r.Status == StatusUnsent)):
		r.setOperation(&client.Operation{ID: r.ID, Status: StatusRefused, Reason: cmp.Or(problem.Reason, "NARR"), ReasonDetail: problem.Detail})
		r.mayHaveAttempt, r.refusalCode = problem.Code != client.CodeIDConflict, problem.Code
	case !isStateKnown:
		r.IsThrottled = (r.Status == StatusUnsent || r.IsThrottled) && problem != nil && problem.Status == http.StatusTooManyRequests && !problem.IsInDoubt
		if r.Status = StatusUnknown; problem != nil {
			r.ReasonDetail, r.refusalCode = problem.Detail, problem.Code
		}
	}
}

// isRefusedWith reports whether the node's last response for r was a refusal with code, even if an earlier submission is in doubt.
func (r *Result) isRefusedWith(code string) bool {
	return (r.Status == StatusRefused || r.Status == StatusUnknown) && r.refusalCode == code
}

// WriteReport writes the results in the format of the file: CSV, or pacs.002 for pacs.008.
func (p *Plan) WriteReport(output io.Writer, now time.Time) error {
	if p.file.Message == nil {
		return p.writeCSV(output)
	}
	report := newReport(p.file.Message, now)
	for index := range p.Results {
		status := p.Results[index].getTransactionStatus()
		if status.Status == iso20022.StatusSettled && p.file.getKind() == protocol.KindRecall {
			status.Status, status.Reason, status.Detail = iso20022.StatusReceived, "NARR", "the recall is final and moved no money; the creditor returns the transfer or refuses"
		}
		report.Statuses = append(report.Statuses, status)
	}
	return report.WriteXML(output)
}

// WriteReport writes the pacs.002 with the defects of e.Message, which must not be nil.
func (e *InvalidFileError) WriteReport(output io.Writer, now time.Time) error {
	report := newReport(e.Message, now)
	report.GroupStatus, report.GroupReasons = iso20022.StatusPending, e.Defects
	if e.isRejected {
		report.GroupStatus = iso20022.StatusRejected
	}
	return report.WriteXML(output)
}

func newReport(message *iso20022.Message, now time.Time) *iso20022.Report {
	return &iso20022.Report{ID: strings.ReplaceAll(uuid.NewString(), "-", ""), CreatedAt: now.Truncate(time.Millisecond), Original: message}
}

// getTransactionStatus reports a rejection only for a payment that no plain rerun can pay. A skipped
// transaction gets no status, since its own debtor agent can pay it.
func (r *Result) getTransactionStatus() iso20022.TransactionStatus {
	status := iso20022.TransactionStatus{Status: iso20022.StatusPending, LedgerID: r.ID}
	switch r.Status {
	case client.StatusFinal:
		status.Status, status.AcceptedAt = iso20022.StatusSettled, r.Time
	case client.StatusPending:
		status.Status = iso20022.StatusAccepted
	case client.StatusReserved:
		status.Reason, status.Detail = iso20022.ReasonReserved, "debited, but not paid until the creditor accepts; a refusal or a timeout releases it"
	case StatusSkipped:
		status.Status = ""
	case StatusUndetermined:
		status.Reason, status.Detail = "NARR", r.ReasonDetail
	case StatusRefused, StatusUnknown:
		if r.Reason != "" {
			status.Reason, status.Detail = r.Reason, r.ReasonDetail
		}
	case client.StatusRejected, client.StatusExpired:
		status.Status, status.Reason, status.Detail = iso20022.StatusRejected, cmp.Or(r.Reason, "AB03"), r.ReasonDetail
	}
	return status
}

func (p *Plan) writeCSV(output io.Writer) error {
	rows := [][]string{{"row", "id", "status", "already_sent", "debit_account", "creditor", "credit_account", "amount", "currency", "memo", "position", "time", "reason", "reason_detail"}}
	for index := range p.Results {
		result := &p.Results[index]
		var position, ledgerTime string
		if result.Position != nil {
			position, ledgerTime = strconv.FormatUint(*result.Position, 10), result.Time.Format(time.RFC3339Nano)
		}
		rows = append(rows, []string{
			strconv.Itoa(result.Number), result.ID, string(result.Status), strconv.FormatBool(result.IsRepeat), result.DebitAccount, result.Creditor, result.CreditAccount,
			result.Amount, result.Currency, client.EscapeCSVCell(result.Memo), position, ledgerTime, result.Reason, client.EscapeCSVCell(result.ReasonDetail),
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
