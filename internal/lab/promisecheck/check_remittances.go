package promisecheck

import (
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	// deadlineErrorMs covers the rounding of a timeout to slots.
	deadlineErrorMs = 1000
	// minStallLag is the age of the newest checkpoint from which the reservations' timeouts may be paused. It is
	// below the documented 12 s by the interval and delay of the observations.
	minStallLag = 10 * time.Second
)

// listStalls returns the intervals in which no node reported a recent checkpoint.
func (c *checker) listStalls() (stalls []interval) {
	newest := c.loadStart
	for _, item := range c.checkpoints {
		if item.Time.After(newest) {
			if item.receivedAt.Sub(newest) > minStallLag {
				stalls = append(stalls, interval{newest, item.receivedAt})
			}
			newest = item.Time
		}
	}
	return stalls
}

// checkLink requires that item has the parties and accounts of its transfer.
func (c *checker) checkLink(item, original *entry) {
	if original == nil {
		return
	}
	expected := original.buildLinked(item.getKind(), item.id)
	if item.getKind() == kindReturn {
		expected.amount = item.amount
	}
	c.assertTrue(item.content == expected, nil, "%v does not have the accounts and the amount of %v", item, original)
}

func (c *checker) checkDecisions() {
	for index := range c.ledger {
		if item := &c.ledger[index]; item.isDecision() {
			original := c.entriesByID[item.getDetails().originalID]
			isDecidable := c.isOpen(original, item.position) && !c.isAcceptanceOfRevokedTransfer(item)
			c.assertTrue(isDecidable == (item.status == client.StatusFinal), nil, "%v decides %v, whose first decision is %v", item, original, c.decisions[item.getDetails().originalID])
			c.checkLink(item, original)
		}
	}
	c.checkDecisionAdmission()
	stalls, reservedByCreditor := c.listStalls(), map[string][]*entry{}
	for _, transfer := range c.reserved {
		reservedByCreditor[transfer.getCreditor()] = append(reservedByCreditor[transfer.getCreditor()], transfer)
		c.checkDeadline(transfer, stalls)
	}
	for _, page := range c.reservations {
		var expected []int64
		for _, transfer := range reservedByCreditor[c.getMemberName(page.node)] {
			if c.isOpen(transfer, page.ledgerSize) {
				expected = append(expected, transfer.position)
			}
		}
		c.assertTrue(slices.Equal(page.positions, expected), page.origin, "the reservations at size %d have positions %v, expected %v", page.ledgerSize, page.positions, expected)
	}
}

// checkDecisionAdmission requires that no node refuses the decision of an open reservation as overloaded.
func (c *checker) checkDecisionAdmission() {
	for index := range c.responses {
		if item := &c.responses[index]; !item.isLookup && item.request.isDecision() && item.hasCode(client.CodeOverloaded) {
			first := c.decisions[item.request.getDetails().originalID]
			c.assertTrue(first == nil || first.executedAtMs < item.receivedAt.Add(clockError).UnixMilli(),
				item.origin, "the %s %s of an open reservation was refused: %v", item.request.getKind(), item.request.id, item.problem)
		}
	}
}

// checkDeadline requires that no timeout precedes the deadline of transfer, and that it is open no longer.
func (c *checker) checkDeadline(transfer *entry, stalls []interval) {
	decision := c.decisions[transfer.id]
	if decision == nil {
		return // checkCompletion reports it.
	}
	deadlineMs, lastOpenMs := transfer.executedAtMs+1000*c.policies[transfer.id].timeoutSeconds, decision.executedAtMs
	if decision.getKind() == kindTimeout {
		c.assertTrue(decision.executedAtMs > deadlineMs, nil, "%v precedes the deadline of %v by %d ms", decision, transfer, deadlineMs-decision.executedAtMs)
		for index := decision.position; index > transfer.position && lastOpenMs == decision.executedAtMs; index-- {
			lastOpenMs = c.ledger[index-1].executedAtMs
		}
	}
	assertTimely := func(lastOpenMs, dueAtMs int64) {
		c.assertTrue(lastOpenMs <= dueAtMs+deadlineErrorMs, nil, "%v was still open %d ms after its deadline, until %v", transfer, lastOpenMs-dueAtMs, decision)
	}
	// The rule of each protocol version applies to the blocks that this version executed.
	if transfer.position < c.version4Position {
		assertTimely(min(lastOpenMs, c.ledger[c.version4Position-1].executedAtMs), addStalls(deadlineMs, transfer, stalls, 0))
	}
	if decision.position >= c.version4Position {
		// The anchor must be after the deadline, and the stall's last checkpoint may not have reached the producers.
		assertTimely(lastOpenMs, c.findAnchoredTimeMs(addStalls(deadlineMs, transfer, stalls, deadlineErrorMs)))
	}
}

// addStalls extends deadlineMs by each stall in the reservation of transfer that starts before deadlineMs plus anchorLagMs.
func addStalls(deadlineMs int64, transfer *entry, stalls []interval, anchorLagMs int64) int64 {
	for _, stall := range stalls {
		if stall.start.UnixMilli() < deadlineMs+anchorLagMs && stall.end.Add(faultDelay).UnixMilli() > transfer.executedAtMs {
			deadlineMs += stall.end.Sub(stall.start).Milliseconds()
		}
	}
	return deadlineMs
}

// findAnchoredTimeMs returns the time from which the anchors of new blocks follow deadlineMs: clockError after the first report of a
// later checkpoint. A delay above minStallLag is a stall, which deadlineMs includes.
func (c *checker) findAnchoredTimeMs(deadlineMs int64) int64 {
	anchoredAtMs := deadlineMs + minStallLag.Milliseconds()
	if index := slices.IndexFunc(c.checkpoints, func(item checkpointReport) bool { return item.Time.UnixMilli() > deadlineMs }); index >= 0 {
		anchoredAtMs = min(anchoredAtMs, c.checkpoints[index].receivedAt.Add(clockError).UnixMilli())
	}
	return anchoredAtMs
}

func (c *checker) checkReturns() {
	for index := range c.ledger {
		item := &c.ledger[index]
		if item.status != client.StatusFinal || item.isDecision() || item.getDetails().originalDebtor == "" {
			continue
		}
		original := c.entriesByID[item.getDetails().originalID]
		c.assertTrue(c.isSettled(original, item.position) && c.returnedAmounts[original.id].getBalance(item.position+1) <= original.amount,
			nil, "%v exceeds what remained paid of %v", item, original)
		c.checkLink(item, original)
	}
	for index := range c.responses {
		item := &c.responses[index]
		returns := c.returnedAmounts[item.request.id]
		if item.state.status != client.StatusFinal || (len(returns) == 0 && item.state.returnedAmount == 0) {
			continue
		}
		actual, minAmount := item.state.returnedAmount, returns.getBalance(c.getKnownSize(item.origin))
		isTotal := actual == 0 || slices.ContainsFunc(returns, func(total posting) bool { return total.balance == actual })
		c.assertTrue(isTotal && actual >= minAmount, item.origin, "%v has returned_amount %d, expected a total of %v from %d on", &item.state, actual, returns, minAmount)
	}
}

// checkConservation sums what the nodes themselves report after the load. It needs every account, and no posting between the reads.
func (c *checker) checkConservation() {
	closing := c.balances[c.closingBalanceIndex:]
	var actual, expected, maxSize int64
	minSize := int64(math.MaxInt64)
	for _, item := range closing {
		actual, expected = actual+item.balance+item.reservedAmount, expected+c.openingBalances[item.account]
		minSize, maxSize = min(minSize, item.ledgerSize), max(maxSize, item.ledgerSize)
	}
	for _, history := range c.postings {
		if history.findFrom(minSize) != history.findFrom(maxSize) {
			return
		}
	}
	if len(closing) == len(c.openingBalances) {
		c.assertTrue(actual == expected, nil, "the balances and reservations sum to %d, expected %d", actual, expected)
	}
}
