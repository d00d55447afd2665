package paymentfile

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// FormatTotals returns the count of results and the sum of each currency, which a user compares with the source of the file.
func FormatTotals(results []Result) string {
	sums, decimalCounts := map[string]*big.Rat{}, map[string]int{}
	for index := range results {
		result := &results[index]
		if amount, hasAmount := iso20022.ParseDecimal(result.Amount); hasAmount { // A skipped transaction has no amount.
			_, decimals, _ := strings.Cut(result.Amount, ".")
			sums[result.Currency] = amount.Add(amount, cmp.Or(sums[result.Currency], new(big.Rat)))
			decimalCounts[result.Currency] = len(decimals)
		}
	}
	parts := []string{fmt.Sprintf("%d payments", len(results))}
	if len(results) == 1 {
		parts[0] = "1 payment"
	}
	for _, currency := range slices.Sorted(maps.Keys(sums)) {
		parts = append(parts, sums[currency].FloatString(decimalCounts[currency])+" "+currency)
	}
	return strings.Join(parts, ", ")
}
