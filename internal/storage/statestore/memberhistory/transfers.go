package memberhistory

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// decisionKinds are the kinds that, when applied, give a reserved transfer each status.
var decisionKinds = map[Status][]protocol.OperationKind{
	StatusApplied:  {protocol.KindAcceptance},
	StatusRejected: {protocol.KindRefusal, protocol.KindTimeout},
}

// ListOutcomes is ListEntries for transfers, with the decisions that gave reserved ones the status of filter.
func (h *History) ListOutcomes(filter Filter, page Page) ([]ledger.Entry, error) {
	categories := filter.listCategories()
	var keys []uint64
	for _, kind := range decisionKinds[filter.Status] {
		for _, direction := range selectValues(filter.Direction, DirectionOutgoing, DirectionIncoming) {
			categories = append(categories, category{kind, StatusApplied, DirectionOutgoing + DirectionIncoming - direction})
		}
		// Between the member's own accounts, both the transfer and its decision are outgoing.
		keys = append(keys, h.hashCategory(category{kind, StatusApplied, DirectionOutgoing}, &h.config.Member))
	}
	for _, selected := range categories {
		keys = append(keys, h.hashCategory(selected, filter.Counterparty))
	}
	return h.readMatchingEntries(page, func(candidate item) bool {
		actual, counterparty := classifyEntry(h.config.Member, candidate.Entry)
		if actual.kind.IsDecision() && counterparty == h.config.Member {
			actual.direction = DirectionIncoming
		}
		return slices.Contains(categories, actual) && (filter.Counterparty == nil || *filter.Counterparty == counterparty)
	}, keys...)
}
