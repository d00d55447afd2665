package accounttable

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

type accountKey struct {
	member protocol.MemberIndex
	name   string
}

func newEmptyTable(t testing.TB) *Table {
	table, err := Build(func(func(ledger.AccountChange)) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(table.Release)
	return table
}

// newRandomChange returns one of 4 * nameCount accounts, with a name of up to 64 bytes.
func newRandomChange(random *rand.Rand, nameCount int) ledger.AccountChange {
	number := random.IntN(nameCount)
	change := ledger.AccountChange{Member: protocol.MemberIndex(random.IntN(4) * 1365), Name: fmt.Appendf(nil, "%d%s", number, strings.Repeat("x", number%60))}
	for index := range change.Currency {
		change.Currency[index] = 'A' + byte(random.IntN(26))
	}
	change.Balance = random.Uint64()
	return change
}

func requireAccounts(t *testing.T, table *Table, expected map[accountKey]ledger.Account) {
	t.Helper()
	actual := map[accountKey]ledger.Account{}
	for change := range table.IterateAccounts() {
		actual[accountKey{change.Member, string(change.Name)}] = change.Account
		if account, isFound := table.Get(change.Member, change.Name); !isFound || account != change.Account {
			t.Fatalf("Get returns %v, %v for %+v", account, isFound, change)
		}
		if _, isFound := table.Get(change.Member+1, change.Name); isFound {
			t.Fatalf("account %q is found under another member", change.Name)
		}
	}
	if !maps.Equal(expected, actual) || table.GetCount() != len(expected) {
		t.Fatalf("expected %d accounts, actual %d with count %d", len(expected), len(actual), table.GetCount())
	}
}

func TestImageWrittenDuringUpdatesConvergesOnReplay(t *testing.T) {
	table, random, expected := newEmptyTable(t), rand.New(rand.NewPCG(1, 1)), map[accountKey]ledger.Account{}
	changes := make([]ledger.AccountChange, 300_000)
	for index := range changes {
		changes[index] = newRandomChange(random, 60_000)
		expected[accountKey{changes[index].Member, string(changes[index].Name)}] = changes[index].Account
	}
	saved, replayed := changes[:len(changes)/2], changes[len(changes)/2:]
	table.Apply(saved)
	var updates sync.WaitGroup
	updates.Go(func() { table.Apply(replayed) })
	var image bytes.Buffer
	_, writeErr := table.WriteImage(&image)
	updates.Wait()
	requireAccounts(t, table, expected)

	loaded, err := ReadImage(&image)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer loaded.Release()
	loaded.Apply(replayed)
	requireAccounts(t, loaded, expected)
}

func TestDamagedImageIsRefused(t *testing.T) {
	table, random := newEmptyTable(t), rand.New(rand.NewPCG(2, 2))
	for range 10 {
		table.Apply([]ledger.AccountChange{newRandomChange(random, 10)})
	}
	var image bytes.Buffer
	if _, err := table.WriteImage(&image); err != nil {
		t.Fatal(err)
	}
	for offset := range image.Len() {
		changed := bytes.Clone(image.Bytes())
		changed[offset]++
		for _, damaged := range [][]byte{changed, changed[:offset], append(changed[:offset:offset], make([]byte, 100)...)} {
			if _, err := ReadImage(bytes.NewReader(damaged)); !errors.Is(err, durablefile.ErrCorrupt) {
				t.Fatalf("offset %d: expected ErrCorrupt, actual %v", offset, err)
			}
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add([]byte("12345678abcd\x03usd"))
	f.Fuzz(func(t *testing.T, data []byte) {
		sizeBytes := 0
		table := newBuilder()
		defer table.Release()
		err := table.appendFrame(data)
		_ = table.workers.Wait()
		for index := range table.shards {
			sizeBytes += len(table.shards[index].records)
		}
		if (err == nil) != (sizeBytes == len(data)) {
			t.Fatalf("decoded %d of %d bytes with error %v", sizeBytes, len(data), err)
		}
	})
}
