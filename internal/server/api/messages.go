package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var xmlContentType = []string{"application/xml"}

// flagReplacer names the query parameters in the errors of paymentfile, which name the flags of transfer --file.
var flagReplacer = strings.NewReplacer("--reference", "?reference", "--cancel", "POST /v1/file-cancellations",
	"--retry-rejected", "?retry_rejected=true", "--ignore-settlement-date", "?ignore_settlement_date=true",
	"--allow-equal-payments-before ", "?allow_equal_payments_before=", ", or name the zone with --time-zone", "",
	"--allow-equal-payments", "?allow_equal_payments=true", ":\n ", ":", "\n ", ";")

func (s *submissionService) listMessageRoutes() []route {
	return []route{
		{id: "submitMessage", method: http.MethodPost, path: "/v1/iso20022", summary: "Submit a pacs.008, pacs.004 or camt.056, and get a pacs.002",
			handle: s.submitMessage, scope: client.ScopeSubmit, otherMediaTypes: xmlContentType, parameters: append([]queryParameter{
				{"reference", huma.TypeString, "Names the message in every repeat of it, as --reference does. Required unless each transaction of a pacs.008 has a UETR."},
				{"debit_account", huma.TypeString, "For the transactions without DbtrAgtAcct; the currency in lower case by default."},
				{"credit_account", huma.TypeString, "For the transactions without CdtrAgtAcct; the currency in lower case by default."},
				{"expires_at", huma.TypeString, "The last ledger time at which a transaction can execute, in RFC 3339."},
				{"retry_rejected", huma.TypeBoolean, "Sends again the transactions that expired or were rejected. A further retry needs a new MsgId."},
				{"ignore_settlement_date", huma.TypeBoolean, "Also settles now the transactions whose settlement date is in the future."},
				{"allow_equal_payments", huma.TypeBoolean, "States that transactions equal to recently paid ones are new payments."},
				{"allow_equal_payments_before", huma.TypeString, "States that only for the payments before this ledger time, in RFC 3339."},
			}, slices.DeleteFunc(slices.Clone(responseParameters), func(parameter queryParameter) bool { return parameter == omitMemosParameter })...)},
		{id: "cancelFile", method: http.MethodPost, path: "/v1/file-cancellations", summary: "Stop the unfinished payments of a reference",
			handle: s.cancelFile, scope: client.ScopeSubmit, request: client.FileCancellationRequest{}, response: client.Results{}},
		{id: "searchTransfers", method: http.MethodGet, path: "/v1/transfers/search", summary: "Find this member's transfers by a reference",
			handle: s.searchTransfers, requiredParameter: "reference", scope: client.ScopeRead, class: classHistory, response: client.SearchPage{}, parameters: []queryParameter{
				{"reference", huma.TypeString, "An EndToEndId, a UETR or other ID, or the ClrSysRef of a pacs.002."},
				{"debtor", huma.TypeString, "The name, BIC or clearing ID of the member that sent it."},
				{"cursor", huma.TypeString, "The next_cursor of the previous page."},
				{"limit", huma.TypeInteger, "Entries per page: 100 by default and at most 10,000."}, omitMemosParameter,
			}},
	}
}

func parseMessageOptions(request *http.Request) (paymentfile.Options, error) {
	query := newQueryParser(request)
	options := paymentfile.Options{
		Reference: query.Get("reference"), DebitAccount: query.Get("debit_account"), CreditAccount: query.Get("credit_account"),
		ExpiresAt: query.parseTime("expires_at"), HasOnlyMessageReport: true,
		RetriesRejected: query.parseBool("retry_rejected"), IgnoresSettlementDate: query.parseBool("ignore_settlement_date"),
		AllowsEqualPayments: query.parseBool("allow_equal_payments"), AllowsEqualPaymentsBefore: query.parseTime("allow_equal_payments_before"),
		RetriesOncePerMessage: true, OmitsEarlierContent: !getToken(request).HasScope(client.ScopeRead),
	}
	return options, query.err
}

func readMessage(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	if request.ContentLength > client.MaxMessageSizeBytes {
		return nil, describeDecodingError(&http.MaxBytesError{Limit: client.MaxMessageSizeBytes})
	}
	data, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, client.MaxMessageSizeBytes))
	if err != nil {
		return nil, describeDecodingError(err)
	}
	if !iso20022.IsXML(data) {
		return nil, withReason("FF01", newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "the body is not XML; expected a pacs.008, pacs.004 or camt.056"))
	}
	return data, nil
}

// submitMessage runs the plan of transfer --file in this process, so a message has the same IDs either way.
func (s *submissionService) submitMessage(writer http.ResponseWriter, request *http.Request) error {
	waitOptions, waitErr := parseResponseOptions(request)
	options, err := parseMessageOptions(request)
	if err = cmp.Or(waitErr, err); err != nil {
		return err
	}
	data, err := readMessage(writer, request)
	if err != nil {
		return err
	}
	memory := &messageMemory{memoryReservation: s.newReservation(request)}
	defer memory.setSize(0)
	request = request.WithContext(paymentfile.WithRowReserver(request.Context(), memory.reserveRows))
	node := &localNode{submissionService: s, request: request}
	planCtx, release := newRevocableContext(request)
	defer release() // Plan.Send can build the plan again.
	plan, err := node.planMessage(planCtx, data, options, memory)
	if invalid, isInvalid := errors.AsType[*paymentfile.InvalidFileError](err); isInvalid && invalid.IsRejected() {
		return s.writeReport(writer, http.StatusOK, invalid.WriteReport)
	} else if err != nil {
		return s.describePlanError(err)
	}
	// Even without wait, a transaction can depend on the outcome of earlier ones.
	node.deadline, node.waitsForDecisions = time.Now().Add(cmp.Or(waitOptions.waitTimeout, defaultWaitTimeout)), !waitOptions.waitDeadline.IsZero()
	sendErr := plan.Send(request.Context(), waitOptions.waitTimeout > 0, func(int) {})
	if errors.As(sendErr, new(paymentfile.ReplanError)) {
		return s.describePlanError(sendErr)
	}
	status, err := s.checkMessageResults(plan.Results, node.refusal.Load(), sendErr)
	if err != nil {
		return err
	}
	return s.writeReport(writer, status, plan.WriteReport)
}

func (s *submissionService) cancelFile(writer http.ResponseWriter, request *http.Request) error {
	var body client.FileCancellationRequest
	if err := decodeBody(writer, request, maxOperationBodyBytes, &body); err != nil {
		return err
	}
	node := &localNode{submissionService: s, request: request, deadline: time.Now().Add(defaultWaitTimeout)}
	reservation := s.newCancellationReservation(request)
	defer reservation.releaseRows()
	if err := reservation.reserveRows(0); err != nil {
		return err
	}
	ctx := paymentfile.WithRowReserver(request.Context(), reservation.reserveRows)
	cancellation, err := paymentfile.CancelPayments(ctx, ownFileNode{node}, nil, paymentfile.Options{Reference: body.Reference})
	if errors.Is(err, errWaitEnded) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v", err)
	} else if err != nil {
		return s.describePlanError(err)
	}
	return writeJSON(writer, http.StatusOK, &client.Results{Results: cancellation.Results})
}

// planMessage gives a large message the memory limit of a bulk request and the CPU share of a history read.
func (n *localNode) planMessage(ctx context.Context, data []byte, options paymentfile.Options, memory *messageMemory) (plan *paymentfile.Plan, err error) {
	parsingBytes := estimateParsingMemory(data)
	if parsingBytes > messageMemoryFactor*maxOperationBodyBytes {
		options.RunStep = func(step func() error) error { return n.historyWorkers.RunStep(ctx, step) }
	}
	if err = memory.growRequestToSize(parsingBytes); err == nil {
		plan, err = paymentfile.NewPlan(ctx, n, data, options)
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err) // The cause of a node's restart is no defect of the message.
	}
	planBytes := estimatePlanMemory(data, max(len(plan.Results), memory.earlierRowCount))
	if err := memory.growRequestToSize(planBytes); err != nil {
		return nil, err
	}
	memory.setSize(planBytes)
	// The command reports a skipped transaction in its exit status, but a pacs.002 leaves it out.
	if index := slices.IndexFunc(plan.Results, func(result paymentfile.Result) bool { return result.Status == paymentfile.StatusSkipped }); index >= 0 {
		return nil, withReason("DNOR", newProblem(http.StatusUnprocessableEntity, client.CodeMessageRefused, "nothing was sent: transaction %d: %s", index+1, plan.Results[index].ReasonDetail))
	}
	return plan, nil
}

func (s *submissionService) describePlanError(err error) error {
	if errors.Is(err, paymentfile.ErrMissingHistory) {
		return fmt.Errorf("nothing was sent: %w", outbox.ErrHistoryGap)
	} else if errors.Is(err, paymentfile.ErrNotCurrent) || errors.Is(err, paymentfile.ErrNeedsVersion4) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%s", flagReplacer.Replace(err.Error()))
	} else if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem
	} else if errors.Is(err, context.Canceled) {
		return outbox.ErrInterrupted
	}
	problem := newProblem(http.StatusUnprocessableEntity, client.CodeMessageRefused, "%s", flagReplacer.Replace(strings.ToValidUTF8(err.Error(), "?")))
	invalid, isInvalid := errors.AsType[*paymentfile.InvalidFileError](err)
	if !isInvalid {
		return problem
	}
	if invalid.HasEqualPayment {
		problem = newProblem(http.StatusConflict, client.CodeEqualPayment, "%s", problem.Detail)
	} else if invalid.Defects[0].Reason == "AM05" {
		problem = newProblem(http.StatusConflict, client.CodeIDConflict, "%s", problem.Detail)
	}
	return withReason(invalid.Defects[0].Reason, problem)
}

// checkMessageResults returns the HTTP status of the report. It fails unless the node has stored or permanently
// refused every transaction, and has stored one, since a caller takes 202 to mean that the node continues alone.
func (s *submissionService) checkMessageResults(results []paymentfile.Result, refusal *client.Problem, sendErr error) (int, error) {
	status, storedCount, hasUnsent, hasSent := http.StatusOK, 0, false, false
	for index := range results {
		switch results[index].Status {
		case paymentfile.StatusUnsent, paymentfile.StatusUnknown:
			hasUnsent, hasSent = true, hasSent || (results[index].Status == paymentfile.StatusUnknown && !results[index].IsThrottled)
		case paymentfile.StatusRefused:
		default:
			storedCount, hasSent = storedCount+1, hasSent || !results[index].IsRepeat
		}
		if !results[index].Status.IsTerminal() {
			status = http.StatusAccepted
		}
	}
	if storedCount > 0 && !hasUnsent {
		return status, nil
	}
	cause, _ := errors.AsType[*client.Problem](sendErr)
	problem := *cmp.Or(cause, refusal, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v", sendErr))
	if hasSent && problem.Status < http.StatusInternalServerError { // Clients take a 4xx to mean that the request sent nothing.
		problem = *newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%s", problem.Detail)
	}
	problem.Detail = fmt.Sprintf("%d of %d transactions are known to be stored, and a repeat of the message pays none twice: %s", storedCount, len(results), problem.Detail)
	return 0, &problem
}

func (s *submissionService) writeReport(writer http.ResponseWriter, status int, encode func(io.Writer, time.Time) error) error {
	return writeXML(writer, status, func(output io.Writer) error { return encode(output, s.GetTime()) })
}

func writeXML(writer http.ResponseWriter, status int, encode func(io.Writer) error) error {
	var document bytes.Buffer
	err := encode(&document)
	if err == nil {
		writeBody(writer, status, xmlContentType, document.Bytes())
	}
	return err
}

// writeTransferMessage responds with the pacs.008 of a transfer that is final, or reserved so that its creditor can screen it.
func (s *queryService) writeTransferMessage(writer http.ResponseWriter, request *http.Request, state outbox.State, options responseOptions) error {
	transfer, transferErr := s.describeCurrentState(state, false)
	network, networkErr := s.describeNetwork()
	switch err := cmp.Or(checkMemoScope(request, "format=pacs.008"), transferErr, networkErr); {
	case err != nil:
		return err
	case options.omitMemos:
		return newFieldProblem(http.StatusBadRequest, "omit_memos", "the parameter excludes format=pacs.008, which consists of the memo")
	case state.Operation.Kind != protocol.KindTransfer:
		return newFieldProblem(http.StatusUnprocessableEntity, "format", "operation %s has the type %s, but pacs.008 needs a transfer", transfer.ID, transfer.Type)
	case len(state.Operation.Memo) > 0 && transfer.Memo == "":
		return newFieldProblem(http.StatusUnprocessableEntity, "format", "this node cannot decrypt the memo of %s, so a pacs.008 would be incomplete", transfer.ID)
	case transfer.Status != client.StatusFinal && transfer.Status != client.StatusReserved:
		problem := newProblem(http.StatusConflict, client.CodeNotFinal, "transfer %s is %s; only a final or reserved one has a pacs.008", transfer.ID, transfer.Status)
		problem.IsRetryable = !transfer.Status.IsTerminal()
		return problem
	}
	message, err := paymentfile.BuildMessage(&network, &transfer)
	if err != nil {
		return newFieldProblem(http.StatusUnprocessableEntity, "format", "the debtor's memo contradicts the ledger: %v", err)
	}
	writer.Header().Set("Transfer-Status", string(transfer.Status))
	return writeXML(writer, http.StatusOK, message.WriteXML)
}
