package outbox

import (
	"iter"
	"maps"
	"slices"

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
	// hasForeignRow is set if another request held one of rows when it was added.
	hasForeignRow bool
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

func (m *Machine) getBalance(account string) uint64 {
	stored, _ := m.config.Store.GetAccount(m.config.Self, []byte(account))
	return stored.Balance
}

// releaseRows gives the router the held rows that may leave now.
func (m *Machine) releaseRows() {
	for _, request := range m.orderedRequests {
		if request.plannedAt != m.final && request.group.isDurable() {
			request.plannedAt = m.final
			m.effects.Items = m.appendReleasedRows(m.effects.Items, request)
		}
	}
	m.orderedRequests = slices.DeleteFunc(m.orderedRequests, func(request *orderedRequest) bool { return len(request.rows) == 0 })
}

func (m *Machine) appendReleasedRows(items []Item, request *orderedRequest) []Item {
	releaseRow := func(row *record) *protocol.Operation {
		row.holder = nil
		m.assignBacklog(row)
		return row.operation
	}
	request.rows = slices.DeleteFunc(request.rows, func(row *record) bool {
		// The node does not send such a row, so the later rows do not wait for it.
		isSkipped := !row.isResolved && row.awaitsHistory
		if isSkipped && row.holder == request {
			releaseRow(row)
		}
		return row.isResolved || isSkipped
	})
	contended, covered := findContendedAccounts(request.rows, m.debits, m.getBalance)
	// The member may have spent an outdated balance elsewhere.
	if len(covered) > 0 && !m.isCurrent(m.config.Self) {
		maps.Copy(contended, covered)
	}
	m.addReservingAccounts(contended, request.rows)
	// Other members and nodes can change a balance before the rows execute. One batch keeps their order even then, without a delay.
	if len(contended) > 0 && len(covered) > 0 && submission.CountSequenceCapacity(m.config.Network, iterateOperations(request.rows)) == len(request.rows) {
		maps.Copy(contended, covered)
	}
	// Those rows may take the funds on which the covered rows of another request rely.
	for _, row := range request.rows {
		if row.holder == request && m.overtakesCoveredRows(row.operation) {
			return items
		}
	}
	items = slices.Grow(items, len(request.rows))
	var dependent, releasable []*record
	isBlocked, heldCount := false, 0
	for _, row := range request.rows {
		isHeld := row.holder == request
		// The cancellation of a held row has its own write.
		isReady := isHeld && row.group.isDurable()
		isDependent := contended.isUsedBy(row.operation)
		switch {
		case !isDependent && !isHeld:
			continue
		case !isDependent && isReady:
			items = append(items, Item{operation: releaseRow(row)})
			if covered[string(row.operation.DebitAccount)] {
				m.markCoveredRow(row)
			}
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
	sequence := make([]protocol.Operation, submission.CountSequenceCapacity(m.config.Network, iterateOperations(releasable)))
	for index := range sequence {
		sequence[index] = *releaseRow(releasable[index])
	}
	if len(sequence) > 0 {
		items = append(items, Item{sequence: sequence})
	}
	request.rows = dependent
	if len(sequence) == heldCount {
		request.rows = nil
	}
	return items
}

// markCoveredRow notes that row has left without regard to the other rows of its request.
func (m *Machine) markCoveredRow(row *record) {
	if !row.isCoveredRow && isDebit(row.operation) {
		row.isCoveredRow = true
		m.coveredRowCounts[string(row.operation.DebitAccount)]++
	}
}

func (m *Machine) clearCoveredRow(row *record) {
	if !row.isCoveredRow {
		return
	}
	account := string(row.operation.DebitAccount)
	row.isCoveredRow = false
	if m.coveredRowCounts[account]--; m.coveredRowCounts[account] == 0 {
		delete(m.coveredRowCounts, account)
	}
}

// overtakesCoveredRows reports whether operation, which is among m.debits, could take the funds of a covered row in transit.
func (m *Machine) overtakesCoveredRows(operation *protocol.Operation) bool {
	if m.coveredRowCounts[string(operation.DebitAccount)] == 0 || !isDebit(operation) {
		return false
	}
	account := string(operation.DebitAccount)
	balance := m.getBalance(account)
	return operation.Amount <= balance && !m.debits.isCovered(account, balance, balance)
}

// holdRecord makes added, which has no request, wait until overtakesCoveredRows is false.
func (m *Machine) holdRecord(added *record) {
	added.holder = &orderedRequest{rows: []*record{added}, group: added.group}
	m.orderedRequests = append(m.orderedRequests, added.holder)
	m.assignBacklog(added)
}

// addReservingAccounts adds the debit accounts of the rows that may compete for the last open reservations.
func (m *Machine) addReservingAccounts(contended accountSet, rows []*record) {
	if len(rows) < 2 {
		return
	}
	// The final records may lack the reservations of every pending operation.
	self, pendingCount := m.config.Self, int64(m.memberCounts[m.config.Self])
	isPoolContended := pendingCount > m.final.CountFreePoolReservations(self)
	isContended := map[protocol.MemberIndex]bool{}
	for row := range iterateOperations(rows) {
		if row.Kind != protocol.KindTransfer {
			continue
		}
		isPairContended, isKnown := isContended[row.Creditor]
		if !isKnown {
			isPairContended = pendingCount > m.final.Records.CountFreePairReservations(self, row.Creditor)
			isContended[row.Creditor] = isPairContended
		}
		if (isPoolContended || isPairContended) && m.final.Records.GetPolicy(row.Creditor, row.CreditAccount).Incoming == protocol.IncomingRequireAcceptance {
			contended[string(row.DebitAccount)] = true
		}
	}
}

// addRow appends row, the record of a submitted attempt or nil, unless it repeats a row that r holds.
func (r *orderedRequest) addRow(attempt, row *record) {
	if row == attempt || (row != nil && row.holder != r) {
		r.rows, r.hasForeignRow = append(r.rows, row), r.hasForeignRow || (row.holder != nil && row.holder != r)
	}
}

// startRequest releases the first rows of request if they are durable. Otherwise CompleteWrite does.
func (m *Machine) startRequest(request *orderedRequest) {
	m.orderedRequests = append(m.orderedRequests, request)
	m.releaseRows()
}
