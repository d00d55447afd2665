package finality

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// driver feeds scripted messages to member 0.
type driver struct {
	*Machine
	t     testing.TB
	chain *fakeChain
	now   time.Time
	// records is the vote log, and roundTripTimes the PeerView. A member without an entry has 100 ms.
	records        [][]byte
	roundTripTimes map[protocol.MemberIndex]time.Duration
	unreachable    []protocol.MemberIndex
}

// newDriver returns a signer that has completed its restart query and whose chain offers no candidate.
func newDriver(t testing.TB, signerCount int) *driver {
	network := protocol.NewNetwork(protocoltest.NewFixture(signerCount, 1, signerCount).Genesis)
	d := &driver{t: t, chain: &fakeChain{tree: newBlockTree(), isBlocked: true}, now: network.StartTime, records: GetInitialLog(),
		roundTripTimes: map[protocol.MemberIndex]time.Duration{}}
	d.restart(Config{Network: network, Signer: protocoltest.GetSigner(0, "consensus"), Chain: d.chain, SlotChain: fakeSlotChain{d.chain, network}, Peers: d})
	d.respondToQuery(RestartReply{})
	return d
}

func (d *driver) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return max(d.roundTripTimes[member], 100*time.Millisecond), !slices.Contains(d.unreachable, member)
}

func (d *driver) restart(config Config) Output {
	var err error
	if d.Machine, err = NewMachine(config, d.now, nil, d.records, d.records != nil); err != nil {
		d.t.Fatal(err)
	}
	return d.advance(0)
}

func (d *driver) advance(duration time.Duration) Output {
	d.now = d.now.Add(duration)
	d.Advance(d.now)
	output := d.TakeOutput()
	if output.ReplacesLog {
		d.records = nil
	}
	d.records = append(d.records, output.LogRecords...)
	return output
}

// offerCandidate sets the clock to slot, and lets the chain offer a candidate.
func (d *driver) offerCandidate(slot protocol.Slot) {
	d.now, d.chain.isBlocked = d.config.Network.GetSlotTime(slot), false
}

func (d *driver) deliver(from protocol.MemberIndex, message protocol.Message) Output {
	d.HandleMessage(d.now, from, protocol.AssumeVerified(message))
	return d.advance(0)
}

func (d *driver) respondToQuery(reply RestartReply) Output {
	for _, signer := range d.epoch.Signers[1:] {
		d.HandleMessage(d.now, signer, protocol.AssumeVerified(&reply))
	}
	return d.advance(0)
}

func (d *driver) deliverVote(signer protocol.MemberIndex, statement protocol.Statement) Output {
	return d.deliver(signer, &VoteMessage{Votes: []protocol.Vote{{Statement: statement, VoteSignature: protocol.VoteSignature{Signer: signer}}}})
}

// certify returns a certificate without member 0.
func (d *driver) certify(statement protocol.Statement) *protocol.Certificate {
	certificate := &protocol.Certificate{Statement: statement}
	for _, signer := range d.epoch.Signers[1 : 1+d.epoch.Quorum] {
		certificate.Signatures = append(certificate.Signatures, protocol.VoteSignature{Signer: signer})
	}
	return certificate
}

func (d *driver) deliverCertificate(statement protocol.Statement) Output {
	return d.deliver(1, NewCertificateMessage(d.certify(statement)))
}

// newStatement names the block with the given number, if kind has a checkpoint.
func newStatement(kind protocol.VoteKind, view uint64, blockNumber byte) protocol.Statement {
	statement := protocol.Statement{Kind: kind, View: protocol.View{Number: view}}
	if kind.HasCheckpoint() {
		statement.Checkpoint = protocol.Checkpoint{Block: protocol.Hash{blockNumber}, Slot: 1}
	}
	return statement
}

func collectVotes(output Output) (votes []protocol.Vote) {
	for _, envelope := range output.SyncedMessages {
		_, messageVotes := splitMessage(envelope.Message)
		votes = append(votes, messageVotes...)
	}
	return votes
}

// expectVotes compares the kinds and views of the votes in output with a text such as "skip 0.1, notarize 0.2".
func expectVotes(t *testing.T, expected string, output Output) {
	t.Helper()
	var descriptions []string
	for _, vote := range collectVotes(output) {
		descriptions = append(descriptions, vote.Kind.String()+" "+vote.View.String())
	}
	expectEqual(t, "votes", expected, strings.Join(descriptions, ", "))
}

func TestVotesOfOneOutputShareAMessage(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(2)
	output := d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	expectVotes(t, "finalize 0.1, notarize 0.2", output)
	expectEqual(t, "messages", 1, len(output.SyncedMessages))
	if err := d.config.Network.Verify(output.SyncedMessages[0].Message); err != nil {
		t.Fatal(err)
	}
	d.offerCandidate(6)
	expectVotes(t, "notarize 0.6", d.deliverCertificate(newStatement(protocol.VoteFinalize, 5, 1)))
}

func TestOwnVoteCountsOnlyAfterItsSync(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(1)
	envelope := d.advance(0).SyncedMessages[0]
	statement := envelope.Message.(*VoteMessage).Votes[0].Statement
	d.deliverVote(1, statement)
	expectEqual(t, "certificates before the sync", 0, len(d.deliverVote(2, statement).Certificates))
	expectEqual(t, "Self is a recipient", true, slices.Contains(envelope.Recipients, 0))
	expectEqual(t, "certificates after the sync", 1, len(d.deliver(0, envelope.Message).Certificates))
}

func TestRestartRepeatsVotesAndCertificates(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(2)
	expected := d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	d.chain.branch = 1
	config := d.config
	config.Nonce = Nonce{1}
	expectEqual(t, "certificate", expected.Certificates[0].Statement, d.restart(config).Certificates[0].Statement)
	expectVotes(t, "", d.respondToQuery(RestartReply{})) // These replies predate the restart.
	expectVotes(t, "", d.respondToQuery(RestartReply{Nonce: config.Nonce}))
	d.chain.isBlocked = true
	require.ElementsMatch(t, collectVotes(expected), collectVotes(d.advance(2*retransmissionInterval)))
}

func TestReplayBelowTheTruncationPointIsIgnored(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(1)
	oldVotes := collectVotes(d.advance(0))
	require.NotEmpty(t, oldVotes)
	d.config.CompactionRecordCount = 1
	d.deliverCertificate(newStatement(protocol.VoteFinalize, 5, 1))
	d.restart(d.config)
	d.respondToQuery(RestartReply{Votes: oldVotes})
	expectEqual(t, "mode", ModeVoting, d.GetStatus().Mode)
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1)))
	// A reply that arrives after the quorum's still reveals a rollback.
	d.deliver(3, &RestartReply{Votes: []protocol.Vote{{Statement: newStatement(protocol.VoteSkip, 6, 0)}}})
	d.restart(d.config)
	expectEqual(t, "mode", ModeRecovering, d.GetStatus().Mode)
}

func TestRecoveryConditions(t *testing.T) {
	d := newDriver(t, 4)
	d.records = nil
	d.restart(d.config)
	d.respondToQuery(RestartReply{IsRecovering: true})
	expectEqual(t, "needs recovery after replies of recovering signers", true, d.GetStatus().NeedsRecovery)
	d.respondToQuery(RestartReply{Certificates: []*protocol.Certificate{d.certify(newStatement(protocol.VoteNotarize, 9, 2))}})
	firstPosition := slotvote.PackPosition(slotvote.RecoveryViewMargin, 0)
	expectEqual(t, "first voting position", firstPosition, d.GetStatus().FirstVotingView.Number)
	expectEqual(t, "the reply says recovering", true, d.deliver(1, &RestartQuery{}).Messages[0].Message.(*RestartReply).IsRecovering)
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 11, 2)))
	notarization := newStatement(protocol.VoteNotarize, firstPosition+12, 2)
	expectVotes(t, "finalize "+notarization.View.String(), d.deliverCertificate(notarization))
}

func TestFloodsFromAByzantineSignerAreBounded(t *testing.T) {
	d := newDriver(t, 4)
	d.deliverCertificate(newStatement(protocol.VoteFinalize, 1, 1))
	sentCount := 0
	for index := range uint64(5000) {
		for kind := range protocol.VoteTieBreak + 1 {
			for _, position := range []uint64{1 + index, slotvote.PackPosition(index, 2), slotvote.GetSkipPosition(index)} {
				d.deliverVote(3, newStatement(kind, position, 1))
			}
			d.deliverVote(3, newStatement(kind, 2, byte(index)))
		}
		nomination := Nomination{View: protocol.View{Number: 2 + index/2*(index%2)}, Nominator: 3, Block: protocol.Hash{byte(index)}}
		d.deliver(3, &NominationMessage{Nomination: nomination})
		sentCount += len(d.deliver(3, &CertificateRequest{}).Messages) + len(d.deliver(3, &RestartQuery{}).Messages)
	}
	expectEqual(t, "responses", 2, sentCount)
	// The open slots of the current view, one slot of the next view, and the skip positions of both.
	expectEqual(t, "positions", int(maxVoteLead/d.config.Network.GetSlotDuration())+3, len(d.views))
	expectEqual(t, "checkpoints at a position", 1, len(d.views[2].tallies[protocol.VoteNotarize].groups))
	expectEqual(t, "evidence", 1, len(d.evidence))
	expectEqual(t, "view", 2, d.view)
}

func TestSignerCastsNoVoteInAReadOnlyEpoch(t *testing.T) {
	for _, fixture := range []*protocoltest.Fixture{protocoltest.NewVersion1Fixture(4, 1, 4), protocoltest.NewVersion2Fixture(4, 1, 4)} {
		d := newDriver(t, 4)
		d.config.Network = protocol.NewNetwork(fixture.Genesis)
		d.restart(d.config)
		d.respondToQuery(RestartReply{})
		d.offerCandidate(2)
		output := d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
		expectVotes(t, "", output)
		expectEqual(t, "certificates", 1, len(output.Certificates))
		expectEqual(t, "mode", ModeObserving, d.GetStatus().Mode)
	}
}

func TestNoCandidatePassesTheEpochEnd(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(2) // This chain wrongly offers a child of the last block.
	epochEnd := newStatement(protocol.VoteNotarize, 1, 1)
	epochEnd.Checkpoint.NextConfiguration = protocol.Hash{1}
	expectVotes(t, "finalize 0.1", d.deliverCertificate(epochEnd))
}

func TestDoubleVotesBecomeEvidence(t *testing.T) {
	d := newDriver(t, 7)
	d.deliverVote(6, newStatement(protocol.VoteNotarize, 1, 1))
	d.deliverVote(6, newStatement(protocol.VoteSkip, 1, 0))
	expectEqual(t, "evidence from notarize and skip", 0, len(d.GetStatus().Evidence))
	d.deliverVote(6, newStatement(protocol.VoteFinalize, 1, 1))
	d.deliverVote(2, newStatement(protocol.VoteNotarize, 1, 2))
	d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	evidence := d.GetStatus().Evidence
	expectEqual(t, "evidence count", 2, len(evidence))
	expectEqual(t, "first vote of member 6", protocol.VoteSkip, evidence[0].First.Kind)
	expectEqual(t, "second signer", 2, evidence[1].Second.Signer)
}

func TestOldCertificatesAreOutputOnce(t *testing.T) {
	d := newDriver(t, 4)
	d.deliverCertificate(newStatement(protocol.VoteFinalize, 1000, 1))
	output := d.deliverCertificate(newStatement(protocol.VoteNotarize, 3, 1))
	expectEqual(t, "certificates", 1, len(output.Certificates))
	expectEqual(t, "other effects", 0, len(output.Messages)+len(output.LogRecords)+len(output.SyncedMessages))
	expectEqual(t, "repeated certificates", 0, len(d.deliverCertificate(newStatement(protocol.VoteNotarize, 3, 1)).Certificates))
}

func TestAThirdCannotInflateTheDelayBound(t *testing.T) {
	d := newDriver(t, 10)
	for _, step := range []struct {
		slowCount               int
		slowRoundTrip, expected time.Duration
	}{{3, time.Hour, minDelayBound}, {9, 600 * time.Millisecond, 350 * time.Millisecond}, {4, time.Hour, maxDelayBound}} {
		clear(d.roundTripTimes)
		for index := range step.slowCount {
			d.roundTripTimes[protocol.MemberIndex(1+index)] = step.slowRoundTrip
		}
		d.advance(delayRefreshInterval)
		expectEqual(t, "delay bound", step.expected, d.GetStatus().DelayBound)
	}
}

// jitteryPeers gives the members from 1 to jitteryCount a jitter.
type jitteryPeers struct {
	protocol.PeerView
	jitteryCount protocol.MemberIndex
	jitter       time.Duration
}

func (p jitteryPeers) GetJitter(member protocol.MemberIndex) time.Duration {
	if member > p.jitteryCount {
		return 0
	}
	return p.jitter
}

func TestDelayBoundIncludesTheBoundedMedianJitter(t *testing.T) {
	const baseDelay = 50*time.Millisecond + processingDelay
	d := newDriver(t, 10)
	for _, step := range []struct {
		jitteryCount     protocol.MemberIndex
		jitter, expected time.Duration
	}{{3, time.Hour, minDelayBound}, {9, 300 * time.Millisecond, baseDelay + 300*time.Millisecond}, {9, time.Hour, baseDelay + maxJitter}, {0, 0, minDelayBound}} {
		d.config.Peers = jitteryPeers{d, step.jitteryCount, step.jitter}
		d.advance(delayRefreshInterval)
		expectEqual(t, "delay bound", step.expected, d.GetStatus().DelayBound)
	}
}

func TestClockStepBackwardDelaysNoTimeout(t *testing.T) {
	d := newDriver(t, 4)
	d.advance(-10 * time.Minute)
	requestCount := d.GetStatistics().CertificateRequestCount
	d.advance(d.getRegularTimeout() + protocol.IdleInterval)
	expectEqual(t, "certificate requests", requestCount+1, d.GetStatistics().CertificateRequestCount)
}

func TestWrongKeyOrLogPreventsVoting(t *testing.T) {
	d := newDriver(t, 4)
	d.offerCandidate(1)
	expectVotes(t, "notarize 0.1", d.advance(0))
	config := d.config
	config.Signer = protocoltest.GetSigner(1, "consensus")
	d.restart(config)
	d.respondToQuery(RestartReply{})
	expectVotes(t, "", d.advance(time.Minute))
	expectEqual(t, "the reason names the key", true, strings.Contains(d.GetStatus().Reason, config.Signer.GetPublicKey().String()))
	config.Self = 1
	if _, err := NewMachine(config, d.now, nil, d.records, true); err == nil {
		t.Fatal("NewMachine accepted the vote log of another member")
	}
}

func TestIdleMachineAllocatesNothing(t *testing.T) {
	d := newDriver(t, 100)
	expectEqual(t, "allocations", 0, testing.AllocsPerRun(100, func() {
		d.advance(time.Millisecond)
		d.GetDeadline()
	}))
}

// BenchmarkView measures one signer's cost of a successful view among 100, without cryptography.
func BenchmarkView(b *testing.B) {
	d := newDriver(b, 100)
	d.config.Signer = fakeSigner{}
	message := &VoteMessage{Votes: make([]protocol.Vote, 1)}
	b.ReportAllocs()
	for view := uint64(1); b.Loop(); view++ {
		for kind := range protocol.VoteSkip {
			for _, signer := range d.epoch.Signers[1:] {
				message.Votes[0] = protocol.Vote{Statement: newStatement(kind, view, 1), VoteSignature: protocol.VoteSignature{Signer: signer}}
				d.deliver(signer, message)
				d.GetDeadline()
			}
		}
	}
}
