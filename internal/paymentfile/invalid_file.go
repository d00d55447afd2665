package paymentfile

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// InvalidFileError lists why nothing of a file was sent.
type InvalidFileError struct {
	// Message is the pacs.008 message to respond to, if the file could be read as one.
	Message *iso20022.Message
	// Defects holds the first of DefectCount defects.
	Defects     []*iso20022.Error
	DefectCount int
	// HasEqualPayment means that a defect is a payment that equals one of another origin.
	HasEqualPayment bool
	// equalPaymentFlags has the flags that would allow those payments.
	equalPaymentFlags string
	// isPermanent means that a defect is a permanentError, and isRejected also that no other version of
	// the message was sent. Only then is it safe for a bank to refund its customers.
	isPermanent, isRejected bool
	// hasUncheckedPayments means that DefectCount is a lower bound.
	hasUncheckedPayments bool
}

// isSettled reports whether a further defect could change neither Defects nor the status of the report.
func (e *InvalidFileError) isSettled() bool { return e.isPermanent && len(e.Defects) == maxDefectCount }

// permanentError is a defect that no flag, later time or change on the ledger removes.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// IsRejected reports whether no run can send the message, and none has sent any of it.
func (e *InvalidFileError) IsRejected() bool { return e.isRejected }

func (e *InvalidFileError) Error() string {
	var text strings.Builder
	text.WriteString("nothing was sent:")
	for _, defect := range e.Defects {
		fmt.Fprintf(&text, "\n  %s (%s)", defect.Detail, defect.Reason)
	}
	if omittedCount := e.DefectCount - len(e.Defects); e.hasUncheckedPayments {
		text.WriteString("\n  and the later transactions were not checked")
	} else if omittedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more", omittedCount)
	}
	if e.HasEqualPayment {
		text.WriteString("\n  " + equalPaymentAdvice + e.equalPaymentFlags)
	}
	return text.String()
}

// addDefect records err, with the payment's label in front if there is one.
func (e *InvalidFileError) addDefect(label string, err error) {
	e.DefectCount++
	e.isPermanent = e.isPermanent || errors.As(err, new(permanentError))
	if len(e.Defects) == maxDefectCount {
		return
	}
	defect, hasReason := errors.AsType[*iso20022.Error](err)
	if !hasReason {
		defect = iso20022.NewError("FF01", "%v", err)
	}
	if label != "" {
		defect = iso20022.NewError(defect.Reason, "%s: %s", label, defect.Detail)
	}
	e.Defects = append(e.Defects, defect)
}
