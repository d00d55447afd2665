package paymentfile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypingErrorsAreSimilarAndCountersAreNot(t *testing.T) {
	isSimilar := func(stated, earlier string) bool {
		return slices.Contains(listSimilarReferences(stated), earlier) && !areInOneSeries(stated, earlier)
	}
	for _, mistyped := range []string{
		"payroll-2030-1", "payrol-2030-01", "payrolll-2030-01", "pyaroll-2030-01", "pauroll-2030-01", "payroll_2030_01", "payroll 2030 01",
		"payroll-2030-o1", "payroll-203-01", "payroll-2030-011", "payroll-2030-01.", "payroll-203001",
	} {
		require.True(t, isSimilar(mistyped, "payroll-2030-01"), mistyped)
		require.True(t, isSimilar("payroll-2030-01", mistyped), mistyped)
	}
	for _, series := range [][2]string{
		{"payroll-2030-01", "payroll-2030-02"}, {"payroll-2030-01", "payroll-2031-01"}, {"run-12", "run-21"}, {"run-1", "run-10"}, {"run-0", "run-10"},
		{"batch-a", "batch-b"}, {"payroll", "payroll2"}, {"payroll-01", "payroll-01b"}, {"january", "february"}, {"1", "2"},
		{"sweep-0108-am", "sweep-0108-pm"}, {"fee-09", "fee-0a"}, {"lot-aa", "lot-ab"}, {"rate-i", "rate-ii"}, {"rate-vii", "rate-viii"},
	} {
		require.False(t, isSimilar(series[0], series[1]) || isSimilar(series[1], series[0]), series)
	}
}
