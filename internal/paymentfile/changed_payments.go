package paymentfile

import (
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// findChangedField returns the name of the first field in which transfer differs from attempt, or "".
func (f *File) findChangedField(transfer *client.TransferRequest, attempt *client.Operation) string {
	if !hasContent(attempt) {
		return ""
	}
	fields := [][3]string{
		{"type", f.getKind().String(), attempt.Type}, {"creditor", transfer.Creditor, attempt.Creditor}, {"amount", transfer.Amount, attempt.Amount}, {"currency", transfer.Currency, attempt.Currency},
		{"debit_account", transfer.DebitAccount, attempt.DebitAccount}, {"credit_account", transfer.CreditAccount, attempt.CreditAccount},
	}
	if f.getKind() == protocol.KindRecall {
		fields = fields[:1] // The others follow from the ID.
	}
	for _, field := range fields {
		if field[1] != field[2] {
			return field[0]
		}
	}
	if attempt.IsMemoUnreadable || !f.isSameMemo(transfer.Memo, attempt.Memo) {
		return "memo"
	}
	return ""
}

func (f *File) isSameMemo(memo, earlierMemo string) bool {
	if memo == earlierMemo || f.Message == nil {
		return memo == earlierMemo
	}
	payment, err := iso20022.DecodeMemo(memo)
	earlier, earlierErr := iso20022.DecodeMemo(earlierMemo)
	return err == nil && earlierErr == nil && payment.IsSamePayment(earlier)
}

// hasSameMessageID reports whether two memos are equal or state one MsgId. A resent message can have another CreDtTm or AppHdr.
func hasSameMessageID(memo, earlierMemo string) bool {
	if memo == earlierMemo {
		return true
	}
	payment, err := iso20022.DecodeMemo(memo)
	earlier, earlierErr := iso20022.DecodeMemo(earlierMemo)
	return err == nil && earlierErr == nil && payment.GetMessageID() == earlier.GetMessageID()
}

func (p *Plan) describeConflict(index int, attempt *client.Operation, field string) error {
	if field == "memo" && attempt.IsMemoUnreadable && attempt.MemoDigest == "" { // With a digest, restoreMemo has found a difference.
		return iso20022.NewError("AM05", "it may have been sent as %s, but this node cannot decrypt its memo to compare it. "+
			"Use a node that has the memo key of that time, or look up that ID; a new ID can pay it twice", attempt.ID)
	}
	if p.file.options.OmitsEarlierContent {
		return iso20022.NewError("AM05", "it was sent with another %s as %s", field, attempt.ID)
	}
	advice := changedFileAdvice
	switch {
	case isUnpaid(attempt) && p.file.network.ProtocolVersion < protocol.Version4:
		advice = "A retry " + ErrNeedsVersion4.Error()
	case isUnpaid(attempt) && p.isRetriedByMessage(index):
		advice = "This message has retried it, so a further retry needs a new MsgId"
	case isUnpaid(attempt):
		advice = "To send it as it is now, add --retry-rejected"
	case p.file.Message != nil && strings.HasPrefix(attempt.Memo, `{"format_version":1,`):
		advice = "Release 0.1.0 sent it; finish the file with that release"
	case p.file.Payments[index].ordinal == 0:
		advice = "If this is that payment, restore or delete it; only an additional payment needs a new ID"
	}
	return iso20022.NewError("AM05", "it was sent with another %s as %s, which is %s (%s %s to %s/%s). %s",
		field, attempt.ID, attempt.Status, attempt.Amount, attempt.Currency, attempt.Creditor, attempt.CreditAccount, advice)
}
