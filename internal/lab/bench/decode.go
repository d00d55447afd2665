package bench

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// transfer is a node's description of a transfer, in the workload's terms.
type transfer struct {
	workload.Content
	history.Response
	number uint32
}

func buildTransferRequest(load *workload.Workload, request *workload.Request) client.TransferRequest {
	return client.TransferRequest{
		ID:            load.GetID(request.Number).String(),
		DebitAccount:  load.FormatAccount(request.DebitAccount),
		Creditor:      workload.FormatMember(request.Creditor),
		CreditAccount: load.FormatAccount(request.CreditAccount),
		Amount:        workload.FormatAmount(request.Amount),
		Currency:      workload.GetCurrency(request.DebitAccount),
		Memo:          load.GetMemo(request),
	}
}

// decodeTransfer fails if the workload cannot have caused operation.
func decodeTransfer(load *workload.Workload, operation *client.Operation) (decoded transfer, _ error) {
	id, err := uuid.Parse(cmp.Or(operation.OriginalID, operation.ID))
	number, isKnown := load.FindNumber(id)
	link := slices.Index(history.LinkTypes, operation.Type)
	if err != nil || !isKnown || link < 0 {
		return decoded, fmt.Errorf("%s %q is not in the workload", operation.Type, operation.ID)
	}
	var errs [7]error
	decoded.number = number
	decoded.Debtor, errs[0] = load.ParseMember(operation.Debtor)
	decoded.Creditor, errs[1] = load.ParseMember(operation.Creditor)
	if !history.Link(link).IsDecision() {
		decoded.DebitAccount, errs[2] = load.ParseAccount(operation.DebitAccount)
	}
	decoded.CreditAccount, errs[3] = load.ParseAccount(operation.CreditAccount)
	decoded.Amount, errs[4] = workload.ParseAmount(operation.Amount)
	decoded.Response, errs[5] = decodeState(operation, history.Link(link))
	if operation.Currency != workload.GetCurrency(decoded.CreditAccount) {
		errs[6] = fmt.Errorf("currency %q is not that of the credit account", operation.Currency)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return decoded, fmt.Errorf("transfer %s: %w", operation.ID, err)
	}
	return decoded, nil
}

// decodeResponse is decodeTransfer for the response about a transfer, in which an open reservation is not terminal.
func decodeResponse(load *workload.Workload, operation *client.Operation) (transfer, error) {
	decoded, err := decodeTransfer(load, operation)
	if operation.Status == client.StatusReserved {
		decoded.Response = history.Response{Status: history.StatusAcknowledged}
	}
	return decoded, err
}

type statusAndReason struct {
	status client.Status
	reason string
}

var (
	decisionsByResult = map[statusAndReason]history.Link{
		{client.StatusFinal, ""}: history.LinkAcceptance, {client.StatusRejected, statedReason}: history.LinkRefusal, {client.StatusRejected, timeoutReason}: history.LinkTimeout,
	}
	outcomesByResult = map[statusAndReason]history.Outcome{
		{client.StatusReserved, ""}: history.OutcomeReserved, {client.StatusRejected, "AM04"}: history.OutcomeInsufficientFunds,
		{client.StatusRejected, "NOOR"}: history.OutcomeNotReserved, {client.StatusRejected, "AM09"}: history.OutcomeReturnExceedsOriginal,
	}
	appliedReasons = [...]string{
		history.LinkRefusal: statedReason, history.LinkTimeout: timeoutReason, history.LinkReturn: statedReason, history.LinkRecall: statedReason, history.LinkRecallRefusal: statedReason,
	}
)

func decodeState(operation *client.Operation, link history.Link) (history.Response, error) {
	response := history.Response{Status: history.StatusCommitted, Link: link}
	result := statusAndReason{operation.Status, operation.Reason}
	switch {
	case operation.Status == client.StatusPending || operation.Status == client.StatusTentative:
		return history.Response{Status: history.StatusAcknowledged}, nil
	case operation.Status == client.StatusExpired:
		return history.Response{Status: history.StatusExpired}, nil
	case operation.DecisionPosition != nil && decisionsByResult[result] != history.LinkNone:
		response.Outcome, response.Link = history.OutcomeReserved, decisionsByResult[result]
	case operation.Status == client.StatusFinal && operation.Reason == appliedReasons[link]:
		response.Outcome = history.OutcomeApplied
	case outcomesByResult[result] != 0:
		response.Outcome = outcomesByResult[result]
	default:
		return response, fmt.Errorf("status %q with reason %q is impossible for this workload", operation.Status, operation.Reason)
	}
	if operation.Position == nil || *operation.Position > math.MaxUint32 {
		return response, fmt.Errorf("status %q comes without a possible position", operation.Status)
	}
	response.Position = uint32(*operation.Position)
	return response, nil
}

// decodeEntry converts a ledger entry. One that the workload cannot have caused is a violation, and
// gets history.UnknownNumber.
func decodeEntry(record *history.Record, entry *client.Entry) history.Entry {
	result := history.Entry{Number: history.UnknownNumber, Outcome: history.Outcome(entry.Outcome), LeafSlot: entry.LeafSlot}
	if entry.Position != nil {
		result.Position = *entry.Position
	}
	hashErr := decodeHash(&result.OperationHash, entry.OperationHash)
	decoded, err := decodeTransfer(record.Workload, &entry.Operation)
	if decoded.Status == history.StatusExpired {
		decoded.Outcome, decoded.Link = history.OutcomeExpired, history.Link(slices.Index(history.LinkTypes, entry.Type))
	}
	switch err = errors.Join(err, hashErr); {
	case hashErr == nil && (isExpectedNonTransfer(record, &entry.Operation) || isExpectedMarker(record.Workload, &entry.Operation)):
	case err != nil:
		record.AddViolation(history.RuleUnsentTransfer, "position %d: %v", result.Position, err)
	case decoded.Outcome != result.Outcome:
		record.AddViolation(history.RuleWrongResponse, "position %d has status %s and outcome byte %d", result.Position, entry.Status, entry.Outcome)
	default:
		result.Number, result.Content, result.Link = decoded.number, decoded.Content, decoded.Link
	}
	return result
}

func isExpectedNonTransfer(record *history.Record, operation *client.Operation) bool {
	return (record.HasGovernance && operation.Type == "governance") || (record.HasNewAccounts && operation.Type == "open_account") ||
		(record.HasPolicies && operation.Type == "account_policy")
}

// isExpectedMarker reports whether operation is the expiry marker of one of the workload's IDs.
func isExpectedMarker(load *workload.Workload, operation *client.Operation) bool {
	id, err := uuid.Parse(operation.ID)
	_, isKnown := load.FindNumber(protocol.OperationKey{ID: id}.ToggleExpiryMarker().ID)
	return err == nil && isKnown && operation.Type == protocol.KindExpiryMarker.String()
}

func decodeHash(hash *[32]byte, text string) error {
	if len(text) != 2*len(hash) {
		return fmt.Errorf("hash %q has %d characters, expected %d", text, len(text), 2*len(hash))
	}
	_, err := hex.Decode(hash[:], []byte(text))
	return err
}

// measureWholeSize returns the size of an encoded operation with its envelope.
func measureWholeSize(encoded []byte) int {
	operation, _ := codec.Decode(encoded, protocol.ReadOperation)
	if !operation.LacksEnvelope() {
		return len(encoded)
	}
	operation.Memo, operation.MemoForm = make([]byte, operation.GetMemoSizeBytes()), protocol.MemoDetachable
	return len(operation.AppendTo(nil))
}

// isBoundToHash reports whether the entry's fields are those that its operation hash commits to, by
// rebuilding the encoding up to the sealed memo.
func isBoundToHash(load *workload.Workload, source *client.Entry, entry history.Entry) bool {
	const transferKind, detachableFlag, extensionsFlag = 1, 32, 64
	kind := byte(transferKind)
	if len(source.Encoded) > 0 {
		kind |= source.Encoded[0] & (detachableFlag | extensionsFlag)
	}
	appendText := func(buffer []byte, text string) []byte {
		return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
	}
	id := load.GetID(entry.Number)
	prefix := append(binary.AppendUvarint([]byte{kind}, uint64(entry.Debtor)), id[:]...)
	prefix = appendText(binary.AppendUvarint(prefix, uint64(source.ExpiresAt.UnixMilli())), source.DebitAccount)
	prefix = appendText(binary.AppendUvarint(prefix, uint64(entry.Creditor)), source.CreditAccount)
	prefix = append(binary.AppendUvarint(prefix, entry.Amount), source.Currency...)
	return bytes.HasPrefix(source.Encoded, prefix) && sha256.Sum256(source.Encoded) == entry.OperationHash
}
