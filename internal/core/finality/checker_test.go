package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// writeRecords makes output's records durable, and fails on a vote that contradicts an earlier one,
// even if the signer has since lost its log.
func (c *cluster) writeRecords(node *testNode, output Output) {
	if output.ReplacesLog {
		node.log = nil
	}
	node.log = append(slices.Clip(node.log), output.LogRecords...)
	votes := c.syncedVotes[node.index]
	for _, data := range output.LogRecords {
		if recordType(data[1]) != recordVote {
			continue
		}
		record, err := codec.Decode(data, readRecord)
		if err != nil {
			c.fail("decode a vote record of member %d: %v", node.index, err)
		}
		vote := record.vote
		earlier, hasVoted := votes[voteKey{vote.Kind, vote.View}]
		votes[voteKey{vote.Kind, vote.View}] = vote
		_, hasFinalized := votes[voteKey{protocol.VoteFinalize, vote.View}]
		_, hasSkipped := votes[voteKey{protocol.VoteSkip, vote.View}]
		if (hasVoted && earlier != vote) || (hasFinalized && hasSkipped) {
			c.fail("the %s vote of member %d in view %s contradicts an earlier vote", vote.Kind, node.index, vote.View)
		}
	}
}

func (c *cluster) checkVoteIsSynced(vote protocol.Vote) {
	if !c.nodes[vote.Signer].isByzantine && c.syncedVotes[vote.Signer][voteKey{vote.Kind, vote.View}] != vote {
		c.fail("the %s vote of member %d in view %s left before its record was synced", vote.Kind, vote.Signer, vote.View)
	}
}

func (c *cluster) checkCertificate(certificate *protocol.Certificate) {
	configuration, signerCount := c.configurations[certificate.View.Epoch], 0
	for _, member := range configuration.Members {
		if member.IsSigner {
			signerCount++
		}
	}
	if 3*len(certificate.Signatures) <= 2*signerCount {
		c.fail("a certificate for view %s has %d of %d signatures", certificate.View, len(certificate.Signatures), signerCount)
	}
	for index, signature := range certificate.Signatures {
		if !configuration.IsSigner(signature.Signer) || (index > 0 && signature.Signer <= certificate.Signatures[index-1].Signer) {
			c.fail("a certificate for view %s has the invalid signer %d at index %d", certificate.View, signature.Signer, index)
		}
		c.checkVoteIsSynced(protocol.Vote{Statement: certificate.Statement, VoteSignature: signature})
	}
}

func splitMessage(message protocol.Message) ([]*protocol.Certificate, []protocol.Vote) {
	switch message := message.(type) {
	case *VoteMessage:
		return nil, message.Votes
	case *CertificateMessage:
		return message.Certificates, nil
	case *NominationMessage:
		return message.Certificates, nil
	case *RestartReply:
		return message.Certificates, message.Votes
	}
	return nil, nil
}

// findHighestEpoch returns the epoch that verifying message requires.
func findHighestEpoch(message protocol.Message) (epoch uint32) {
	certificates, votes := splitMessage(message)
	for _, certificate := range certificates {
		epoch = max(epoch, certificate.View.Epoch)
	}
	for _, vote := range votes {
		epoch = max(epoch, vote.View.Epoch)
	}
	if message, isNomination := message.(*NominationMessage); isNomination {
		epoch = max(epoch, message.Nomination.View.Epoch)
	}
	return epoch
}
