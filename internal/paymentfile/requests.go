package paymentfile

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

func (p *Plan) planPayments(first, end int) {
	for index := first; index < end; index++ {
		p.requests[index], p.Results[index] = p.file.Payments[index].Transfer, p.file.newResult(index)
		if p.Results[index].Status != StatusSkipped {
			if p.file.hasFingerprints() {
				p.requests[index].DuplicateCheck = p.history.newDuplicateCheck(p.file, index)
				p.requests[index].SettleBy = p.file.Payments[index].deadline.instant
			}
			p.planPayment(index)
		}
	}
}

func (p *Plan) planPayment(index int) {
	last, request := p.history.payments[index].last, &p.requests[index]
	isRetryRequested := p.file.options.RetriesRejected && last != nil && last.RetryID != ""
	if last == nil || (isRetryRequested && !p.isRetriedByMessage(index)) {
		p.prepareRequest(index)
		return
	}
	if field := p.file.findChangedField(request, last); field != "" {
		p.addDefect(index, p.describeConflict(index, last, field))
		return
	}
	// The request repeats the attempt exactly, so the node only reports its state. A node that does not know the attempt keeps its own expiry.
	request.ID, request.Memo, request.Label, request.ExpiresAt = last.ID, last.Memo, last.Label, time.Time{}
	if payment := &p.file.Payments[index]; payment.deadline.path != "" || !payment.Transfer.ExpiresAt.IsZero() {
		request.ExpiresAt, request.SettleBy = last.ExpiresAt, last.SettleBy
	}
	result := &p.Results[index]
	result.IsRepeat = true
	result.setOperation(last)
	if isRetryRequested {
		result.appendDetail("this message has retried it, or may have before a cancellation; a further retry needs a new MsgId, and after a cancellation a later CreDtTm with a UTC offset")
	}
}

// isRetriedByMessage reports whether Options.RetriesOncePerMessage exempts the payment at index.
func (p *Plan) isRetriedByMessage(index int) bool {
	earlier, transfer := &p.history.payments[index], &p.file.Payments[index].Transfer
	return p.file.options.RetriesOncePerMessage && slices.ContainsFunc(earlier.all, func(attempt *client.Operation) bool {
		isRetry := attempt.ID != earlier.firstID || attempt.RetryOf != nil
		if isRetry && isCancelled(attempt) && !hasContent(attempt) {
			return mayHaveSentRetry(transfer.Memo, earlier.all[0], attempt)
		}
		return isRetry && hasSameMessageID(transfer.Memo, attempt.Memo) && p.file.findChangedField(transfer, attempt) == ""
	})
}

// easternmostZone gives a time without a UTC offset the earliest instant that it can mean.
var easternmostZone = time.FixedZone("", 14*60*60)

// mayHaveSentRetry reports whether the message of memo can have sent a retry of first that another node held when
// cancellation, which therefore has no content, consumed its ID.
func mayHaveSentRetry(memo string, first, cancellation *client.Operation) bool {
	payment, err := iso20022.DecodeMemo(memo)
	if err != nil || hasSameMessageID(memo, first.Memo) {
		return true
	}
	for _, zoneLayout := range []string{"Z07:00", ""} {
		if createdAt, err := parseTime(dateTimeLayout+zoneLayout, payment.GroupHeader.GetValue("CreDtTm"), easternmostZone); err == nil {
			return !createdAt.After(cancellation.Time)
		}
	}
	return true
}

// refusePayment handles a payment that cannot be sent now. That is a defect of a new file, but it must not keep a
// started one from its report and its other payments. A payment without an attempt is not reported as expired, since
// nothing is stored that would keep a run with other times from paying it.
func (p *Plan) refusePayment(index int, cause error) {
	defect, _ := errors.AsType[*iso20022.Error](cause)
	switch result := &p.Results[index]; {
	case !p.isStarted:
		p.addDefect(index, cause)
	case p.history.payments[index].last != nil:
		result.IsRepeat = true
		result.setOperation(p.history.payments[index].last)
		result.appendDetail("it was not sent again: " + defect.Detail)
	default:
		result.Status, result.Reason, result.ReasonDetail, result.mayHaveAttempt = StatusRefused, defect.Reason, defect.Detail, true
	}
}

// isDatedAhead reports whether the node that returned network refuses id for its time.
func isDatedAhead(network *client.Network, id string) bool {
	parsed, _ := uuid.Parse(id) // The nil UUID has no time.
	timeMs, isDated := protocol.GetIDTimeMs(parsed)
	return isDated && network.ProtocolVersion >= protocol.Version4 && timeMs > network.Reference.Time.UnixMilli()+network.MaxLifetimeMs
}

// prepareRequest applies the checks that depend on the time. They do not apply to a payment that was
// sent, so that a later run can report it.
func (p *Plan) prepareRequest(index int) {
	request, network, deadline := &p.requests[index], p.file.network, p.file.Payments[index].deadline
	id := p.history.payments[index].getNextID()
	request.ID, p.Results[index].ID = id, id
	if statedID := p.file.Payments[index].Transfer.ID; p.file.Message == nil && statedID != "" && statedID != id {
		request.Label = iso20022.FormatRetryLabel(statedID)
	}
	now := network.Reference.Time
	expiresAt := cmp.Or(request.ExpiresAt, now.Add(time.Duration(network.DefaultLifetimeMs)*time.Millisecond))
	latest := now.Add(time.Duration(network.MaxLifetimeMs) * time.Millisecond)
	newRangeError := func() error {
		return iso20022.NewError("DT01", "expires_at %s is outside the range from the ledger time %s to %s",
			expiresAt.Format(time.RFC3339), now.Format(time.RFC3339), latest.Format(time.RFC3339))
	}
	switch start := p.file.Payments[index].start; {
	case p.file.Message != nil && p.file.Payments[index].ordinal == 0 && len(p.history.payments[index].all) > protocol.MaxRetryCount:
		p.refusePayment(index, iso20022.NewError("NARR", "a transaction has at most %d retries; give it a new UETR, RtrId or CxlId", protocol.MaxRetryCount))
	case p.file.Payments[index].link.mayMeanPendingOriginal:
		p.refusePayment(index, iso20022.NewError("CH21", "a later payment with these identifiers can be pending at another node of %s; "+
			"state OrgnlUETR, OrgnlClrSysRef or OrgnlMsgId", network.Member))
	case p.isMemberRemoved:
		p.refusePayment(index, iso20022.NewError("DNOR", "%s is removed from the ledger", network.Member))
	case isDatedAhead(network, id):
		p.refusePayment(index, iso20022.NewError("DT01", "id %s is a UUID of version 7 with a time after %s; send the file later, or correct the clock that dated it", id, latest.Format(time.RFC3339)))
	case p.file.Payments[index].zoneErr != nil:
		p.refusePayment(index, p.file.Payments[index].zoneErr)
	case start.instant.After(now) && !p.file.options.IgnoresSettlementDate:
		p.refusePayment(index, iso20022.NewError("DT01",
			"%s, which is %s, is in the future, and the ledger settles at once; send the file then, or pass --ignore-settlement-date", start.path, start.instant.Format(time.RFC3339)))
	case deadline.path != "" && deadline.instant.Before(now):
		p.refusePayment(index, iso20022.NewError("TM01", "%s, which is %s, has passed", deadline.path, deadline.instant.Format(time.RFC3339)))
	case expiresAt.Before(now):
		p.refusePayment(index, newRangeError())
	case expiresAt.After(latest):
		p.addDefect(index, newRangeError())
	case deadline.path != "" && deadline.instant.Before(expiresAt):
		request.ExpiresAt = deadline.instant
	case deadline.path != "":
		// The node's default starts when it accepts the request, so it can exceed any deadline.
		request.ExpiresAt = expiresAt
	}
}
