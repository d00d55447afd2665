package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

func TestStatusWarnsBeforeTheAccountPoolIsFull(t *testing.T) {
	require.Empty(t, listAccountPoolWarnings(ledger.AccountPoolUsage{}))
	usage := ledger.AccountPoolUsage{CapacityBytes: 100 << 20, UsedBytes: 79 << 20, MemberUsedBytes: 790, MemberLimitBytes: 1000}
	require.Empty(t, listAccountPoolWarnings(usage))
	usage.MemberUsedBytes = 800
	require.Contains(t, listAccountPoolWarnings(usage)[0], "this member uses 80% of its share of the account pool of 100 MiB")
	usage.UsedBytes = 80 << 20
	require.Contains(t, listAccountPoolWarnings(usage)[0], "the members use 80% of the account pool of 100 MiB")
}
