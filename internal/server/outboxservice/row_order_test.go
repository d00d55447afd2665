package outboxservice

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// applyRow reports whether balances cover row, and then applies it.
func applyRow(balances map[string]uint64, row *protocol.Operation) bool {
	if balances[string(row.DebitAccount)] < row.Amount {
		return false
	}
	balances[string(row.DebitAccount)] -= row.Amount
	if row.Creditor == row.Member {
		balances[string(row.CreditAccount)] += row.Amount
	}
	return true
}

// newRow returns a transfer to an own account, or to another member if creditAccount is empty.
func (f *fixture) newRow(number int, debitAccount, creditAccount string, amount uint64) protocol.Operation {
	row := newTransfer(uint64(number), amount, f.getExpiryMs(9999))
	row.DebitAccount = []byte(debitAccount)
	if creditAccount != "" {
		row.Creditor, row.CreditAccount = 0, []byte(creditAccount)
	}
	return row
}

// executeRows submits rows in batches of at most five, and executes the batches in transit in reverse
// order. It checks that the outcomes are those of the stated order, and returns the block of each row.
func executeRows(c *cluster, balances map[string]uint64, rows []protocol.Operation, shouldRestart func() bool) map[protocol.OperationID]int {
	node, expected, blockIndexes := c.nodes[0], map[protocol.OperationID]bool{}, map[protocol.OperationID]int{}
	synctest.Wait()
	node.config.Network.GetCurrentEpoch().Parameters.MaxBlockOperations = 10
	node.balances = maps.Clone(balances)
	for index := range rows {
		expected[rows[index].ID] = applyRow(balances, &rows[index])
	}
	node.submitOperations(rows...)
	for blockIndex := 0; len(blockIndexes) < len(rows); blockIndex++ {
		if shouldRestart() {
			node.restartAfterPowerLoss()
			node.submitOperations(rows...)
		}
		c.commitBlock(nil)
		batches := c.collectBatches()
		if len(batches) == 0 {
			c.t.Fatalf("only %d of %d rows executed", len(blockIndexes), len(rows))
		}
		slices.Reverse(batches)
		for _, batch := range batches {
			for _, row := range batch.Operations {
				if _, isDuplicate := blockIndexes[row.ID]; isDuplicate {
					continue
				}
				blockIndexes[row.ID] = blockIndex
				actual := applyRow(node.balances, &row)
				if actual != expected[row.ID] {
					c.t.Fatalf("row %s: expected applied = %t, actual %t", row.ID, expected[row.ID], actual)
				}
			}
		}
		c.commitBlock(batches)
	}
	node.requireEmpty()
	return blockIndexes
}

func TestRowsHaveTheOutcomesOfTheirStatedOrder(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random, accounts := newCluster(t), rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c", "d", "", "", ""}
				rows := make([]protocol.Operation, 40)
				for index := range rows {
					rows[index] = c.nodes[0].newRow(index, accounts[random.IntN(4)], accounts[random.IntN(len(accounts))], 1+random.Uint64N(20))
				}
				executeRows(c, map[string]uint64{"a": 1000, "b": random.Uint64N(150), "c": random.Uint64N(30), "d": 0}, rows, func() bool { return random.IntN(3) == 0 })
			})
		})
	}
}

func TestOnlyDependentRowsWaitForTheirFunding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		rows := []protocol.Operation{c.nodes[0].newRow(0, "reserve", "payroll", 100)}
		for index := range 40 {
			rows = append(rows, c.nodes[0].newRow(1+index, []string{"reserve", "payroll"}[index%2], "", 5))
		}
		blockIndexes := executeRows(c, map[string]uint64{"reserve": 200, "payroll": 0}, rows, func() bool { return false })
		for _, row := range rows {
			if actual := blockIndexes[row.ID]; actual > 1 || (actual > 0 && string(row.DebitAccount) == "reserve") {
				t.Errorf("a row of the account %s executed in block %d", row.DebitAccount, actual)
			}
		}
	})
}

func TestOnlyACoverableDebitOfAnotherRequestHoldsRows(t *testing.T) {
	for otherAmount, expectedCount := range map[uint64]int{1_000_000: 3, 995: 2} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			node := c.nodes[0]
			synctest.Wait()
			node.balances = map[string]uint64{"busy": 1000}
			repeated := node.newRow(1, "busy", "", 5)
			node.submitOperations(node.newRow(0, "busy", "", otherAmount))
			node.submitOperations(repeated)
			node.submitOperations(repeated, node.newRow(2, "busy", "", 5))
			c.commitBlock(nil)
			sentIDs := map[protocol.OperationID]bool{}
			for _, batch := range c.collectBatches() {
				for _, row := range batch.Operations {
					sentIDs[row.ID] = true
				}
			}
			if len(sentIDs) != expectedCount {
				t.Errorf("other amount %d: expected %d operations before one is final, actual %d", otherAmount, expectedCount, len(sentIDs))
			}
		})
	}
}
