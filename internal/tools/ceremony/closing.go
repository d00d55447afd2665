package ceremony

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The files of a closing directory that a successor's genesis is assembled from.
const (
	ClosingFileName         = "closing.json"
	ClosingBalancesFileName = "closing-balances.csv"
)

// Closing is what a successor takes over from an audited ledger, beside its balances.
type Closing struct {
	// Predecessors ends with the closed ledger.
	Predecessors []protocol.ClosedLedger `json:"predecessors"`
	Members      protocol.MemberList     `json:"members"`
}

// ReadClosing reads the ClosingFileName of directory.
func ReadClosing(directory string) (*Closing, error) {
	path, closing := filepath.Join(directory, ClosingFileName), &Closing{}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := protocol.DecodeJSON(data, closing); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(closing.Predecessors) == 0 || slices.Contains(closing.Members, nil) {
		return nil, fmt.Errorf("%s has no predecessor, or a member that is null", path)
	}
	return closing, nil
}

// addAbsentMembers appends the members that have no descriptor, without roles and suspended, so that their balances stay.
func (c *Closing) addAbsentMembers(founders protocol.MemberList) protocol.MemberList {
	for _, member := range c.Members {
		hasName := func(founder *protocol.Member) bool { return founder.Name == member.Name }
		if !member.IsSecondary() && !slices.ContainsFunc(founders, hasName) {
			absent := *member
			absent.IsProducer, absent.IsSigner, absent.State = false, false, cmp.Or(member.State, protocol.MemberSuspended)
			founders = append(founders, &absent)
		}
	}
	return founders
}
