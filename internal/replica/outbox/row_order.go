package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ErrUnknownPrecedingID refuses the rows of a request whose SubmitOptions.After is unknown at this node, cancelled or expired.
// The rows before that ID can then be pending at another node.
var ErrUnknownPrecedingID = errors.New("the operation that the request must follow is unknown at this node, cancelled or expired; " +
	"wait for the outcomes of the earlier requests, and then omit after")

// orderedRequest holds the rows of a request until they can leave in a way that preserves their order. Nothing about
// it is logged: after a restart, the whole log is one request. See journal/decisions/submission/sequences.md.
type orderedRequest struct {
	// rows are in their stated order. One with another record.holder was admitted earlier, and the later rows follow it.
	rows     []*record
	group    *writeGroup // No row may leave before it is durable. Nil after a restart.
	sequence *sequence   // That of the last row that has left rows, or nil.
	// followed is the record of SubmitOptions.After, or nil. It is the first element of rows.
	followed *record
	// earlierCount is recordTable.admissionCount at FollowOperation.
	earlierCount uint64
	// awaitsEarlierRows holds the request until no ordered row with an admissionIndex below earlierCount is sendable. It is set
	// if the request cannot join the sequence of followed, whose outcome can precede those of the rows before it.
	awaitsEarlierRows bool
	// isRestored is set for the request of the log. It follows no batch that has lost its authority, since it may be unrelated.
	isRestored bool
}

// selectHolder returns the record.holder of an attempt of operation in r, which may be nil. A token's revocation has no order:
// it must not wait for that token's payments, nor share a batch with operations that need a payment key.
func (r *orderedRequest) selectHolder(operation *protocol.Operation) *orderedRequest {
	if operation.Kind.RevokesToken() {
		return nil
	}
	return r
}

// addRow appends row, the record of a submitted attempt or nil, unless attempt has no order or repeats a row that r holds.
func (r *orderedRequest) addRow(attempt, row *record) {
	if attempt.holder == r && (row == attempt || (row != nil && row.holder != r)) {
		r.rows = append(r.rows, row)
	}
}

// canSend reports whether r holds row, or may send a copy of it, which spares the later rows a wait for its outcome.
// The second execution is a duplicate. A copy of another request's row could overtake the earlier rows of that request.
func (r *orderedRequest) canSend(row *record) bool {
	return row.holder == r || (row.holder == nil && !row.isOrdered && row.batch == nil)
}

// trimRows removes the last rows that r does not hold, because no row follows them.
func (r *orderedRequest) trimRows() {
	for len(r.rows) > 0 && r.rows[len(r.rows)-1].holder != r {
		r.rows = r.rows[:len(r.rows)-1]
	}
}

func iterateOperations(records []*record) iter.Seq[*protocol.Operation] {
	return func(yield func(*protocol.Operation) bool) {
		for _, row := range records {
			if !yield(row.operation) {
				return
			}
		}
	}
}

// FollowOperation makes the rows of s execute after the member's operation with id, and after the rows that precede it.
// It must precede AdmitRows. If mayLackEarlierRows, those can be pending at another node although id has an entry.
func (m *Machine) FollowOperation(s *Submission, id protocol.OperationID, mayLackEarlierRows bool) {
	key := protocol.OperationKey{Member: m.config.Self, ID: id}
	s.request = &orderedRequest{followed: m.table.records[key], earlierCount: m.table.admissionCount, awaitsEarlierRows: true}
	var followed *protocol.Operation
	if pending := s.request.followed; pending != nil {
		followed, s.request.rows, s.request.awaitsEarlierRows = pending.operation, []*record{pending}, pending.isTrailingRepeat
	} else if entries, err := m.readEntries(key); err != nil {
		return
	} else if entries.Entry.Outcome != protocol.OutcomeExpiredEntry && !mayLackEarlierRows {
		followed = entries.Entry.Operation
	}
	if s.refusal == nil && (followed == nil || followed.Kind == protocol.KindCancellation) {
		s.refusal = fmt.Errorf("after %s: %w", id, ErrUnknownPrecedingID)
	}
}

// FindTrailingRepeat returns the ID of the last accepted row in the results of an ordered request, if that row is a repeat, and
// that of the last pending row that it can overtake, which may be SubmitOptions.After. Otherwise precedingID is zero.
func (m *Machine) FindTrailingRepeat(results []Result, after protocol.OperationID) (repeatedID, precedingID protocol.OperationID) {
	for index := len(results) - 1; index >= 0; index-- {
		switch result := &results[index]; {
		case result.Err != nil:
		case result.record == nil || result.record.isTrailingRepeat:
			repeatedID = cmp.Or(repeatedID, result.Operation.ID)
		case repeatedID == protocol.OperationID{}:
			return repeatedID, precedingID
		default:
			return repeatedID, result.Operation.ID
		}
	}
	if repeatedID != (protocol.OperationID{}) && m.table.records[protocol.OperationKey{Member: m.config.Self, ID: after}] != nil {
		precedingID = after
	}
	return repeatedID, precedingID
}

// startRequest releases the first rows of request if they are durable. Otherwise CompleteWrite does.
func (s *rowSequencer) startRequest(request *orderedRequest) {
	statedRows := request.rows
	if request.trimRows(); len(request.rows) > 0 {
		for _, row := range statedRows[len(request.rows):] {
			row.isTrailingRepeat = true
		}
	}
	s.recordRepeats(request)
	if s.releaseRequest(request, s.findMinOrderedIndex); len(request.rows) > 0 {
		s.orderedRequests = append(s.orderedRequests, request)
	}
}

// releaseRows gives the router the held rows that may leave now.
func (s *rowSequencer) releaseRows() {
	s.shared.isReleasing = true
	defer func() { s.shared.isReleasing, s.shared.isBatchOpen = false, false }()
	getMinOrderedIndex := sync.OnceValue(s.findMinOrderedIndex)
	s.orderedRequests = slices.DeleteFunc(s.orderedRequests, func(request *orderedRequest) bool {
		s.releaseRequest(request, getMinOrderedIndex)
		return len(request.rows) == 0
	})
}

// findMinOrderedIndex returns the lowest admissionIndex of a sendable row of an ordered request, or s.table.admissionCount.
func (s *rowSequencer) findMinOrderedIndex() uint64 {
	minIndex := s.table.admissionCount
	for _, row := range s.table.records {
		if row.admissionIndex < minIndex && (row.holder != nil || row.isOrdered) && s.isSendable(row) {
			minIndex = row.admissionIndex
		}
	}
	return minIndex
}

// releaseRequest stops at a pending row that the later rows cannot follow through a sequence. That row was admitted
// before them, so no two requests wait for each other.
func (s *rowSequencer) releaseRequest(request *orderedRequest, getMinOrderedIndex func() uint64) {
	for len(request.rows) > 0 && request.group.isDurable() {
		switch first := request.rows[0]; {
		case request.awaitsEarlierRows:
			if getMinOrderedIndex() < request.earlierCount {
				return
			}
			request.awaitsEarlierRows = false
		case !s.isSendable(first), request.isRestored && first.batch != nil && !submission.HasAuthority(s.final.Configuration, first.batch):
			if first.holder == request {
				s.clearHolder(first)
			}
			request.rows, request.awaitsEarlierRows = request.rows[1:], first == request.followed
		case request.canSend(first):
			s.releaseBatch(request)
		case first.sequence != nil && (first.sequence == request.sequence || request.sequence.isFinished()):
			request.sequence, request.rows = first.sequence, request.rows[1:]
		default:
			return
		}
	}
}

// releaseBatch sends the first rows of request. They stay in request.rows, for the later rows to follow. Before protocol
// version 4 they have no sequence, so those wait for their outcome.
func (s *rowSequencer) releaseBatch(request *orderedRequest) {
	hasSequences := s.final.Configuration.IsVersion4()
	countCapacity := submission.CountMaxBatchCapacity
	if hasSequences {
		countCapacity = submission.CountSequenceBatchCapacity
	}
	rows := request.rows[:countCapacity(s.config.Network, func(yield func(*protocol.Operation) bool) {
		for _, row := range request.rows {
			if !request.canSend(row) || !yield(row.operation) {
				return
			}
		}
	})]
	for _, row := range rows {
		s.clearHolder(row)
	}
	if request.sequence.isFinished() {
		if request.sequence = nil; hasSequences {
			request.sequence = s.selectSharedSequence(request)
		}
	}
	if request.sequence == nil {
		if !hasSequences || len(rows) == len(request.rows) {
			s.sendRows(rows, nil)
			request.trimRows()
			return
		}
		request.sequence = s.startSequence(rows[0])
	}
	s.appendBatch(request.sequence, slices.Clone(rows))
}

func (s *rowSequencer) clearHolder(row *record) {
	if row.holder, row.isOrdered = nil, true; !row.isResolved {
		s.table.assignBacklog(row)
	}
}

// sendRows makes the router sign those of rows that the node still sends as one batch. sequence may be nil.
func (s *rowSequencer) sendRows(rows []*record, sequence *protocol.Sequence) (isSent bool) {
	s.shared.isBatchOpen = false
	operations := s.appendSendable(make([]protocol.Operation, 0, len(rows)), rows)
	if len(operations) > 0 {
		s.effects.Items = append(s.effects.Items, Item{rows: operations, sequence: sequence})
	}
	return len(operations) > 0
}

func (s *rowSequencer) appendSendable(operations []protocol.Operation, rows []*record) []protocol.Operation {
	for _, row := range rows {
		if s.isSendable(row) {
			operations = append(operations, *row.operation)
		}
	}
	return operations
}

// isSendable reports whether row can still execute before its expiry. The later rows do not wait for any other.
func (s *rowSequencer) isSendable(row *record) bool {
	return !row.isResolved && !s.isPassed(row.operation)
}
