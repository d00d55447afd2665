package api

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
)

// An admission can change the member that a BIC or clearing ID names. See journal/bugs/admission-makes-repeat-conflict.md.

// listFormerMembers returns the member that identifier names now, or nil, and those that it can have named before an admission.
func (s *queryService) listFormerMembers(identifier string) (current *client.Member, formers []*client.Member) {
	directory := s.getMemberDirectory()
	if formers = directory.findFormerMembers(identifier); len(formers) == 0 {
		return nil, nil
	}
	if current, _ = directory.findMember("", identifier); current == nil { // The caller reports an ambiguous identifier.
		return nil, formers
	}
	isFounder := current.Index < len(s.Network.Configuration.Members)
	return current, slices.DeleteFunc(formers, func(former *client.Member) bool { return isFounder || former.Index >= current.Index })
}

// restoreFormerMember returns the name of the other party of the stored operation with id, if identifier
// named that member before an admission. Otherwise it returns identifier. A repeat so keeps its content.
func (s *submissionService) restoreFormerMember(id, identifier string) string {
	current, formers := s.listFormerMembers(identifier)
	if len(formers) == 0 {
		return identifier
	}
	operationID, err := operationbuilder.ParseID(id)
	if err != nil {
		return identifier
	}
	stored, err := s.findState(protocol.OperationKey{Member: s.Self, ID: operationID})
	if err != nil || (current != nil && (!stored.HasPosition() || s.isAdmittedAt(current.Index, stored.Position))) {
		return identifier
	}
	for _, former := range formers {
		if former.Index == int(stored.Operation.Creditor) {
			return former.Name
		}
	}
	return identifier
}

// findPaymentToFormerCreditor returns a payment that equals transfer, and went to a member that identifier named at that time, or nil.
func (b *transferBuilder) findPaymentToFormerCreditor(transfer protocol.Operation, identifier string, options client.DuplicateCheck) (*duplicatecheck.Payment, error) {
	current, formers := b.service.listFormerMembers(identifier)
	if current == nil || current.Index != int(transfer.Creditor) {
		return nil, nil
	}
	for _, former := range formers {
		transfer.Creditor = protocol.MemberIndex(former.Index)
		payment, err := b.check.CheckTransfer(new(transfer), options)
		if err != nil || (payment != nil && !payment.IsUnpaid && !b.service.isAdmittedAt(current.Index, payment.Position)) {
			return payment, err
		}
	}
	return nil, nil
}

// isAdmittedAt reports whether an epoch that starts at or before position has the member with memberIndex.
func (s *queryService) isAdmittedAt(memberIndex int, position uint64) bool {
	for _, transition := range s.Store.GetTransitions() {
		if memberIndex < len(transition.Configuration.Members) {
			return transition.Certificate.Checkpoint.LedgerSize <= position
		}
	}
	return false
}
