package api

import (
	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// maxPageExpansionBytes bounds what the compressed memos of one page expand to. A page reserves memory for its
// memos as they are stored, and any member can send one that expands more than a hundredfold.
const maxPageExpansionBytes = 8 << 20

// pageMeter sums the expansion of a page's memos.
type pageMeter struct{ expansionBytes int }

func (m *pageMeter) addRow(row *client.Operation) {
	if row.Payment != nil {
		m.expansionBytes += iso20022.MeasureExpansion(row.Memo)
	}
}

func (m *pageMeter) isFull() bool { return m.expansionBytes >= maxPageExpansionBytes }

// describePage describes a prefix of states. If that is not all of them, the caller reads a page of that size instead.
func (s *queryService) describePage(states []outbox.State, omitMemos, canEndEarly bool) ([]client.Operation, error) {
	var meter pageMeter
	rows := make([]client.Operation, 0, len(states))
	for _, state := range states {
		if canEndEarly && meter.isFull() {
			break
		}
		row, err := s.describeStateAtHead(state, omitMemos)
		if err != nil {
			return nil, err
		}
		if row.Status == client.StatusReserved {
			if err := s.checkLedgerContinues(state); err != nil && canEndEarly && len(rows) > 0 {
				break // The next page reports the error.
			} else if err != nil {
				return nil, err
			}
		}
		meter.addRow(&row)
		rows = append(rows, row)
	}
	return rows, nil
}
