package statestore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// gapFixture is a store that has skipped two ranges of a chain, and a store that has all of it.
type gapFixture struct {
	chain           *testChain
	complete, store *Store
	fs              *vfs.MemFS
}

func newGapFixture(t *testing.T) *gapFixture {
	return newGapFixtureWithRanges(t, [][2]int{{6, 15}, {24, 45}})
}

// newGapFixtureWithRanges skips each of skippedRanges, which are pairs of commit counts.
func newGapFixtureWithRanges(t *testing.T, skippedRanges [][2]int) *gapFixture {
	f := &gapFixture{chain: newTestChain(t, 12, 60), fs: vfs.NewCrashableMem()}
	allCommits := f.chain.commits
	for _, commitCounts := range skippedRanges {
		var snapshot Snapshot
		f.complete, snapshot = captureSnapshot(t, f.chain, commitCounts[1])
		store := f.chain.openStore(t, f.fs)
		f.chain.commits = allCommits[:commitCounts[0]]
		f.chain.commitRemainder(t, store)
		f.chain.commits = allCommits
		require.NoError(t, store.Close())
		require.NoError(t, f.chain.openStore(t, f.fs).Install(snapshot))
	}
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.store = f.chain.openStore(t, f.fs)
	f.chain.commitRemainder(t, f.store)
	requireEqual(t, "gap count", 2, len(f.store.GetCoverage().Gaps))
	return f
}

// readPage returns up to entryCount entries at the end of the last gap of store.
func (f *gapFixture) readPage(t *testing.T, store *Store, entryCount uint64) ProvenPage {
	gaps := store.GetCoverage().Gaps
	gap := gaps[len(gaps)-1]
	first := gap.EndPosition - min(entryCount, gap.EndPosition-gap.FirstPosition)
	page, err := f.complete.ReadProvenPage(first, gap.EndPosition, store.GetHead().Checkpoint.LedgerSize, 4<<10)
	require.NoError(t, err)
	slotHash, err := f.complete.ReadSlotHash(page.Entries[0].Position, gap.EndPosition)
	requireEqual(t, "slot hash", []any{HashSlots(page.Entries), nil}, []any{slotHash, err})
	return page
}

func (f *gapFixture) fillGaps(t *testing.T, store *Store) {
	for random := rand.New(rand.NewPCG(3, 0)); len(store.GetCoverage().Gaps) > 0; {
		require.NoError(t, store.FillGap(f.readPage(t, store, 1+random.Uint64N(90)), store.GetHead().Certificate))
	}
}

func TestMissingEntryNamesTheNextOneThatTheStoreServes(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	requireContinuation := func(gap Gap, err error) {
		pruned, isPruned := errors.AsType[*PrunedError](err)
		require.True(t, isPruned, err)
		require.Equal(t, []any{gap.EndPosition, gap.EndSlot}, []any{pruned.FirstPosition, pruned.FirstSlot})
	}
	for _, gap := range f.store.GetCoverage().Gaps {
		_, err := f.store.ReadEntries(gap.FirstPosition, 1)
		requireContinuation(gap, err)
		_, err = f.store.FindCoveredEnd(f.store.GetSelf()+1, gap.FirstPosition)
		requireContinuation(gap, err)
		requireContinuation(gap, f.store.GetCoverage().CheckRangeIsHeld(gap.FirstPosition-1, gap.EndPosition))
	}
	// The member's own history continues after a gap, however much the store has pruned.
	pruneUpTo(t, f.store, f.chain.commits[57].certificate.Checkpoint.Slot)
	for _, gap := range f.store.GetCoverage().Gaps {
		_, err := f.store.ReadOwnEntry(gap.FirstPosition)
		requireContinuation(gap, err)
	}
}

func TestInstallationKeepsEveryEntryThatTheStoreServed(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	servedCount := uint64(0)
	for position := range f.store.GetHead().Checkpoint.LedgerSize {
		entries, _ := f.store.ReadEntries(position, 1)
		servedCount += uint64(len(entries))
		_, err := f.store.FindCoveredEnd(testSelf+1, position)
		requireEqual(t, "another member's events are pruned", len(entries) == 0, IsPruned(err))
	}
	requireEqual(t, "served entries", f.store.GetHead().Checkpoint.LedgerSize-f.store.GetCoverage().CountGapEntries(), servedCount)
	comparePartialStore(t, f.chain, f.complete, f.store)
	for expectedCount, commitIndex := range slices.Backward([]int{55, 10, 2}) {
		pruneUpTo(t, f.store, f.chain.commits[commitIndex].certificate.Checkpoint.Slot)
		require.NoError(t, f.store.Close())
		f.store = f.chain.openStore(t, f.fs)
		requireEqual(t, "earlier ranges within the retention", expectedCount, len(f.store.GetCoverage().earlierRanges))
		comparePartialStore(t, f.chain, f.complete, f.store)
	}
}

func TestBackfillRestoresTheMemberHistoryAcrossPowerLossAndPruning(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	pruneUpTo(t, f.store, f.chain.commits[50].certificate.Checkpoint.Slot)
	unknown := protocol.Operation{ID: protocol.OperationID{2}}
	require.NoError(t, f.store.StoreUnknownOutcomes([]protocol.OperationKey{unknown.GetKey()}))
	require.NoError(t, f.store.Close())
	var points []*vfs.MemFS
	// Background compactions vary the write count from about 380 to 530. This interval selects the third point at write 203.
	store := f.chain.openStore(t, recordCrashPoints(f.fs, 40, &points))
	f.fillGaps(t, store)
	afterPowerLoss := f.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	requireEqual(t, "has crash points", true, len(points) > 2)
	for _, point := range points {
		recovered := f.chain.openStore(t, point)
		comparePartialStore(t, f.chain, f.complete, recovered)
		f.fillGaps(t, recovered)
		comparePartialStore(t, f.chain, f.complete, recovered)
		require.NoError(t, recovered.Close())
	}
	store = f.chain.openStore(t, afterPowerLoss)
	pruneUpTo(t, store, f.chain.commits[56].certificate.Checkpoint.Slot)
	comparePartialStore(t, f.chain, f.complete, store)
	expected := f.chain.buildExpectedState(t, len(f.chain.commits))
	_, _, lookupErr := store.FindEntry(unknown.GetKey())
	require.NoError(t, errors.Join(lookupErr, store.CheckIDCoverage(testSelf), expected.compareMemberEntries(t, store), expected.compareStatements(t, store)))
}

func TestBackfillRefusesAnAlteredOrIncompletePage(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	isOwn := func(entry ledger.Entry) bool { return memberhistory.IsParty(testSelf, entry.Operation) }
	gaps := f.store.GetCoverage().Gaps
	for name, alter := range map[string]func(*ProvenPage){
		"no entries":     func(page *ProvenPage) { page.Entries = nil },
		"no own entries": func(page *ProvenPage) { page.Entries = slices.DeleteFunc(page.Entries, isOwn) },
		"no last entry":  func(page *ProvenPage) { page.Entries = page.Entries[:len(page.Entries)-1] },
		"no first entry": func(page *ProvenPage) { page.Entries = page.Entries[1:] },
		"outcome":        func(page *ProvenPage) { page.Entries[3].Outcome++ },
		"operation":      func(page *ProvenPage) { page.Entries[3].Operation = page.Entries[4].Operation },
		"slot order":     func(page *ProvenPage) { page.Entries[3].Slot = page.Entries[2].Slot - 1 },
		"hash":           func(page *ProvenPage) { page.Hashes[0][0]++ },
		"hash count":     func(page *ProvenPage) { page.Hashes = page.Hashes[1:] },
	} {
		page := f.readPage(t, f.store, 60)
		alter(&page)
		requireEqual(t, name+" is invalid", true, errors.Is(f.store.FillGap(page, f.store.GetHead().Certificate), ErrInvalidPage))
	}
	requireEqual(t, "gaps", gaps, f.store.GetCoverage().Gaps)
	comparePartialStore(t, f.chain, f.complete, f.store)
}

func TestGapStartsAtTheAdmissionOfTheMember(t *testing.T) {
	t.Parallel()
	store := newGapFixture(t).store
	store.background.Wait()
	admission, lastGap := &store.head.Load().transitions[2], store.GetCoverage().Gaps[1]
	admission.Configuration = &protocol.Configuration{Members: make(protocol.MemberList, testMemberCount+1)}
	store.config.Self = testMemberCount
	require.NoError(t, store.shortenGaps())
	lastGap.FirstPosition, lastGap.FirstSlot = admission.Certificate.Checkpoint.LedgerSize, admission.Certificate.Checkpoint.Slot+1
	requireEqual(t, "gaps", []Gap{lastGap}, store.GetCoverage().Gaps)
	store.config.Self++
	require.NoError(t, errors.Join(store.shortenGaps(), store.CheckIDCoverage(store.config.Self)))
	requireEqual(t, "gaps before a later admission", 0, len(store.GetCoverage().Gaps))
}

func TestStatementTakesNoBalanceFromAGapThatIsBeingFilled(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	earlierCoverage := f.store.GetCoverage()
	require.NoError(t, f.store.FillGap(f.readPage(t, f.store, 60), f.store.GetHead().Certificate))
	f.store.coverage.Store(earlierCoverage) // As a query sees it that started before the page was added.
	firstSlot := earlierCoverage.Gaps[1].FirstSlot
	f.requireBalanceAt(t, "usd", firstSlot)
}

// requireBalanceAt requires that the empty period at slot has the same statement in both stores.
func (f *gapFixture) requireBalanceAt(t *testing.T, account string, slot protocol.Slot) {
	t.Helper()
	query := StatementQuery{Account: []byte(account), FromSlot: slot, ToSlot: slot}
	expected, expectedErr := f.complete.ReadStatement(query)
	actual, err := f.store.ReadStatement(query)
	require.NoError(t, errors.Join(expectedErr, err), "slot %d", slot)
	expected.Head = actual.Head
	requireEqual(t, "statement", expected, actual)
}

func TestStatementBeforeAGapHasItsBalance(t *testing.T) {
	t.Parallel()
	// With a gap from genesis on, the account has no earlier posting.
	for _, firstRange := range [][2]int{{6, 15}, {0, 15}} {
		f := newGapFixtureWithRanges(t, [][2]int{firstRange, {24, 45}})
		var firstSlot protocol.Slot
		for _, gap := range f.store.GetCoverage().Gaps {
			for slot := max(1, firstSlot); slot <= gap.FirstSlot; slot++ {
				f.requireBalanceAt(t, "usd", slot)
			}
			firstSlot = gap.EndSlot
		}
	}
}

func TestStatementTakesNoBalanceFromBeforeAnEarlierGap(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	coverage := *f.store.GetCoverage()
	first, second := coverage.Gaps[0], coverage.Gaps[1]
	second.FirstPosition, second.FirstSlot = first.EndPosition, first.EndSlot // No posting lies between the gaps.
	coverage.Gaps = []Gap{first, second}
	f.store.coverage.Store(&coverage)
	_, err := f.store.ReadStatement(StatementQuery{Account: []byte("usd"), FromSlot: first.EndSlot, ToSlot: first.EndSlot})
	requireEqual(t, "the balance is pruned", true, IsPruned(err))
}
