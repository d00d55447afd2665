package receiptbuilder

import (
	"fmt"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Details holds the fields of the operation types of protocol version 2. It has the layout of client.Details.
type Details struct {
	Incoming         string    `json:"incoming,omitzero"`
	TimeoutSeconds   int64     `json:"timeout_seconds,omitzero"`
	OriginalDebtor   string    `json:"original_debtor,omitzero"`
	OriginalID       string    `json:"original_id,omitzero"`
	OriginalPosition *uint64   `json:"original_position,omitzero"`
	DecisionPosition *uint64   `json:"decision_position,omitzero"`
	DecisionTime     time.Time `json:"decision_time,omitzero"`
	RetryOf          *uint64   `json:"retry_of,omitzero"`
	SettleBy         time.Time `json:"settle_by,omitzero"`
	Label            string    `json:"label,omitzero"`
}

// DescribeDetails returns the content of the payload of operation, and the reason that a linked operation states.
func DescribeDetails(configuration *protocol.Configuration, operation *protocol.Operation) (details Details, reason string) {
	details.RetryOf = operation.GetPredecessor().GetPosition()
	details.Label = strings.ToValidUTF8(string(operation.Extensions.GetValue(protocol.ExtensionLabel)), "\uFFFD")
	if settleByMs, isPresent := operation.GetSettleByMs(); isPresent {
		details.SettleBy = time.UnixMilli(settleByMs).UTC()
	}
	switch {
	case operation.Kind == protocol.KindAccountPolicy:
		if policy, err := protocol.DecodeAccountPolicy(operation.Payload); err == nil {
			details.Incoming, details.TimeoutSeconds = policy.Incoming.String(), policy.TimeoutSeconds
		}
	case operation.Kind.IsLinked():
		if operation.Kind == protocol.KindAcceptance { // It names its counterparty only here, even if it is invalid.
			details.OriginalDebtor = configuration.GetMemberName(operation.Creditor)
		}
		if link, err := operation.DecodeLink(); err == nil {
			details.OriginalDebtor, details.OriginalID = configuration.GetMemberName(link.Debtor), link.ID.String()
			details.OriginalPosition, reason = new(link.Position), link.Reason
		}
	}
	return details, reason
}

// DescribeAccounts returns the readable accounts of operation. A decision shows only the one that it credits.
func DescribeAccounts(configuration *protocol.Configuration, operation *protocol.Operation) (debitAccount, creditor, creditAccount string) {
	switch {
	case operation.Kind == protocol.KindAcceptance:
		return "", configuration.GetMemberName(operation.Member), string(operation.DebitAccount)
	case len(operation.CreditAccount) == 0:
		return string(operation.DebitAccount), "", ""
	case !operation.Kind.IsDecision():
		debitAccount = string(operation.DebitAccount)
	}
	return debitAccount, configuration.GetMemberName(operation.Creditor), string(operation.CreditAccount)
}

// DescribeDecision returns what an applied decision makes of its transfer. Issued receipts hold these texts.
func DescribeDecision(decision *protocol.Operation) (status, reason, reasonDetail string) {
	link, _ := decision.DecodeLink() // Execution decoded it.
	switch decision.Kind {
	case protocol.KindAcceptance:
		return "final", "", ""
	case protocol.KindRefusal:
		return "rejected", link.Reason, "the creditor refused the transfer"
	default:
		return "rejected", link.Reason, "the creditor did not decide before the deadline"
	}
}

// addDecision checks that decision ended the reservation of entry within checkpoint, and shows the result.
func (d *Document) addDecision(entry ledger.Entry, decision *protocol.EntryProof, checkpoint protocol.Checkpoint) error {
	link, err := decision.Operation.DecodeLink()
	if err != nil || !decision.Operation.Kind.IsDecision() || link.Original != protocol.NewOriginal(entry.Operation, entry.Position) {
		return fmt.Errorf("the %s at position %d is no decision of the entry at position %d", decision.Operation.Kind, decision.Position, entry.Position)
	}
	if decision.LedgerSize != checkpoint.LedgerSize {
		return fmt.Errorf("its ledger size is %d, expected %d", decision.LedgerSize, checkpoint.LedgerSize)
	}
	d.Status, d.Reason, d.ReasonDetail = DescribeDecision(&decision.Operation)
	d.DecisionPosition, d.Proof.Decision = &decision.Position, decision.AppendTo(nil)
	leaf := proof{Outcome: protocol.OutcomeApplied, Slot: decision.LeafSlot, InclusionPath: decision.InclusionPath}
	return verifyInclusion(decision.Position, &decision.Operation, &leaf, checkpoint)
}
