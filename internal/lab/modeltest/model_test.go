package modeltest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The properties. Each prefixes the reports of its violations.
const (
	ruleOneOutcome   = "rule 1"
	ruleExpiry       = "rule 2"
	ruleFingerprints = "rule 3"
	ruleManifests    = "rule 4"
	ruleDeadlines    = "rule 5"
	ruleFences       = "rule 6"
	ruleDatedIDs     = "rule 7"
	ruleSequences    = "rule 8"
)

// policyTimeout is that of the creditor's account "eur", which requires acceptance.
const policyTimeout = 8 * time.Second

// model compares the ledger's entries with what the clients requested and were told. It reads no node's state.
type model struct {
	t       *testing.T
	network *protocol.Network

	mutex      sync.Mutex
	isVersion4 bool
	isRemoved  bool                    // Of debtor, whose attempts then expire without entries.
	ids        map[uuid.UUID]*idRecord // Of debtor.
	// cutoffCount counts the suspensions of debtor and the revocations of its payment key.
	cutoffCount   int
	keyChangeSlot protocol.Slot
	files         fileModel
	// eventCounts shows which cases a schedule has reached.
	eventCounts map[string]int
}

// idRecord is everything that is known about one ID.
type idRecord struct {
	// status is the ledger's, and empty without an entry.
	status                client.Status
	entry                 ledger.Entry
	hasMarker, isReturned bool
	// answer is the first terminal response of any node.
	answer *answer

	// cutoffCount is model.cutoffCount at the end of the last request, if isTracked. File rows are not tracked.
	cutoffCount int
	isTracked   bool
	// token is that of every request, or nil.
	token    *token
	settleBy time.Time
	// predecessor is the previous row of an ordered request, or nil.
	predecessor *idRecord
	isOvertaken bool
}

type answer struct {
	status client.Status
	reason string
}

type token struct {
	name, secret string
	// isFenced is set once a node on protocol version 4 has confirmed the revocation.
	isFenced atomic.Bool
}

func isPaying(status client.Status) bool {
	return status == client.StatusFinal || status == client.StatusReserved
}

func (m *model) reportViolation(rule, format string, arguments ...any) {
	m.t.Errorf("%s is violated: %s", rule, fmt.Sprintf(format, arguments...))
}

func (m *model) getRecord(id uuid.UUID) *idRecord {
	if m.ids[id] == nil {
		m.ids[id] = &idRecord{}
	}
	return m.ids[id]
}

func (m *model) updateRecord(id uuid.UUID, update func(*idRecord)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(m.getRecord(id))
}

func (m *model) getStatus(id uuid.UUID) (status client.Status) {
	m.updateRecord(id, func(record *idRecord) { status = record.status })
	return status
}

// recordRequest notes that debtor has authorized id now. requestToken is nil for the root token.
func (m *model) recordRequest(id uuid.UUID, requestToken *token) {
	m.updateRecord(id, func(record *idRecord) {
		if record.isTracked && record.token != requestToken {
			requestToken = nil
		}
		record.isTracked, record.cutoffCount, record.token = true, m.cutoffCount, requestToken
	})
}

// observeBlock checks the entries of diff.
func (m *model) observeBlock(parent *ledger.Summary, diff *ledger.Diff) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isVersion4 = parent.Configuration.IsVersion4()
	before, after := parent.Configuration.Members[debtor], diff.Configuration.Members[debtor]
	for batch, outcomes := range diff.IterateBatches() {
		if batch.Member == debtor && m.isVersion4 {
			m.checkAuthority(&before.Keys, batch, outcomes)
		}
	}
	for entry := range diff.GetEntries() {
		operation := entry.Operation
		if code, _ := entry.Outcome.GetReason(); operation.Member != outsider && len(operation.Memo) < orderedMemoSizeBytes {
			m.t.Logf("  entry %d, slot %d: %s %s of %d, outcome %d %s", entry.Position, entry.Slot, operation.Kind, operation.ID, operation.Amount, entry.Outcome, code)
		}
		switch kind := operation.Kind; {
		case kind.IsDecision() && entry.Outcome == protocol.OutcomeApplied:
			m.observeDecision(entry, diff.Blocks[0].Anchor.Slot)
		case kind == protocol.KindReturn && entry.Outcome == protocol.OutcomeApplied:
			m.observeReturn(operation)
		case kind == protocol.KindExpiryMarker:
			m.getRecord(operation.GetKey().ToggleExpiryMarker().ID).hasMarker = true
		case kind == protocol.KindExchange,
			operation.Member == debtor && (kind == protocol.KindTransfer || kind == protocol.KindCancellation || kind == protocol.KindNote):
			m.observeEntry(entry)
		}
	}
	isKeyChanged := before.Keys.Payment != after.Keys.Payment
	if m.isVersion4 && (isKeyChanged || len(before.Keys.Memo) != len(after.Keys.Memo)) {
		m.keyChangeSlot = diff.Checkpoint.Slot
	}
	isRevoked := isKeyChanged && after.Keys.Payment == protocol.PublicKey{}
	if m.isVersion4 && (isRevoked || (before.State != after.State && after.State == protocol.MemberSuspended)) {
		m.cutoffCount++
	}
	m.isRemoved, m.isVersion4 = after.State == protocol.MemberRemoved, diff.Configuration.IsVersion4()
}

func (m *model) checkAuthority(keys *protocol.MemberKeys, batch *protocol.Batch, outcomes []protocol.Outcome) {
	for index, outcome := range outcomes {
		operation := &batch.Operations[index]
		m.eventCounts[fmt.Sprint("outcome ", uint8(outcome))]++
		switch {
		case !outcome.HasPosition() || operation.Kind == protocol.KindTokenRevocation:
		case operation.Kind == protocol.KindGovernance:
			isUpdate := must(governance.DecodeAction(operation.Payload, protocol.Version4)).Type == governance.ActionUpdate
			if isUpdate && outcome == protocol.OutcomeApplied && batch.Reference.Slot < m.keyChangeSlot {
				m.reportViolation(ruleFences, "update %s was signed before the key change of slot %d, and applied", operation.ID, m.keyChangeSlot)
			}
		case batch.Key != keys.Payment:
			m.reportViolation(ruleExpiry, "the unregistered key %s consumed id %s", batch.Key, operation.ID)
		}
	}
}

func (m *model) observeEntry(entry ledger.Entry) {
	id := entry.Operation.ID
	record, status := m.getRecord(id), client.StatusRejected
	switch entry.Outcome {
	case protocol.OutcomeApplied:
		status = client.StatusFinal
	case protocol.OutcomeReserved:
		status = client.StatusReserved
	case protocol.OutcomeExpiredEntry:
		status = client.StatusExpired
	}
	switch {
	case isPaying(record.status) && isPaying(status):
		m.reportViolation(ruleDatedIDs, "id %s is paid at positions %d and %d", id, record.entry.Position, entry.Position)
	case record.status != "" && m.isVersion4:
		m.reportViolation(ruleOneOutcome, "id %s is %s at position %d and %s at %d", id, record.status, record.entry.Position, status, entry.Position)
	case record.answer != nil && record.answer.status != status:
		m.reportViolation(ruleOneOutcome, "id %s was reported as %v, and is %s at position %d", id, *record.answer, status, entry.Position)
	}
	record.status, record.entry = status, entry
	if !isPaying(status) {
		return
	}
	m.checkDeadline(record, entry)
	m.checkOrder(record)
	if record.token != nil && record.token.isFenced.Load() {
		m.reportViolation(ruleFences, "id %s is %s after the revocation of its token %s", id, status, record.token.name)
	}
	if record.isTracked && record.cutoffCount < m.cutoffCount {
		m.reportViolation(ruleFences, "id %s is %s, although each of its requests preceded a cutoff", id, status)
	}
	m.checkFileEntry(record)
}

// checkOrder permits a row to pay before an earlier one that never pays.
func (m *model) checkOrder(record *idRecord) {
	if record.isOvertaken {
		m.reportViolation(ruleSequences, "id %s paid after a later row of its request", record.entry.Operation.ID)
	}
	for earlier := record.predecessor; earlier != nil && !earlier.isOvertaken; earlier = earlier.predecessor {
		earlier.isOvertaken = true
	}
}

func (m *model) isPastSettleBy(record *idRecord, slot protocol.Slot) bool {
	return !record.settleBy.IsZero() && m.network.GetSlotTime(slot).After(record.settleBy)
}

func (m *model) checkDeadline(record *idRecord, entry ledger.Entry) {
	if m.isPastSettleBy(record, entry.Slot) {
		m.reportViolation(ruleDeadlines, "position %d settles id %s after its settle_by", entry.Position, record.entry.Operation.ID)
	}
}

func (m *model) observeDecision(entry ledger.Entry, anchorSlot protocol.Slot) {
	id, kind := must(entry.Operation.DecodeLink()).ID, entry.Operation.Kind
	record := m.getRecord(id)
	m.eventCounts[kind.String()]++
	if record.status != client.StatusReserved {
		m.reportViolation(ruleOneOutcome, "position %d decides id %s, which is %s", entry.Position, id, record.status)
	}
	record.status = client.StatusRejected
	dueTime := m.network.GetSlotTime(record.entry.Slot).Add(policyTimeout)
	switch {
	case kind == protocol.KindAcceptance:
		record.status = client.StatusFinal
		m.checkDeadline(record, entry)
	case kind == protocol.KindTimeout && m.isVersion4 && !m.isPastSettleBy(record, entry.Slot) && m.network.GetSlotTime(anchorSlot).Before(dueTime):
		m.reportViolation(ruleDeadlines, "id %s timed out in a block whose anchor precedes the policy's timeout", id)
	}
}

// observeReturn relies on all returns of a transfer being variants of one.
func (m *model) observeReturn(operation *protocol.Operation) {
	id := must(operation.DecodeLink()).ID
	m.eventCounts["return"]++
	if m.getRecord(id).isReturned {
		m.reportViolation(ruleFingerprints, "id %s is returned again by %s", id, operation.ID)
	}
	m.getRecord(id).isReturned = true
}

// observeAnswer checks what a node has reported about an operation of debtor.
func (m *model) observeAnswer(source protocol.MemberIndex, operation *client.Operation) {
	if operation == nil || !operation.Status.IsTerminal() {
		return
	}
	id, actual := uuid.MustParse(operation.ID), answer{operation.Status, operation.Reason}
	m.updateRecord(id, func(record *idRecord) {
		m.eventCounts["answer "+string(actual.status)]++
		expectedStatus := record.status
		if expectedStatus == "" && (record.hasMarker || m.isRemoved) {
			expectedStatus = client.StatusExpired
		}
		switch {
		case record.answer != nil && *record.answer != actual:
			m.reportViolation(ruleOneOutcome, "node %d reports id %s as %v, after the answer %v", source, id, actual, *record.answer)
		case actual.status != expectedStatus:
			m.reportViolation(ruleOneOutcome, "node %d reports id %s as %v, expected the ledger's status %q", source, id, actual, expectedStatus)
		case operation.RetryID != "" && (!m.isVersion4 || isPaying(actual.status) || operation.RetryID != protocol.DeriveRetryID(id).String()):
			m.reportViolation(ruleOneOutcome, "node %d states the retry_id %s for id %s, which is %s", source, operation.RetryID, id, actual.status)
		}
		record.answer = &actual
	})
}
