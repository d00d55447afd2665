package audit

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// randomLedger is an honest ledger whose members send operations of every kind, with any key, reference and expiry.
type randomLedger struct {
	*history
	random     *rand.Rand
	references []protocol.Reference
	nextNumber uint64
}

func selectElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (l *randomLedger) generateOperation(member protocol.MemberIndex) protocol.Operation {
	l.nextNumber++
	operation := protocoltest.NewTransfer(l.nextNumber, member, protocol.MemberIndex(l.random.IntN(5)), selectElement[uint64](l.random, 1, 1<<60), 0)
	switch l.random.IntN(5) {
	case 0:
		name := []string{"member-004"}
		return selectElement(l.random,
			governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: fmt.Sprint("127.0.0.1:", 100+l.nextNumber)}},
			governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Suspend: name}},
			governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Reinstate: name}},
		).BuildOperation(member, operation.ID, 0)
	case 1:
		operation.Kind = protocol.KindTransfer + protocol.OperationKind(l.random.IntN(int(protocol.KindFence)))
	case 2:
		return protocoltest.NewPolicy(l.nextNumber, member, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600})
	}
	return operation
}

func (l *randomLedger) commitRandomBlock() {
	timing, head := l.chain.Network.Timing, l.chain.State.GetHead().Checkpoint
	l.references = append(l.references, protocol.Reference{Slot: head.Slot, Block: head.Block})
	var batches []*protocol.Batch
	for range 4 {
		operation := l.generateOperation(protocol.MemberIndex(l.random.IntN(5)))
		reference := l.references[max(0, len(l.references)-selectElement(l.random, 1, 1, 2, 5))]
		lifetimeMs := selectElement(l.random, timing.MaxLifetimeMs, timing.MaxLifetimeMs, 60_000, -timing.DuplicateWindowMs/2, -timing.DuplicateWindowMs)
		operation.ExpiresAtMs = l.chain.Network.GetSlotTimeMs(reference.Slot) + lifetimeMs
		purpose := map[bool]string{false: "payment", true: "administration"}[operation.Kind == protocol.KindGovernance]
		batches = append(batches, l.chain.SignBatchWith(protocoltest.GetSigner(operation.Member, purpose), reference, operation))
	}
	delayMs := selectElement(l.random, timing.SlotMs, timing.SlotMs, timing.SlotMs, timing.SlotMs, timing.MaxLifetimeMs, timing.DuplicateWindowMs/2-timing.MaxLifetimeMs/2)
	l.addDiff(l.chain.CommitBlock(timing.CountSlots(delayMs), batches...))
}

func TestReplayPassesOnRandomLedgersOlderThanTheDuplicateWindow(t *testing.T) {
	expiredActionCount := 0
	for seed := range testtier.SelectSeedCount(10, 200) {
		l := &randomLedger{history: &history{t: t, fixture: protocoltest.NewFixture(5, 4, 4)}, random: rand.New(rand.NewPCG(seed, 0))}
		l.chain = chaintest.NewChain(t, l.fixture)
		l.chain.CommitBlock(l.chain.Network.Timing.CountSlots(l.chain.Network.Timing.DuplicateWindowMs))
		for range 100 {
			l.commitRandomBlock()
		}
		for _, entry := range l.entries {
			if entry.Operation.Kind == protocol.KindGovernance && entry.Outcome == protocol.OutcomeExpiredEntry {
				expiredActionCount++
			}
		}
		_, err := verifyBytes(t, l.fixture.Genesis, l.fixture.Balances, l.encodeExport(l.entries, []byte("none")))
		require.ErrorContains(t, err, "decode receipt", "seed %d", seed) // The replay passed.
	}
	require.NotZero(t, expiredActionCount)
}
