package node

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
)

// accountPoolWarningPercent is the use of the account pool, or of the member's share, from which the status warns.
const accountPoolWarningPercent = 80

// listAccountPoolWarnings leaves the members time for a vote before the ledger rejects new accounts.
func listAccountPoolWarnings(usage ledger.AccountPoolUsage) []string {
	const remedy = "when it is full, the ledger rejects new accounts and account policies; propose a higher account_pool_mib"
	if percent := 100 * usage.UsedBytes / max(1, usage.CapacityBytes); percent >= accountPoolWarningPercent {
		return []string{fmt.Sprintf("the members use %d%% of the account pool of %d MiB: %s", percent, usage.CapacityBytes>>20, remedy)}
	}
	if percent := 100 * usage.MemberUsedBytes / max(1, usage.MemberLimitBytes); percent >= accountPoolWarningPercent {
		return []string{fmt.Sprintf("this member uses %d%% of its share of the account pool of %d MiB: %s", percent, usage.CapacityBytes>>20, remedy)}
	}
	return nil
}
