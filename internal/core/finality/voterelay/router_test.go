package voterelay

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const signerCount = 40

var fixture = protocoltest.NewFixture(signerCount, 1, signerCount)

// fixedChain always has the same candidate, and every peer is live.
type fixedChain struct{ finality.Chain }

func (fixedChain) SelectVotes(time.Time, finality.VoteRequest) finality.VoteSelection {
	return finality.VoteSelection{Candidates: []finality.Candidate{{Slot: 1, Checkpoint: protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 1}}}}
}

func (fixedChain) Extends(_, _ protocol.Hash) bool { return true }

func (fixedChain) GetBlockDelayBound(_ time.Time, delayBound time.Duration) time.Duration {
	return delayBound
}

func (fixedChain) GetRoundTripTime(protocol.MemberIndex) (time.Duration, bool) { return 0, true }

type testSigner struct {
	*Router
	now time.Time
}

// newTestSigner returns a signer whose next output has its notarize vote for view 1.
func newTestSigner(t *testing.T, self protocol.MemberIndex, mode Mode) *testSigner {
	t.Helper()
	now := fixture.Genesis.StartTime
	machine, err := finality.NewMachine(finality.Config{
		Network: protocol.NewNetwork(fixture.Genesis), Self: self, Signer: protocoltest.GetSigner(self, "consensus"),
		Chain: fixedChain{}, SlotChain: fixedChain{}, Peers: fixedChain{},
	}, now, nil, finality.GetInitialLog(), true)
	if err != nil {
		t.Fatal(err)
	}
	for peer := range protocol.MemberIndex(signerCount) {
		machine.HandleMessage(now, peer, protocol.AssumeVerified(&finality.RestartReply{}))
	}
	return &testSigner{NewRouter(machine, self, mode), now}
}

func (s *testSigner) advance() finality.Output {
	s.machine.Advance(s.now)
	return s.TakeOutput(s.now)
}

func (s *testSigner) receive(message protocol.Message) {
	s.machine.HandleMessage(s.now, 0, protocol.AssumeVerified(message))
}

func findVoteRecipients(output finality.Output, kind protocol.VoteKind) []protocol.MemberIndex {
	for _, envelope := range output.SyncedMessages {
		if message, isVotes := envelope.Message.(*finality.VoteMessage); isVotes && message.Votes[0].Kind == kind {
			return envelope.Recipients
		}
	}
	return nil
}

// signGroup returns the notarize votes for block in view 1 of the signers from first to below end.
func signGroup(block byte, first, end protocol.MemberIndex) *protocol.Certificate {
	group := &protocol.Certificate{Statement: protocol.Statement{View: protocol.View{Number: 1}, Checkpoint: protocol.Checkpoint{Block: protocol.Hash{block}, Slot: 1}}}
	for signer := first; signer < end; signer++ {
		vote := protocol.SignVote(fixture.Genesis.ComputeHash(), signer, protocoltest.GetSigner(signer, "consensus"), group.Statement)
		group.Signatures = append(group.Signatures, vote.VoteSignature)
	}
	return group
}

func TestVoteGoesToRelaysAndThenToAll(t *testing.T) {
	if actual := findVoteRecipients(newTestSigner(t, 0, ModeAutomatic).advance(), protocol.VoteNotarize); len(actual) != signerCount {
		t.Errorf("expected a small committee to vote directly, actual recipients %v", actual)
	}
	s := newTestSigner(t, 0, ModeRegional)
	expected := append(slices.Concat(s.machine.GetForwarders(1)...), 0)
	actual := findVoteRecipients(s.advance(), protocol.VoteNotarize)
	slices.Sort(expected)
	if slices.Sort(actual); !slices.Equal(slices.Compact(expected), actual) || len(actual) > 26 {
		t.Fatalf("expected recipients %v, actual %v", expected, actual)
	}
	for s.GetStatistics().FallbackCount == 0 {
		if s.now = s.GetDeadline(); s.now.IsZero() {
			t.Fatal("no fallback is scheduled")
		}
		actual = findVoteRecipients(s.advance(), protocol.VoteNotarize)
	}
	if len(actual) != signerCount {
		t.Errorf("expected a fallback to all signers, actual recipients %v", actual)
	}
}

func TestCertificateCancelsFallback(t *testing.T) {
	s := newTestSigner(t, 0, ModeRegional)
	s.advance()
	s.receive(finality.NewCertificateMessage(signGroup(1, 1, 28)))
	s.advance()
	if slices.ContainsFunc(s.pendingVotes, func(pending pendingVote) bool { return pending.vote.Statement == signGroup(1, 0, 0).Statement }) {
		t.Error("the notarize vote is still pending after its certificate")
	}
}
