package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

const maxAnchorAgeSlots = 60

type acceptanceBlock struct {
	*acceptanceModel
	hash protocol.Hash
}

// acceptanceRun grows competing branches, finalizes one, and sometimes restarts from the encoded state.
type acceptanceRun struct {
	t              *testing.T
	random         *rand.Rand
	chain          *chaintest.Chain
	blocks         []acceptanceBlock // The final block, then its descendants.
	replayed       *ledger.Records   // Built from the committed changes, as in a recovery.
	operationCount uint64
	entryCounts    map[string]int
	// recentAnchorOdds is the number of blocks per recent anchor.
	recentAnchorOdds int
}

func TestAcceptanceAndReturnsMatchModel(t *testing.T) {
	versiontest.RunOnVersions(t, checkAcceptanceAndReturnsMatchModel)
}

func checkAcceptanceAndReturnsMatchModel(t *testing.T) {
	entryCounts := map[string]int{}
	for seed := range uint64(16) {
		fixture := versiontest.ApplyVersion(t, protocoltest.NewVersion2Fixture(4, 4, 4))
		fixture.Genesis.Timing.MaxLifetimeMs = 10 * fixture.Genesis.Timing.SlotMs
		chain := chaintest.NewChain(t, fixture)
		// From this slot on, an anchor can be old enough for a stall.
		start := chain.CommitBlock(100).Checkpoint
		model := &acceptanceModel{slot: start.Slot, balances: [...]uint64{openingBalance, openingBalance, openingBalance}, extensionSlots: map[int]protocol.Slot{}}
		model.isVersion3, model.refundableSlotCount = chain.Network.Configuration.IsVersion3(), int(start.Slot)
		model.isVersion4, model.isVersion5 = chain.Network.Configuration.IsVersion4(), chain.Network.Configuration.IsVersion5()
		run := &acceptanceRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), chain: chain, blocks: []acceptanceBlock{{model, start.Block}}, entryCounts: entryCounts}
		if run.recentAnchorOdds = 2; seed >= 12 { // In protocol version 5, a stall needs maxAnchorAgeSlots without a recent anchor.
			run.recentAnchorOdds = 40
		}
		for range 30 {
			for range 1 + run.random.IntN(6) {
				run.addBlock(run.selectBlock())
			}
			run.commitBlock(run.selectBlock())
		}
	}
	for kind, outcomes := range map[protocol.OperationKind][]protocol.Outcome{
		protocol.KindTransfer:      {protocol.OutcomeReserved, protocol.OutcomeAccountClosed, protocol.OutcomeInsufficientFunds},
		protocol.KindAcceptance:    {protocol.OutcomeNotReserved},
		protocol.KindRefusal:       {protocol.OutcomeNotReserved},
		protocol.KindTimeout:       {protocol.OutcomeInvalidOperation},
		protocol.KindReturn:        {protocol.OutcomeOriginalNotProven, protocol.OutcomeReturnExceedsOriginal, protocol.OutcomeAccountClosed},
		protocol.KindRecall:        {protocol.OutcomeOriginalNotProven},
		protocol.KindRecallRefusal: {protocol.OutcomeOriginalNotProven},
	} {
		for _, outcome := range append(outcomes, protocol.OutcomeApplied) {
			if count := entryCounts[fmt.Sprint(kind, outcome)]; count < 5 {
				t.Errorf("the workload gave a %s the outcome %d only %d times", kind, outcome, count)
			}
		}
	}
}

func (r *acceptanceRun) selectBlock() acceptanceBlock {
	return r.blocks[r.selectRecentIndex(len(r.blocks), 3)]
}

func (r *acceptanceRun) selectRecentIndex(count, maxAge int) int {
	return count - 1 - r.random.IntN(min(count, maxAge))
}

func computeAuditPath(leaves []protocol.Hash, position int) []protocol.Hash {
	split := 1
	for 2*split < len(leaves) {
		split *= 2
	}
	switch {
	case len(leaves) == 1:
		return nil
	case position < split:
		return append(computeAuditPath(leaves[:split], position), computeTreeHash(leaves[split:]))
	}
	return append(computeAuditPath(leaves[split:], position-split), computeTreeHash(leaves[:split]))
}

// generateEntry links to any recent entry, whatever its outcome, sometimes of another branch or with an altered original.
func (r *acceptanceRun) generateEntry(source acceptanceBlock) modelEntry {
	r.operationCount++
	member, amount := protocol.MemberIndex(r.random.IntN(modelMemberCount)), 1+r.random.Uint64N(openingBalance/3)
	if r.random.IntN(10) == 0 {
		source = r.selectBlock()
	}
	switch choice := r.random.IntN(12); {
	case choice == 0:
		policies := []protocol.AccountPolicy{{}, {}, {Incoming: protocol.IncomingClosed}, requireAcceptance(1), requireAcceptance(2), requireAcceptance(3)}
		return modelEntry{operation: protocoltest.NewPolicy(r.operationCount, member, policies[r.random.IntN(len(policies))])}
	case choice > 3 && len(source.entries) > 0:
		if position := r.selectRecentIndex(len(source.entries), 12); source.entries[position].original.Amount > 0 {
			return r.generateLinkedEntry(source, position)
		}
	}
	return modelEntry{operation: newTransfer(r.operationCount, member, protocol.MemberIndex(r.random.IntN(modelMemberCount)), amount)}
}

func (r *acceptanceRun) generateLinkedEntry(source acceptanceBlock, position int) modelEntry {
	entry := modelEntry{original: source.entries[position].original, provenPosition: position, provenLeaves: source.leaves}
	switch r.random.IntN(20) {
	case 0:
		entry.original.Amount++
	case 1:
		entry.original.Creditor = (entry.original.Creditor + 1) % modelMemberCount
	case 2:
		entry.provenLeaves = source.leaves[:position+1]
	}
	proof := &protocol.EntryProof{Operation: source.entries[position].operation, Position: uint64(position), LeafSlot: source.entries[position].slot,
		LedgerSize: uint64(len(entry.provenLeaves)), InclusionPath: computeAuditPath(entry.provenLeaves, position)}
	kinds := []protocol.OperationKind{protocol.KindAcceptance, protocol.KindAcceptance, protocol.KindRefusal, protocol.KindTimeout,
		protocol.KindReturn, protocol.KindReturn, protocol.KindReturn, protocol.KindRecall, protocol.KindRecall, protocol.KindRecallRefusal, protocol.KindRecallRefusal}
	entry.operation = protocoltest.NewLinked(r.operationCount, kinds[r.random.IntN(len(kinds))], entry.original, proof)
	if entry.operation.Kind == protocol.KindReturn {
		entry.operation.Amount = 1 + r.random.Uint64N(entry.original.Amount*5/4)
	}
	if len(entry.operation.Extensions) > 8000 { // Proofs of proofs grow without a limit.
		entry.operation.Extensions, entry.provenLeaves = nil, make([]protocol.Hash, 1)
	}
	return entry
}

func (r *acceptanceRun) addBlock(parent acceptanceBlock) {
	entries := make([]modelEntry, r.random.IntN(10))
	batches := make([]*protocol.Batch, len(entries))
	for index := range entries {
		entry := r.generateEntry(parent)
		batches[index] = r.chain.SignBatchWith(protocoltest.GetSigner(entry.operation.Member, "payment"), protocol.Reference{Slot: parent.slot, Block: parent.hash}, entry.operation)
		entry.operation = batches[index].Operations[0]
		entries[index] = entry
	}
	header := protocol.Header{Slot: parent.slot + 1 + protocol.Slot(r.random.IntN(3)), Parents: []protocol.Hash{parent.hash}}
	header.Anchor.Slot = header.Slot - maxAnchorAgeSlots + 6 - protocol.Slot(r.random.IntN(10))
	if r.chain.Network.Configuration.IsVersion4() && r.random.IntN(r.recentAnchorOdds) == 0 { // Only a recent anchor passes a deadline.
		header.Anchor.Slot = header.Slot - 1 - protocol.Slot(r.random.IntN(3))
	}
	block := protocol.SignBlock(r.chain.Network.GenesisHash, protocoltest.GetSigner(0, "consensus"), header, batches)
	diff, err := r.chain.Executor.Execute(parent.hash, []*protocol.Block{block})
	if err != nil {
		r.t.Fatal(err)
	}

	model := parent.cloneModel()
	anchorSlot := max(model.anchorSlot, header.Anchor.Slot)
	released := model.advanceTo(header.Slot, anchorSlot+maxAnchorAgeSlots)
	if !slices.EqualFunc(released, diff.Timeouts, func(expected modelTransfer, actual protocol.Operation) bool {
		link, _ := actual.DecodeLink()
		return link.Original == expected.Original
	}) {
		r.t.Fatalf("timeouts %+v, expected those of %+v", diff.Timeouts, released)
	}
	for index, timeout := range diff.Timeouts {
		model.addEntry(modelEntry{operation: timeout, outcome: protocol.OutcomeApplied, original: released[index].Original})
	}
	var outcomes []protocol.Outcome
	for _, entry := range entries {
		if entry.operation.Kind == protocol.KindTransfer {
			entry.original = protocol.NewOriginal(&entry.operation, uint64(len(model.leaves)))
		}
		entry.outcome = model.applyEntry(entry, r.chain.Network.Timing)
		model.addEntry(entry)
		outcomes = append(outcomes, entry.outcome)
	}
	if model.isVersion5 && model.hasOpenReservation() {
		model.anchorSlot = anchorSlot
	}
	assertOutcomes(r.t, diff, outcomes...)
	r.assertState(parent.acceptanceModel, model, diff)
	r.blocks = append(r.blocks, acceptanceBlock{model, block.Hash})
}

func (r *acceptanceRun) assertState(parent, model *acceptanceModel, diff *ledger.Diff) {
	stored, posted := parent.balances, parent.balances
	for _, change := range diff.Accounts {
		stored[change.Member] = change.Balance
	}
	for entry := range diff.GetEntries() {
		r.entryCounts[fmt.Sprint(entry.Operation.Kind, entry.Outcome)]++
		for _, posting := range entry.GetPostings() {
			if posting.IsDebit {
				posting.Amount = -posting.Amount
			}
			posted[posting.Member] += posting.Amount
		}
	}
	var supply uint64
	for member, balance := range stored {
		supply += balance + diff.Records.GetReservedAmount(protocol.MemberIndex(member), []byte("usd"))
	}
	if stored != model.balances || posted != model.balances || supply != modelMemberCount*openingBalance || diff.Checkpoint.LogRoot != computeTreeHash(model.leaves) {
		r.t.Fatalf("balances %v, by postings %v, with supply %d; expected %v and the model's log root", stored, posted, supply, model.balances)
	}
}

func (r *acceptanceRun) commitBlock(block acceptanceBlock) {
	applyFrame := func(records *ledger.Records, frame []byte) *ledger.Records {
		records, err := records.ApplyFrame(frame)
		if err != nil {
			r.t.Fatal(err)
		}
		return records
	}
	diffs := r.chain.Executor.Finalize(block.hash)
	r.chain.State.Commit(diffs)
	for _, diff := range diffs {
		r.replayed = applyFrame(r.replayed, diff.RecordChanges)
	}
	head := *r.chain.State.GetHead()
	r.chain.Executor.MarkCommitted(head.Height)
	r.blocks = []acceptanceBlock{block}
	switch committed := head.Records; r.random.IntN(4) {
	case 0:
		head.Records = r.replayed
	case 1:
		head.Records = nil
		for frame := range committed.IterateFrames(100) {
			head.Records = applyFrame(head.Records, frame)
		}
	default:
		return
	}
	r.chain.Executor = ledger.NewExecutor(r.chain.Network, r.chain.State, &head)
}
