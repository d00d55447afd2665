package history

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// consumption is the entry of one ID. Its Status is StatusCommitted or StatusExpired once the replay has met it.
type consumption struct {
	Response
	// requestIndex is the first accepted request with the entry's content, if isAccepted.
	requestIndex uint32
	isAccepted   bool
}

// replay is the checker's state after a prefix of the final order.
type replay struct {
	*Record
	tree            MerkleTree
	accounts        []uint64
	consumptions    []consumption       // By request number.
	repeats         map[uint32][]uint32 // The indexes of the later requests with each repeated number.
	returnedAmounts map[uint32]uint64   // By request number.
	// The samples and events that the prefix has not reached. Expiry events have no position.
	nextCheckpoints []CheckpointSample
	nextBalances    []BalanceSample
	nextEntries     []EntrySample
	nextEvents      [][]Event
}

func newReplay(record *Record) *replay {
	load := record.Workload
	r := &replay{
		Record: record, accounts: make([]uint64, 0, load.MemberCount*load.AccountsPerMember),
		consumptions: make([]consumption, len(load.Requests)), repeats: map[uint32][]uint32{},
		nextCheckpoints: record.checkpoints, nextBalances: record.balances, nextEntries: record.entries,
		nextEvents: slices.Clone(record.Events), returnedAmounts: map[uint32]uint64{},
	}
	for member := range uint16(load.MemberCount) {
		for account := range uint32(load.AccountsPerMember) {
			r.accounts = append(r.accounts, load.GetOpeningBalance(member, account))
		}
	}
	for index := range uint32(len(load.Requests)) {
		if number := load.Requests[index].Number; number != index {
			r.repeats[number] = append(r.repeats[number], index)
		}
	}
	slices.SortFunc(r.nextCheckpoints, func(a, b CheckpointSample) int { return cmp.Compare(a.LedgerSize, b.LedgerSize) })
	slices.SortFunc(r.nextBalances, func(a, b BalanceSample) int { return cmp.Compare(a.LedgerSize, b.LedgerSize) })
	slices.SortFunc(r.nextEntries, func(a, b EntrySample) int { return cmp.Compare(a.Position, b.Position) })
	r.checkStateSamples()
	return r
}

func (r *replay) getBalance(member uint16, account uint32) *uint64 {
	return &r.accounts[int(member)*r.Workload.AccountsPerMember+int(account)]
}

// applyEntry extends the prefix by one entry.
func (r *replay) applyEntry(entry *Entry) {
	if entry.Position != r.tree.size {
		r.AddViolation(RuleDivergence, "a ledger page has position %d, expected %d", entry.Position, r.tree.size)
	}
	for ; len(r.nextEntries) > 0 && r.nextEntries[0].Position == r.tree.size; r.nextEntries = r.nextEntries[1:] {
		if sample := r.nextEntries[0]; sample.Entry != *entry {
			r.AddViolation(RuleDivergence, "node %d has entry %+v, expected %+v", sample.Node, sample.Entry, *entry)
		}
	}
	event := Event{Response{Position: uint32(r.tree.size), Status: StatusCommitted, Outcome: entry.Outcome, Link: entry.Link}, entry.Number}
	switch {
	case entry.Number == UnknownNumber, entry.Outcome == OutcomeExpired && entry.Link != LinkNone:
	case entry.Outcome == OutcomeExpired:
		r.consumeID(entry, Response{Position: event.Position, Status: StatusExpired})
	case entry.Link != LinkNone:
		r.applyLinked(entry, event)
	default:
		r.consumeID(entry, event.Response)
		r.moveMoney(entry)
		r.checkEvents(entry.Content, event)
	}
	r.tree.AppendEntry(entry.OperationHash, entry.Outcome, entry.LeafSlot)
	r.checkStateSamples()
}

// consumeID checks that the entry is the first with its ID, and that a node may have accepted it.
func (r *replay) consumeID(entry *Entry, response Response) {
	if earlier := r.consumptions[entry.Number]; earlier.Status != StatusNotSent {
		r.AddViolation(RuleDuplicateID, "%s has positions %d and %d", r.Workload.GetID(entry.Number), earlier.Position, response.Position)
		return
	}
	requestIndex, isAccepted := r.findRequest(entry.Number, func(index uint32) bool {
		status := r.Responses[index].Status
		return r.Workload.Requests[index].Content == entry.Content && status != StatusNotSent && status != StatusRefused && status != StatusConflict
	})
	if !isAccepted {
		r.AddViolation(RuleUnsentTransfer, "position %d holds %s with %+v, which was never sent or only refused",
			response.Position, r.Workload.GetID(entry.Number), entry.Content)
	}
	r.consumptions[entry.Number] = consumption{response, requestIndex, isAccepted}
}

// findRequest returns the first matching request with a number, or else the number.
func (r *replay) findRequest(number uint32, isMatch func(index uint32) bool) (uint32, bool) {
	if isMatch(number) {
		return number, true
	}
	if found := slices.IndexFunc(r.repeats[number], isMatch); found >= 0 {
		return r.repeats[number][found], true
	}
	return number, false
}

// moveMoney follows the checker's own decision, so that one wrong outcome is not hidden by the next.
func (r *replay) moveMoney(entry *Entry) {
	debit := r.getBalance(entry.Debtor, entry.DebitAccount)
	isCovered, isReserved := *debit >= entry.Amount, r.RequiresAcceptance(entry.CreditAccount)
	if isApplied := entry.Outcome == OutcomeApplied || entry.Outcome == OutcomeReserved; isApplied != isCovered {
		rule := RuleWrongRejection
		if isApplied {
			rule = RuleDoubleSpend
		}
		r.AddViolation(rule, "position %d is %v with amount %s and debit balance %s",
			entry.Position, entry.Outcome, workload.FormatAmount(entry.Amount), workload.FormatAmount(*debit))
	} else if isApplied && isReserved != (entry.Outcome == OutcomeReserved) {
		r.AddViolation(RuleWrongDecision, "position %d is %v, against the policy of credit account %d", entry.Position, entry.Outcome, entry.CreditAccount)
	}
	if isCovered {
		*debit -= entry.Amount
	}
	if isCovered && !isReserved {
		*r.getBalance(entry.Creditor, entry.CreditAccount) += entry.Amount
	}
}

func (r *replay) checkEvents(transfer workload.Content, expected Event) {
	r.checkEvent(transfer.Debtor, expected)
	if transfer.Creditor != transfer.Debtor {
		r.checkEvent(transfer.Creditor, expected)
	}
}

// checkEvent matches the member's next event. A stream may end early, because its node may be down,
// and it is abandoned at its first mismatch.
func (r *replay) checkEvent(member uint16, expected Event) {
	events := skipExpiries(r.nextEvents[member])
	switch {
	case len(events) == 0:
		r.nextEvents[member] = nil
	case events[0] == expected:
		r.nextEvents[member] = events[1:]
	case r.IsInEventGap(member, expected.Position):
	default:
		r.AddViolation(RuleWrongEvent, "member %d has event %+v, expected %+v", member, events[0], expected)
		r.nextEvents[member] = nil
	}
}

func skipExpiries(events []Event) []Event {
	for len(events) > 0 && events[0].Status == StatusExpired {
		events = events[1:]
	}
	return events
}

// checkStateSamples checks the checkpoints and balances that nodes reported for this prefix.
func (r *replay) checkStateSamples() {
	size := r.tree.size
	if len(r.nextCheckpoints) > 0 && r.nextCheckpoints[0].LedgerSize == size {
		root := r.tree.ComputeRoot()
		for ; len(r.nextCheckpoints) > 0 && r.nextCheckpoints[0].LedgerSize == size; r.nextCheckpoints = r.nextCheckpoints[1:] {
			if sample := r.nextCheckpoints[0]; sample.LogRoot != root {
				r.AddViolation(RuleDivergence, "node %d has log root %x at size %d, expected %x", sample.Node, sample.LogRoot, size, root)
			}
		}
	}
	for ; len(r.nextBalances) > 0 && r.nextBalances[0].LedgerSize == size; r.nextBalances = r.nextBalances[1:] {
		sample := r.nextBalances[0]
		if expected := *r.getBalance(sample.Member, sample.Account); sample.Balance != expected {
			r.AddViolation(RuleWrongBalance, "node %d has balance %s for %s/%s at size %d, expected %s", sample.Node, workload.FormatAmount(sample.Balance),
				workload.FormatMember(sample.Member), r.Workload.FormatAccount(sample.Account), size, workload.FormatAmount(expected))
		}
	}
}
