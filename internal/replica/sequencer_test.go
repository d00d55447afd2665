package replica

import (
	"reflect"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSequencerReleasesEachEffectAfterItsWrites(t *testing.T) {
	var s sequencer
	votes, blocks := []protocol.Envelope{{Recipients: []protocol.MemberIndex{1}}}, []protocol.Publication{{}}
	first, second := consensus.Commit{Diffs: make([]*ledger.Diff, 1)}, consensus.Commit{Diffs: make([]*ledger.Diff, 2)}
	blockSync := Write{Store: BlockLog}
	for index, step := range []struct{ actual, expected effects }{
		{s.addOutput(consensus.Output{ProducedBlocks: blocks}), effects{writes: []Write{blockSync}}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{{1}}, SyncedMessages: votes}), effects{}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{{2}}, Commits: []consensus.Commit{first}}), effects{}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{{3}}, ReplacesVoteLog: true, Commits: []consensus.Commit{second}}), effects{}},
		// The later outputs may cite blocks that the first sync missed.
		{s.completeWrite(BlockLog), effects{publications: blocks, writes: []Write{blockSync}}},
		{s.completeWrite(BlockLog), effects{writes: []Write{{Store: VoteLog, Records: [][]byte{{1}, {2}}}}}},
		{s.completeWrite(VoteLog), effects{envelopes: votes, writes: []Write{{Store: FinalState, Commit: first}, blockSync}}},
		{s.completeWrite(BlockLog), effects{writes: []Write{{Store: VoteLog, Records: [][]byte{{3}}, Replaces: true}}}},
		{s.completeWrite(VoteLog), effects{}},
		{s.completeWrite(FinalState), effects{events: []consensus.Event{consensus.CommitEvent{Commit: first}}, writes: []Write{{Store: FinalState, Commit: second}}}},
		{s.completeWrite(FinalState), effects{events: []consensus.Event{consensus.CommitEvent{Commit: second}}}},
	} {
		if !reflect.DeepEqual(step.actual, step.expected) {
			t.Errorf("step %d released %+v, expected %+v", index, step.actual, step.expected)
		}
	}
}
