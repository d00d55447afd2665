package voterelay

import (
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// TypeSplit is the last message type of the finality range.
const TypeSplit = protocol.FirstFinalityMessageType + 15

// SplitMessage carries the notarize votes of one view in which a relay saw that no checkpoint can reach a
// quorum. The recipient counts them like any votes, and draws its own conclusion.
type SplitMessage struct {
	// Groups has the signatures of each statement. They are encoded like certificates, but lack a quorum.
	Groups []*protocol.Certificate
}

// DecodeMessage decodes the payload of any message type of the finality range.
func DecodeMessage(messageType protocol.MessageType, payload []byte) (protocol.Message, error) {
	if messageType != TypeSplit {
		return finality.DecodeMessage(messageType, payload)
	}
	groups, err := codec.Decode(payload, func(reader *codec.Reader) []*protocol.Certificate {
		return codec.ReadList(reader, "group count", protocol.MaxMemberCount, protocol.ReadCertificate)
	})
	if err != nil {
		return nil, fmt.Errorf("split message: %w", err)
	}
	return &SplitMessage{groups}, nil
}

// GetType implements protocol.Message.
func (*SplitMessage) GetType() protocol.MessageType { return TypeSplit }

// AppendTo implements protocol.Message.
func (m *SplitMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, m.Groups, (*protocol.Certificate).AppendTo)
}

// CollectSignatures implements protocol.Message. One vote per signer bounds the checks by the committee's size.
func (m *SplitMessage) CollectSignatures(checks *protocol.SignatureChecks) error {
	votes := m.listVotes()
	if len(votes) == 0 {
		return errors.New("split message has no vote")
	}
	hasVoted := map[protocol.MemberIndex]bool{}
	for _, vote := range votes {
		if vote.Kind != protocol.VoteNotarize || vote.View != votes[0].View {
			return fmt.Errorf("split message has a %s vote for view %s, expected notarize votes for view %s", vote.Kind, vote.View, votes[0].View)
		}
		if hasVoted[vote.Signer] {
			return fmt.Errorf("split message has two votes of signer %d", vote.Signer)
		}
		hasVoted[vote.Signer] = true
		if err := vote.CollectSignatures(checks); err != nil {
			return err
		}
	}
	return nil
}

func (m *SplitMessage) listVotes() (votes []protocol.Vote) {
	for _, group := range m.Groups {
		for _, signature := range group.Signatures {
			votes = append(votes, protocol.Vote{Statement: group.Statement, VoteSignature: signature})
		}
	}
	return votes
}

// UnwrapMessage converts a SplitMessage to the votes that finality.Machine accepts, and returns any
// other message unchanged.
func UnwrapMessage(message protocol.VerifiedMessage) protocol.VerifiedMessage {
	if split, isSplit := message.GetMessage().(*SplitMessage); isSplit {
		return protocol.AssumeVerified(&finality.VoteMessage{Votes: split.listVotes()})
	}
	return message
}
