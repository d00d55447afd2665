package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// castVote signs statement if the log and the proven epochs permit it. It is the only place that signs a vote.
func (m *Machine) castVote(statement protocol.Statement) bool {
	if !m.log.permitsVote(statement) || !m.config.Network.GetProvenEpochs().PermitsVote(statement) {
		return false
	}
	if invariant.IsEnabled() {
		m.assertVoteIsJustified(statement)
	}
	vote := protocol.SignVote(m.config.Network.GenesisHash, m.config.Self, m.signer, statement)
	m.logVote(vote)
	m.outgoingVotes = append(m.outgoingVotes, vote)
	m.statistics.CastVoteCount++
	return true
}

func (m *Machine) queueLoggedVote(kind protocol.VoteKind, number uint64) {
	if vote, isLogged := m.log.votes[voteKey{kind, m.qualifyView(number)}]; isLogged && !slices.Contains(m.outgoingVotes, vote) {
		m.outgoingVotes = append(m.outgoingVotes, vote)
		m.statistics.RetransmittedVoteCount++
	}
}

// flushVotes is the only path on which an own vote leaves the machine before it is counted.
func (m *Machine) flushVotes() {
	for votes := range slices.Chunk(m.outgoingVotes, maxMessageVoteCount) {
		message := &VoteMessage{Votes: votes}
		m.output.SyncedMessages = append(m.output.SyncedMessages, protocol.Envelope{Recipients: slices.Clone(m.epoch.Signers), Message: message})
	}
	m.outgoingVotes = nil
}
