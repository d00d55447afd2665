package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const (
	benchmarkMemberCount = 400
	benchmarkBlockCount  = 10
	transfersPerBlock    = 2000
)

func newLargeChain(b *testing.B, accountsPerMember int) *chaintest.Chain {
	fixture := protocoltest.NewFixture(benchmarkMemberCount, 50, 100)
	balances := bytes.NewBuffer(fixture.Balances)
	for index := range benchmarkMemberCount * accountsPerMember {
		fmt.Fprintf(balances, "member-%03d,account-%d,USD,1000000\n", index%benchmarkMemberCount, index/benchmarkMemberCount)
	}
	fixture.Balances, fixture.Genesis.BalancesHash = balances.Bytes(), sha256.Sum256(balances.Bytes())
	return chaintest.NewChain(b, fixture)
}

// buildBranch returns blocks of transfers between uniformly random accounts.
func buildBranch(chain *chaintest.Chain, random *rand.Rand, accountsPerMember int) (blocks []*protocol.Block) {
	parent := chain.State.GetHead().Checkpoint.Block
	for slot := range protocol.Slot(benchmarkBlockCount) {
		batches := make([]*protocol.Batch, 100)
		for batchIndex := range batches {
			member, operations := protocol.MemberIndex(random.IntN(benchmarkMemberCount)), make([]protocol.Operation, transfersPerBlock/len(batches))
			for index := range operations {
				operations[index] = newTransfer(random.Uint64(), member, protocol.MemberIndex(random.IntN(benchmarkMemberCount)), 1)
				operations[index].DebitAccount = fmt.Append(nil, "account-", random.IntN(accountsPerMember))
				operations[index].CreditAccount = fmt.Append(nil, "account-", random.IntN(accountsPerMember))
			}
			batches[batchIndex] = chain.SignBatch(operations...)
		}
		blocks = append(blocks, chain.BuildBlock(parent, slot+2, batches...))
		parent = blocks[slot].Hash
	}
	return blocks
}

// BenchmarkReorganization reverts 20,000 tentative transfers and executes 20,000 others.
func BenchmarkReorganization(b *testing.B) {
	for _, accountsPerMember := range []int{10, 1000} {
		b.Run(fmt.Sprintf("accounts=%d", benchmarkMemberCount*accountsPerMember), func(b *testing.B) {
			runReorganizations(b, newLargeChain(b, accountsPerMember), accountsPerMember)
		})
	}
	// Every member has a policy and 25 open reservations on an account that the transfers do not use.
	b.Run("reservations=10000", func(b *testing.B) {
		chain := newLargeChain(b, 10)
		var operations []protocol.Operation
		for member := range protocol.MemberIndex(benchmarkMemberCount) {
			operations = append(operations, protocoltest.NewPolicy(0, member, requireAcceptance(600)))
			for number := range uint64(25) {
				operations = append(operations, newTransfer(1+number, (member+1)%benchmarkMemberCount, member, 1))
			}
		}
		chain.CommitOperations(operations...)
		runReorganizations(b, chain, 10)
	})
}

func runReorganizations(b *testing.B, chain *chaintest.Chain, accountsPerMember int) {
	random := rand.New(rand.NewPCG(1, 0))
	branches := [][]*protocol.Block{buildBranch(chain, random, accountsPerMember), buildBranch(chain, random, accountsPerMember)}
	for round := 0; b.Loop(); round++ {
		chain.Executor.Retain(func(protocol.Hash) bool { return false })
		for _, block := range branches[round%2] {
			if diff, err := chain.Executor.Execute(block.Parents[0], []*protocol.Block{block}); err != nil || diff.Outcomes[0] != protocol.OutcomeApplied {
				b.Fatalf("execution failed: %v", err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkBlockCount*transfersPerBlock), "ns/transfer")
}

// BenchmarkEmptyBlock executes, finalizes and releases one empty block.
func BenchmarkEmptyBlock(b *testing.B) {
	chain := newChain(b)
	parent := chain.Network.GenesisHash
	for height := uint64(1); b.Loop(); height++ {
		block := &protocol.Block{Header: &protocol.Header{Slot: protocol.Slot(height)}}
		id := newID(height)
		copy(block.Hash[:], id[:])
		if _, err := chain.Executor.Execute(parent, []*protocol.Block{block}); err != nil {
			b.Fatal(err)
		}
		parent = block.Hash
		chain.Executor.Finalize(parent)
		chain.Executor.MarkCommitted(height)
	}
}

// BenchmarkAcceptance reserves 2,000 transfers in one chain block, and accepts them in the next.
func BenchmarkAcceptance(b *testing.B) {
	chain := newLargeChain(b, 0)
	var policies, transfers []protocol.Operation
	for number := range uint64(transfersPerBlock) {
		member := protocol.MemberIndex(number % benchmarkMemberCount)
		policies = append(policies, protocoltest.NewPolicy(0, member, requireAcceptance(600)))
		transfers = append(transfers, newTransfer(1+number, (member+1)%benchmarkMemberCount, member, 1))
	}
	executeBlock := func(parent *ledger.Diff, block *protocol.Block) *ledger.Diff {
		diff, err := chain.Executor.Execute(parent.Checkpoint.Block, []*protocol.Block{block})
		if err != nil || diff.Outcomes[0].IsRejection() {
			b.Fatalf("execution failed: %v", err)
		}
		return diff
	}
	buildBlock := func(parent *ledger.Diff, operations []protocol.Operation) *protocol.Block {
		var batches []*protocol.Batch
		for _, operation := range operations {
			batches = append(batches, chain.SignBatch(operation))
		}
		return chain.BuildBlock(parent.Checkpoint.Block, parent.Checkpoint.Slot+1, batches...)
	}
	head := chain.CommitOperations(policies...)
	reserving := buildBlock(head, transfers)
	var acceptances []protocol.Operation
	for entry := range executeBlock(head, reserving).GetEntries() {
		acceptances = append(acceptances, protocoltest.NewLinked(1<<32+entry.Position, protocol.KindAcceptance, protocol.NewOriginal(entry.Operation, entry.Position), nil))
	}
	accepting := buildBlock(executeBlock(head, reserving), acceptances)
	for b.Loop() {
		chain.Executor.Retain(func(protocol.Hash) bool { return false })
		executeBlock(executeBlock(head, reserving), accepting)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*transfersPerBlock), "ns/transfer")
}
