package finality

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// adversary controls the Byzantine members. It sees every honest message when it is sent.
type adversary struct {
	*cluster
	byzantineMembers []*testNode

	// echoesVotes joins every honest vote, conflicting ones too, toward a random part of the nodes.
	echoesVotes bool
	// castsInvalidVotes votes for a nonexistent checkpoint and for a skip when a view starts.
	castsInvalidVotes bool
	// splitsNominations nominates different blocks to the two halves of the signers.
	splitsNominations bool
	// releasesLateNotarizations completes a notarization for a skipped view and gives it to one signer.
	releasesLateNotarizations bool

	seenStatements               statementSet
	startedViews, nominatedViews map[protocol.View]bool
	notarizeVotes                map[protocol.View][]protocol.Vote
	lateNotarizationCount        int
}

func (c *cluster) addAdversary(byzantineIndexes ...int) *adversary {
	c.adversary = &adversary{cluster: c, startedViews: map[protocol.View]bool{}, nominatedViews: map[protocol.View]bool{},
		notarizeVotes: map[protocol.View][]protocol.Vote{}}
	for _, index := range byzantineIndexes {
		c.nodes[index].isByzantine = true
		c.adversary.byzantineMembers = append(c.adversary.byzantineMembers, c.nodes[index])
	}
	return c.adversary
}

func (a *adversary) observeMessage(sender *testNode, message protocol.Message) {
	switch message := message.(type) {
	case *RestartQuery:
		// The reply hides the network's progress and replays the sender's first vote.
		reply := &RestartReply{Nonce: message.Nonce, Epoch: message.Progress.View.Epoch}
		if vote, hasVoted := a.syncedVotes[sender.index][voteKey{protocol.VoteNotarize, protocol.View{Number: 1}}]; hasVoted {
			reply.Votes = append(reply.Votes, vote)
		}
		for _, byzantineMember := range a.byzantineMembers {
			a.sendMessage(byzantineMember, sender, reply)
		}
	case *NominationMessage:
		if view := message.Nomination.View; a.splitsNominations && !a.nominatedViews[view] {
			a.nominatedViews[view] = true
			a.splitNominations(sender, message)
		}
	case *VoteMessage:
		for _, vote := range message.Votes {
			a.observeVote(vote)
		}
	}
}

func (a *adversary) observeVote(vote protocol.Vote) {
	if vote.Kind == protocol.VoteNotarize && !slices.Contains(a.notarizeVotes[vote.View], vote) {
		a.notarizeVotes[vote.View] = append(a.notarizeVotes[vote.View], vote)
	}
	if a.castsInvalidVotes && vote.Kind == protocol.VoteNotarize && !a.startedViews[vote.View] {
		a.startedViews[vote.View] = true
		next := protocol.View{Epoch: vote.View.Epoch, Number: vote.View.Number + 1}
		a.sendVotes(protocol.Statement{Kind: protocol.VoteNotarize, View: next, Checkpoint: protocol.Checkpoint{Slot: 1}}, 100)
		a.sendVotes(protocol.Statement{Kind: protocol.VoteSkip, View: next}, 100)
	}
	if !a.seenStatements.addStatement(vote.Statement) {
		return
	}
	if a.echoesVotes {
		a.sendVotes(vote.Statement, 60)
	}
	if a.releasesLateNotarizations && vote.Kind == protocol.VoteSkip {
		a.schedule(a.maxDelay+a.drawDuration(a.maxDelay), func() { a.releaseNotarization(vote.View) })
	}
}

// sendVotes sends every Byzantine member's vote to each node with a probability of recipientPercent.
func (a *adversary) sendVotes(statement protocol.Statement, recipientPercent int) {
	for _, node := range a.nodes {
		if a.random.IntN(100) >= recipientPercent {
			continue
		}
		for _, byzantineMember := range a.getByzantineSigners(statement.View) {
			vote := protocol.Vote{Statement: statement, VoteSignature: protocol.VoteSignature{Signer: byzantineMember.index}}
			a.sendMessage(byzantineMember, node, &VoteMessage{Votes: []protocol.Vote{vote}})
		}
	}
}

func (a *adversary) getByzantineSigners(view protocol.View) []*testNode {
	return slices.DeleteFunc(slices.Clone(a.byzantineMembers), func(byzantineMember *testNode) bool {
		return !a.configurations[view.Epoch].IsSigner(byzantineMember.index)
	})
}

func (a *adversary) splitNominations(sender *testNode, honest *NominationMessage) {
	justified, isJustified := sender.machine.findJustifiedAnchor(honest.Nomination.AnchorView)
	if !isJustified {
		return
	}
	for _, byzantineMember := range a.getByzantineSigners(honest.Nomination.View) {
		for _, node := range a.nodes {
			message := *honest
			message.Nomination.Nominator = byzantineMember.index
			message.Nomination.Block = a.tree.getCandidate(justified.anchor, byte(node.index%2)).Block
			a.schedule(0, func() { a.deliverMessage(byzantineMember, node, &message) })
		}
	}
}

func (a *adversary) releaseNotarization(view protocol.View) {
	votes, recipient := a.notarizeVotes[view], a.nodes[a.random.IntN(len(a.nodes))]
	if len(votes) == 0 || recipient.machine == nil || recipient.machine.epoch.Number != view.Epoch {
		return
	}
	supporterCounts := map[protocol.Statement]int{}
	certificate := &protocol.Certificate{}
	for _, vote := range votes {
		if supporterCounts[vote.Statement]++; supporterCounts[vote.Statement] > supporterCounts[certificate.Statement] {
			certificate.Statement = vote.Statement
		}
	}
	for _, vote := range votes {
		if vote.Statement == certificate.Statement {
			certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
		}
	}
	for _, byzantineMember := range a.getByzantineSigners(view) {
		certificate.Signatures = append(certificate.Signatures, protocol.VoteSignature{Signer: byzantineMember.index})
	}
	if len(certificate.Signatures) >= recipient.machine.epoch.Quorum {
		slices.SortFunc(certificate.Signatures, func(a, b protocol.VoteSignature) int { return cmp.Compare(a.Signer, b.Signer) })
		a.lateNotarizationCount++
		a.deliverMessage(a.byzantineMembers[0], recipient, NewCertificateMessage(certificate))
	}
}
