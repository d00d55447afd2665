package promisecheck

import (
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const maxExampleCount = 5

// Verdict is the result for one promise. A CheckCount of 0 means that the run did not exercise it.
type Verdict struct {
	Name, Promise              string
	CheckCount, ViolationCount int
	Examples                   []string
}

type promise struct {
	name, text string
	check      func(*checker)
}

var promises = []promise{
	{"finality", "What any node reported final keeps its position and outcome", (*checker).checkFinality},
	{"prefix", "Every checkpoint is a prefix of one ledger", (*checker).checkPrefixes},
	{"no-rollback", "A node that keeps its disk forgets nothing that it reported", (*checker).checkRollbacks},
	{"no-double-spend", "Every outcome follows from the balances before it", (*checker).checkOutcomes},
	{"tentative", "A position that can change is tentative, and a change is a reversal", (*checker).checkTentativeStates},
	{"stall", "Without a quorum nothing is finalized, and new transfers are refused", (*checker).checkStalls},
	{"acknowledged", "An acknowledged transfer becomes terminal with no further submission", (*checker).checkAcknowledgements},
	{"exactly-once", "A repeat never pays twice, and a refusal consumes no ID", (*checker).checkIDs},
	{"expiry", "An expired attempt never executes, and has a marker if the node signed it", (*checker).checkExpiries},
	{"freshness", "No stale checkpoint is marked current, and a 404 is true of its checkpoint", (*checker).checkFreshness},
	{"balances", "Balances and statements are those of their checkpoint", (*checker).checkBalances},
	{"events", "Final events arrive in order, once and without gaps, across nodes", (*checker).checkEvents},
	{"receipts", "Receipts and consistency proofs verify offline", (*checker).checkProofs},
	{"memos", "Only the debtor's and the creditor's nodes show a memo, unchanged", (*checker).checkMemos},
	{"errors", "Errors are well-formed, invalid input is refused, and no node exits", (*checker).checkErrors},
	{"recovery", "Finality resumes, and every node and event stream catches up", (*checker).checkCompletion},
}

// checker indexes a record. IDs are random, so they are unique across debtors.
type checker struct {
	*record
	schedules     []nodeSchedule
	entriesByID   map[uuid.UUID]*entry
	markersByID   map[uuid.UUID]*entry // By the ID of the expired transfer.
	answersByID   map[uuid.UUID][]*answer
	honestMembers map[string]bool
	verdict       Verdict
}

func newChecker(r *record) *checker {
	c := &checker{record: r, schedules: buildSchedules(r), entriesByID: map[uuid.UUID]*entry{}, markersByID: map[uuid.UUID]*entry{}, answersByID: map[uuid.UUID][]*answer{}}
	c.honestMembers = map[string]bool{}
	for _, node := range r.honestNodes {
		c.honestMembers[devnet.GetMemberName(node)] = true
	}
	for index := range r.ledger {
		if item := &r.ledger[index]; item.isExpiryMarker {
			c.markersByID[item.getMarkedID()] = item
		} else if c.isHonestDebtor(item.content) && (c.entriesByID[item.id] == nil || item.isAfterEntry(c.entriesByID[item.id])) {
			c.entriesByID[item.id] = item
		}
	}
	for index := range r.answers {
		item := &r.answers[index]
		c.answersByID[item.request.id] = append(c.answersByID[item.request.id], item)
	}
	return c
}

func checkRecord(r *record) (verdicts []Verdict) {
	c := newChecker(r)
	for _, item := range promises {
		verdicts = append(verdicts, c.runCheck(item))
	}
	return verdicts
}

func (c *checker) runCheck(item promise) Verdict {
	c.verdict = Verdict{Name: item.name, Promise: item.text}
	item.check(c)
	return c.verdict
}

// assertTrue counts one check, and a violation unless condition holds. source may be nil.
func (c *checker) assertTrue(condition bool, source *origin, format string, arguments ...any) {
	if c.verdict.CheckCount++; condition {
		return
	}
	if c.verdict.ViolationCount++; len(c.verdict.Examples) < maxExampleCount {
		example := fmt.Sprintf(format, arguments...)
		if source != nil {
			example = fmt.Sprintf("node %d, request at %v: %s", source.node, c.getOffset(source.sentAt), example)
		}
		c.verdict.Examples = append(c.verdict.Examples, example)
	}
}

func (c *checker) getOffset(instant time.Time) time.Duration {
	return instant.Sub(c.loadStart).Round(time.Millisecond)
}

// isHonestDebtor excludes the operations with which lying producers fill their blocks.
func (c *checker) isHonestDebtor(transfer content) bool {
	return c.honestMembers[transfer.getDebtor()]
}

// visitStates calls visit for every description of a transfer that a node gave.
func (c *checker) visitStates(visit func(*origin, *state)) {
	for index := range c.answers {
		if item := &c.answers[index]; item.state.status != "" {
			visit(item.origin, &item.state)
		}
	}
	for index := range c.reports {
		visit(c.reports[index].origin, &c.reports[index].state)
	}
	for _, item := range c.streams {
		for index := range item.events {
			visit(item.events[index].origin, &item.events[index].state)
		}
	}
}
