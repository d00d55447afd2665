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

// splitAmongFormerIssuers takes amount from the outstanding amounts of the currency's former and removed issuers, by ascending
// member index, and returns the part of each. Before protocol version 5, they cover no amount above 0.
func (e *execution) splitAmongFormerIssuers(code protocol.CurrencyCode, amount uint64) (parts map[IssuerKey]uint64, isCovered bool) {
	configuration := e.layer.Configuration
	currency := configuration.FindCurrency(code)
	if amount == 0 || currency == nil || !configuration.IsVersion5() {
		return nil, amount == 0
	}
	parts = map[IssuerKey]uint64{}
	for index, member := range configuration.Members {
		key := IssuerKey{code, protocol.MemberIndex(index)}
		part := min(amount, e.layer.Outstanding[key])
		isMember := func(issuer protocol.Issuer) bool { return issuer.Member == member.Name }
		if part > 0 && (member.State == protocol.MemberRemoved || !slices.ContainsFunc(currency.Issuers, isMember)) {
			parts[key], amount = part, amount-part
		}
	}
	return parts, amount == 0
}
