package finality

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// adversary controls the Byzantine members. It sees every honest message when it is sent.
type adversary struct {
	*cluster
	byzantineMembers []*testNode

	// echoesVotes joins every honest vote, conflicting ones too, toward a random part of the nodes.
	echoesVotes bool
	// splitsNominations nominates different blocks to the two halves of the signers.
	splitsNominations bool

	seenStatements statementSet
	nominatedViews map[protocol.View]bool
}

func (c *cluster) addAdversary(byzantineIndexes ...int) *adversary {
	c.adversary = &adversary{cluster: c, nominatedViews: map[protocol.View]bool{}}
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
	if a.seenStatements.addStatement(vote.Statement) && a.echoesVotes {
		a.sendVotes(vote.Statement, 60)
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
	justified, isJustified := sender.machine.findNotarized(honest.Nomination.AnchorView)
	if !isJustified {
		return
	}
	for _, byzantineMember := range a.getByzantineSigners(honest.Nomination.View) {
		for _, node := range a.nodes {
			message := *honest
			message.Nomination.Nominator = byzantineMember.index
			message.Nomination.Block = a.tree.getCandidate(justified.GetAnchor(), byte(node.index%2)).Block
			a.schedule(0, func() { a.deliverMessage(byzantineMember, node, &message) })
		}
	}
}
