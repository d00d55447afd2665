package finality

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Early skips can pass a whole window before the timeout of its first view.
func TestSecondFailedViewRequestsALongWindow(t *testing.T) {
	d := newDriver(t, 4)
	skipEarly := func(view uint64) Output {
		d.deliverCertificate(newStatement(protocol.VoteFinalize, view-1, 1))
		d.deliverVote(1, newStatement(protocol.VoteNotarize, view, 1))
		d.deliverVote(2, newStatement(protocol.VoteNotarize, view, 2))
		return d.deliverVote(3, newStatement(protocol.VoteNotarize, view, 3))
	}
	expectVotes(t, "skip 0.10", skipEarly(10))
	expectVotes(t, "skip 0.300", skipEarly(300))
	expectVotes(t, "skip 0.303, tie_break 0.1280", skipEarly(303))
	expectVotes(t, "skip 0.305, tie_break 0.1280", skipEarly(305)) // The first copy may have been lost.
}

func TestEarlySkipExpectsNoVoteFromUnreachableSigners(t *testing.T) {
	for name, testCase := range map[string]struct {
		unreachable []protocol.MemberIndex
		expected    string
	}{
		"a quorum is live and one disagrees": {[]protocol.MemberIndex{5, 6}, "skip 0.1"},
		"a quorum can still agree":           {[]protocol.MemberIndex{6}, ""},
		"no quorum is live":                  {[]protocol.MemberIndex{4, 5, 6}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 7)
			d.unreachable = testCase.unreachable
			expectVotes(t, "", d.deliverVote(1, newStatement(protocol.VoteNotarize, 1, 1)))
			expectVotes(t, testCase.expected, d.deliverVote(2, newStatement(protocol.VoteNotarize, 1, 2)))
		})
	}
}

func TestSignerWaitsForTheTieBreakCertificateThatItRequested(t *testing.T) {
	d := newDriver(t, 4)
	d.advance(d.getRegularTimeout())
	d.deliverCertificate(newStatement(protocol.VoteSkip, 1, 0))
	d.chain.isBlocked = false
	expectVotes(t, "", d.advance(0))
	d.deliverCertificate(newStatement(protocol.VoteTieBreak, shortWindow.viewCount, 0))
	expectEqual(t, "view 2 is a tie-break view", true, d.GetStatus().IsTieBreakView)
}

func TestSlowNetworkRenewsTheLongWindowWithoutAFailure(t *testing.T) {
	d := newDriver(t, 4)
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteFinalize, 1, 1)))
	d.roundTripTimes = map[protocol.MemberIndex]time.Duration{1: 600 * time.Millisecond, 2: 600 * time.Millisecond, 3: 600 * time.Millisecond}
	d.advance(delayRefreshInterval)
	expectVotes(t, "tie_break 0.1024", d.deliverCertificate(newStatement(protocol.VoteFinalize, 2, 1)))
	// Without the certificate, the next regular vote is not delayed and the request is not repeated.
	d.chain.isBlocked = false
	expectVotes(t, "notarize 0.4", d.deliverCertificate(newStatement(protocol.VoteFinalize, 3, 1)))
	d.chain.isBlocked = true
	d.deliverCertificate(newStatement(protocol.VoteTieBreak, 1024, 0))
	expectVotes(t, "", d.deliverCertificate(newStatement(protocol.VoteFinalize, 1007, 1)))
	expectVotes(t, "tie_break 0.1792", d.deliverCertificate(newStatement(protocol.VoteFinalize, 1008, 1)))
}

func TestSkippedViewsExtendTheHoldTimeOfNominations(t *testing.T) {
	// The hold times are in Δ, by the number of skipped views.
	voterHoldTimes := []time.Duration{4, 10, 16, 16}
	for delayBound, nominatorHoldTimes := range map[time.Duration][]time.Duration{minDelayBound: {1, 1, 1, 1}, slowNetworkDelayBound: {1, 4, 7, 7}} {
		d := newDriver(t, 4)
		d.chain.isBlocked, d.unreachable = false, []protocol.MemberIndex{1, 2, 3} // No nominator outranks member 0.
		d.delay.measured = delayBound
		d.deliverCertificate(newStatement(protocol.VoteTieBreak, 1024, 0))
		for skippedCount, expected := range nominatorHoldTimes {
			expectEqual(t, "the nominator's hold time", expected*delayBound, d.now.Sub(d.chain.nominationHeldSince))
			expectEqual(t, "the voter's hold time", voterHoldTimes[skippedCount]*delayBound, d.now.Sub(d.chain.evaluationHeldSince))
			d.deliverCertificate(newStatement(protocol.VoteSkip, uint64(skippedCount+1), 0))
		}
	}
}

// With 400 signers a certificate has 18 KB, so it must not accompany every copy of 16 nominations.
func TestTieBreakViewSendsFewCertificatesAndRelays(t *testing.T) {
	c := newCluster(t, 1, 100, 100)
	c.splitCandidates()
	c.startAll()
	c.waitForFinality(5 * time.Second)
	const regionCount = 5
	type nominationKey struct {
		view      protocol.View
		nominator protocol.MemberIndex
	}
	certificateCopyCounts, relayedCopyCounts := map[nominationKey]int{}, map[nominationKey]int{}
	c.isDropped = func(from, _ protocol.MemberIndex, message protocol.Message) bool {
		if message, isNomination := message.(*NominationMessage); isNomination {
			key := nominationKey{message.Nomination.View, message.Nomination.Nominator}
			if from != key.nominator {
				relayedCopyCounts[key]++
			}
			if len(message.Certificates) > 0 {
				certificateCopyCounts[key]++
			}
		}
		return false
	}
	c.runFor(time.Second)
	expectEqual(t, "relays and certificates were sent", true, len(relayedCopyCounts) > 0 && len(certificateCopyCounts) > 0)
	for key, count := range certificateCopyCounts {
		if count > regionCount*regionForwarderCount || relayedCopyCounts[key] > regionRelayCount*len(c.nodes) {
			t.Fatalf("nomination %v had %d copies with certificates and %d relayed copies", key, count, relayedCopyCounts[key])
		}
	}
}
