package audit

import (
	"fmt"
	"math/big"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
)

// Supply reconciles one currency: Opening plus Issued minus Redeemed equals Closing, which is the
// sum of all balances and open reservations. The amounts are decimal.
type Supply struct {
	Currency string `json:"currency"`
	Opening  string `json:"opening"`
	Issued   string `json:"issued"`
	Redeemed string `json:"redeemed"`
	Closing  string `json:"closing"`
}

// Issuer is the decimal amount of Currency that Member, a current or former issuer, has issued and not redeemed.
type Issuer struct {
	Currency    string `json:"currency"`
	Member      string `json:"member"`
	Outstanding string `json:"outstanding"`
}

func listIssuers(head *ledger.Summary) (issuers []Issuer) {
	for _, currency := range head.Configuration.Currencies {
		for _, amount := range head.ListIssuerAmounts(&currency) {
			issuers = append(issuers, Issuer{currency.Code.String(), amount.Member, protocol.FormatAmount(amount.OutstandingMinorUnits, currency.Exponent)})
		}
	}
	return issuers
}

// sums adds minor units per currency without overflow: the total ever issued can exceed 2^64.
type sums map[protocol.CurrencyCode]*big.Int

func (s sums) getSum(code protocol.CurrencyCode) *big.Int {
	if s[code] == nil {
		s[code] = new(big.Int)
	}
	return s[code]
}

func (s sums) addAmount(code protocol.CurrencyCode, minorUnits uint64) {
	sum := s.getSum(code)
	sum.Add(sum, new(big.Int).SetUint64(minorUnits))
}

// supplyChecker counts the money from the entries, independently of the executor's own count.
type supplyChecker struct{ opening, issued, redeemed, reserved, decided sums }

func (c *supplyChecker) addEntry(entry ledger.Entry) {
	switch operation := entry.Operation; {
	case entry.Outcome == protocol.OutcomeReserved:
		c.reserved.addAmount(operation.Currency, operation.Amount)
	case entry.Outcome != protocol.OutcomeApplied:
	case operation.Kind == protocol.KindIssue:
		c.issued.addAmount(operation.Currency, operation.Amount)
	case operation.Kind == protocol.KindRedeem:
		c.redeemed.addAmount(operation.Currency, operation.Amount)
	case operation.Kind.IsDecision():
		c.decided.addAmount(operation.Currency, operation.Amount)
	}
}

func (c *supplyChecker) reconcileAccounts(accounts *accounttable.Table, currencies []protocol.Currency) (supplies []Supply, _ error) {
	closing := sums{}
	for code, reserved := range c.reserved {
		closing.getSum(code).Sub(reserved, c.decided.getSum(code))
	}
	for account := range accounts.IterateAccounts() {
		closing.addAmount(account.Currency, account.Balance)
	}
	for _, currency := range currencies {
		code, scale := currency.Code, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(currency.Exponent)), nil)
		formatSum := func(amounts sums) string {
			return new(big.Rat).SetFrac(amounts.getSum(code), scale).FloatString(int(currency.Exponent))
		}
		supply := Supply{code.String(), formatSum(c.opening), formatSum(c.issued), formatSum(c.redeemed), formatSum(closing)}
		expected := new(big.Int).Add(c.opening.getSum(code), c.issued.getSum(code))
		if expected.Sub(expected, c.redeemed.getSum(code)).Cmp(closing.getSum(code)) != 0 {
			return nil, fmt.Errorf("the balances in %s add up to %s, expected the opening %s plus the issued %s minus the redeemed %s",
				code, supply.Closing, supply.Opening, supply.Issued, supply.Redeemed)
		}
		supplies = append(supplies, supply)
	}
	return supplies, nil
}
