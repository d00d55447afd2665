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
