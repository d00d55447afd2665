package outbox

import (
	"iter"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// orderedRequest is the rows of a request that depend on each other. The ledger orders only the
// operations of one batch, so they leave one batch at a time, each once the previous one is terminal.
// Nothing about it is logged: after a restart, the whole log is one request. See journal/row-order.md.
type orderedRequest struct {
	rows  []*record   // In their stated order.
	group *writeGroup // No row may leave before it is durable. Nil after a restart.
	// plannedAt is the commit at which rows were last released. Only a later one can release more.
	plannedAt *ledger.Summary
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

func (s *Service) getBalance(account string) uint64 {
	stored, _ := s.config.Store.GetAccount(s.config.Self, []byte(account))
	return stored.Balance
}

// releaseRowsLocked returns the held rows that may leave now.
func (s *Service) releaseRowsLocked() (items []logItem) {
	for _, request := range s.orderedRequests {
		if request.plannedAt != s.final && request.group.isDurable() {
			request.plannedAt = s.final
			items = s.appendReleasedRowsLocked(items, request)
		}
	}
	s.orderedRequests = slices.DeleteFunc(s.orderedRequests, func(request *orderedRequest) bool { return len(request.rows) == 0 })
	return items
}

func (s *Service) appendReleasedRowsLocked(items []logItem, request *orderedRequest) []logItem {
	now := time.Now()
	releaseRow := func(row *record) *protocol.Operation {
		row.holder = nil
		s.assignBacklogLocked(now, row)
		return row.operation
	}
	request.rows = slices.DeleteFunc(request.rows, func(row *record) bool { return row.isResolved })
	contended := findContendedAccounts(iterateOperations(request.rows), s.debits, s.getBalance)
	items = slices.Grow(items, len(request.rows))
	var dependent, releasable []*record
	isBlocked, heldCount := false, 0
	for _, row := range request.rows {
		isHeld := row.holder == request
		// An extension of a held row has its own write.
		isReady := isHeld && row.group.isDurable()
		isDependent := contended.isUsedBy(row.operation)
		switch {
		case !isDependent && !isHeld:
			continue
		case !isDependent && isReady:
			items = append(items, logItem{operation: releaseRow(row)})
			continue
		case !isReady:
			isBlocked = true
		case !isBlocked:
			releasable = append(releasable, row)
		}
		dependent = append(dependent, row)
		if isHeld {
			heldCount++
		}
	}
	sequence := make([]protocol.Operation, submission.CountSequenceCapacity(s.config.Network.GetCurrentEpoch(), iterateOperations(releasable)))
	for index := range sequence {
		sequence[index] = *releaseRow(releasable[index])
	}
	if len(sequence) > 0 {
		items = append(items, logItem{sequence: sequence})
	}
	request.rows = dependent
	if len(sequence) == heldCount {
		request.rows = nil
	}
	return items
}

// addRow appends row, the record of a submitted attempt or nil, unless it repeats a row that r holds.
func (r *orderedRequest) addRow(attempt, row *record) {
	if row == attempt || (row != nil && row.holder != r) {
		r.rows = append(r.rows, row)
	}
}

// startRequest releases the first rows of request if they are durable. Otherwise the writer does.
func (s *Service) startRequest(request *orderedRequest) {
	s.mutex.Lock()
	s.orderedRequests = append(s.orderedRequests, request)
	items := s.releaseRowsLocked()
	s.mutex.Unlock()
	s.sendToRouter(items)
}
