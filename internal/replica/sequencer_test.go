package replica

import (
	"reflect"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The first bytes of vote log records: the format version, the type and a vote's kind.
var (
	notarizeRecord    = []byte{1, 1, byte(protocol.VoteNotarize)}
	finalizeRecord    = []byte{1, 1, byte(protocol.VoteFinalize)}
	certificateRecord = []byte{1, 2, byte(protocol.VoteNotarize)}
)

var (
	notarizeOutput = consensus.Output{VoteLogRecords: [][]byte{notarizeRecord}, SyncedMessages: []protocol.Envelope{{Recipients: []protocol.MemberIndex{1}}}}
	finalizeOutput = consensus.Output{VoteLogRecords: [][]byte{finalizeRecord}, SyncedMessages: []protocol.Envelope{{Recipients: []protocol.MemberIndex{2}}}}
	blockSync      = Write{Store: BlockLog}
)

type sequencerStep struct{ actual, expected effects }

func checkSteps(t *testing.T, steps []sequencerStep) {
	t.Helper()
	for index, step := range steps {
		if !reflect.DeepEqual(step.actual, step.expected) {
			t.Errorf("step %d released %+v, expected %+v", index, step.actual, step.expected)
		}
	}
}

func newVoteWrite(records ...[]byte) Write { return Write{Store: VoteLog, Records: records} }

func TestSequencerReleasesEachEffectAfterItsWrites(t *testing.T) {
	var s sequencer
	blocks := []*protocol.Block{{}}
	first, second := consensus.Commit{Diffs: make([]*ledger.Diff, 1)}, consensus.Commit{Diffs: make([]*ledger.Diff, 2)}
	checkSteps(t, []sequencerStep{
		{s.addOutput(consensus.Output{ProducedBlocks: blocks}), effects{writes: []Write{blockSync}}},
		{s.addOutput(notarizeOutput), effects{}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{finalizeRecord}, Commits: []consensus.Commit{first}}), effects{}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{{3}}, ReplacesVoteLog: true, Commits: []consensus.Commit{second}}), effects{}},
		// The later outputs may cite blocks that the first sync missed.
		{s.completeWrite(BlockLog), effects{publications: blocks, writes: []Write{blockSync}}},
		{s.completeWrite(BlockLog), effects{writes: []Write{{Store: FinalState, Commit: first}, newVoteWrite(notarizeRecord, finalizeRecord)}}},
		{s.completeWrite(VoteLog), effects{envelopes: notarizeOutput.SyncedMessages, writes: []Write{{Store: VoteLog, Records: [][]byte{{3}}, Replaces: true}}}},
		{s.completeWrite(VoteLog), effects{}},
		{s.completeWrite(FinalState), effects{events: []consensus.Event{consensus.CommitEvent{Commit: first}}, writes: []Write{{Store: FinalState, Commit: second}}}},
		{s.completeWrite(FinalState), effects{events: []consensus.Event{consensus.CommitEvent{Commit: second}}}},
	})
}

func TestFinalizeVoteDoesNotWaitForBodies(t *testing.T) {
	var s sequencer
	checkSteps(t, []sequencerStep{
		{s.requestBlockSync(), effects{writes: []Write{blockSync}}},
		{s.addOutput(finalizeOutput), effects{writes: []Write{newVoteWrite(finalizeRecord)}}},
		{s.completeWrite(VoteLog), effects{envelopes: finalizeOutput.SyncedMessages}},
	})
}

func TestRetransmissionWaitsForTheWriteOfItsVote(t *testing.T) {
	var s sequencer
	vote, retransmission := notarizeOutput.SyncedMessages[0], consensus.Output{SyncedMessages: notarizeOutput.SyncedMessages}
	checkSteps(t, []sequencerStep{
		{s.addOutput(notarizeOutput), effects{writes: []Write{blockSync}}},
		{s.addOutput(retransmission), effects{}},
		{s.completeWrite(BlockLog), effects{writes: []Write{newVoteWrite(notarizeRecord)}}},
		{s.addOutput(retransmission), effects{}},
		{s.completeWrite(VoteLog), effects{envelopes: []protocol.Envelope{vote, vote, vote}}},
		{s.addOutput(retransmission), effects{envelopes: []protocol.Envelope{vote}}},
	})
}

func TestOnlyCertificatesWaitForALaterSync(t *testing.T) {
	var s sequencer
	certificate, stateRecord := consensus.Output{VoteLogRecords: [][]byte{certificateRecord}}, finality.GetInitialLog()[0]
	checkSteps(t, []sequencerStep{
		{s.addOutput(certificate), effects{}},
		{s.addOutput(consensus.Output{VoteLogRecords: [][]byte{stateRecord}}), effects{writes: []Write{newVoteWrite(certificateRecord, stateRecord)}}},
		{s.completeWrite(VoteLog), effects{}},
	})
	for count := 1; count <= maxDeferredCount; count++ {
		if actual, expected := len(s.addOutput(certificate).writes), count/maxDeferredCount; actual != expected {
			t.Fatalf("certificate %d starts %d writes, expected %d", count, actual, expected)
		}
	}
}
