package ledger_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const modelMemberCount = 3

// modelTransfer is a transfer that was applied or reserved.
type modelTransfer struct {
	protocol.Original
	isOpen         bool
	remainingSlots int // Of running finality, until the timeout.
	returnedAmount uint64
}

// modelEntry is an entry, with the transfer that it is or names.
type modelEntry struct {
	operation protocol.Operation
	outcome   protocol.Outcome
	slot      protocol.Slot
	original  protocol.Original
	// A return, a recall or its refusal proves provenPosition in the log with provenLeaves.
	provenPosition int
	provenLeaves   []protocol.Hash
}

// acceptanceModel is the naive ledger of protocol version 2, with one account per member. It keeps every
// entry and transfer, so it decodes no payload and verifies no proof.
type acceptanceModel struct {
	lastStalledSlot protocol.Slot
	slot            protocol.Slot
	balances        [modelMemberCount]uint64
	policies        [modelMemberCount]protocol.AccountPolicy
	transfers       []modelTransfer
	entries         []modelEntry
	leaves          []protocol.Hash
	// extensionSlots has, for each ledger size at which a chain block ended, the slot of the next entry.
	extensionSlots         map[int]protocol.Slot
	isVersion3, isVersion4 bool
	// refundableSlotCount counts the slots since the last stall. In protocol version 3, a stall returns up to maxAnchorAgeSlots of them.
	refundableSlotCount int
	isVersion5          bool
	// anchorSlot is the highest anchor of a block that ended with an open reservation. It stays 0 before protocol version 5.
	anchorSlot protocol.Slot
}

func (m acceptanceModel) cloneModel() *acceptanceModel {
	m.transfers, m.entries, m.leaves, m.extensionSlots = slices.Clone(m.transfers), slices.Clip(m.entries), slices.Clip(m.leaves), maps.Clone(m.extensionSlots)
	return &m
}

func (m *acceptanceModel) hasOpenReservation() bool {
	return slices.ContainsFunc(m.transfers, func(transfer modelTransfer) bool { return transfer.isOpen })
}

// advanceTo releases the overdue reservations, and returns them in order. Finality runs up to lastRunningSlot.
func (m *acceptanceModel) advanceTo(slot, lastRunningSlot protocol.Slot) (released []modelTransfer) {
	if !m.hasOpenReservation() {
		lastRunningSlot = slot // The ledger detects a stall only while a reservation is open.
	}
	runningSlotCount := max(0, int(min(slot, lastRunningSlot))-int(m.slot))
	m.refundableSlotCount += runningSlotCount
	if m.isVersion3 && slot > lastRunningSlot {
		runningSlotCount -= min(m.refundableSlotCount, maxAnchorAgeSlots)
		m.refundableSlotCount, m.lastStalledSlot = 0, slot
	}
	m.slot, m.extensionSlots[len(m.leaves)] = slot, slot
	anchorAgeSlots := 0 // In protocol version 4, the anchor must have passed the deadline.
	if m.isVersion4 {
		anchorAgeSlots = int(slot) - max(int(lastRunningSlot)-maxAnchorAgeSlots, int(m.lastStalledSlot))
	}
	for index := range m.transfers {
		transfer := &m.transfers[index]
		transfer.remainingSlots -= runningSlotCount
		if transfer.isOpen && transfer.remainingSlots < -anchorAgeSlots {
			transfer.isOpen, released = false, append(released, *transfer)
			m.balances[transfer.Debtor] += transfer.Amount
		}
	}
	slices.SortStableFunc(released, func(a, b modelTransfer) int { return cmp.Compare(a.remainingSlots, b.remainingSlots) })
	return released
}

func (m *acceptanceModel) addEntry(entry modelEntry) {
	entry.slot = m.slot
	m.entries = append(m.entries, entry)
	m.leaves = append(m.leaves, protocol.HashEntry(uint64(len(m.leaves)), entry.operation.Hash, entry.outcome, m.slot))
}

func (m *acceptanceModel) findTransfer(original protocol.Original) *modelTransfer {
	if index := slices.IndexFunc(m.transfers, func(candidate modelTransfer) bool { return candidate.Original == original }); index >= 0 {
		return &m.transfers[index]
	}
	return &modelTransfer{}
}

func (m *acceptanceModel) applyEntry(entry modelEntry, timing protocol.Timing) protocol.Outcome {
	operation, transfer := &entry.operation, m.findTransfer(entry.original)
	switch kind := operation.Kind; {
	case kind == protocol.KindAccountPolicy:
		m.policies[operation.Member], _ = protocol.DecodeAccountPolicy(operation.Payload)
	case kind == protocol.KindTransfer:
		return m.applyTransfer(operation, timing)
	case kind == protocol.KindTimeout, m.isVersion3 && kind.IsDecision() && len(operation.Extensions) > protocol.MaxUnusedExtensionBytes:
		return protocol.OutcomeInvalidOperation
	case kind.IsDecision() && !transfer.isOpen:
		return protocol.OutcomeNotReserved
	case kind == protocol.KindAcceptance:
		transfer.isOpen, m.balances[transfer.Creditor] = false, m.balances[transfer.Creditor]+transfer.Amount
	case kind == protocol.KindRefusal:
		transfer.isOpen, m.balances[transfer.Debtor] = false, m.balances[transfer.Debtor]+transfer.Amount
	case !m.isProven(entry, timing):
		return protocol.OutcomeOriginalNotProven
	case kind == protocol.KindReturn && transfer.returnedAmount+operation.Amount > transfer.Amount:
		return protocol.OutcomeReturnExceedsOriginal
	case kind == protocol.KindReturn:
		outcome := m.debitMember(operation)
		if outcome == protocol.OutcomeApplied {
			m.balances[transfer.Debtor] += operation.Amount
			transfer.returnedAmount += operation.Amount
		}
		return outcome
	}
	return protocol.OutcomeApplied
}

func (m *acceptanceModel) isProven(entry modelEntry, timing protocol.Timing) bool {
	extensionSlot, isBlockEnd := m.extensionSlots[len(entry.provenLeaves)]
	// The ledger forgets old roots only in chain blocks with entries.
	var lastEntrySlot protocol.Slot
	for _, slot := range m.extensionSlots {
		if slot < m.slot {
			lastEntrySlot = max(lastEntrySlot, slot)
		}
	}
	if !isBlockEnd || extensionSlot+timing.CountSlots(timing.MaxLifetimeMs) < lastEntrySlot || !slices.Equal(entry.provenLeaves, m.leaves[:len(entry.provenLeaves)]) {
		return false
	}
	proven, validKinds := m.entries[entry.provenPosition], []protocol.OperationKind{protocol.KindTransfer, protocol.KindAcceptance}
	if entry.operation.Kind == protocol.KindRecallRefusal {
		validKinds = []protocol.OperationKind{protocol.KindRecall}
	}
	return proven.outcome == protocol.OutcomeApplied && proven.original == entry.original && slices.Contains(validKinds, proven.operation.Kind)
}

func (m *acceptanceModel) debitMember(payment *protocol.Operation) protocol.Outcome {
	switch {
	case m.policies[payment.Creditor].Incoming == protocol.IncomingClosed:
		return protocol.OutcomeAccountClosed
	case m.balances[payment.Member] < payment.Amount:
		return protocol.OutcomeInsufficientFunds
	}
	m.balances[payment.Member] -= payment.Amount
	return protocol.OutcomeApplied
}

func (m *acceptanceModel) applyTransfer(transfer *protocol.Operation, timing protocol.Timing) protocol.Outcome {
	outcome, policy := m.debitMember(transfer), m.policies[transfer.Creditor]
	if outcome != protocol.OutcomeApplied {
		return outcome
	}
	isOpen := policy.Incoming == protocol.IncomingRequireAcceptance && transfer.Member != transfer.Creditor
	m.transfers = append(m.transfers, modelTransfer{protocol.NewOriginal(transfer, uint64(len(m.leaves))), isOpen, int(policy.TimeoutSeconds * 1000 / timing.SlotMs), 0})
	if isOpen {
		return protocol.OutcomeReserved
	}
	m.balances[transfer.Creditor] += transfer.Amount
	return protocol.OutcomeApplied
}
