package promisecheck

import (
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
		expected := c.ledger[actual.position].state
		if decision := c.decisions[actual.id]; decision != nil && actual.decisionPosition == decision.position {
			expected.status, expected.reason, expected.decisionPosition = client.StatusRejected, decision.reason, decision.position
			if decision.getKind() == kindAcceptance {
				expected.status = client.StatusFinal
			}
		}
		if expected.getKind() == kindCancellation && actual.id == expected.id && c.wasSent(actual.content) { // It reads as the attempt that it cancelled.
			expected.content = actual.content
		}
		c.assertTrue(actual.content == expected.content && actual.status == expected.status && actual.reason == expected.reason && actual.decisionPosition == expected.decisionPosition,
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

// listRejectionReasons returns every reason of docs/reference/protocol.md that applies to item.
func (c *checker) listRejectionReasons(item *entry) (reasons []string) {
	fields := item.getDetails()
	if fields.kind == kindCancellation || (item.reason == "DS02" && c.mayBeRevoked(item)) {
		return []string{"DS02"}
	}
	original, isPayment := c.entriesByID[fields.originalID], item.isTransfer() || fields.kind == kindReturn
	if isPayment && c.postings[item.debit].getBalance(item.position) < item.amount {
		reasons = append(reasons, "AM04")
	}
	if isPayment && c.policies[item.id].incoming == client.IncomingClosed {
		reasons = append(reasons, "AC04")
	}
	switch {
	case fields.originalDebtor == "":
	case item.isDecision() && !c.isOpen(original, item.position), !item.isDecision() && !c.isSettled(original, item.position):
		reasons = append(reasons, "NOOR")
	case fields.kind == kindReturn && c.returnedAmounts[original.id].getBalance(item.position)+item.amount > original.amount:
		reasons = append(reasons, "AM09")
	}
	return reasons
}

// checkOutcomes leaves expired entries to checkExpiries.
func (c *checker) checkOutcomes() {
	for index := range c.ledger {
		item := &c.ledger[index]
		if !c.isHonestDebtor(item.content) || item.isExpiryMarker || item.getKind() == kindGovernance || item.status == client.StatusExpired {
			continue
		}
		expectedStatus, expectedReasons := client.StatusRejected, c.listRejectionReasons(item)
		if len(expectedReasons) == 0 {
			expectedStatus, expectedReasons = client.StatusFinal, []string{statedReasons[item.getKind()]}
			if item.isTransfer() && c.policies[item.id].incoming == client.IncomingRequireAcceptance {
				expectedStatus = client.StatusReserved
			}
		}
		c.assertTrue(item.status == expectedStatus && slices.Contains(expectedReasons, item.reason), nil, "the ledger has %v, expected status %s and a reason of %q", item, expectedStatus, expectedReasons)
	}
}

func (c *checker) checkBalances() {
	for _, item := range c.balances {
		actual := [2]int64{item.balance, item.reservedAmount}
		expected := [2]int64{c.postings[item.account].getBalance(item.ledgerSize), c.reservedAmounts[item.account].getBalance(item.ledgerSize)}
		c.assertTrue(actual == expected, item.origin, "%v has the balance and reserved amount %d at size %d, expected %d", item.account.Value(), actual, item.ledgerSize, expected)
	}
	for _, page := range c.statements {
		history := c.postings[page.account]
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
