package promisecheck

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// maxExampleCount limits the memory of the violations that a verdict describes.
const maxExampleCount = 10_000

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
	{"acknowledged", "An acknowledged transfer becomes terminal with no further submission, unless a relayed batch lost its key", (*checker).checkAcknowledgements},
	{"exactly-once", "A repeat never pays twice, and a refusal consumes no ID", (*checker).checkIDs},
	{"expiry", "An attempt executes only until its expiry, and expires only with an entry", (*checker).checkExpiries},
	{"one-outcome", "All terminal answers for an ID are equal, at every node, forever", (*checker).checkPermanence},
	{"retry-id", "An unpaid outcome states the documented retry_id, and no other status has one", (*checker).checkRetryIDs},
	{"revoked-key", "In protocol version 3, attempts expire while their member has no payment key", (*checker).checkMarkersWithoutKey},
	{"tokens", "A token pays until its revocation, and at no node 12 s after that succeeded", (*checker).checkTokens},
	{"decisions", "Exactly one acceptance, refusal or timely timeout ends a reservation", (*checker).checkDecisions},
	{"returns", "Only a paid transfer is returned or recalled, and never above its amount", (*checker).checkReturns},
	{"conservation", "Balances and reservations sum to the opening balances", (*checker).checkConservation},
	{"freshness", "No stale checkpoint is marked current, and a 404 is true of its checkpoint", (*checker).checkFreshness},
	{"balances", "Balances and statements are those of their checkpoint", (*checker).checkBalances},
	{"events", "Final events arrive in order, once and without gaps, across nodes", (*checker).checkEvents},
	{"cursors", "A cursor that could hide events is refused, and latest yields one to resume from", (*checker).checkCursors},
	{"history", "After a lost disk or pruning, a node serves all events, memos and statements of its member", (*checker).checkHistories},
	{"receipts", "Receipts and consistency proofs verify offline", (*checker).checkProofs},
	{"memos", "Only the debtor's and the creditor's nodes show a memo, unchanged", (*checker).checkMemos},
	{"errors", "Errors are well-formed, invalid input is refused, and no node exits", (*checker).checkErrors},
	{"recovery", "Finality resumes, and every node and event stream catches up", (*checker).checkCompletion},
}

// checker indexes a record. IDs are random, so they are unique across debtors.
type checker struct {
	*record
	replay
	schedules     []nodeSchedule
	entriesByID   map[uuid.UUID]*entry
	markersByID   map[uuid.UUID][]*entry // By the ID of the expired transfer.
	responsesByID map[uuid.UUID][]*response
	memberIndexes map[string]int // Of the honest members.
	// checkpointsByNode are in order of arrival, like record.checkpoints after newChecker.
	checkpointsByNode [][]checkpointReport
	// version4Position is that of the first entry that protocol version 4 or a later one executed, or the size of the ledger.
	version4Position int64
	version5Position int64 // Likewise for protocol version 5.
	fences           []*entry
	keyRevocations   map[string]*entry // By the name of the member whose payment key is revoked.
	// sizesBefore caches the results of getSizeBefore.
	sizesBefore map[time.Time]int64
	verdict     Verdict
}

func newChecker(r *record) *checker {
	c := &checker{
		record: r, replay: replayLedger(r), schedules: buildSchedules(r), entriesByID: map[uuid.UUID]*entry{}, markersByID: map[uuid.UUID][]*entry{},
		responsesByID: map[uuid.UUID][]*response{}, memberIndexes: map[string]int{}, checkpointsByNode: make([][]checkpointReport, r.nodeCount), sizesBefore: map[time.Time]int64{},
	}
	for _, member := range r.honestMembers {
		c.memberIndexes[devnet.GetMemberName(member)] = member
	}
	slices.SortStableFunc(r.checkpoints, func(a, b checkpointReport) int { return a.receivedAt.Compare(b.receivedAt) })
	for _, item := range r.checkpoints {
		c.checkpointsByNode[item.node] = append(c.checkpointsByNode[item.node], item)
	}
	c.indexRevocations()
	c.version4Position, c.version5Position = r.findVersionPosition(protocol.Version4), r.findVersionPosition(protocol.Version5)
	for index := range r.ledger {
		item := &r.ledger[index]
		if item.isExpiryMarker {
			c.markersByID[item.getMarkedID()] = append(c.markersByID[item.getMarkedID()], item)
		} else if c.isHonestDebtor(item.content) && c.entriesByID[item.id] == nil {
			c.entriesByID[item.id] = item
		}
	}
	for index := range r.responses {
		item := &r.responses[index]
		c.responsesByID[item.request.id] = append(c.responsesByID[item.request.id], item)
	}
	return c
}

// findVersionPosition returns the end of the chain block that activated the protocol version. The ledger rejects every action
// for that proposal after the one that enacts it.
func (r *record) findVersionPosition(version uint32) int64 {
	if r.initialVersion >= version {
		return 0
	}
	versionField := fmt.Sprintf(`"protocol_version":%d`, version)
	for index, action := range slices.Backward(r.ledger) {
		if action.status == client.StatusFinal && strings.Contains(action.encoding, versionField) {
			for index < len(r.ledger) && r.ledger[index].executedAtMs == action.executedAtMs {
				index++
			}
			return int64(index)
		}
	}
	return int64(len(r.ledger))
}

// findOutcome returns the entry of id, or else its expiry marker, or nil.
func (c *checker) findOutcome(id uuid.UUID) *entry {
	if markers := c.markersByID[id]; len(markers) > 0 && c.entriesByID[id] == nil {
		return markers[0]
	}
	return c.entriesByID[id]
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

// assertTrue counts one check, and a violation unless condition holds. source may be nil, and the first operation
// among arguments must not be.
func (c *checker) assertTrue(condition bool, source *origin, format string, arguments ...any) {
	if c.verdict.CheckCount++; condition {
		return
	}
	if c.verdict.ViolationCount++; len(c.verdict.Examples) < maxExampleCount {
		example := fmt.Sprintf(format, arguments...)
		if source != nil {
			example = fmt.Sprintf("node %d, request at %v: %s", source.node, c.getOffset(source.sentAt), example)
		}
		for _, argument := range arguments {
			if operation, isOperation := argument.(interface{ getID() uuid.UUID }); isOperation {
				example += c.describeResponses(operation.getID())
				break
			}
		}
		c.verdict.Examples = append(c.verdict.Examples, example)
	}
}

// describeResponses lists the requests about id, one per line, without those that repeat a node's earlier response.
func (c *checker) describeResponses(id uuid.UUID) string {
	var lines strings.Builder
	isListed := map[string]bool{}
	for _, item := range c.responsesByID[id] {
		text := fmt.Sprintf("node %d, lookup %t, stated expiry %t, retiring key %t: ", item.node, item.isLookup, item.requestedExpiryMs != 0, item.hasRetiringKey)
		switch {
		case item.problem != nil:
			text += item.problem.Code
		case item.state.status != "":
			text += fmt.Sprintf("%s, amount %d, expiry %v", item.state.status, item.state.amount, c.getOffset(time.UnixMilli(item.state.expiresAtMs)))
		default:
			text += "no response"
		}
		if !isListed[text] {
			isListed[text] = true
			fmt.Fprintf(&lines, "\n        %v to %v, %s", c.getOffset(item.sentAt), c.getOffset(item.receivedAt), text)
		}
	}
	return lines.String()
}

func (c *checker) getOffset(instant time.Time) time.Duration {
	return instant.Sub(c.loadStart).Round(time.Millisecond)
}

// isHonestDebtor excludes the operations with which byzantine producers fill their blocks.
func (c *checker) isHonestDebtor(transfer content) bool {
	_, isHonest := c.memberIndexes[transfer.getDebtor()]
	return isHonest
}

// visitStates calls visit for every description of a transfer that a node gave.
func (c *checker) visitStates(visit func(*origin, *state)) {
	for index := range c.responses {
		if item := &c.responses[index]; item.state.status != "" {
			visit(item.origin, &item.state)
		}
	}
	for index := range c.reports {
		visit(c.reports[index].origin, &c.reports[index].state)
	}
	for _, item := range c.streams {
		item.visitStates(visit)
	}
	for _, item := range c.histories {
		item.visitStates(visit)
	}
}

func (s *stream) visitStates(visit func(*origin, *state)) {
	for index := range s.events {
		visit(s.events[index].origin, &s.events[index].state)
	}
}
