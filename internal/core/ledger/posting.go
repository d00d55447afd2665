package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Posting is one debit or credit of an account.
type Posting struct {
	Member   protocol.MemberIndex
	Account  []byte
	Currency protocol.CurrencyCode
	Amount   uint64
	IsDebit  bool
}

// maxPostingCount is the number of postings of an exchange.
const maxPostingCount = 4

// GetPostings returns the balance changes of the entry. Each debit precedes its credit.
func (e Entry) GetPostings() []Posting { return e.AppendPostings(nil) }

// AppendPostings appends the result of GetPostings to postings.
func (e Entry) AppendPostings(postings []Posting) []Posting {
	if e.Outcome.IsRejection() {
		return postings
	}
	added := GetPostings(e.Operation)
	if e.Outcome == protocol.OutcomeReserved {
		added = slices.DeleteFunc(added, func(posting Posting) bool { return !posting.IsDebit })
	}
	return append(postings, added...)
}

// GetPostings returns the balance changes of an applied operation. Each debit precedes its credit.
func GetPostings(operation *protocol.Operation) []Posting {
	return AppendPostings(make([]Posting, 0, maxPostingCount), operation)
}

// AppendPostings appends the result of GetPostings to postings.
func AppendPostings(postings []Posting, operation *protocol.Operation) []Posting {
	memberEffect, creditorEffect := operation.Kind.GetEffects()
	if memberEffect != protocol.EffectNone && len(operation.DebitAccount) > 0 {
		postings = append(postings, Posting{operation.Member, operation.DebitAccount, operation.Currency, operation.Amount, memberEffect == protocol.EffectDebit})
	}
	if creditorEffect != protocol.EffectNone && len(operation.CreditAccount) > 0 {
		postings = append(postings, Posting{operation.Creditor, operation.CreditAccount, operation.Currency, operation.Amount, creditorEffect == protocol.EffectDebit})
	}
	if operation.Kind == protocol.KindExchange {
		if leg, err := protocol.DecodeCounterLeg(operation.Payload); err == nil {
			postings = append(postings,
				Posting{operation.Creditor, leg.DebitAccount, leg.Currency, leg.Amount, true},
				Posting{operation.Member, leg.CreditAccount, leg.Currency, leg.Amount, false})
		}
	}
	return postings
}
