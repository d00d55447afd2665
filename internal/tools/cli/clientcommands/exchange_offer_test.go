package clientcommands_test

import (
	"strings"
	"testing"
)

func TestExchangeOfferRefusesInvalidMoney(t *testing.T) {
	startLedger(t, 1)
	const offer = "exchange offer --from usd --to member-001/usd --amount 1 --currency USD --counter-from eur --counter-to eur --counter-amount 2 --counter-currency EUR"
	expectOutput(t, offer, `"counter_leg"`)
	for flag, change := range map[string][]string{
		"--amount":           {"1", "abc", "0", "1.001"},
		"--currency":         {"USD", "XXX"},
		"--counter-amount":   {"2", "abc", "-2"},
		"--counter-currency": {"EUR", "XXX"},
	} {
		for _, invalid := range change[1:] {
			expectError(t, strings.Replace(offer, flag+" "+change[0], flag+"="+invalid, 1), flag+": ")
		}
	}
}
