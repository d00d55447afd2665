package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

var errInjected = errors.New("injected read error")

// faultyState fails one FindConsumption after a countdown, and commits in the middle of executions.
type faultyState struct {
	*ledgertest.State
	run                  *randomRun
	callCountBeforeError int
}

func (s *faultyState) FindConsumption(key protocol.OperationKey) (ledger.Consumption, bool, error) {
	if s.callCountBeforeError--; s.callCountBeforeError == 0 {
		return ledger.Consumption{}, false, errInjected
	}
	if s.run.random.IntN(100) == 0 {
		s.run.commitDiffs()
	}
	return s.State.FindConsumption(key)
}

type modelBlock struct {
	*model
	hash   protocol.Hash
	parent *modelBlock
	blocks []*protocol.Block
}

func (b *modelBlock) hasAncestor(ancestor *modelBlock) bool {
	return b != nil && (b == ancestor || b.parent.hasAncestor(ancestor))
}

// randomRun grows a random tree of blocks, and finalizes, drops and commits at random.
type randomRun struct {
	t             *testing.T
	random        *rand.Rand
	chain         *chaintest.Chain
	state         *faultyState
	executor      *ledger.Executor
	all           []*modelBlock
	cached        []*modelBlock // The final block, then its cached descendants.
	uncommitted   []*ledger.Diff
	outcomeCounts map[protocol.Outcome]int
}

func TestExecutorMatchesModel(t *testing.T) {
	versiontest.RunOnVersions(t, checkExecutorMatchesModel)
}

func checkExecutorMatchesModel(t *testing.T) {
	outcomeCounts := map[protocol.Outcome]int{}
	for seed := range uint64(16) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			fixture := versiontest.ApplyVersion(t, protocoltest.NewVersion1Fixture(5, 4, 4))
			timing := &fixture.Genesis.Timing
			timing.MaxLifetimeMs, timing.DuplicateWindowMs = 10*timing.SlotMs, int64(10+seed%4*4)*timing.SlotMs
			chain := chaintest.NewChain(t, fixture)
			genesis := &modelBlock{model: newModel(chain.Network), hash: chain.Network.GenesisHash}
			run := &randomRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), chain: chain, all: []*modelBlock{genesis}, cached: []*modelBlock{genesis}, outcomeCounts: outcomeCounts}
			run.state = &faultyState{State: chain.State, run: run}
			run.executor = ledger.NewExecutor(chain.Network, run.state, chain.State.GetHead())
			for range 300 {
				run.runStep()
			}
			run.finalizeBlock(run.cached[len(run.cached)-1])
			run.state.Commit(run.uncommitted)
			run.executor.MarkCommitted(run.state.GetHead().Height)
			if count := run.executor.CountCachedValues(); count != 1 {
				t.Fatalf("the executor holds %d values after the last commit, expected only the head", count)
			}
		})
	}
	for _, outcome := range []protocol.Outcome{
		protocol.OutcomeApplied, protocol.OutcomeInsufficientFunds, protocol.OutcomeUnknownDebitAccount, protocol.OutcomeCurrencyMismatch,
		protocol.OutcomeAccountExists, protocol.OutcomeIssueLimitExceeded, protocol.OutcomeDuplicate, protocol.OutcomeExpired,
		protocol.OutcomeLifetimeExceeded, protocol.OutcomeUnauthorized, protocol.OutcomeUnknownReference,
	} {
		if outcomeCounts[outcome] < 20 {
			t.Errorf("the workload reached outcome %d only %d times", outcome, outcomeCounts[outcome])
		}
	}
}

func (r *randomRun) runStep() {
	switch choice := r.random.IntN(100); {
	case choice < 72:
		r.addBlock()
	case choice < 82:
		r.finalizeBlock(r.cached[r.random.IntN(len(r.cached))])
	case choice < 86:
		r.dropBlock(r.cached[r.random.IntN(len(r.cached))])
	case choice < 92:
		r.commitDiffs()
	case choice < 99:
		r.executor.MarkCommitted(r.state.GetHead().Height)
	default:
		r.restartExecutor()
	}
	for _, block := range r.all {
		if block.slot > r.cached[0].slot && slices.Contains(r.cached, block) != (r.executor.GetDiff(block.hash) != nil) {
			r.t.Fatalf("block in slot %d: expected cached %t", block.slot, slices.Contains(r.cached, block))
		}
	}
}

func (r *randomRun) addBlock() {
	parent := r.cached[max(0, len(r.cached)-1-r.random.IntN(1+r.random.IntN(8)))]
	slot := parent.slot + 1 + protocol.Slot(r.random.IntN(3))
	var blocks []*protocol.Block
	for range 1 + r.random.IntN(2) {
		var batches []*protocol.Batch
		for range r.random.IntN(4) {
			batches = append(batches, r.generateBatch(parent))
		}
		blocks = append(blocks, r.chain.BuildBlock(protocol.Hash{byte(len(r.all)), byte(len(r.all) >> 8)}, slot, batches...))
	}
	block := &modelBlock{parent.executeBlocks(blocks), blocks[len(blocks)-1].Hash, parent, blocks}
	r.all, r.cached = append(r.all, block), append(r.cached, block)
	r.executeBlock(block)
}

func (r *randomRun) generateBatch(parent *modelBlock) *protocol.Batch {
	cited := parent
	for depth := r.random.IntN(1 + r.random.IntN(10)); depth > 0 && cited.parent != nil; depth-- {
		cited = cited.parent
	}
	if r.random.IntN(8) == 0 {
		cited = r.all[max(0, len(r.all)-1-r.random.IntN(20))]
	}
	member, purpose := protocol.MemberIndex(r.random.IntN(5)), "payment"
	operations := make([]protocol.Operation, 1+r.random.IntN(5))
	for index := range operations {
		operations[index] = r.generateOperation(member)
		operations[index].ExpiresAtMs = r.chain.Network.GetSlotTimeMs(cited.slot + protocol.Slot(7+r.random.IntN(5)))
	}
	if member == 4 && r.random.IntN(15) == 0 {
		purpose = "administration"
		operations = []protocol.Operation{governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(member, operations[0].ID, 0)}
	}
	return r.chain.SignBatchWith(protocoltest.GetSigner(member, purpose), protocol.Reference{Slot: cited.slot, Block: cited.hash}, operations...)
}

func (r *randomRun) generateOperation(member protocol.MemberIndex) protocol.Operation {
	number, creditor, amount := r.random.Uint64N(25), protocol.MemberIndex(r.random.IntN(5)), 1+r.random.Uint64N(openingBalance/2)
	names := []string{"usd", "usd", "usd", "usd", "eur", "new", fmt.Sprint("new", len(r.all)/20)}
	pickName := func() string { return names[r.random.IntN(len(names))] }
	switch choice := r.random.IntN(6); {
	case choice == 0:
		return newOpening(number, member, pickName(), usd)
	case choice == 1 && member == 0:
		return newIssuance(number, creditor, amount)
	case choice == 2 && member == 0:
		return newRedemption(number, amount)
	case choice == 1 && member == 1:
		return newExchange(number, amount, func(leg *protocol.CounterLeg) { leg.Amount = amount })
	}
	transfer := newTransfer(number, member, creditor, amount)
	transfer.DebitAccount, transfer.CreditAccount = []byte(pickName()), []byte(pickName())
	return transfer
}

func (r *randomRun) executeBlock(block *modelBlock) {
	r.state.callCountBeforeError = r.random.IntN(60)
	diff, err := r.executor.Execute(block.parent.hash, block.blocks)
	if errors.Is(err, errInjected) {
		diff, err = r.executor.Execute(block.parent.hash, block.blocks)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	assertOutcomes(r.t, diff, block.outcomes...)
	for _, outcome := range diff.Outcomes {
		r.outcomeCounts[outcome]++
	}
	r.assertAccounts(block, diff)
	if checkpoint := diff.Checkpoint; checkpoint.LedgerSize != uint64(len(block.leaves)) || checkpoint.LogRoot != computeTreeHash(block.leaves) {
		r.t.Fatalf("checkpoint %+v does not match the model's %d leaves", checkpoint, len(block.leaves))
	}
	var expectedNodes []ledger.MerkleNode
	for size := len(block.parent.leaves) + 1; size <= len(block.leaves); size++ {
		for level := ledger.StoredMerkleLevel; size%(1<<level) == 0; level++ {
			expectedNodes = append(expectedNodes, ledger.MerkleNode{Level: uint8(level), Index: uint64(size>>level - 1), Hash: computeTreeHash(block.leaves[size-1<<level : size])})
		}
	}
	if !slices.Equal(diff.MerkleNodes, expectedNodes) {
		r.t.Fatalf("Merkle nodes are %v, expected %v", diff.MerkleNodes, expectedNodes)
	}
}

// assertAccounts checks both the diff's account values and its postings against the model.
func (r *randomRun) assertAccounts(block *modelBlock, diff *ledger.Diff) {
	accounts := maps.Clone(block.parent.accounts)
	for _, change := range diff.Accounts {
		accounts[formatAccountKey(change.Member, change.Name)] = change.Account
	}
	if !maps.Equal(accounts, block.accounts) {
		r.t.Fatalf("accounts are %v, expected %v", accounts, block.accounts)
	}
	netAmounts, supply := map[string]int64{}, map[protocol.CurrencyCode]uint64{}
	for entry := range diff.GetEntries() {
		for _, posting := range ledger.GetPostings(entry.Operation) {
			if key := formatAccountKey(posting.Member, posting.Account); entry.Outcome == protocol.OutcomeApplied && posting.IsDebit {
				netAmounts[key] -= int64(posting.Amount)
			} else if entry.Outcome == protocol.OutcomeApplied {
				netAmounts[key] += int64(posting.Amount)
			}
		}
	}
	for key, account := range accounts {
		supply[account.Currency] += account.Balance
		if expected := int64(account.Balance - block.parent.accounts[key].Balance); netAmounts[key] != expected {
			r.t.Fatalf("the postings of %s sum to %d, expected %d", key, netAmounts[key], expected)
		}
	}
	if !maps.Equal(diff.Supply, supply) {
		r.t.Fatalf("supply is %v, expected %v", diff.Supply, supply)
	}
}

func (r *randomRun) finalizeBlock(block *modelBlock) {
	diffs := r.executor.Finalize(block.hash)
	if block != r.cached[0] && (diffs[0].Parent != r.cached[0].hash || diffs[len(diffs)-1].Checkpoint.Block != block.hash) {
		r.t.Fatal("the finalized diffs do not lead from the previous final block to the new one")
	}
	r.uncommitted = append(r.uncommitted, diffs...)
	r.cached = slices.DeleteFunc(r.cached, func(candidate *modelBlock) bool { return !candidate.hasAncestor(block) })
}

func (r *randomRun) dropBlock(block *modelBlock) {
	r.executor.Retain(func(hash protocol.Hash) bool { return hash != block.hash })
	if block == r.cached[0] {
		return
	}
	r.cached = slices.DeleteFunc(r.cached, func(candidate *modelBlock) bool { return candidate.hasAncestor(block) })
	if _, err := r.executor.Execute(block.hash, []*protocol.Block{r.chain.BuildBlock(block.hash, block.slot+1)}); !errors.Is(err, ledger.ErrUnknownParent) {
		r.t.Fatalf("execution on a dropped block returned %v, expected %v", err, ledger.ErrUnknownParent)
	}
}

func (r *randomRun) commitDiffs() {
	count := r.random.IntN(len(r.uncommitted) + 1)
	r.state.Commit(r.uncommitted[:count])
	r.uncommitted = r.uncommitted[count:]
}

// restartExecutor continues from the encoded summary, and executes the unfinalized blocks again.
func (r *randomRun) restartExecutor() {
	r.state.Commit(r.uncommitted)
	encoded := r.state.GetHead().AppendTo(nil)
	head, err := ledger.DecodeSummary(encoded, r.chain.Network)
	if err != nil || !bytes.Equal(head.AppendTo(nil), encoded) {
		r.t.Fatalf("the summary does not survive encoding: %v", err)
	}
	head.Records = r.state.GetHead().Records // The encoding of a summary excludes its records.
	r.uncommitted, r.executor = nil, ledger.NewExecutor(r.chain.Network, r.state, head)
	for _, block := range r.cached[1:] {
		r.executeBlock(block)
	}
}

func FuzzDecodeSummary(f *testing.F) {
	chain := newChain(f)
	f.Add(chain.State.GetHead().AppendTo(nil))
	f.Add(chain.CommitOperations(newIssuance(1, 1, 5), newTransfer(2, 1, 2, 5), newVotes(3, governance.Change{ProtocolVersion: 2})[0]).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := ledger.DecodeSummary(data, chain.Network); err == nil && !bytes.Equal(summary.AppendTo(nil), data) {
			t.Fatalf("%x decodes but is not canonical", data)
		}
	})
}
