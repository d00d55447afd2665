package statestore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

func TestQueriesMatchExecutionAcrossRestarts(t *testing.T) {
	t.Parallel()
	versiontest.RunOnVersions(t, checkQueriesMatchExecutionAcrossRestarts)
}

func checkQueriesMatchExecutionAcrossRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		chain := newTestChain(t, seed, 60)
		config := chain.getConfig(vfs.Default)
		config.Directory = t.TempDir()
		for _, commitCount := range []int{0, 1, 6, 7, 30, 60} {
			config.Network, config.Registerer = protocol.NewNetwork(chain.fixture.Genesis), prometheus.NewRegistry()
			store, err := openWithLimits(config, testLimits)
			require.NoError(t, err)
			require.NoError(t, chain.compareStore(t, store))
			chain.commitUpTo(t, store, commitCount)
			require.NoError(t, chain.compareStore(t, store))
			_, err = config.Registerer.(prometheus.Gatherer).Gather()
			require.NoError(t, errors.Join(err, store.Close()))
			config.OpenBalances = nil
		}
		requireEqual(t, "epoch", 4, chain.head.Configuration.Number)
	}
}

func TestReadersSeeWholeCommits(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 4, 150)
	balances := map[uint64]uint64{0: protocoltest.OpeningBalance}
	expected := chain.buildExpectedState(t, len(chain.commits))
	for _, diff := range expected.diffs {
		balances[diff.Height] = balances[diff.Height-1]
		if account, isChanged := diff.FindAccount(testSelf, []byte("usd")); isChanged {
			balances[diff.Height] = account.Balance
		}
	}
	store := chain.openStore(t, vfs.NewMem())
	var readers sync.WaitGroup
	readers.Go(func() {
		for height := uint64(0); height < chain.head.Height; {
			account, _, head, _ := store.ReadAccount(testSelf, []byte("usd"))
			if height = head.Height; account.Balance != balances[height] {
				t.Errorf("height %d: expected balance %d, actual %d", height, balances[height], account.Balance)
			}
		}
	})
	readers.Go(func() {
		for height := uint64(0); height < chain.head.Height; {
			require.NoError(t, store.WaitForCommit(t.Context(), height))
			page, err := store.ReadStatement(StatementQuery{Account: []byte("usd"), Limit: math.MaxInt})
			require.NoError(t, err)
			height = page.Head.Height
			requireEqual(t, "closing balance", balances[height], page.ClosingBalance)
			for _, entry := range expected.entries[:min(20, page.Head.Checkpoint.LedgerSize)] {
				_, isFound, err := store.FindEntry(entry.Operation.GetKey())
				require.NoError(t, err)
				requireEqual(t, "entry is found", true, isFound)
			}
		}
	})
	chain.commitUpTo(t, store, len(chain.commits))
	readers.Wait()
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 5, 8)
	store := chain.openStore(t, vfs.NewMem())
	chain.commitUpTo(t, store, 5)
	next, afterNext := chain.commits[5], chain.commits[6]
	notarization := *next.certificate
	notarization.Kind = protocol.VoteNotarize
	for name, commit := range map[string]testCommit{
		"no diffs": {nil, next.certificate}, "no certificate": {next.diffs, nil}, "repeat": chain.commits[4], "gap": afterNext,
		"other checkpoint": {next.diffs, afterNext.certificate}, "notarization": {next.diffs, &notarization},
		"past an epoch end": {append(next.diffs[:len(next.diffs):len(next.diffs)], afterNext.diffs...), afterNext.certificate},
	} {
		if store.Commit(commit.diffs, commit.certificate) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	head := store.GetHead()
	size := head.Checkpoint.LedgerSize
	for index, err := range []error{
		getError(store.ReadChainRecord(0)), getError(store.ReadChainRecord(head.Height + 1)), getError(store.ProveInclusion(size, size)),
		getError(store.ProveInclusion(0, size+1)), getError(store.ProveConsistency(2, 1)), getError(store.ProveConsistency(1, size+1)),
	} {
		requireEqual(t, fmt.Sprintf("query %d is out of range", index), true, errors.Is(err, ErrOutOfRange))
	}
	requireEqual(t, "unknown account", true, errors.Is(getError(store.ReadStatement(StatementQuery{Account: []byte("absent")})), ErrUnknownAccount))
	chain.commitUpTo(t, store, 7)
	require.NoError(t, chain.compareStore(t, store))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireEqual(t, "canceled wait", context.Canceled, store.WaitForCommit(ctx, math.MaxUint64))
	require.NoError(t, store.Close())
	requireEqual(t, "wait after Close", ErrClosed, store.WaitForCommit(t.Context(), math.MaxUint64))
	requireEqual(t, "commit after Close", ErrClosed, store.Commit(chain.commits[7].diffs, chain.commits[7].certificate))
	_, _, err := store.FindConsumption(protocol.OperationKey{})
	requireEqual(t, "look-ups fail after Close", true, err != nil && getError(store.ReadMemberEntries(0, 1)) != nil)
}

func getError[T any](_ T, err error) error { return err }

func requireOpenFailure(t *testing.T, config Config, expectedText string) {
	t.Helper()
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("expected an error with %q, actual %v", expectedText, err)
	}
}

func TestOpenRefusesInvalidBalances(t *testing.T) {
	t.Parallel()
	for row, expectedText := range map[string]string{
		"member-002,eur,USD,1":                     `account "eur" of member "member-002" is listed twice`,
		"member-002,new,USD,184467440737095516.15": "line 10: the supply of USD exceeds",
	} {
		chain, fs := newTestChain(t, 0, 0), vfs.NewMem()
		chain.fixture.Balances = append(chain.fixture.Balances, row...)
		chain.fixture.Genesis.BalancesHash = sha256.Sum256(chain.fixture.Balances)
		requireOpenFailure(t, chain.getConfig(fs), expectedText)
		newTestChain(t, 0, 0).openStore(t, fs)
	}
}

func TestOpenRefusesForeignDirectory(t *testing.T) {
	t.Parallel()
	chain, fs := newTestChain(t, 6, 10), vfs.NewMem()
	store := chain.openStore(t, fs)
	chain.commitUpTo(t, store, 10)
	requireOpenFailure(t, chain.getConfig(fs), "another process")
	require.NoError(t, store.Close())

	config := chain.getConfig(fs)
	config.Self++
	requireOpenFailure(t, config, "belongs to member 0")
	chain.fixture.Genesis.Name = "other"
	requireOpenFailure(t, chain.getConfig(fs), "belongs to genesis")
}

func FuzzDecodeRecords(f *testing.F) {
	chain := newTestChain(f, 7, 6)
	store := chain.openStore(f, vfs.NewMem())
	chain.commitUpTo(f, store, 6)
	require.NoError(f, store.log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		f.Add(payload)
		return nil
	}))
	f.Add((&savepointHead{transitions: store.GetTransitions()}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := codec.Decode(data, readChainRecord); err == nil {
			requireEqual(t, "chain record", data, record.appendTo(nil))
		}
		if record, err := codec.Decode(data, readCommitRecord); err == nil && record.configuration == nil {
			requireEqual(t, "commit record", data, record.appendTo(nil))
		}
		if head, err := codec.Decode(data, readSavepointHead); err == nil && len(head.transitions) == 0 {
			requireEqual(t, "savepoint head", data, head.appendTo(nil))
		}
	})
}
