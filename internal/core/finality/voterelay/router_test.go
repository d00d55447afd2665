package voterelay

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const signerCount = 40

var fixture = protocoltest.NewVersion1Fixture(signerCount, 1, signerCount)

// fixedChain always has the same candidate, and every peer is live.
type fixedChain struct{ finality.Chain }

func (fixedChain) SelectCandidate(time.Time, protocol.Anchor) (protocol.Checkpoint, bool) {
	return protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 1}, true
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
		Network: protocol.NewNetwork(fixture.Genesis), Self: self, Signer: protocoltest.GetSigner(self, "consensus"), Chain: fixedChain{}, Peers: fixedChain{},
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
	s.machine.HandleMessage(s.now, 0, UnwrapMessage(protocol.AssumeVerified(message)))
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
	if slices.Sort(actual); !slices.Equal(slices.Compact(expected), actual) || len(actual) > 16 {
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

func TestRelayReportsSplitAndRecipientSkips(t *testing.T) {
	relays := newTestSigner(t, 0, ModeRegional).machine.GetForwarders(1)[0]
	relay := newTestSigner(t, relays[0], ModeRegional)
	relay.receive(&SplitMessage{[]*protocol.Certificate{signGroup(2, 0, 20), signGroup(3, 20, 40)}})
	messages := relay.advance().Messages
	index := slices.IndexFunc(messages, func(envelope protocol.Envelope) bool { return envelope.Message.GetType() == TypeSplit })
	if index < 0 || len(messages[index].Recipients) != signerCount/5-1 {
		t.Fatalf("expected a split message for the region's other signers, actual %v", messages)
	}
	if relay.advance(); relay.GetStatistics().SplitCount != 1 {
		t.Errorf("expected one report, actual %+v", relay.GetStatistics())
	}
	decoded, err := DecodeMessage(TypeSplit, messages[index].Message.AppendTo(nil))
	if err != nil || !reflect.DeepEqual(messages[index].Message, decoded) || protocol.NewNetwork(fixture.Genesis).Verify(decoded) != nil {
		t.Fatalf("decoded %v, error %v", decoded, err)
	}
	recipient := newTestSigner(t, messages[index].Recipients[0], ModeRegional)
	recipient.advance()
	recipient.receive(decoded)
	if actual := findVoteRecipients(recipient.advance(), protocol.VoteSkip); len(actual) != signerCount {
		t.Errorf("expected a skip vote for all signers, actual recipients %v", actual)
	}
}

func TestFalseSplitOfOneThirdTriggersNoSkip(t *testing.T) {
	s := newTestSigner(t, 0, ModeRegional)
	s.receive(&SplitMessage{[]*protocol.Certificate{signGroup(2, 1, 7), signGroup(3, 7, 14)}})
	if actual := findVoteRecipients(s.advance(), protocol.VoteSkip); actual != nil {
		t.Errorf("expected no skip vote, actual recipients %v", actual)
	}
}

func TestInvalidSplitMessagesAreRefused(t *testing.T) {
	forged, otherView, otherKind := signGroup(2, 0, 2), signGroup(3, 2, 4), signGroup(2, 0, 2)
	forged.Signatures[1].Signature[0] ^= 1
	otherView.View.Number, otherKind.Kind = 2, protocol.VoteFinalize
	for name, groups := range map[string][]*protocol.Certificate{
		"empty": nil, "forged": {forged}, "two views": {signGroup(2, 0, 2), otherView}, "finalize": {otherKind},
		"repeated signer": {signGroup(2, 0, 2), signGroup(3, 1, 3)}, "no signer": {signGroup(2, signerCount, signerCount+1)},
	} {
		if protocol.NewNetwork(fixture.Genesis).Verify(&SplitMessage{groups}) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	if _, err := DecodeMessage(TypeSplit, []byte{1}); err == nil {
		t.Error("expected an error for a truncated payload")
	}
}
