package promisecheck

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
)

func (c *checker) checkFinality() {
	c.visitStates(func(source *origin, actual *state) {
		if !actual.hasFinalPosition() {
			return
		}
		if actual.position < 0 || actual.position >= int64(len(c.ledger)) {
			c.assertTrue(false, source, "%v is outside the ledger of %d entries", actual, len(c.ledger))
			return
		}
		expected := &c.ledger[actual.position]
		c.assertTrue(actual.content == expected.content && actual.status == expected.status && actual.reason == expected.reason,
			source, "reported %v, but the ledger has %v", actual, expected)
	})
}

func (c *checker) checkPrefixes() {
	for index := range c.ledger {
		c.assertTrue(c.ledger[index].position == int64(index) && c.ledger[index].hasFinalPosition(), nil, "entry %d is %v", index, &c.ledger[index])
	}
	var sizes []uint64
	for _, checkpoint := range c.checkpoints {
		sizes = append(sizes, checkpoint.LedgerSize)
	}
	roots := computeLogRoots(c.ledger, sizes...)
	for _, checkpoint := range c.checkpoints {
		c.assertTrue(checkpoint.LedgerSize <= uint64(len(c.ledger)) && checkpoint.LogRoot == roots[checkpoint.LedgerSize],
			checkpoint.origin, "log_root %s at size %d is not that of the ledger of %d entries", checkpoint.LogRoot, checkpoint.LedgerSize, len(c.ledger))
	}
}

func (c *checker) checkOutcomes() {
	c.replayLedger(func(item *entry, debitBalance int64) {
		expectedStatus, expectedReason := client.StatusFinal, ""
		if debitBalance < item.amount {
			expectedStatus, expectedReason = client.StatusRejected, "AM04"
		}
		c.assertTrue(item.status == expectedStatus && item.reason == expectedReason, nil, "%v with a debit balance of %d", item, debitBalance)
	})
}

// accountHistory is an account's postings, after one at position -1 with its opening balance.
type accountHistory []posting

// findFrom returns the index of the first posting at or after position.
func (h accountHistory) findFrom(position int64) int {
	index, _ := slices.BinarySearchFunc(h, position, func(item posting, position int64) int { return cmp.Compare(item.position, position) })
	return index
}

// replayLedger applies the final entries to the load's accounts, and calls visit before each entry that debits one.
func (c *checker) replayLedger(visit func(item *entry, debitBalance int64)) map[account]accountHistory {
	histories := map[account]accountHistory{}
	for target, balance := range c.openingBalances {
		histories[target] = accountHistory{{position: -1, balance: balance}}
	}
	addPosting := func(target account, position, change int64) {
		if history := histories[target]; history != nil {
			histories[target] = append(history, posting{position, change, history[len(history)-1].balance + change})
		}
	}
	for index := range c.ledger {
		item := &c.ledger[index]
		if history := histories[item.debit]; history != nil {
			visit(item, history[len(history)-1].balance)
		}
		if item.status == client.StatusFinal {
			addPosting(item.debit, int64(index), -item.amount)
			addPosting(item.credit, int64(index), item.amount)
		}
	}
	return histories
}

func (c *checker) checkBalances() {
	histories := c.replayLedger(func(*entry, int64) {})
	for _, item := range c.balances {
		history := histories[item.account]
		expected := history[history.findFrom(item.ledgerSize)-1].balance
		c.assertTrue(item.balance == expected, item.origin, "%v has balance %d at size %d, expected %d", item.account.Value(), item.balance, item.ledgerSize, expected)
	}
	for _, page := range c.statements {
		history := histories[page.account]
		end := history.findFrom(page.ledgerSize)
		start := min(end, history.findFrom(page.fromPosition))
		if !page.isLastPage {
			end = min(end, start+len(page.postings))
		}
		c.assertTrue(slices.Equal(page.postings, history[start:end]) && page.openingBalance == history[start-1].balance && page.closingBalance == history[end-1].balance,
			page.origin, "the statement of %v from position %d has %d entries from balance %d to %d, expected %d from %d to %d", page.account.Value(), page.fromPosition,
			len(page.postings), page.openingBalance, page.closingBalance, end-start, history[start-1].balance, history[end-1].balance)
	}
}

func (c *checker) checkProofs() {
	for _, proof := range c.proofs {
		c.assertTrue(proof.err == nil, proof.origin, "%v", proof.err)
	}
}
