package finality

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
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
	network := protocol.NewNetwork(versiontest.ApplyVersion(t, protocoltest.NewVersion1Fixture(signerCount, 1, signerCount)).Genesis)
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

func TestFinalizeCoversPastViewsUnlessSkipped(t *testing.T) {
	d := newDriver(t, 4)
	expectVotes(t, "skip 0.1, tie_break 0.16", d.advance(d.getRegularTimeout()))
	expectVotes(t, "tie_break 0.1024", d.deliverCertificate(newStatement(protocol.VoteSkip, 3, 0)))
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1)))
	expectVotes(t, "finalize 0.2", d.deliverCertificate(newStatement(protocol.VoteNotarize, 2, 1)))
}

func TestNotarizeWaitsForEverySkipCertificate(t *testing.T) {
	d := newDriver(t, 4)
	d.deliverCertificate(newStatement(protocol.VoteSkip, 2, 0))
	d.chain.isBlocked = false
	output := d.advance(requestRetryInterval)
	expectVotes(t, "", output)
	expectEqual(t, "requested view", 1, output.Messages[0].Message.(*CertificateRequest).Progress.FirstUnskippedView)
	expectVotes(t, "notarize 0.3", d.deliverCertificate(newStatement(protocol.VoteSkip, 1, 0)))
}

func TestVotesOfOneOutputShareAMessage(t *testing.T) {
	d := newDriver(t, 4)
	d.chain.isBlocked = false
	output := d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	expectVotes(t, "finalize 0.1, notarize 0.2", output)
	expectEqual(t, "messages", 1, len(output.SyncedMessages))
	if err := d.config.Network.Verify(output.SyncedMessages[0].Message); err != nil {
		t.Fatal(err)
	}
	expectVotes(t, "notarize 0.6", d.deliverCertificate(newStatement(protocol.VoteFinalize, 5, 1)))
}

func TestEarlySkipNeedsAnUnreachableQuorum(t *testing.T) {
	d := newDriver(t, 7)
	for index, blockNumber := range []byte{1, 1, 2, 2} {
		expectVotes(t, "", d.deliverVote(protocol.MemberIndex(1+index), newStatement(protocol.VoteNotarize, 1, blockNumber)))
	}
	expectVotes(t, "", d.deliverVote(4, newStatement(protocol.VoteNotarize, 1, 3))) // A second vote does not count.
	expectVotes(t, "skip 0.1", d.deliverVote(5, newStatement(protocol.VoteNotarize, 1, 3)))
}

func TestOwnVoteCountsOnlyAfterItsSync(t *testing.T) {
	d := newDriver(t, 4)
	d.chain.isBlocked = false
	envelope := d.advance(0).SyncedMessages[0]
	statement := envelope.Message.(*VoteMessage).Votes[0].Statement
	d.deliverVote(1, statement)
	expectEqual(t, "certificates before the sync", 0, len(d.deliverVote(2, statement).Certificates))
	expectEqual(t, "Self is a recipient", true, slices.Contains(envelope.Recipients, 0))
	expectEqual(t, "certificates after the sync", 1, len(d.deliver(0, envelope.Message).Certificates))
}

func TestRestartRepeatsVotesAndCertificates(t *testing.T) {
	d := newDriver(t, 4)
	d.chain.isBlocked = false
	expected := d.deliverCertificate(newStatement(protocol.VoteNotarize, 1, 1))
	d.chain.branch = 1
	config := d.config
	config.Nonce = Nonce{1}
	expectEqual(t, "certificate", expected.Certificates[0].Statement, d.restart(config).Certificates[0].Statement)
	expectVotes(t, "", d.respondToQuery(RestartReply{})) // These replies predate the restart.
	actual := d.respondToQuery(RestartReply{Nonce: config.Nonce})
	expectEqual(t, "votes are identical", true, slices.Equal(collectVotes(expected), collectVotes(actual)))
}

func TestReplayBelowTheTruncationPointIsIgnored(t *testing.T) {
	d := newDriver(t, 4)
	oldVotes := collectVotes(d.advance(d.getRegularTimeout()))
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
	d.respondToQuery(RestartReply{Certificates: []*protocol.Certificate{d.certify(newStatement(protocol.VoteSkip, 9, 0))}})
	expectEqual(t, "first voting view without the skip certificates", 0, d.GetStatus().FirstVotingView.Number)
	epochEnd := newStatement(protocol.VoteNotarize, 8, 1)
	epochEnd.Checkpoint.NextConfiguration = protocol.Hash{1}
	d.deliverCertificate(epochEnd)
	expectEqual(t, "first voting view at an epoch's end", 0, d.GetStatus().FirstVotingView.Number)
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 9, 2)))
	expectEqual(t, "first voting view", 12, d.GetStatus().FirstVotingView.Number)
	expectEqual(t, "the reply says recovering", true, d.deliver(1, &RestartQuery{}).Messages[0].Message.(*RestartReply).IsRecovering)
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteNotarize, 11, 2)))
	expectVotes(t, "finalize 0.12", d.deliverCertificate(newStatement(protocol.VoteNotarize, 12, 2)))
}

func TestNoCandidatePassesTheEpochEnd(t *testing.T) {
	d := newDriver(t, 4)
	d.chain.isBlocked = false // This chain wrongly offers a child of the last block.
	epochEnd := newStatement(protocol.VoteNotarize, 1, 1)
	epochEnd.Checkpoint.NextConfiguration = protocol.Hash{1}
	expectVotes(t, "finalize 0.1", d.deliverCertificate(epochEnd))
}

func TestNominationsFollowPriorityAndAreRelayed(t *testing.T) {
	d := newDriver(t, 100)
	d.deliverCertificate(newStatement(protocol.VoteTieBreak, tieBreakWindowViewCount, 0))
	d.unreachable = d.committee.getRegion(0).signers // Makes member 0 its region's relay.
	d.deliverCertificate(newStatement(protocol.VoteSkip, 1, 0))
	d.unreachable, d.chain.isBlocked = nil, false
	nominators := slices.DeleteFunc(d.selectNominators(), func(member protocol.MemberIndex) bool { return member == 0 })
	expectEqual(t, "other nominators", nominatorCount, len(nominators))
	nominate := func(from, nominator protocol.MemberIndex, branch byte) (Output, protocol.Checkpoint) {
		candidate := d.chain.tree.getCandidate(protocol.Anchor{Block: d.config.Network.GenesisHash}, branch)
		return d.deliver(from, &NominationMessage{Nomination: Nomination{View: protocol.View{Number: 2}, Nominator: nominator, Block: candidate.Block}}), candidate
	}
	output, _ := nominate(nominators[2], nominators[2], 2)
	expectVotes(t, "", output)
	expectEqual(t, "recipients of the relay", 19, len(output.Messages[0].Recipients))
	output, _ = nominate(nominators[3], nominators[3], 3)
	expectEqual(t, "relays of an outranked nomination", 0, len(output.Messages))
	output, expected := nominate(nominators[5], nominators[1], 1)
	expectEqual(t, "relays of a relayed nomination", 0, len(output.Messages))
	expectEqual(t, "deadline", 2*minDelayBound, d.GetDeadline().Sub(d.now))
	message := d.advance(2 * minDelayBound).SyncedMessages[0].Message.(*VoteMessage)
	expectEqual(t, "checkpoint", expected, message.Votes[0].Checkpoint)
	expectEqual(t, "cited nominator", nominators[1], message.Citations[0].Nominator)
}

func TestDoubleVotesBecomeEvidence(t *testing.T) {
	versiontest.RunOnVersions(t, checkDoubleVotesBecomeEvidence)
}

func checkDoubleVotesBecomeEvidence(t *testing.T) {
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

func TestFloodsFromAByzantineSignerAreBounded(t *testing.T) {
	d := newDriver(t, 4)
	d.deliverCertificate(newStatement(protocol.VoteFinalize, 1, 1))
	sentCount := 0
	for index := range uint64(5000) {
		for kind := range protocol.VoteTieBreak + 1 {
			d.deliverVote(3, newStatement(kind, 1+index, 1))
			d.deliverVote(3, newStatement(kind, 2, byte(index)))
		}
		d.deliver(3, &NominationMessage{Nomination: Nomination{View: protocol.View{Number: 2 + index/2*(index%2)}, Nominator: 3, Block: protocol.Hash{byte(index)}}})
		sentCount += len(d.deliver(3, &CertificateRequest{}).Messages) + len(d.deliver(3, &RestartQuery{}).Messages)
	}
	expectEqual(t, "responses", 2, sentCount)
	expectEqual(t, "views", 2+maxFutureViewCount, len(d.views))
	expectEqual(t, "tie-break tallies: two short windows and a long one", 3, len(d.tieBreakTallies))
	expectEqual(t, "checkpoints in a view", 1, len(d.views[2].tallies[protocol.VoteNotarize].groups))
	expectEqual(t, "nominations in a view", 1, len(d.views[2].nominations.received))
	expectEqual(t, "evidence", 1, len(d.evidence))
	expectEqual(t, "view", 2, d.view)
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

func TestClockStepBackwardDelaysNoTimeout(t *testing.T) {
	d := newDriver(t, 4)
	d.advance(-10 * time.Minute)
	expectVotes(t, "skip 0.1, tie_break 0.16", d.advance(d.getRegularTimeout()))
}

func TestWrongKeyOrLogPreventsVoting(t *testing.T) {
	d := newDriver(t, 4)
	d.advance(d.getRegularTimeout())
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
