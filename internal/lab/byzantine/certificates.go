package byzantine

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// collectPrivateVotes is withhold-certificates. The Byzantine signers vote for every statement that they see,
// but only among themselves, so they complete each certificate before any honest signer can.
func (m *machine) collectPrivateVotes(message protocol.Message) {
	votes, isVotes := message.(*finality.VoteMessage)
	epoch := m.getEpoch()
	if !isVotes || !m.behaviors.hasAny(withholdCertificates) || !epoch.IsSigner(m.config.Self) {
		return
	}
	for _, vote := range votes.Votes {
		if vote.View.Epoch != epoch.Number {
			continue
		}
		if m.signer.privateVotes[vote.Statement] == nil {
			own := m.signVotes(vote.Statement)
			m.sendMessage(m.listColluders(), own)
			m.addPrivateVote(own.Votes[0])
		}
		m.addPrivateVote(vote)
	}
}

// addPrivateVote sends a completed certificate in a restart reply with a wrong nonce. An honest node verifies
// such a message, and its finality machine ignores it.
func (m *machine) addPrivateVote(vote protocol.Vote) {
	signatures := m.signer.privateVotes[vote.Statement]
	index, isKnown := slices.BinarySearchFunc(signatures, vote.Signer, func(other protocol.VoteSignature, signer protocol.MemberIndex) int {
		return cmp.Compare(other.Signer, signer)
	})
	epoch := m.getEpoch()
	if isKnown || len(signatures) == epoch.Quorum {
		return
	}
	signatures = slices.Insert(signatures, index, vote.VoteSignature)
	m.signer.privateVotes[vote.Statement] = signatures
	if len(signatures) == epoch.Quorum {
		certificate := &protocol.Certificate{Statement: vote.Statement, Signatures: signatures}
		m.sendMessage(m.selectHonest(epoch.Signers), &finality.RestartReply{Certificates: []*protocol.Certificate{certificate}})
	}
}
