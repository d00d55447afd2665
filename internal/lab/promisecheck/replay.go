package promisecheck

import (
	"cmp"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

// accountHistory is an amount's changes, after one at position -1 with its opening value.
type accountHistory []posting

// findFrom returns the index of the first posting at or after position.
func (h accountHistory) findFrom(position int64) int {
	index, _ := slices.BinarySearchFunc(h, position, func(item posting, position int64) int { return cmp.Compare(item.position, position) })
	return index
}

// getBalance returns the amount after ledgerSize entries. That of an empty history is 0.
func (h accountHistory) getBalance(ledgerSize int64) int64 {
	if index := h.findFrom(ledgerSize); index > 0 {
		return h[index-1].balance
	}
	return 0
}

func (h accountHistory) appendChange(position, change int64) accountHistory {
	return append(h, posting{position, change, h.getBalance(position+1) + change})
}

// replay is the state that the ledger's outcomes imply, at every size.
type replay struct {
	// postings has the load's accounts.
	postings, reservedAmounts map[account]accountHistory
	// returnedAmounts, decisions and policies are by the ID of a transfer or return. A decision is the first that
	// applied, and a policy is that of the credit account at the time.
	returnedAmounts map[uuid.UUID]accountHistory
	decisions       map[uuid.UUID]*entry
	policies        map[uuid.UUID]details
	reserved        []*entry
}

func replayLedger(r *record) replay {
	p := replay{
		postings: map[account]accountHistory{}, reservedAmounts: map[account]accountHistory{},
		returnedAmounts: map[uuid.UUID]accountHistory{}, decisions: map[uuid.UUID]*entry{}, policies: map[uuid.UUID]details{},
	}
	for target, balance := range r.openingBalances {
		p.postings[target] = accountHistory{{position: -1, balance: balance}}
	}
	currentPolicies, reservedByID := map[accountName]details{}, map[uuid.UUID]*entry{}
	for index := range r.ledger {
		item, position := &r.ledger[index], int64(index)
		fields, credited := item.getDetails(), accountName{member: item.getCreditor(), name: item.credit.Value().name}
		if policy, hasPolicy := currentPolicies[credited]; hasPolicy {
			p.policies[item.id] = policy
		}
		switch original := reservedByID[fields.originalID]; {
		case item.status == client.StatusRejected || item.status == client.StatusExpired:
			continue
		case item.status == client.StatusReserved:
			p.reserved, reservedByID[item.id] = append(p.reserved, item), item
			p.reservedAmounts[item.debit] = p.reservedAmounts[item.debit].appendChange(position, item.amount)
			p.addPosting(item.debit, position, -item.amount)
			continue
		case fields.kind == kindPolicy:
			currentPolicies[credited] = fields
		case fields.kind == kindReturn:
			p.returnedAmounts[fields.originalID] = p.returnedAmounts[fields.originalID].appendChange(position, item.amount)
		case item.isDecision() && original != nil && p.decisions[original.id] == nil:
			p.decisions[original.id] = item
			p.reservedAmounts[original.debit] = p.reservedAmounts[original.debit].appendChange(position, -original.amount)
		}
		if item.movesMoney() {
			p.addPosting(item.debit, position, -item.amount)
			p.addPosting(item.credit, position, item.amount)
		}
	}
	return p
}

func (p *replay) addPosting(target account, position, change int64) {
	if history := p.postings[target]; history != nil {
		p.postings[target] = history.appendChange(position, change)
	}
}

// isOpen reports whether transfer, which may be nil, awaits its decision after ledgerSize entries.
func (p *replay) isOpen(transfer *entry, ledgerSize int64) bool {
	return transfer != nil && transfer.status == client.StatusReserved && transfer.position < ledgerSize &&
		(p.decisions[transfer.id] == nil || p.decisions[transfer.id].position >= ledgerSize)
}

// isSettled reports whether transfer, which may be nil, has paid its creditor after ledgerSize entries.
func (p *replay) isSettled(transfer *entry, ledgerSize int64) bool {
	if transfer == nil {
		return false
	}
	if decision := p.decisions[transfer.id]; decision != nil {
		return decision.getKind() == kindAcceptance && decision.position < ledgerSize
	}
	return transfer.status == client.StatusFinal && transfer.position < ledgerSize
}
