package promisecheck

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

// maxDecisionSeconds bounds both a policy's timeout and a creditor's delay, so that the two race.
const maxDecisionSeconds = 8

const waitReservedQuery = "?wait=reserved&timeout=8s"

// changePolicy mostly makes the member's policy account require acceptance.
func (s session) changePolicy(ctx context.Context) {
	incoming, timeoutSeconds := client.IncomingRequireAcceptance, 2+s.random.Int64N(maxDecisionSeconds-1)
	switch s.random.IntN(10) {
	case 0:
		incoming, timeoutSeconds = client.IncomingAutomatic, 0
	case 1:
		incoming, timeoutSeconds = client.IncomingClosed, 0
	}
	policy := buildPolicy(s.generateID(), s.accounts[s.member][policyAccount], incoming, timeoutSeconds)
	s.submitToOwnNodes(ctx, policy)
	s.lookUpTransfer(ctx, s.member, policy, "")
}

// submitToOwnNodes sends all operations at once, each to every node of the member.
func (s session) submitToOwnNodes(ctx context.Context, operations ...content) {
	var requests sync.WaitGroup
	for _, operation := range operations {
		for _, node := range s.listNodes(s.member) {
			requests.Go(func() {
				s.submitUntilResolved(ctx, submission{transfers: []content{operation}}, func() int { return node })
			})
		}
	}
	requests.Wait()
}

func (s session) buildRemittance(creditor int) content {
	transfer := s.buildTransfer(2 * s.random.IntN(accountsPerMember/2))
	transfer.credit = s.accounts[creditor][policyAccount]
	return transfer
}

// sendRemittance pays a policy account. Its creditor accepts, refuses, does both at once, or lets the time run out.
func (s session) sendRemittance(ctx context.Context) {
	creditor := session{s.recorder, s.random, s.pickMember(s.random)}
	transfer := s.buildRemittance(creditor.member)
	s.submitTransfers(ctx, s.pickOwnNode(), submission{transfers: []content{transfer}}, "")
	if s.lookUpTransfer(ctx, creditor.pickOwnNode(), transfer, waitReservedQuery).status == client.StatusReserved {
		s.readReservations(ctx, creditor.pickOwnNode())
		s.readBalance(ctx, s.pickAnyNode(), transfer.debit)
		s.sleepUpTo(ctx, maxDecisionSeconds*time.Second/2)
		var decisions []content
		for _, kind := range []string{kindAcceptance, kindAcceptance, kindRefusal} {
			if s.random.IntN(2) == 0 {
				decisions = append(decisions, transfer.buildLinked(kind, s.generateID()))
			}
		}
		creditor.submitToOwnNodes(ctx, decisions...)
	}
	s.lookUpTransfer(ctx, s.pickOwnNode(), transfer, waitQuery)
	s.recallAndReturn(ctx, creditor, transfer)
	s.readBalance(ctx, s.pickAnyNode(), transfer.credit)
	s.lookUpTransfer(ctx, s.pickAnyNode(), transfer, "")
	s.verifyReceipt(ctx, s.pickAnyNode(), transfer)
}

// decideInBulk pays a policy account several times. Its creditor accepts some of those transfers and refuses some, in two
// simultaneous requests. Some requests also name a transfer that was never sent, whose error must not displace a result.
func (s session) decideInBulk(ctx context.Context) {
	creditor := session{s.recorder, s.random, s.pickMember(s.random)}
	sent := submission{isConcurrent: true}
	for range 2 + s.random.IntN(5) {
		sent.transfers = append(sent.transfers, s.buildRemittance(creditor.member))
	}
	s.submitTransfers(ctx, s.pickOwnNode(), sent, waitReservedQuery)
	reserved := slices.DeleteFunc(slices.Clone(sent.transfers), func(transfer content) bool {
		return s.lookUpTransfer(ctx, creditor.pickOwnNode(), transfer, "?wait=reserved&timeout=1s").status != client.StatusReserved
	})
	if s.random.IntN(4) == 0 {
		reserved = slices.Insert(reserved, s.random.IntN(len(reserved)+1), s.buildRemittance(creditor.member))
	}
	var requests sync.WaitGroup
	for _, kind := range []string{kindAcceptance, kindRefusal} {
		decisions, node := submission{isConcurrent: s.random.IntN(2) == 0}, creditor.pickOwnNode()
		for _, transfer := range reserved {
			if s.random.IntN(3) > 0 {
				decisions.transfers = append(decisions.transfers, transfer.buildLinked(kind, s.generateID()))
			}
		}
		if len(decisions.transfers) > 0 {
			requests.Go(func() { s.submitUntilResolved(ctx, decisions, func() int { return node }) })
		}
	}
	s.submitTransfers(ctx, s.pickOwnNode(), sent, waitQuery)
	requests.Wait()
}

// recallAndReturn tries to return more than transfer, whether or not it was paid. One return comes after later faults.
func (s session) recallAndReturn(ctx context.Context, creditor session, transfer content) {
	buildReturn := func() content {
		payment := transfer.buildLinked(kindReturn, s.generateID())
		payment.amount = 1 + s.random.Int64N(transfer.amount)
		return payment
	}
	switch s.random.IntN(3) {
	case 0:
		recall := transfer.buildLinked(kindRecall, s.generateID())
		s.submitToOwnNodes(ctx, recall)
		refusal := submission{transfers: []content{transfer.buildLinked(kindRecallRefusal, s.generateID())}, recallID: recall.id}
		s.submitUntilResolved(ctx, refusal, creditor.pickOwnNode)
	case 1:
		first := buildReturn()
		creditor.submitToOwnNodes(ctx, first, buildReturn())
		s.sleepWithinLoad(ctx)
		creditor.submitToOwnNodes(ctx, first, buildReturn())
	}
}
