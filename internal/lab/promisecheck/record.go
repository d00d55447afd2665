// Package promisecheck records what clients send and receive through the public HTTP API while
// nodes fail, and checks that record against each promise of the documentation. It shares no logic
// with the node or with the benchmark's history checker.
package promisecheck

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"time"
	"unique"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

type accountName struct{ member, name, currency string }

// account is interned, because a record holds millions of them.
type account = unique.Handle[accountName]

// content is what an operation moves, in minor units. The ID determines the memo.
type content struct {
	id            uuid.UUID
	debit, credit account
	amount        int64
	details       unique.Handle[details] // Zero for a transfer.
}

func (c content) getID() uuid.UUID    { return c.id }
func (c content) getDebtor() string   { return c.debit.Value().member }
func (c content) getCreditor() string { return c.credit.Value().member }
func (c content) getMemo() string     { return "Invoice \"å\" " + c.id.String() }

func (c content) involvesMember(member string) bool {
	return c.getDebtor() == member || c.getCreditor() == member || c.getDetails().originalDebtor == member
}

// state is an operation as a node described it. position is -1 if there was none, and memoChecksum
// is 0 without a memo.
type state struct {
	content
	status                    client.Status
	reason                    string
	position                  int64
	expiresAtMs, executedAtMs int64
	memoChecksum              uint32
	isFromLedgerPage          bool
	// decisionPosition and returnedAmount are 0 if there was none.
	decisionPosition, returnedAmount int64
	// retryID is uuid.Nil if there was none.
	retryID uuid.UUID
}

func (s state) String() string {
	return fmt.Sprintf("%s %s/%s (amount %d, status %s, reason %q, position %d)", s.getKind(), s.getDebtor(), s.id, s.amount, s.status, s.reason, s.position)
}

func (s state) hasFinalPosition() bool {
	return s.status == client.StatusFinal || s.status == client.StatusRejected || s.status == client.StatusReserved ||
		(s.status == client.StatusExpired && s.position >= 0)
}

// origin is the node that a request went to, and the times at which it started and ended.
type origin struct {
	node               int
	sentAt, receivedAt time.Time
	// path includes the query. It is empty for an event stream.
	path string
	// hasRetiringKey is set if the client signed with a key that the schedule revokes or replaces.
	hasRetiringKey bool
	// secret is that of a named token, or empty.
	secret string
}

// response is the result for one transfer of a submission or a lookup. If the request failed without
// a response, state.status is empty and problem is nil.
type response struct {
	*origin
	request content
	// requestedExpiryMs is 0 unless a submission stated an expiry.
	requestedExpiryMs                 int64
	isLookup, isMalformed, hasRetryOf bool
	state                             state
	problem                           *client.Problem
}

type entry struct {
	state
	leafHash [32]byte
	// isExpiryMarker is set if the entry is no transfer, and stands for the expiry of getMarkedID.
	isExpiryMarker bool
	// encoding is that of a fence or a governance action of record.ledger.
	encoding string
}

// expiryMarkerMask is the value of docs/reference/protocol.md.
var expiryMarkerMask = uuid.MustParse("6b1de752-93ac-c83f-25d1-7a0eb649f384")

// getMarkedID returns the ID of the expired transfer, if c is its marker.
func (c content) getMarkedID() uuid.UUID {
	subtle.XORBytes(c.id[:], c.id[:], expiryMarkerMask[:])
	return c.id
}

// report is an entry in a ledger page or a verified receipt.
type report struct {
	*origin
	entry
}

type checkpointReport struct {
	*origin
	client.Checkpoint
}

type balanceReport struct {
	*origin
	account                             account
	balance, ledgerSize, reservedAmount int64
}

// reservationReport lists the transfers that await a decision of the node's member.
type reservationReport struct {
	*origin
	ledgerSize int64
	positions  []int64
}

// cursorReport is the result of opening an event stream at cursor.
type cursorReport struct {
	*origin
	cursor, firstMessage string
	isAccepted           bool
}

// historyReport is what one node serves of its member's history from position 0, after the load.
type historyReport struct {
	stream
	statementErr error
}

// posting is one line of a statement. change is negative for a debit.
type posting struct{ position, change, balance int64 }

// statementReport is one page of a statement from fromPosition on.
type statementReport struct {
	*origin
	account                        account
	fromPosition, ledgerSize       int64
	openingBalance, closingBalance int64
	postings                       []posting
	isLastPage                     bool
}

// proofReport is the result of verifying a receipt or a consistency proof.
type proofReport struct {
	*origin
	err error
}

type problemReport struct {
	*origin
	client.Problem
	hasRetryAfter bool
}

// event belongs to the connection that origin identifies.
type event struct {
	*origin
	kind client.EventType
	state
}

// stream is one member's events over all connections, and the position of its last cursor.
type stream struct {
	events   []event
	position int64
}

// record is everything that the checks read. Byzantine nodes are never asked.
type record struct {
	loadStart, loadEnd time.Time
	refusesInStall     bool
	defaultLifetimeMs  int64
	// initialVersion is the protocol version at the start of the load.
	initialVersion uint32
	// hasReleasedNodes means that the nodes start as an earlier release.
	hasReleasedNodes bool
	// retention is every node's history.retention, or 0 if no node prunes.
	retention time.Duration
	faults    []labnet.Fault
	// nodeCount includes the secondary nodes, whose index is memberCount plus that of their member.
	nodeCount, memberCount, signerCount int
	honestNodes, honestMembers          []int
	openingBalances                     map[account]int64

	responses    []response
	reports      []report
	checkpoints  []checkpointReport
	balances     []balanceReport
	statements   []statementReport
	proofs       []proofReport
	problems     []problemReport
	reservations []reservationReport
	cursors      []cursorReport
	tokens       []tokenReport
	streams      map[int]*stream        // By member.
	histories    map[int]*historyReport // By node.
	// rotationSizes has, by member, a ledger size at which its rotated payment key had authority.
	rotationSizes map[int]int64
	// closingBalanceIndex is that of the first of the balances that were read after the load.
	closingBalanceIndex int
	// nodeExits are the local processes that ended without a signal from the schedule.
	nodeExits []error

	// ledger is read after the load. Every running node and every stream must reach settledSize.
	ledger      []entry
	settledSize int64
}

func (r *record) getMember(node int) int { return node % r.memberCount }

func (r *record) getMemberName(node int) string { return devnet.GetMemberName(r.getMember(node)) }

// listNodes returns the primary of member, and its secondary if it has one.
func (r *record) listNodes(member int) (nodes []int) {
	for node := member; node < r.nodeCount; node += r.memberCount {
		nodes = append(nodes, node)
	}
	return nodes
}

// getReportedSize returns the size of the shortest ledger that contains all that nodes reported as final.
func (r *record) getReportedSize() (size int64) {
	for _, checkpoint := range r.checkpoints {
		size = max(size, int64(checkpoint.LedgerSize))
	}
	for _, item := range r.responses {
		if item.state.hasFinalPosition() {
			size = max(size, item.state.position+1, item.state.decisionPosition+1)
		}
	}
	for _, item := range r.streams {
		size = max(size, item.position)
	}
	for _, item := range r.histories {
		size = max(size, item.position)
	}
	return size
}

// countResults counts the responses by status or error, which shows what a run has exercised.
func (r *record) countResults() map[string]int {
	counts := map[string]int{}
	for index := range r.responses {
		if item := &r.responses[index]; item.problem == nil {
			counts[cmp.Or(string(item.state.status), "no_response")]++
		} else {
			counts[item.problem.Code]++
		}
	}
	return counts
}

// countEntries counts the ledger's entries by type and outcome.
func (r *record) countEntries() map[string]int {
	counts := map[string]int{}
	for index := range r.ledger {
		item := &r.ledger[index]
		outcome := string(item.status)
		if item.status == client.StatusRejected {
			outcome = item.reason
		}
		counts[item.getKind()+"/"+outcome]++
	}
	return counts
}

func convertOperation(operation *client.Operation) state {
	id, _ := uuid.Parse(operation.ID) // An invalid ID is zero, which matches no request.
	converted := state{
		content: content{
			id: id, amount: parseAmount(operation.Amount),
			debit:  unique.Make(accountName{operation.Debtor, operation.DebitAccount, operation.Currency}),
			credit: unique.Make(accountName{operation.Creditor, operation.CreditAccount, operation.Currency}),
		},
		status: operation.Status, reason: operation.Reason, position: -1, expiresAtMs: operation.ExpiresAt.UnixMilli(),
		executedAtMs: operation.Time.UnixMilli(), memoChecksum: computeChecksum(operation.Memo), returnedAmount: parseAmount(cmp.Or(operation.ReturnedAmount, "0.00")),
	}
	if operation.Type != kindTransfer {
		originalID, _ := uuid.Parse(operation.OriginalID)
		converted.details = unique.Make(details{operation.Type, operation.OriginalDebtor, originalID, operation.Incoming, operation.TimeoutSeconds})
	}
	if operation.DecisionPosition != nil {
		converted.decisionPosition = int64(*operation.DecisionPosition)
	}
	if operation.RetryID != "" {
		converted.retryID, _ = uuid.Parse(operation.RetryID) // An invalid one counts as absent.
	}
	if operation.Position != nil {
		converted.position = int64(*operation.Position)
	}
	return converted
}

func computeChecksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// parseAmount returns minor units, or -1 unless text has exactly two decimal digits.
func parseAmount(text string) int64 {
	whole, fraction, _ := strings.Cut(text, ".")
	amount, err := strconv.ParseInt(whole+fraction, 10, 64)
	if err != nil || len(fraction) != 2 {
		return -1
	}
	return amount
}
