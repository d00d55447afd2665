package finality

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// tally counts the votes of one kind in one view. It keeps each signer's first vote only, so its size
// is bounded by the number of signers.
type tally struct {
	// groupNumbers has, by signer index, one plus the index of the signer's group, or 0 without a vote.
	groupNumbers []uint16
	// groups has the signatures of each distinct statement, in arrival order.
	groups                      []protocol.Certificate
	voteCount, largestGroupSize int
}

func (t *tally) findGroup(signerIndex int) *protocol.Certificate {
	if t.groupNumbers == nil || t.groupNumbers[signerIndex] == 0 {
		return nil
	}
	return &t.groups[t.groupNumbers[signerIndex]-1]
}

// addVote counts vote unless its signer has voted. It returns the vote's group if it was counted.
func (t *tally) addVote(epoch *protocol.Epoch, signerIndex int, vote protocol.Vote) *protocol.Certificate {
	if t.findGroup(signerIndex) != nil {
		return nil
	}
	if t.groupNumbers == nil {
		t.groupNumbers = make([]uint16, len(epoch.Signers))
		t.groups = []protocol.Certificate{{Statement: vote.Statement, Signatures: make([]protocol.VoteSignature, 0, len(epoch.Signers))}}
	}
	groupIndex := slices.IndexFunc(t.groups, func(group protocol.Certificate) bool { return group.Statement == vote.Statement })
	if groupIndex < 0 {
		groupIndex, t.groups = len(t.groups), append(t.groups, protocol.Certificate{Statement: vote.Statement})
	}
	group := &t.groups[groupIndex]
	group.Signatures = append(group.Signatures, vote.VoteSignature)
	t.groupNumbers[signerIndex] = uint16(groupIndex + 1)
	t.voteCount++
	t.largestGroupSize = max(t.largestGroupSize, len(group.Signatures))
	return group
}

func (m *Machine) handleVotes(from protocol.MemberIndex, message *VoteMessage) {
	for _, vote := range message.Votes {
		signerIndex := m.committee.findSignerIndex(vote.Signer)
		if !m.isSigner || signerIndex < 0 || vote.View.Epoch != m.epoch.Number {
			continue
		}
		if vote.Signer == m.config.Self && !m.log.hasVote(vote.Statement) {
			continue
		}
		m.peers[vote.Signer].recordLatestVote(vote)
		if vote.Kind.HasCheckpoint() {
			m.peers[vote.Signer].votedAt = m.clock.elapsed
			m.recordIfStallVote(vote)
		}
		votes := m.selectTally(from, vote)
		if votes == nil {
			continue
		}
		group := votes.addVote(m.epoch, signerIndex, vote)
		if group == nil {
			continue
		}
		if vote.Kind == protocol.VoteNotarize && vote.Signer == from {
			m.needsAdvance = m.needsAdvance || len(votes.groups) > 1
		}
		m.joinSkipVotes(group)
		if len(group.Signatures) == m.epoch.Quorum {
			m.addCertificate(assembleCertificate(group), sourcePeer)
		}
	}
}

func assembleCertificate(group *protocol.Certificate) *protocol.Certificate {
	signatures := slices.Clone(group.Signatures)
	slices.SortFunc(signatures, func(a, b protocol.VoteSignature) int { return cmp.Compare(a.Signer, b.Signer) })
	return &protocol.Certificate{Statement: group.Statement, Signatures: signatures}
}

// selectTally returns the tally for vote, or nil if its view is outside the window. It also notes what
// the vote reveals: a certificate that this node lacks, or a double vote.
func (m *Machine) selectTally(from protocol.MemberIndex, vote protocol.Vote) *tally {
	if vote.Kind == protocol.VoteTieBreak || !m.admitSlotVote(from, vote) {
		return nil
	}
	state := m.getOrCreateView(vote.View.Number)
	m.detectDoubleVote(state, vote)
	return &state.tallies[vote.Kind]
}

func (p *peerState) recordLatestVote(vote protocol.Vote) {
	if vote.Kind == protocol.VoteTieBreak {
		return
	}
	for index := range p.latestVotes {
		if latest := &p.latestVotes[index]; latest.Kind == vote.Kind {
			if vote.View.Compare(latest.View) > 0 {
				*latest = vote
			}
			return
		}
	}
	p.latestVotes = append(p.latestVotes, vote)
}
