package workload

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func generateWorkload(t *testing.T, seed uint64, traffic Traffic) *Workload {
	traffic.Segments = []Segment{{Duration: 20 * time.Second, RatePerSecond: 2000}, {Duration: 10 * time.Second, RatePerSecond: 6000}}
	for member := range 300 {
		traffic.Senders = append(traffic.Senders, member+100)
	}
	load, err := Generate(Accounts{Seed: seed, MemberCount: 400, AccountsPerMember: 25_001}, traffic)
	if err != nil {
		t.Fatal(err)
	}
	return load
}

func assertNear(t *testing.T, name string, expected, actual, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s: expected %v within %v%%, actual %v", name, expected, 100*tolerance, actual)
	}
}

func TestSeedDeterminesWorkload(t *testing.T) {
	first := generateWorkload(t, 1, Traffic{}).Requests
	if !slices.Equal(first, generateWorkload(t, 1, Traffic{}).Requests) || slices.Equal(first, generateWorkload(t, 2, Traffic{}).Requests) {
		t.Fatal("expected equal requests for equal seeds only")
	}
}

func TestTrafficHasTheRequiredShape(t *testing.T) {
	const envelopeSizeBytes = 51
	load := generateWorkload(t, 1, Traffic{})
	sentCounts, kindCounts, sizeBytes := make([]int, load.MemberCount), map[Kind]int{}, 0
	for index, request := range load.Requests {
		sentCounts[request.Debtor]++
		kindCounts[request.Kind]++
		if number, isFound := load.FindNumber(load.GetID(request.Number)); !isFound || number != request.Number {
			t.Fatalf("request %d: expected number %d, actual %d", index, request.Number, number)
		}
		if request.ScheduledAt < load.Requests[max(0, index-1)].ScheduledAt || request.Debtor < 100 ||
			request.DebitAccount%2 != request.CreditAccount%2 || int(request.CreditAccount) >= load.AccountsPerMember {
			t.Fatalf("request %d is invalid: %+v", index, request)
		}
		operation := protocoltest.NewTransfer(0, protocol.MemberIndex(request.Debtor), protocol.MemberIndex(request.Creditor), request.Amount, 1.8e12)
		if operation.Memo = []byte(load.GetMemo(&request)); len(operation.Memo) > 0 {
			sizeBytes += envelopeSizeBytes
		}
		sizeBytes += len(operation.AppendTo(nil))
	}
	count := float64(len(load.Requests))
	assertNear(t, "request count", 100_000, count, 0.01)
	assertNear(t, "largest member's share", 0.2, float64(slices.Max(sentCounts))/count, 0.03)
	assertNear(t, "mean size", 500, float64(sizeBytes)/count, 0.03)
	for kind, expected := range map[Kind]float64{KindRetry: 1000, KindConflict: 100, KindOverdraft: 500, KindDoubleSpend: 200} {
		assertNear(t, "count of an exceptional kind", expected, float64(kindCounts[kind]), 0.3)
	}
}

func TestPayrollFilesComeFromOneAccount(t *testing.T) {
	files := map[Request]int{}
	for _, request := range generateWorkload(t, 1, Traffic{PayrollSize: 700, PayrollInterval: 10 * time.Second}).Requests {
		if request.Kind == KindPayroll {
			files[Request{ScheduledAt: request.ScheduledAt, Content: Content{Debtor: request.Debtor, DebitAccount: request.DebitAccount}}]++
		}
	}
	for file, size := range files {
		if size != 700 || len(files) != 3 {
			t.Fatalf("expected 3 files of 700 transfers, actual %d files, and %d transfers in %+v", len(files), size, file)
		}
	}
}

func TestNodeReadsOpeningBalances(t *testing.T) {
	accounts, file := Accounts{Seed: 3, MemberCount: 4, AccountsPerMember: 1500}, &bytes.Buffer{}
	if err := accounts.WriteBalances(file); err != nil {
		t.Fatal(err)
	}
	genesis, names := protocoltest.NewFixture(4, 4, 4).Genesis, []string{}
	genesis.BalancesHash = sha256.Sum256(file.Bytes())
	err := protocol.NewNetwork(genesis).ReadOpeningBalances(file, func(row protocol.OpeningBalance) error {
		account, err := accounts.ParseAccount(string(row.Account))
		if expected := accounts.GetOpeningBalance(uint16(row.Member), account); row.Balance != expected || row.Currency.String() != GetCurrency(account) {
			t.Errorf("expected balance %d, actual row %+v", expected, row)
		}
		names = append(names, FormatMember(uint16(row.Member))+string(row.Account))
		return err
	})
	if err != nil || len(names) != 6000 || !slices.IsSorted(names) {
		t.Fatalf("expected 6000 sorted rows, actual %d and error %v", len(names), err)
	}
}

const exampleTrace = TraceHeader + `
0,a,member-000,payroll,member-001,alice,10.00,USD,40
1.5,,member-001,bob,member-000,carol,0.05,EUR,0
2,a,member-000,payroll,member-001,alice,10.00,USD,40
2,a,member-000,payroll,member-001,dave,10.00,USD,40
`

var traceAccounts = Accounts{MemberCount: 4, AccountsPerMember: MinAccountsPerMember}

func TestReadTraceMapsLabels(t *testing.T) {
	load, err := ReadTrace(traceAccounts, strings.NewReader(exampleTrace))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Request{
		{Content: Content{Amount: 1000, Creditor: 1}, MemoSizeBytes: 40, IsRepeated: true},
		{Content: Content{Amount: 5, Debtor: 1, DebitAccount: 1, CreditAccount: 1}, ScheduledAt: 1500 * time.Microsecond, Number: 1},
		{Content: Content{Amount: 1000, Creditor: 1}, ScheduledAt: 2 * time.Millisecond, MemoSizeBytes: 40, Kind: KindRetry},
		{Content: Content{Amount: 1000, Creditor: 1, CreditAccount: 2}, ScheduledAt: 2 * time.Millisecond, MemoSizeBytes: 40, Kind: KindConflict},
	}
	if !slices.Equal(load.Requests, expected) {
		t.Fatalf("expected %+v, actual %+v", expected, load.Requests)
	}
}

func TestReadTraceNamesTheInvalidField(t *testing.T) {
	for field, row := range map[string]string{
		"time_ms":    "1,,member-000,a,member-001,b,1.00,USD,0",
		"member":     "3,,member-009,a,member-001,b,1.00,USD,0",
		"amount":     "3,,member-000,a,member-001,b,1,USD,0",
		"currency":   "3,,member-000,a,member-001,b,1.00,JPY,0",
		"memo_bytes": "3,,member-000,a,member-001,b,1.00,USD,2049",
	} {
		if _, err := ReadTrace(traceAccounts, strings.NewReader(exampleTrace+row)); err == nil || !strings.Contains(err.Error(), "line 6: "+field) {
			t.Errorf("expected an error about %s on line 6, actual %v", field, err)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(exampleTrace)
	f.Fuzz(func(t *testing.T, trace string) {
		if load, err := ReadTrace(traceAccounts, strings.NewReader(trace)); err == nil && len(load.Requests) == 0 {
			t.Fatal("expected an error for an empty trace")
		}
	})
}
