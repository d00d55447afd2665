package forkchoice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestBlockIsCitableUnlessMoreSignersLackItThanCanBeByzantine(t *testing.T) {
	const byzantineCount = (signerCount - 1) / 3
	for name, testCase := range map[string]struct {
		citingSlot          protocol.Slot
		lackingCount        protocol.MemberIndex
		isOverdue, expected bool
	}{
		"acknowledged":                   {4, byzantineCount, false, true},
		"unacknowledged":                 {4, byzantineCount + 1, false, false},
		"acknowledgments are in transit": {3, signerCount, false, true},
		"overdue and acknowledged":       {3, byzantineCount, true, true},
		"overdue and unacknowledged":     {3, byzantineCount + 1, true, false},
		"overdue, of the previous round": {2, 0, true, false},
	} {
		f := newFixture(t)
		block := f.addBlock(1, 0, 0, f.genesis)
		f.schedule.IsOverdue = testCase.isOverdue
		f.addInventories(func(signer protocol.MemberIndex) bool { return signer >= testCase.lackingCount }, block)
		require.Equal(t, testCase.expected, f.NewCitationCheck(f.state, testCase.citingSlot)(block), name)
	}
}

// A minority must extend its DAG during a partition, and cite that branch afterwards.
func TestBranchOfAPartitionStaysCitable(t *testing.T) {
	const citingSlot = 20
	f := newCoordinatingFixture(t)
	cited, other := f.addBlock(1, 0, 0, f.genesis), f.addBlock(1, 1, 0, f.genesis)
	f.addInventories(isAnySigner)
	require.False(t, f.NewCitationCheck(f.state, citingSlot)(cited))
	f.state.Now = f.state.Now.Add(time.Second)
	require.True(t, f.NewCitationCheck(f.state, citingSlot)(cited), "the inventories have lapsed")

	f.Self = f.getProducer(7, 0)
	own := f.addBlock(7, 0, 0, cited)
	f.addInventories(isAnySigner)
	isCitable := f.NewCitationCheck(f.state, citingSlot)
	require.Equal(t, []bool{true, true, false}, []bool{isCitable(own), isCitable(cited), isCitable(other)})
}
