package statestore

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// checkSupply returns ErrCorrupt unless each currency's balances and open reservations add up to its supply. A
// certificate covers only the balances that its blocks changed, and the savepoint's checksums only what reached the
// file. Nothing may commit meanwhile.
func (s *finalState) checkSupply() error {
	head, sums := s.GetHead(), s.accounts.SumBalances()
	for creditor := range head.Configuration.Members {
		for reservation := range head.Records.IterateReservations(protocol.MemberIndex(creditor), 0) {
			sums[reservation.Currency] += reservation.Amount
		}
	}
	for _, currency := range head.Configuration.Currencies {
		if actual, expected := sums[currency.Code], head.Supply[currency.Code]; actual != expected {
			return durablefile.NewPathError("read", s.getPath(savepointFileName),
				fmt.Errorf("%w: the balances and reservations in %s add up to %d minor units, expected the supply %d", ErrCorrupt, currency.Code, actual, expected))
		}
	}
	return nil
}
