package finality

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// addEpochWithRotatedKey publishes epoch 1, in which member 0 has another consensus key.
func (d *driver) addEpochWithRotatedKey() {
	next := protocoltest.NewFixture(4, 1, 4).Genesis.Configuration
	next.Number, next.Members[0].Keys.Consensus = 1, protocoltest.GetSigner(0, "rotated consensus").GetPublicKey()
	d.config.Network.AddEpoch(&next)
}

// The vote filter drops the votes for every certificate that the machine outputs.
func TestCertificateOfALaterEpochIsNotOutput(t *testing.T) {
	d := newDriver(t, 4)
	d.addEpochWithRotatedKey()
	statement := newStatement(protocol.VoteFinalize, 1, 1)
	statement.View.Epoch = 1
	expectEqual(t, "output certificates", 0, len(d.deliverCertificate(statement).Certificates))
}

func TestVoteUnderARetiredKeyStartsNoRecovery(t *testing.T) {
	d := newDriver(t, 4)
	d.addEpochWithRotatedKey()
	d.restart(d.config)
	d.respondToQuery(RestartReply{Votes: []protocol.Vote{{Statement: newStatement(protocol.VoteNotarize, 1000, 1)}}})
	expectEqual(t, "unlogged own votes", 0, d.statistics.UnloggedOwnVoteCount)
}

func TestAssertionStopsAFinalizeVoteWithoutANotarization(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the vote was signed, expected a violated invariant")
		}
	}()
	newDriver(t, 4).castVote(newStatement(protocol.VoteFinalize, 1, 1))
}

func TestRecoveryEndsOnceTheKeyOfItsProofIsRetired(t *testing.T) {
	revealVote := func(d *driver, epoch uint32) {
		vote := protocol.Vote{Statement: newStatement(protocol.VoteNotarize, 1000, 1)}
		vote.View.Epoch = epoch
		d.respondToQuery(RestartReply{IsRecovering: true, Votes: []protocol.Vote{vote}})
	}
	for name, test := range map[string]struct {
		prepare  func(*driver)
		expected bool
	}{
		"the same run":               {func(*driver) {}, false},
		"after a restart":            {func(d *driver) { d.restart(d.config) }, false},
		"after a compaction":         {func(d *driver) { d.log.needsCompaction = true; d.advance(0); d.restart(d.config) }, false},
		"a lost vote of the new key": {func(d *driver) { revealVote(d, 1); d.restart(d.config) }, true},
		"a lost log":                 {func(d *driver) { d.records = nil; d.restart(d.config); revealVote(d, 0) }, true},
	} {
		d := newDriver(t, 4)
		d.restart(d.config)
		revealVote(d, 0)
		test.prepare(d)
		expectEqual(t, name+": need for recovery before the retirement", true, d.GetStatus().NeedsRecovery)
		d.addEpochWithRotatedKey()
		d.advance(0)
		expectEqual(t, name+": need for recovery", test.expected, d.GetStatus().NeedsRecovery)
		d.restart(d.config)
		expectEqual(t, name+": need for recovery after a restart", test.expected, d.GetStatus().NeedsRecovery)
	}
}
