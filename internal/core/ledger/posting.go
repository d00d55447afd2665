package ledger

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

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

// GetPostings returns the balance changes of an applied operation. Each debit precedes its credit.
func GetPostings(operation *protocol.Operation) []Posting {
	return AppendPostings(make([]Posting, 0, maxPostingCount), operation)
}

// AppendPostings appends the result of GetPostings to postings.
func AppendPostings(postings []Posting, operation *protocol.Operation) []Posting {
	debit := Posting{operation.Member, operation.DebitAccount, operation.Currency, operation.Amount, true}
	credit := Posting{operation.Creditor, operation.CreditAccount, operation.Currency, operation.Amount, false}
	switch operation.Kind {
	case protocol.KindTransfer:
		return append(postings, debit, credit)
	case protocol.KindIssue:
		return append(postings, credit)
	case protocol.KindRedeem:
		if len(debit.Account) == 0 {
			debit.Member, debit.Account = credit.Member, credit.Account
		}
		return append(postings, debit)
	case protocol.KindExchange:
		if leg, err := protocol.DecodeCounterLeg(operation.Payload); err == nil {
			return append(postings, debit, credit,
				Posting{operation.Creditor, leg.DebitAccount, leg.Currency, leg.Amount, true},
				Posting{operation.Member, leg.CreditAccount, leg.Currency, leg.Amount, false})
		}
	}
	return postings
}
