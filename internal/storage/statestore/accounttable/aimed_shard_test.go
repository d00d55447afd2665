package accounttable

import (
	"strconv"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestChosenNamesStillFillOneShard(t *testing.T) {
	const accountCount = 2000
	table := newEmptyTable(t)
	for number := 0; table.count.Load() < accountCount; number++ {
		if name := []byte(strconv.Itoa(number)); getShardIndex(0, name) == 0 {
			table.Apply([]ledger.AccountChange{{Name: name, Account: ledger.Account{Currency: protocoltest.USD}}})
		}
	}
	maxCopyBytes := 0
	for records := range table.iterateShards() {
		maxCopyBytes = max(maxCopyBytes, len(records))
	}
	testtier.RequireKnownIssue(t, "aimed-account-shard-blocks-node", int64(maxCopyBytes) > table.recordBytes.Load()/2)
}
