package ledger

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// IssuerAmount is an issuer with its outstanding amount. The cap of a former issuer is zero.
type IssuerAmount struct {
	protocol.Issuer
	OutstandingMinorUnits uint64
	IsFormer              bool
}

// ListIssuerAmounts returns the issuers of currency, followed by the former ones that have an outstanding amount.
func (s *Summary) ListIssuerAmounts(currency *protocol.Currency) (amounts []IssuerAmount) {
	for _, issuer := range currency.Issuers {
		amounts = append(amounts, IssuerAmount{Issuer: issuer})
	}
	for memberIndex, member := range s.Configuration.Members {
		outstanding := s.Outstanding[IssuerKey{currency.Code, protocol.MemberIndex(memberIndex)}]
		if index := slices.IndexFunc(currency.Issuers, func(issuer protocol.Issuer) bool { return issuer.Member == member.Name }); index >= 0 {
			amounts[index].OutstandingMinorUnits = outstanding
		} else if outstanding > 0 {
			amounts = append(amounts, IssuerAmount{protocol.Issuer{Member: member.Name}, outstanding, true})
		}
	}
	return amounts
}
