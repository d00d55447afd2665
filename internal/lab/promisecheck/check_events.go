package promisecheck

import (
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

func classifyEntry(item *entry, member string) client.EventType {
	switch {
	case item.status == client.StatusRejected:
		return client.EventRejection
	case item.status == client.StatusExpired:
		return client.EventExpiry
	case item.status == client.StatusReserved && item.getCreditor() == member:
		return client.EventReservation
	case !item.movesMoney() || (item.isDecision() && item.getCreditor() != member):
		return client.EventApplied
	case item.getDebtor() != member || item.isDecision():
		return client.EventCredit
	case item.getCreditor() != member:
		return client.EventDebit
	}
	return client.EventDebitAndCredit
}

func (c *checker) checkEvents() {
	for member, received := range c.streams {
		c.checkStream(c.getMemberName(member), received)
	}
}

func (c *checker) checkStream(member string, received *stream) {
	var expected []*entry
	var debited *entry
	for index := range min(received.position, int64(len(c.ledger))) {
		item := &c.ledger[index]
		isRecipient := item.getDebtor() == member || (item.involvesMember(member) && item.status != client.StatusExpired)
		if isRecipient && c.isHonestDebtor(item.content) && !item.isExpiryMarker {
			expected = append(expected, item)
		}
	}
	for index := range received.events {
		actual := &received.events[index]
		if actual.kind == client.EventTentative || actual.kind == client.EventReversal || (actual.kind == client.EventExpiry && actual.position < 0) || !c.isHonestDebtor(actual.content) {
			continue
		}
		// A reservation between the member's own accounts is a debit first.
		if len(expected) > 0 && expected[0] != debited && expected[0].status == client.StatusReserved && expected[0].getDebtor() == expected[0].getCreditor() {
			debited = expected[0]
			c.assertTrue(actual.position == debited.position && actual.kind == client.EventDebit, actual.origin, "%s received %s for %v, expected the debit of its own reservation", member, actual.kind, actual)
			continue
		}
		isNext := len(expected) > 0 && actual.position == expected[0].position && actual.kind == classifyEntry(expected[0], member)
		c.assertTrue(isNext, actual.origin, "%s received %s for %v, which is not its next entry", member, actual.kind, actual)
		for len(expected) > 0 && expected[0].position <= actual.position {
			expected = expected[1:]
		}
	}
	c.assertTrue(len(expected) == 0, nil, "%s lacks %d events before its cursor %d", member, len(expected), received.position)
}

func (c *checker) checkHistories() {
	for node, received := range c.histories {
		c.assertTrue(received.position >= c.settledSize, nil, "the events of node %d from position 0 ended at position %d of %d", node, received.position, c.settledSize)
		c.assertTrue(received.statementErr == nil, nil, "node %d: %v", node, received.statementErr)
		c.checkStream(c.getMemberName(node), &received.stream)
		received.visitStates(c.checkMemo)
	}
	for index := range c.problems {
		c.checkMissingHistory(c.problems[index].origin, &c.problems[index].Problem)
	}
	for index := range c.responses { // These include the problems of single items, which c.problems lacks.
		item := &c.responses[index]
		if item.problem == nil {
			continue
		}
		c.checkMissingHistory(item.origin, item.problem)
		if position := item.problem.Position; position != nil && item.hasCode(client.CodeHistoryPruned) && item.problem.Field == "" {
			outcome := c.findOutcome(item.request.id)
			c.assertTrue(outcome != nil && outcome.position == int64(*position), item.origin, "the 410 for %v states position %d, but the ledger has %v", state{content: item.request}, *position, outcome)
		}
	}
}

// checkMissingHistory requires a cause if problem says that the node of source lacks history.
func (c *checker) checkMissingHistory(source *origin, problem *client.Problem) {
	if problem.Code == client.CodeHistoryPruned || problem.Code == client.CodeOutcomeUnknown {
		c.assertTrue(c.schedules[source.node].losesDisk(c.loadStart, source.receivedAt) || c.isBeyondRetention(source, problem),
			source, "the node has lost no disk, but responded to %s: %v", source.path, problem)
	}
}

func (c *checker) checkCursors() {
	for _, probe := range c.cursors {
		isResumable := probe.cursor == client.CursorLatest && strings.HasPrefix(probe.firstMessage, "id:") && strings.Contains(probe.firstMessage, "\ndata:")
		c.assertTrue(!probe.isAccepted || isResumable, probe.origin, "cursor %s opened a stream with the message %q", probe.cursor, probe.firstMessage)
	}
}

func (c *checker) checkTentativeStates() {
	for index := range c.responses {
		if item := &c.responses[index]; item.state.status != "" {
			c.assertTrue((item.state.position >= 0) == (item.state.status == client.StatusTentative || item.state.hasFinalPosition()),
				item.origin, "the position of %v does not fit its status", &item.state)
		}
	}
	for _, received := range c.streams {
		var connection *origin
		var announced []*event // In order of position.
		for index := range received.events {
			actual := &received.events[index]
			if actual.origin != connection {
				connection, announced = actual.origin, nil
			}
			match := slices.IndexFunc(announced, func(other *event) bool {
				return other.id == actual.id && other.getDebtor() == actual.getDebtor()
			})
			switch {
			case actual.kind == client.EventTentative:
				c.assertTrue(match < 0 && actual.status == client.StatusTentative && (len(announced) == 0 || announced[len(announced)-1].position < actual.position),
					connection, "the tentative event %v contradicts one that was not reversed: %v", actual, announced[max(0, match):])
				announced = append(announced, actual)
			case actual.kind == client.EventReversal:
				if c.assertTrue(match >= 0, connection, "%v was reversed without a tentative event", actual); match >= 0 {
					announced = slices.Delete(announced, match, match+1)
				}
			case actual.kind == client.EventReservation && actual.getDebtor() == actual.getCreditor():
				// Its debit, which checkStream requires before it, has ended the tentative event.
			case actual.kind == client.EventExpiry && actual.hasFinalPosition() && len(announced) > 0 && (match < 0 || !c.hasReleasedNodes):
				// Only release 0.4.0 announces an expiry, so no other node may end a tentative event with one.
				c.assertTrue(match < 0 && actual.position < announced[0].position, connection, "%v is final, but %v was not reversed", actual, announced[max(0, match)])
				if match >= 0 {
					announced = slices.Delete(announced, match, match+1)
				}
			case actual.hasFinalPosition() && len(announced) > 0:
				c.assertTrue(match == 0 && announced[0].position == actual.position && announced[0].reason == actual.reason,
					connection, "%v is final, but %v was not reversed", actual, announced[0])
				announced = announced[1:]
			}
		}
	}
}

// checkExpiryEvents requires an event for each expiry marker before the cursor of its member's stream.
func (c *checker) checkExpiryEvents() {
	eventCounts := map[uuid.UUID]int{}
	for _, received := range c.streams {
		for index := range received.events {
			if item := &received.events[index]; item.kind == client.EventExpiry {
				eventCounts[item.id]++
			}
		}
	}
	for id, markers := range c.markersByID {
		if marker := markers[0]; c.isHonestDebtor(marker.content) && marker.position < c.streams[c.memberIndexes[marker.getDebtor()]].position {
			c.assertTrue(eventCounts[id] == 1, nil, "%v has %d expiry events, expected 1", marker, eventCounts[id])
		}
	}
}
