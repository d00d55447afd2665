package statestore

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// expectedState is the result of a prefix of the commits.
type expectedState struct {
	*ledgertest.State
	commits []testCommit
	diffs   []*ledger.Diff
	entries []ledger.Entry
}

func (c *testChain) buildExpectedState(t testing.TB, commitCount int) *expectedState {
	state, err := ledgertest.NewState(protocol.NewNetwork(c.fixture.Genesis), c.fixture.Balances)
	require.NoError(t, err)
	expected := &expectedState{State: state, commits: c.commits[:commitCount]}
	for _, commit := range expected.commits {
		state.Commit(commit.diffs)
		for _, diff := range commit.diffs {
			expected.diffs = append(expected.diffs, diff)
			for entry := range diff.GetEntries() {
				expected.entries = append(expected.entries, entry)
			}
		}
	}
	return expected
}

// compareStore returns the first error of a query of store. It fails the test on a wrong result.
func (c *testChain) compareStore(t testing.TB, store *Store) error {
	t.Helper()
	expected := c.buildExpectedState(t, c.countCommits(t, store))
	expected.compareHead(t, store)
	for _, compare := range []func(testing.TB, *Store) error{
		expected.compareChain, expected.compareEntries, expected.compareProofs, expected.compareMemberEntries, expected.compareStatements,
	} {
		if err := compare(t, store); err != nil {
			return err
		}
	}
	return nil
}

func (e *expectedState) compareHead(t testing.TB, store *Store) {
	requireEqual(t, "summary", e.GetHead().AppendTo(nil), store.GetHead().AppendTo(nil))
	var certificate *protocol.Certificate
	transitions := store.GetTransitions()
	for _, commit := range e.commits {
		if certificate = commit.certificate; certificate.Checkpoint.EndsEpoch() {
			requireEqual(t, "transition certificate", certificate, transitions[0].Certificate)
			requireEqual(t, "transition configuration", certificate.Checkpoint.NextConfiguration, transitions[0].Configuration.ComputeHash())
			transitions = transitions[1:]
		}
	}
	requireEqual(t, "surplus transitions", 0, len(transitions))
	requireEqual(t, "certificate", certificate, store.GetHead().Certificate)
	requireEqual(t, "epoch", e.GetHead().Configuration.ComputeHash(), store.config.Network.GetCurrentEpoch().Hash)
	for member := range protocol.MemberIndex(testMemberCount + 1) {
		for _, name := range append([]string{"eur", "absent"}, testAccountNames...) {
			expectedAccount, exists := e.GetAccount(member, []byte(name))
			actual, isFound, _, _ := store.ReadAccount(member, []byte(name))
			requireEqual(t, "account "+name, []any{expectedAccount, exists}, []any{actual, isFound})
		}
	}
	genesis := protocol.Reference{Block: store.config.Network.GenesisHash}
	requireEqual(t, "has genesis", e.HasChainBlock(genesis), store.HasChainBlock(genesis))
}

func (e *expectedState) compareChain(t testing.TB, store *Store) error {
	for _, commit := range e.commits {
		for index, diff := range commit.diffs {
			expected := newChainRecord(diff)
			if index == len(commit.diffs)-1 {
				expected.Certificate = commit.certificate
			}
			actual, err := store.ReadChainRecord(diff.Height)
			if err != nil {
				return err
			}
			requireEqual(t, "chain record", expected, actual)
			reference := protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}
			requireEqual(t, "has chain block", e.HasChainBlock(reference), store.HasChainBlock(reference))
			reference.Block[0]++
			requireEqual(t, "has other block", false, store.HasChainBlock(reference))
		}
	}
	return nil
}

func requireEqualEntries(t testing.TB, expected, actual []ledger.Entry) {
	t.Helper()
	requireEqual(t, "entry count", len(expected), len(actual))
	for index, entry := range expected {
		if other := actual[index]; entry.Position != other.Position || entry.Slot != other.Slot || entry.Outcome != other.Outcome || entry.Operation.Hash != other.Operation.Hash {
			t.Fatalf("expected entry %+v, actual %+v", entry, other)
		}
	}
}

func (e *expectedState) compareEntries(t testing.TB, store *Store) error {
	const pageSize = 23
	for from := 0; from <= len(e.entries); from += pageSize {
		actual, err := store.ReadEntries(uint64(from), pageSize)
		if err != nil {
			return err
		}
		requireEqualEntries(t, e.entries[from:min(from+pageSize, len(e.entries))], actual)
	}
	latest := map[protocol.OperationKey]ledger.Entry{{Member: testMemberCount}: {}}
	for _, entry := range e.entries {
		latest[entry.Operation.GetKey()] = entry
	}
	for key, expected := range latest {
		actual, isFound, err := store.FindEntry(key)
		if err != nil {
			return err
		}
		if requireEqual(t, "entry is found", expected.Operation != nil, isFound); isFound {
			requireEqualEntries(t, []ledger.Entry{expected}, []ledger.Entry{actual})
		}
		consumption, isFound, err := store.FindConsumption(key)
		if err != nil {
			return err
		}
		if expectedConsumption, isInWindow, _ := e.FindConsumption(key); isInWindow || isFound {
			requireEqual(t, "consumption", []any{expectedConsumption, true}, []any{consumption, isFound})
		}
	}
	return nil
}

func convertHashes(hashes []protocol.Hash) (converted [][]byte) {
	for _, hash := range hashes {
		converted = append(converted, hash[:])
	}
	return converted
}

// hashExpectedLeaf returns the leaf of entry in a ledger that has always had the protocol version of configuration.
func hashExpectedLeaf(configuration *protocol.Configuration, entry ledger.Entry) protocol.Hash {
	var leafSlot protocol.Slot
	if configuration.IsVersion2() {
		leafSlot = entry.Slot
	}
	return protocol.HashEntry(entry.Position, entry.Operation.Hash, entry.Outcome, leafSlot)
}

func (e *expectedState) compareProofs(t testing.TB, store *Store) error {
	head := e.GetHead().Checkpoint
	for _, diff := range e.diffs {
		old := diff.Checkpoint
		if old.LedgerSize == diff.FirstPosition {
			continue
		}
		hashes, err := store.ProveConsistency(old.LedgerSize, head.LedgerSize)
		if err != nil {
			return err
		}
		require.NoError(t, proof.VerifyConsistency(rfc6962.DefaultHasher, old.LedgerSize, head.LedgerSize, convertHashes(hashes), old.LogRoot[:], head.LogRoot[:]))
		for _, entry := range []ledger.Entry{e.entries[diff.FirstPosition], e.entries[diff.FirstPosition/2]} {
			if hashes, err = store.ProveInclusion(entry.Position, old.LedgerSize); err != nil {
				return err
			}
			leaf := hashExpectedLeaf(e.GetHead().Configuration, entry)
			require.NoError(t, proof.VerifyInclusion(rfc6962.DefaultHasher, entry.Position, old.LedgerSize, leaf[:], convertHashes(hashes), old.LogRoot[:]))
		}
	}
	return nil
}

func (e *expectedState) compareMemberEntries(t testing.TB, store *Store) error {
	var expected []ledger.Entry
	for _, entry := range e.entries {
		operation := entry.Operation
		if operation.Member == testSelf || (operation.Creditor == testSelf && operation.Kind != protocol.KindRedeem && operation.Kind != protocol.KindGovernance) {
			expected = append(expected, entry)
		}
	}
	const pageSize = 17
	for from := uint64(0); ; {
		actual, err := store.ReadMemberEntries(from, pageSize)
		if err != nil {
			return err
		}
		if requireEqualEntries(t, expected[:min(pageSize, len(expected))], actual); len(actual) == 0 {
			return nil
		}
		from, expected = actual[len(actual)-1].Position+1, expected[len(actual):]
	}
}

func (e *expectedState) compareStatements(t testing.TB, store *Store) error {
	queries := []StatementQuery{{}, {Limit: 1}, {FromSlot: e.GetHead().Checkpoint.Slot + 1}}
	for index := 0; index+7 < len(e.diffs); index += 7 {
		slot := e.diffs[index].Checkpoint.Slot
		queries = append(queries, StatementQuery{FromSlot: slot, ToSlot: e.diffs[index+7].Checkpoint.Slot, Limit: 3}, StatementQuery{FromSlot: slot, ToSlot: slot})
	}
	for name, openingBalance := range map[string]uint64{"usd": protocoltest.OpeningBalance, "eur": protocoltest.OpeningBalance, "usd2": 0} {
		if _, exists := e.GetAccount(testSelf, []byte(name)); !exists {
			continue
		}
		for _, query := range queries {
			query.Account = []byte(name)
			if err := e.compareStatement(t, store, query, openingBalance); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareStatement computes the balances forward from genesis; the store computes them backward.
func (e *expectedState) compareStatement(t testing.TB, store *Store, query StatementQuery, balance uint64) error {
	var expected, actual [][3]uint64
	openingBalance := balance
	for _, entry := range e.entries {
		if entry.Outcome != protocol.OutcomeApplied || (query.ToSlot != 0 && entry.Slot >= query.ToSlot) {
			continue
		}
		for _, posting := range ledger.GetPostings(entry.Operation) {
			if posting.Member != testSelf || !bytes.Equal(posting.Account, query.Account) {
				continue
			}
			if balance += posting.Amount; posting.IsDebit {
				balance -= 2 * posting.Amount
			}
			if entry.Slot < query.FromSlot {
				openingBalance = balance
			} else {
				expected = append(expected, [3]uint64{entry.Position, posting.Amount, balance})
			}
		}
	}
	for hasMore := true; hasMore; {
		page, err := store.ReadStatement(query)
		if err != nil {
			return err
		}
		requireEqual(t, "opening balance", openingBalance, page.OpeningBalance)
		for _, line := range page.Lines {
			actual = append(actual, [3]uint64{line.Entry.Position, line.Posting.Amount, line.Balance})
		}
		hasMore, query.Cursor, openingBalance = page.HasMore, page.NextCursor, page.ClosingBalance
	}
	requireEqual(t, "lines", expected, actual)
	requireEqual(t, "closing balance", balance, openingBalance)
	return nil
}
