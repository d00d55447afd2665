package paymentfile

import (
	"reflect"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The ID of a return or recall follows from its original. Later transfers, and the rules of a later release, can change
// which transfer a transaction matches. So a transaction that was sent keeps the original of that attempt.

// findEarlierOriginal returns the one of candidates, other than match, for which the transaction of payment was sent, or nil. match may be nil.
func (p *parser) findEarlierOriginal(payment *Payment, returnID string, candidates []client.Operation, match *client.Operation) (*client.Operation, error) {
	var ids []string
	originalsByID := map[string]*client.Operation{}
	for index := range candidates {
		candidate := &candidates[index]
		isMatch := match != nil && match.Debtor == candidate.Debtor && match.ID == candidate.ID
		if id := p.deriveLinkedID(candidate, returnID); !isMatch && candidate.Type == protocol.KindTransfer.String() && candidate.Status == client.StatusFinal && originalsByID[id] == nil {
			ids, originalsByID[id] = append(ids, id), candidate
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	history, err := p.findAttempts(payment, ids)
	history = slices.DeleteFunc(history, func(earlier attempts) bool {
		attempt := earlier.last
		if attempt == nil {
			return true
		}
		isUndecryptable := attempt.IsMemoUnreadable && attempt.MemoDigest == ""
		return !isUndecryptable && !p.isSameMemo(payment.Transfer.Memo, attempt.Memo)
	})
	if err != nil || len(history) == 0 {
		return nil, err
	}
	earlier := history[max(0, slices.IndexFunc(history, func(earlier attempts) bool { return !isUnpaid(earlier.last) }))]
	attempt, original := earlier.last, originalsByID[earlier.firstID]
	if isUnpaid(attempt) && match != nil {
		// A retry takes the original that matches now, and so do the runs after it.
		retries, err := p.findAttempts(payment, []string{p.deriveLinkedID(match, returnID)})
		if err != nil || hasAttempt(retries) {
			return nil, err
		}
	}
	switch {
	case isUnpaid(attempt) && p.options.RetriesRejected:
		return nil, nil
	case !hasSameHeader(payment.Transfer.Memo, attempt.Memo):
		return nil, iso20022.NewError("AM05", "a transaction of another message that may equal it was sent as %s for transfer %s/%s, and is %s. If this is an additional one, give it its own RtrId or CxlId",
			attempt.ID, original.Debtor, original.ID, attempt.Status)
	}
	return original, nil
}

// hasSameHeader reports whether the transactions in two memos have one group header.
func hasSameHeader(memo, earlierMemo string) bool {
	payment, err := iso20022.DecodeMemo(memo)
	earlier, earlierErr := iso20022.DecodeMemo(earlierMemo)
	return err == nil && earlierErr == nil && reflect.DeepEqual(payment.GroupHeader, earlier.GroupHeader)
}
