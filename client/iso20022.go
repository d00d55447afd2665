package client

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// MaxMessageSizeBytes bounds the message of SubmitMessage.
const MaxMessageSizeBytes = 16 << 20

// CodeMessageRefused is the problem of an ISO 20022 message of which this request sent nothing.
const CodeMessageRefused = "message_refused"

// The party data of a transfer. docs/reference/api.md lists the fields.
type (
	// PaymentDetails holds the parties, identifiers, instructed amount, charges and purpose of a payment.
	PaymentDetails = iso20022.PaymentDetails
	// Money is an amount in any currency. It moves nothing on the ledger.
	Money = iso20022.Money
	// Charge is a fee that an agent has taken or is owed.
	Charge = iso20022.Charge
	// Party is a customer.
	Party = iso20022.Party
	// PostalAddress is a structured address, free lines, or both.
	PostalAddress = iso20022.PostalAddress
	// Organization identifies a legal entity.
	Organization = iso20022.Organization
	// Person identifies a natural person.
	Person = iso20022.Person
	// Birth is the date and location of a person's birth.
	Birth = iso20022.Birth
	// PartyIdentifier is for example a passport number or a tax ID.
	PartyIdentifier = iso20022.PartyIdentifier
	// CustomerAccount is a customer's account at a member.
	CustomerAccount = iso20022.CustomerAccount
)

// MessageOptions supplies what a message leaves open. Each field is the flag of that name of transfer --file.
type MessageOptions struct {
	// Reference names the message in every repeat of it. A pacs.008 needs it unless every transaction has a UETR.
	Reference                              string
	DebitAccount, CreditAccount            string
	ExpiresAt                              time.Time
	RetriesRejected, IgnoresSettlementDate bool
	AllowsEqualPayments                    bool
	AllowsEqualPaymentsBefore              time.Time
}

// FileCancellationRequest names the payments to stop.
type FileCancellationRequest struct {
	Reference string `json:"reference" doc:"The reference of a payment file or pacs.008."`
}

// CancelFile stops the unfinished payments that a file or message sent under reference without stating their IDs.
// Each result is the outcome of one such ID: rejected with DS02, unless its payment came first.
func (c *Client) CancelFile(ctx context.Context, reference string) ([]Result, error) {
	body, err := encodeBody(&FileCancellationRequest{Reference: reference})
	if err != nil {
		return nil, err
	}
	response, err := fetchAcknowledgment[Results](ctx, c, request{path: "/v1/file-cancellations", body: body, waitTimeout: waitTimeout})
	return response.Results, err
}

// MessageReport is a pacs.002. docs/reference/file-formats.md explains its statuses.
type MessageReport struct {
	XML         []byte `xml:"-"`
	GroupStatus string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
	// GroupReasons is set, and Transactions empty, if the message is rejected as a whole.
	GroupReasons []StatusReason      `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>StsRsnInf"`
	Transactions []TransactionStatus `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
}

// TransactionStatus is the state of one transaction of a message.
type TransactionStatus struct {
	EndToEndID string `xml:"OrgnlEndToEndId"`
	// ClearingReference is the ID of the transaction's operation, without hyphens.
	ClearingReference string       `xml:"ClrSysRef"`
	Status            string       `xml:"TxSts"`
	Reason            StatusReason `xml:"StsRsnInf"`
}

// StatusReason explains a status.
type StatusReason struct {
	Code string `xml:"Rsn>Cd"`
	// Proprietary is RESERVED for a transfer that awaits its creditor's decision.
	Proprietary string   `xml:"Rsn>Prtry"`
	DetailParts []string `xml:"AddtlInf"`
}

func decodeMessageReport(body []byte) (MessageReport, error) {
	report := MessageReport{XML: body}
	if err := xml.Unmarshal(body, &report); err != nil {
		return report, fmt.Errorf("decode the response as a pacs.002: %w", err)
	}
	return report, checkAcknowledgment(report, body)
}

// SubmitMessage has the member's node send the transactions of a pacs.008, pacs.004 or camt.056. A repeat pays
// nothing twice. If the wait fails, the last report is returned together with the error.
func (c *Client) SubmitMessage(ctx context.Context, message []byte, messageOptions MessageOptions, options Options) (report MessageReport, _ error) {
	if len(message) == 0 || len(message) > MaxMessageSizeBytes {
		return report, fmt.Errorf("the message has %d bytes, expected 1 to %d", len(message), MaxMessageSizeBytes)
	}
	request := c.newOperationRequest("/v1/iso20022", false, Options{Wait: options.Wait, SkipDecisions: options.SkipDecisions})
	request.body, request.contentType, request.isInDoubt = message, "application/xml", new(bool)
	request.query.Set("reference", messageOptions.Reference)
	request.query.Set("debit_account", messageOptions.DebitAccount)
	request.query.Set("credit_account", messageOptions.CreditAccount)
	request.query.Set("retry_rejected", strconv.FormatBool(messageOptions.RetriesRejected))
	request.query.Set("ignore_settlement_date", strconv.FormatBool(messageOptions.IgnoresSettlementDate))
	if messageOptions.AllowsEqualPayments { // A node of release 0.3.0 refuses this name.
		request.query.Set("allow_equal_payments", "true")
	}
	setTimeParameter(request.query, "allow_equal_payments_before", messageOptions.AllowsEqualPaymentsBefore)
	setTimeParameter(request.query, "expires_at", messageOptions.ExpiresAt)
	for {
		sentAt := time.Now()
		latest, err := fetchResponse(ctx, c, request, decodeMessageReport, nil)
		if err != nil {
			return report, err
		}
		report, *request.isInDoubt = latest, true
		request.query.Set("retry_rejected", "false") // The node has stored the retry, and a repeat only waits for it.
		if !slices.ContainsFunc(report.Transactions, options.isWaitingForTransaction) {
			return report, nil
		}
		if err := sleepBeforeRepeat(ctx, sentAt); err != nil {
			return report, err
		}
	}
}

// isWaitingForTransaction is false for a pending transaction with a reason code, which the node has refused.
func (o Options) isWaitingForTransaction(transaction TransactionStatus) bool {
	if transaction.Reason.Proprietary == iso20022.ReasonReserved {
		return o.isWaiting(StatusReserved)
	}
	status := iso20022.Status(transaction.Status)
	return o.Wait && transaction.Reason.Code == "" && (status == iso20022.StatusAccepted || status == iso20022.StatusPending)
}

func setTimeParameter(values url.Values, name string, instant time.Time) {
	if !instant.IsZero() {
		values.Set(name, instant.Format(time.RFC3339Nano))
	}
}

// GetTransferMessage returns a final or reserved transfer as a pacs.008 with everything that its debtor sent.
// That of a reserved one, which is not paid, has the processing instruction <?lindqvist transfer-status="reserved"?>.
func (c *Client) GetTransferMessage(ctx context.Context, debtor, id string) ([]byte, error) {
	return c.fetchBody(ctx, request{path: formatTransferPath(debtor, id), query: url.Values{"format": {iso20022.TypeTransfer}}})
}

// WriteStatementMessage streams the whole period of query to output as one camt.053. It does not use query.Cursor and
// query.Limit, and makes one attempt, which only ctx limits.
func (c *Client) WriteStatementMessage(ctx context.Context, output io.Writer, query StatementQuery) error {
	values := url.Values{"format": {"camt.053"}}
	setTimeParameter(values, "from", query.From)
	setTimeParameter(values, "to", query.To)
	response, err := c.openResponse(ctx, c.endpoints[0], request{path: formatAccountPath(query.Member, query.Account) + "/statement", query: values})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var tail tailWriter
	_, err = io.Copy(io.MultiWriter(output, &tail), response.Body)
	// Behind a proxy that uses HTTP/1.0, the transport does not report a truncation.
	if err == nil && !bytes.HasSuffix(bytes.TrimSpace(tail), []byte("</Document>")) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("the statement of %s/%s is incomplete: %w", query.Member, query.Account, err)
	}
	return nil
}

// tailWriter keeps the last bytes written to it.
type tailWriter []byte

func (w *tailWriter) Write(data []byte) (int, error) {
	const sizeBytes = 64
	*w = append((*w)[max(0, len(*w)-sizeBytes):], data[max(0, len(data)-sizeBytes):]...)
	return len(data), nil
}
