package api

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// restoreFormerMember returns the name of the other member in the stored operation of kind with id, if identifier named that member
// before an admission. Otherwise it returns identifier. A repeat so keeps its content. See journal/bugs/admission-makes-repeat-conflict.md.
func (s *submissionService) restoreFormerMember(kind protocol.OperationKind, id, identifier string) string {
	directory := s.getMemberDirectory()
	candidates := directory.findFormerMembers(identifier)
	if len(candidates) == 0 {
		return identifier
	}
	current, _ := directory.findMember("", identifier) // The caller reports an ambiguous identifier.
	if current != nil {
		isFounder := current.Index < len(s.Network.Configuration.Members)
		candidates = slices.DeleteFunc(candidates, func(former *client.Member) bool { return isFounder || former.Index >= current.Index })
	}
	operationID, err := operationbuilder.ParseID(id)
	if err != nil || len(candidates) == 0 {
		return identifier
	}
	stored, err := s.findState(protocol.OperationKey{Member: s.Self, ID: operationID})
	if err != nil || stored.Operation.Kind != kind || (current != nil && stored.HasPosition() && s.isAdmittedAt(current.Index, stored.Position)) {
		return identifier
	}
	for _, former := range candidates {
		if former.Index == int(stored.Operation.Creditor) {
			return former.Name
		}
	}
	return identifier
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
