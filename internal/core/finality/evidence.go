package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Evidence is two votes that an honest signer never casts together: two checkpoints of one kind in one
// view, or finalize and skip. Anyone can verify it.
type Evidence struct {
	First, Second protocol.Vote
}

// findExcludedKind returns the kind that a vote of kind excludes in the same view.
func findExcludedKind(kind protocol.VoteKind) (protocol.VoteKind, bool) {
	if kind == protocol.VoteFinalize {
		return protocol.VoteSkip, true
	}
	return protocol.VoteFinalize, kind == protocol.VoteSkip
}

// detectDoubleVote compares vote with its signer's tallied votes.
func (m *Machine) detectDoubleVote(state *viewState, vote protocol.Vote) {
	signerIndex := m.committee.findSignerIndex(vote.Signer)
	if signerIndex < 0 {
		return
	}
	if group := state.tallies[vote.Kind].findGroup(signerIndex); group != nil && group.Statement != vote.Statement {
		m.recordEvidence(group, vote)
	} else if excludedKind, isExclusive := findExcludedKind(vote.Kind); isExclusive {
		if group := state.tallies[excludedKind].findGroup(signerIndex); group != nil {
			m.recordEvidence(group, vote)
		}
	}
}

// recordEvidence keeps the first evidence against each member, and counts all.
func (m *Machine) recordEvidence(group *protocol.Certificate, second protocol.Vote) {
	m.statistics.DoubleVoteCount++
	if slices.ContainsFunc(m.evidence, func(evidence Evidence) bool { return evidence.First.Signer == second.Signer }) {
		return
	}
	index := slices.IndexFunc(group.Signatures, func(signature protocol.VoteSignature) bool { return signature.Signer == second.Signer })
	m.evidence = append(m.evidence, Evidence{protocol.Vote{Statement: group.Statement, VoteSignature: group.Signatures[index]}, second})
}
