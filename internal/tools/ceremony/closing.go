package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/csvtable"
)

// The files of a closing directory that a successor's genesis is assembled from.
const (
	ClosingFileName         = "closing.json"
	ClosingBalancesFileName = "closing-balances.csv"
	ClosingPoliciesFileName = "account-policies.csv"
)

// Closing is what a successor takes over from an audited ledger, beside its balances.
type Closing struct {
	// Predecessors ends with the closed ledger.
	Predecessors []protocol.ClosedLedger `json:"predecessors"`
	Members      protocol.MemberList     `json:"members"`
	// Time is the ledger time of the closing. Release 0.4.0 wrote none.
	Time time.Time `json:"time,omitzero"`
	// Policies is the content of ClosingPoliciesFileName.
	Policies []protocol.OpeningPolicy `json:"-"`
}

// ReadClosing reads the ClosingFileName and the ClosingPoliciesFileName of directory.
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
	path = filepath.Join(directory, ClosingPoliciesFileName)
	if closing.Policies, err = readPolicies(path); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return closing, nil
}

// checkStartTime refuses a successor that starts before c.Time. The predecessor's payments count as made at that start, so their
// window for equal payments would end early. A recent startTime passes, because the predecessor's time can have jumped ahead.
func (c *Closing) checkStartTime(startTime, now time.Time) error {
	if startTime.Before(c.Time.Truncate(time.Second)) && now.Sub(startTime) > time.Hour {
		return fmt.Errorf("the start time %s precedes the closing at %s, so old payments could be repeated", startTime.Format(time.RFC3339), c.Time.Format(time.RFC3339))
	}
	return nil
}

func readPolicies(path string) (policies []protocol.OpeningPolicy, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := csvtable.NewReader(file, []csvtable.Column{{Name: "member"}, {Name: "account"}, {Name: "incoming"}, {Name: "timeout_seconds"}})
	if err != nil {
		return nil, err
	}
	for {
		row, err := reader.ReadRow()
		if errors.Is(err, io.EOF) {
			return policies, nil
		} else if err != nil {
			return nil, err
		}
		timeoutSeconds, err := strconv.ParseInt(row.Cells[3], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("row %d: timeout_seconds %.40q is not an integer", row.Number, row.Cells[3])
		}
		policies = append(policies, protocol.OpeningPolicy{Member: row.Cells[0], Account: row.Cells[1], Incoming: row.Cells[2], TimeoutSeconds: timeoutSeconds})
	}
}

// listOpeningPolicies returns c.Policies in a canonical order, with the longest timeout that timing permits for a longer one.
func (c *Closing) listOpeningPolicies(timing protocol.Timing) []protocol.OpeningPolicy {
	policies := slices.SortedFunc(slices.Values(c.Policies), func(left, right protocol.OpeningPolicy) int {
		return cmp.Or(cmp.Compare(left.Member, right.Member), cmp.Compare(left.Account, right.Account))
	})
	for index := range policies {
		policies[index].TimeoutSeconds = min(policies[index].TimeoutSeconds, timing.GetMaxReservationSeconds())
	}
	return policies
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
