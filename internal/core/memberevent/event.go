// Package memberevent defines which ledger entries are a member's events, and the cursors between
// them. The node streams by these rules, and the client checks another member's node against them.
package memberevent

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// InvolvesMember excludes notes, and the expiry markers of protocol version 1, which hold no attempt.
func InvolvesMember(operation *protocol.Operation, member protocol.MemberIndex) bool {
	if operation.Kind == protocol.KindNote {
		return false
	}
	if operation.Kind == protocol.KindExpiryMarker {
		return operation.Member == member && operation.DecodeExpiredAttempt() != nil
	}
	return operation.Member == member || (operation.Creditor == member && len(operation.CreditAccount) > 0)
}

// IsEvent reports whether the final entry is an event of member. An expiry is one of its debtor only.
func IsEvent(entry ledger.Entry, member protocol.MemberIndex) bool {
	return InvolvesMember(entry.Operation, member) && (entry.Outcome != protocol.OutcomeExpiredEntry || entry.Operation.Member == member)
}

// HasSeparateDebit reports whether a debit event precedes the event of entry. That is so for a reserved transfer
// between the accounts of one member, which is both its debit and its reservation.
func HasSeparateDebit(entry ledger.Entry) bool {
	return entry.Outcome == protocol.OutcomeReserved && entry.Operation.Member == entry.Operation.Creditor
}

// ClassifyEntry returns the client.EventType of the last event of a final entry that involves member.
func ClassifyEntry(entry ledger.Entry, member protocol.MemberIndex) string {
	if entry.Operation.Kind == protocol.KindExpiryMarker || entry.Outcome == protocol.OutcomeExpiredEntry {
		return "expiry"
	}
	if entry.Outcome.IsRejection() {
		return "rejection"
	}
	if entry.Outcome == protocol.OutcomeReserved && entry.Operation.Creditor == member {
		return "reservation"
	}
	var isDebited, isCredited bool
	for _, posting := range entry.GetPostings() {
		if posting.Member == member {
			isDebited, isCredited = isDebited || posting.IsDebit, isCredited || !posting.IsDebit
		}
	}
	switch {
	case isDebited && isCredited:
		return "debit_and_credit"
	case isDebited:
		return "debit"
	case isCredited:
		return "credit"
	}
	return "applied"
}
