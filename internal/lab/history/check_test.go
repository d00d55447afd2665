package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// run is a correct history, into which a test plants one defect.
type run struct {
	*Record
	order []Entry
}

func newRun(t testing.TB, ratePerSecond float64, accountCount int) *run {
	accounts, err := workload.NewAccounts(7, 8, accountCount)
	if err != nil {
		t.Fatal(err)
	}
	load, err := workload.Generate(accounts, workload.Traffic{
		Segments: []workload.Segment{{Duration: 100 * time.Second, RatePerSecond: ratePerSecond}}, Senders: []int{0, 1, 2, 3, 4, 5, 6, 7},
	})
	if err != nil {
		t.Fatal(err)
	}
	r := &run{Record: NewRecord(load)}
	changes := map[[2]uint32]uint64{} // Modulo 2^64.
	var tree MerkleTree
	for index, request := range load.Requests {
		switch request.Kind {
		case workload.KindRetry:
			r.Responses[index] = r.Responses[request.Number]
			continue
		case workload.KindConflict:
			r.Responses[index].Status = StatusConflict
			continue
		}
		debit, credit := [2]uint32{uint32(request.Debtor), request.DebitAccount}, [2]uint32{uint32(request.Creditor), request.CreditAccount}
		response := Response{Position: uint32(len(r.order)), Status: StatusCommitted, Outcome: OutcomeInsufficientFunds}
		if load.GetOpeningBalance(request.Debtor, request.DebitAccount)+changes[debit] >= request.Amount {
			response.Outcome = OutcomeApplied
			changes[debit] -= request.Amount
			changes[credit] += request.Amount
		}
		id := load.GetID(request.Number)
		entry := Entry{Content: request.Content, Position: uint64(response.Position), Number: request.Number, Outcome: response.Outcome, OperationHash: sha256.Sum256(id[:])}
		r.Responses[index], r.order = response, append(r.order, entry)
		for _, member := range []uint16{request.Debtor, request.Creditor} {
			r.Events[member] = append(r.Events[member], Event{response, request.Number})
		}
		if tree.AppendEntry(entry.OperationHash, entry.Outcome, 0); len(r.order)%500 == 0 {
			r.AddCheckpoint(CheckpointSample{LedgerSize: tree.size, LogRoot: tree.ComputeRoot()})
			r.AddEntry(EntrySample{Entry: entry})
			r.AddBalance(BalanceSample{LedgerSize: tree.size, Member: request.Creditor, Account: request.CreditAccount,
				Balance: load.GetOpeningBalance(request.Creditor, request.CreditAccount) + changes[credit]})
		}
	}
	return r
}

func (r *run) check(t testing.TB) Result {
	result, err := Check(t.Context(), r.Record, uint64(len(r.order)), func(_ context.Context, from uint64, count int) ([]Entry, error) {
		return r.order[from:][:count], nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// findUnrepeated returns the last entry of a kind and outcome whose ID has a single request.
func (r *run) findUnrepeated(kind workload.Kind, outcome Outcome) *Entry {
	for index, entry := range slices.Backward(r.order) {
		if request := r.Workload.Requests[entry.Number]; request.Kind == kind && entry.Outcome == outcome && !request.IsRepeated {
			return &r.order[index]
		}
	}
	panic("the workload has no such request")
}

// rewriteOutcome changes an outcome as a consistently wrong cluster would, so that only the
// accounting can notice.
func (r *run) rewriteOutcome(entry *Entry, outcome Outcome) {
	entry.Outcome, r.Responses[entry.Number].Outcome = outcome, outcome
	r.checkpoints, r.entries = nil, nil
	clear(r.Events)
}

// dropLastEntry removes the last entry and its events, and returns its request number.
func (r *run) dropLastEntry() uint32 {
	last := r.order[len(r.order)-1]
	r.order = r.order[:last.Position]
	for _, member := range []uint16{last.Debtor, last.Creditor} {
		r.Events[member] = r.Events[member][:len(r.Events[member])-1]
	}
	return last.Number
}

// repeatEntry appends a copy of an entry, and returns the copy.
func (r *run) repeatEntry(kind workload.Kind, outcome Outcome) *Entry {
	entry := *r.findUnrepeated(kind, outcome)
	entry.Position = uint64(len(r.order))
	r.order = append(r.order, entry)
	return &r.order[entry.Position]
}

func (r *run) getOrdinaryResponse() *Response {
	return &r.Responses[r.findUnrepeated(workload.KindOrdinary, OutcomeApplied).Number]
}

var plantedDefects = []struct {
	name     string
	plant    func(r *run)
	expected []Rule
}{
	{"none", func(*run) {}, nil},
	{"applied without a response", func(r *run) { *r.getOrdinaryResponse() = Response{Status: StatusUnknown} }, nil},
	{"acknowledged and expired", func(r *run) {
		number := r.dropLastEntry()
		r.Responses[number] = Response{Status: StatusAcknowledged}
		r.Events[0] = append(r.Events[0], Event{Response{Status: StatusExpired}, number})
	}, nil},
	{"double spend", func(r *run) {
		r.rewriteOutcome(r.findUnrepeated(workload.KindDoubleSpend, OutcomeInsufficientFunds), OutcomeApplied)
	}, []Rule{RuleDoubleSpend}},
	{"covered transfer rejected", func(r *run) {
		r.rewriteOutcome(r.findUnrepeated(workload.KindOrdinary, OutcomeApplied), OutcomeInsufficientFunds)
	}, []Rule{RuleWrongRejection}},
	{"moved position", func(r *run) { r.getOrdinaryResponse().Position-- }, []Rule{RuleWrongResponse}},
	{"swapped entries", func(r *run) {
		r.order[10], r.order[11] = r.order[11], r.order[10]
		r.order[10].Position, r.order[11].Position = 10, 11
	}, []Rule{RuleDivergence, RuleWrongResponse, RuleWrongEvent}},
	{"lost final transfer", func(r *run) { r.dropLastEntry() }, []Rule{RuleLostTransfer}},
	{"lost acknowledged transfer", func(r *run) { r.Responses[r.dropLastEntry()] = Response{Status: StatusAcknowledged} }, []Rule{RuleLostTransfer}},
	{"retry paid twice", func(r *run) { r.repeatEntry(workload.KindOrdinary, OutcomeApplied) }, []Rule{RuleDuplicateID}},
	{"expired after its payment", func(r *run) { r.repeatEntry(workload.KindOrdinary, OutcomeApplied).Outcome = OutcomeExpired }, []Rule{RuleDuplicateID}},
	{"rejected twice", func(r *run) { r.repeatEntry(workload.KindDoubleSpend, OutcomeInsufficientFunds) }, []Rule{RuleDuplicateID}},
	{"refused but applied", func(r *run) { *r.getOrdinaryResponse() = Response{Status: StatusRefused} }, []Rule{RuleUnsentTransfer}},
	{"conflict but applied", func(r *run) { *r.getOrdinaryResponse() = Response{Status: StatusConflict} }, []Rule{RuleUnsentTransfer, RuleWrongResponse}},
	{"changed amount", func(r *run) { r.order[len(r.order)-1].Amount-- }, []Rule{RuleUnsentTransfer, RuleWrongResponse}},
	{"expired but applied", func(r *run) { *r.getOrdinaryResponse() = Response{Status: StatusExpired} }, []Rule{RuleExpiredButPresent}},
	{"diverging root", func(r *run) { r.checkpoints[3].LogRoot[0]++ }, []Rule{RuleDivergence}},
	{"diverging page", func(r *run) { r.entries[3].CreditAccount += 2 }, []Rule{RuleDivergence}},
	{"checkpoint beyond the order", func(r *run) { r.AddCheckpoint(CheckpointSample{LedgerSize: 1 << 30}) }, []Rule{RuleDivergence}},
	{"created money", func(r *run) { r.balances[3].Balance++ }, []Rule{RuleWrongBalance}},
	{"skipped event", func(r *run) { r.Events[2] = slices.Delete(r.Events[2], 5, 6) }, []Rule{RuleWrongEvent}},
	{"pruned entry", func(r *run) { r.AddPosition(PositionSample{r.order[7].Number, 7}) }, nil},
	{"pruned entry at another position", func(r *run) { r.AddPosition(PositionSample{r.order[7].Number, 8}) }, []Rule{RuleWrongResponse}},
	{"skipped event after a gap", func(r *run) {
		events := r.Events[2]
		r.Events[2] = nil
		r.AddEventGap(2, uint64(events[5].Position))
		r.Events[2] = events[6:]
	}, []Rule{RuleWrongEvent}},
	{"repeated last event", func(r *run) { r.Events[2] = append(r.Events[2], r.Events[2][len(r.Events[2])-1]) }, []Rule{RuleWrongEvent}},
}

func TestCheckReportsExactlyThePlantedDefect(t *testing.T) {
	for _, defect := range plantedDefects {
		t.Run(defect.name, func(t *testing.T) {
			r := newRun(t, 100, 8000)
			defect.plant(r)
			violations := r.check(t).Violations
			if actual := slices.Sorted(maps.Keys(violations)); !slices.Equal(actual, defect.expected) {
				t.Fatalf("expected %v, actual %v", defect.expected, violations)
			}
		})
	}
}

func TestCheckGivesNoVerdictOnAnUnreadableLedger(t *testing.T) {
	r, expected := newRun(t, 100, 8000), errors.New("unreadable page")
	_, actual := Check(t.Context(), r.Record, uint64(len(r.order)), func(_ context.Context, from uint64, count int) ([]Entry, error) {
		if from == 2*pageEntryCount {
			return nil, expected
		}
		return r.order[from:][:count], nil
	})
	if !errors.Is(actual, expected) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
}

func TestMerkleTreeMatchesReferenceImplementation(t *testing.T) {
	var tree MerkleTree
	reference := testonly.New(rfc6962.DefaultHasher)
	for position := range 130 {
		if actual := tree.ComputeRoot(); !slices.Equal(actual[:], reference.Hash()) {
			t.Fatalf("size %d: expected %x, actual %x", position, reference.Hash(), actual)
		}
		hash := sha256.Sum256([]byte{byte(position)})
		tree.AppendEntry(hash, OutcomeApplied, 0)
		reference.AppendData(slices.Concat([]byte{0, 0, 0, 0, 0, 0, 0, byte(position)}, hash[:], []byte{1}))
	}
}

func TestCheckerImportsNoNodeCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range strings.Fields(string(output)) {
		isOwn := strings.HasSuffix(path, "/lab/history") || strings.HasSuffix(path, "/lab/workload")
		if !isOwn && (strings.Contains(path, "lindqvist") || strings.Contains(path, "merkle")) {
			t.Errorf("the checker depends on %s", path)
		}
	}
}

func BenchmarkCheckFiveMillionEntries(b *testing.B) {
	r := newRun(b, 50_600, 10_000_000)
	for b.Loop() {
		if result := r.check(b); len(result.Violations) > 0 {
			b.Fatal(result.Violations)
		}
	}
	b.ReportMetric(float64(len(r.order)), "entries")
}
