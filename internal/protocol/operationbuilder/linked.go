package operationbuilder

import (
	"cmp"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// defaultReservationSeconds outlasts a restart of the creditor's systems, and still frees a debtor's funds soon.
const defaultReservationSeconds = 600

// PolicyFields has the layout of client.AccountPolicyRequest, which converts to it.
type PolicyFields struct {
	ID, Account, Incoming string
	TimeoutSeconds        *int64
	ExpiresAt             time.Time
}

// BuildPolicy validates an account policy of member. An error is a *FieldError.
func BuildPolicy(timing protocol.Timing, member protocol.MemberIndex, fields PolicyFields) (protocol.Operation, error) {
	var parser parser
	operation := protocol.Operation{
		Kind: protocol.KindAccountPolicy, Member: member, Creditor: member, ID: parser.parseID("id", fields.ID),
		CreditAccount: parser.parseAccount("account", "AC01", []byte(fields.Account)), ExpiresAtMs: parser.parseExpiry(fields.ExpiresAt, false),
	}
	parser.checkPresence("incoming", fields.Incoming)
	ruleIndex := slices.Index(protocol.IncomingRuleNames[:], fields.Incoming)
	if ruleIndex < 0 {
		parser.rejectField("incoming", "CH16", "%.30q is not one of %v", fields.Incoming, protocol.IncomingRuleNames)
	}
	policy, maxSeconds := protocol.AccountPolicy{Incoming: protocol.IncomingRule(ruleIndex)}, timing.GetMaxReservationSeconds()
	switch requiresAcceptance := policy.Incoming == protocol.IncomingRequireAcceptance; {
	case fields.TimeoutSeconds == nil && requiresAcceptance:
		policy.TimeoutSeconds = min(defaultReservationSeconds, maxSeconds)
	case fields.TimeoutSeconds == nil:
	case !requiresAcceptance:
		parser.rejectField("timeout_seconds", "CH17", "the field needs incoming %s, but incoming is %.30q", protocol.IncomingRequireAcceptance, fields.Incoming)
	case *fields.TimeoutSeconds < 1 || *fields.TimeoutSeconds > maxSeconds:
		parser.rejectField("timeout_seconds", "CH16", "%d is outside the range from 1 to %d", *fields.TimeoutSeconds, maxSeconds)
	default:
		policy.TimeoutSeconds = *fields.TimeoutSeconds
	}
	operation.Payload = policy.AppendTo(nil)
	return operation, cmp.Or(parser.err, CheckIDs(operation))
}

// LinkedFields holds the fields of every request that names an original. It has the layout of
// client.ReturnRequest, which converts to it.
type LinkedFields struct {
	ID, OriginalDebtor, OriginalID, Amount, Reason, Memo string
	ExpiresAt                                            time.Time
	AllowsEqualPayments                                  bool
}

// AcceptanceFields has the layout of client.AcceptanceRequest, which converts to it.
type AcceptanceFields struct {
	ID, OriginalDebtor, OriginalID string
	ExpiresAt                      time.Time
}

// ConvertFields returns f as LinkedFields.
func (f AcceptanceFields) ConvertFields() LinkedFields {
	return LinkedFields{ID: f.ID, OriginalDebtor: f.OriginalDebtor, OriginalID: f.OriginalID, ExpiresAt: f.ExpiresAt}
}

// RefusalFields has the layout of client.RefusalRequest, which converts to it.
type RefusalFields struct {
	ID, OriginalDebtor, OriginalID, Reason string
	ExpiresAt                              time.Time
}

// ConvertFields returns f as LinkedFields.
func (f RefusalFields) ConvertFields() LinkedFields {
	return LinkedFields{ID: f.ID, OriginalDebtor: f.OriginalDebtor, OriginalID: f.OriginalID, Reason: f.Reason, ExpiresAt: f.ExpiresAt}
}

// RecallFields has the layout of client.RecallRequest, which converts to it.
type RecallFields struct {
	ID, OriginalID, Reason, Memo string
	ExpiresAt                    time.Time
}

// ConvertFields returns the recall by the member named debtor as LinkedFields.
func (f RecallFields) ConvertFields(debtor string) LinkedFields {
	return LinkedFields{ID: f.ID, OriginalDebtor: debtor, OriginalID: f.OriginalID, Reason: f.Reason, Memo: f.Memo, ExpiresAt: f.ExpiresAt}
}

// ParseOriginalKey validates the fields that do not depend on the original, and returns its key. An error is a *FieldError.
func ParseOriginalKey(epoch *protocol.Epoch, kind protocol.OperationKind, fields LinkedFields) (key protocol.OperationKey, _ error) {
	parser := parser{epoch: epoch}
	parser.parseID("id", fields.ID)
	key.Member, key.ID = parser.parseMember("original_debtor", fields.OriginalDebtor), parser.parseID("original_id", fields.OriginalID)
	if kind == protocol.KindReturn {
		parser.checkPresence("amount", fields.Amount)
	}
	if kind != protocol.KindAcceptance {
		parser.checkPresence("reason", fields.Reason)
		if err := protocol.ValidateReason(fields.Reason); err != nil {
			parser.rejectField("reason", "CH16", "%v", err)
		}
	}
	return key, parser.err
}

// BuildLinked returns the acceptance, refusal, return or recall by member of the operation in basis, with the
// plaintext memo. The refusal of a recall is a KindRecallRefusal. A decision uses no inclusion path. The fields
// must have passed ParseOriginalKey. An error is a *FieldError.
func BuildLinked(epoch *protocol.Epoch, kind protocol.OperationKind, member protocol.MemberIndex, fields LinkedFields, basis *protocol.EntryProof) (protocol.Operation, error) {
	parser, basisKind := parser{epoch: epoch}, basis.Operation.Kind
	original, err := basis.Operation.GetOriginal(basis.Position)
	switch {
	case err == nil && kind == protocol.KindRefusal && basisKind == protocol.KindRecall:
		kind = protocol.KindRecallRefusal
	case err != nil || (basisKind != protocol.KindTransfer && basisKind != protocol.KindAcceptance):
		parser.rejectField("original_id", "NOOR", "operation %s has the type %s, expected transfer", fields.OriginalID, basisKind)
	}
	operation, err := buildFromOriginal(parser, kind, member, fields, original)
	if !kind.IsDecision() {
		operation.Extensions = operation.Extensions.ReplaceValue(protocol.ExtensionEntryProof, basis.AppendTo(nil))
	}
	return operation, err
}

// BuildLinkedRepeat is BuildLinked without the proof of original. Its result can only be compared with an earlier attempt.
func BuildLinkedRepeat(epoch *protocol.Epoch, kind protocol.OperationKind, member protocol.MemberIndex, fields LinkedFields, original protocol.Original) (protocol.Operation, error) {
	return buildFromOriginal(parser{epoch: epoch}, kind, member, fields, original)
}

func buildFromOriginal(parser parser, kind protocol.OperationKind, member protocol.MemberIndex, fields LinkedFields, original protocol.Original) (protocol.Operation, error) {
	epoch := parser.epoch
	operation := protocol.Link{Original: original, Reason: fields.Reason}.BuildOperation(kind)
	if parser.err == nil && operation.Member != member {
		parser.rejectField("original_id", "AG01", "only %s can send the %s of %s, but this member is %s",
			epoch.GetMemberName(operation.Member), kind, fields.OriginalID, epoch.GetMemberName(member))
	}
	if kind == protocol.KindReturn {
		operation.Amount, _ = parser.parseMoney("amount", fields.Amount, "original_id", original.Currency.String())
	}
	operation.ID, operation.Memo = parser.parseID("id", fields.ID), parser.parseMemo([]byte(fields.Memo))
	operation.ExpiresAtMs = parser.parseExpiry(fields.ExpiresAt, false)
	return operation, cmp.Or(parser.err, CheckIDs(operation))
}
