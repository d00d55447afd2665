package promisecheck

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	// Every tick starts one bulk request, one repeatLater, two of behaviors and one of longBehaviors.
	tickInterval          = 20 * time.Millisecond
	maxAttemptCount       = 4
	sessionsPerCopy       = 10
	secondAttemptLifetime = time.Minute
	// firstSmallAccount is the index from which a member's accounts hold little enough to run empty.
	firstSmallAccount = 8
)

// session is one simulated client of a member.
type session struct {
	*recorder
	random *rand.Rand
	member int
}

var behaviors = []func(session, context.Context){
	session.sendAndVerify, session.sendSignedBatch, session.spendTwice, session.reuseID,
	session.sendWithShortExpiry, session.sendMalformedAmount, session.readAccount, session.readPages,
}

var longBehaviors = []func(session, context.Context){
	session.changePolicy, session.sendRemittance, session.expireAndRepeat, session.sendRemittance, session.openStream, session.sendRemittance, session.expireAndRepeat,
}

// Each of rareBehaviors starts once in rareBehaviorPeriod ticks.
const rareBehaviorPeriod = 10

var rareBehaviors = []func(session, context.Context){session.decideInBulk, session.followRetry, session.cancelTransfer}

// startCopySessions starts the clients of repeatAfterStarts for each backup and disk copy of the schedule.
func (r *recorder) startCopySessions(ctx context.Context, seed uint64, sessions *sync.WaitGroup) {
	seeds := rand.New(rand.NewPCG(^seed, ^seed))
	for _, fault := range r.faults {
		for _, node := range fault.Members {
			if (fault.Action != labnet.ActionBackup && fault.Action != labnet.ActionCopyDisk) || !slices.Contains(r.honestNodes, node) {
				continue
			}
			for range sessionsPerCopy {
				s := session{r, rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())), r.getMember(node)}
				sessions.Go(func() { s.repeatAfterStarts(ctx, node, r.loadStart.Add(fault.GetOffset())) })
			}
		}
	}
}

// applyLoad is open loop. It returns when all sessions that started within duration have ended.
func (r *recorder) applyLoad(ctx context.Context, seed uint64, ratePerSecond float64, duration time.Duration) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	r.startCopySessions(ctx, seed, &sessions)
	r.startRevocationSessions(ctx, seed, &sessions)
	bulkSize := max(1, int(ratePerSecond*tickInterval.Seconds()))
	sendBulk := func(s session, ctx context.Context) { s.sendBulk(ctx, bulkSize) }
	for tick := range int(duration / tickInterval) {
		if devnet.Sleep(ctx, time.Until(r.loadStart.Add(time.Duration(tick)*tickInterval))) != nil {
			return
		}
		selected := []func(session, context.Context){sendBulk, session.repeatLater, behaviors[2*tick%len(behaviors)], behaviors[(2*tick+1)%len(behaviors)]}
		for index, behavior := range selected {
			random := rand.New(rand.NewPCG(seed, uint64(len(selected)*tick+index)))
			sessions.Go(func() { behavior(session{r, random, r.pickMember(random)}, ctx) })
		}
		random := rand.New(rand.NewPCG(seed, ^uint64(tick)))
		sessions.Go(func() { longBehaviors[tick%len(longBehaviors)](session{r, random, r.pickMember(random)}, ctx) })
		if index := tick % rareBehaviorPeriod; index < len(rareBehaviors) {
			random := rand.New(rand.NewPCG(^seed, ^uint64(tick)<<1))
			sessions.Go(func() { rareBehaviors[index](session{r, random, r.pickMember(random)}, ctx) })
		}
	}
}

func (r *recorder) pickNode(random *rand.Rand) int {
	return r.honestNodes[random.IntN(len(r.honestNodes))]
}

func (s session) pickAnyNode() int { return s.pickNode(s.random) }

// pickOwnNode spreads a member's requests, and so its repeats, over its primary and secondary nodes.
func (s session) pickOwnNode() int {
	nodes := s.listNodes(s.member)
	if len(nodes) == 1 {
		return nodes[0]
	}
	return nodes[s.random.IntN(len(nodes))]
}

func (r *recorder) pickMember(random *rand.Rand) int {
	return r.honestMembers[random.IntN(len(r.honestMembers))]
}

func (s session) generateID() (id uuid.UUID) {
	binary.BigEndian.PutUint64(id[:], s.random.Uint64())
	binary.BigEndian.PutUint64(id[8:], s.random.Uint64())
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id
}

func computeExpiry(lifetime time.Duration) time.Time {
	return time.Now().Add(lifetime).Truncate(time.Millisecond)
}

// buildTransfer makes a tenth of the transfers between small accounts large enough to depend on the order.
func (s session) buildTransfer(debitIndex int) content {
	transfer := content{debit: s.accounts[s.member][debitIndex], amount: 1 + s.random.Int64N(100_00)}
	transfer.id = s.generateID()
	creditIndex := debitIndex ^ (2 + 2*s.random.IntN(3)) // Another account of the same size and currency.
	transfer.credit = s.accounts[s.pickMember(s.random)][creditIndex]
	if debitIndex >= firstSmallAccount && s.random.IntN(10) == 0 {
		transfer.amount = 1 + s.random.Int64N(1_500_000_00)
	}
	return transfer
}

func (s session) buildSubmission(count int) (built submission) {
	for range count {
		built.transfers = append(built.transfers, s.buildTransfer(s.random.IntN(accountsPerMember)))
	}
	return built
}

func (s session) submitUntilResolved(ctx context.Context, sent submission, selectNode func() int) {
	for range maxAttemptCount {
		if s.submitTransfers(ctx, selectNode(), sent, waitQuery) || devnet.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

// sendBulk sends half of the requests once and without a wait: the node alone must complete those.
func (s session) sendBulk(ctx context.Context, count int) {
	if sent := s.buildSubmission(count); s.random.IntN(2) == 0 {
		s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	} else {
		s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	}
}

// sendAndVerify asks about one transfer before it is final, and again up to 8 s afterwards.
func (s session) sendAndVerify(ctx context.Context) {
	sent := s.buildSubmission(1)
	transfer := sent.transfers[0]
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	s.sleepUpTo(ctx, time.Second)
	s.lookUpTransfer(ctx, s.pickOwnNode(), transfer, "")
	s.lookUpTransfer(ctx, s.pickAnyNode(), transfer, waitQuery)
	s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	s.lookUpTransfer(ctx, s.pickAnyNode(), transfer, "")
	s.sleepUpTo(ctx, 8*time.Second)
	s.lookUpTransfer(ctx, s.pickOwnNode(), transfer, "")
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	s.verifyReceipt(ctx, s.pickAnyNode(), transfer)
}

func (s session) sleepUpTo(ctx context.Context, limit time.Duration) {
	_ = devnet.Sleep(ctx, time.Duration(s.random.Int64N(int64(limit)))) // The next request fails if ctx has ended.
}

func (s session) sleepWithinLoad(ctx context.Context) {
	s.sleepUpTo(ctx, max(time.Millisecond, time.Until(s.loadEnd)))
}

// submitConcurrently sends the first submission to the own node, and the others to random ones.
func (s session) submitConcurrently(ctx context.Context, submissions ...submission) {
	var requests sync.WaitGroup
	node := s.pickOwnNode()
	for _, sent := range submissions {
		target := node
		requests.Go(func() { s.submitUntilResolved(ctx, sent, func() int { return target }) })
		node = s.pickAnyNode()
	}
	requests.Wait()
}

// sendSignedBatch fails over between nodes, and then has the own node sign the same transfers.
func (s session) sendSignedBatch(ctx context.Context) {
	unsigned := s.buildSubmission(1 + s.random.IntN(10))
	signed := s.signSubmission(unsigned)
	s.submitTransfers(ctx, s.pickAnyNode(), signed, "")
	s.submitUntilResolved(ctx, signed, s.pickAnyNode)
	s.submitUntilResolved(ctx, unsigned, s.pickOwnNode)
}

// spendTwice spends 60% of one balance at each of three nodes, and retries a rejected one at two nodes.
func (s session) spendTwice(ctx context.Context) {
	debitIndex := firstSmallAccount + s.random.IntN(accountsPerMember-firstSmallAccount)
	amount := 1 + max(0, s.readBalance(ctx, s.pickAnyNode(), s.accounts[s.member][debitIndex]))*3/5
	buildSpend := func() submission {
		transfer := s.buildTransfer(debitIndex)
		transfer.amount = amount
		return submission{transfers: []content{transfer}}
	}
	own := buildSpend()
	s.submitConcurrently(ctx, own, s.signSubmission(buildSpend()), s.signSubmission(buildSpend()))
	actual := s.lookUpTransfer(ctx, s.pickOwnNode(), own.transfers[0], "")
	if actual.retryID != uuid.Nil {
		own = newRetry(own.transfers[0], actual)
		if s.random.IntN(2) == 0 {
			node := s.pickOwnNode()
			s.submitTransfers(ctx, node, own, "")
			s.lookUpTransfer(ctx, node, own.transfers[0], "")
		}
		s.submitConcurrently(ctx, own, s.signSubmission(own))
	}
}

// reuseID sends one ID with two amounts to different nodes at once, and then with a third amount.
func (s session) reuseID(ctx context.Context) {
	original := s.buildSubmission(1)
	changeAmount := func(difference int64) submission {
		transfer := original.transfers[0]
		transfer.amount += difference
		return submission{transfers: []content{transfer}}
	}
	s.submitConcurrently(ctx, original, s.signSubmission(changeAmount(1)))
	s.submitUntilResolved(ctx, changeAmount(2), s.pickOwnNode)
}

// sendWithShortExpiry races an expiry with execution, and sometimes repeats it with a later one.
func (s session) sendWithShortExpiry(ctx context.Context) {
	sent := s.buildSubmission(1 + s.random.IntN(3))
	sent.expiresAt = time.UnixMilli(time.Now().UnixMilli() + s.random.Int64N(1500))
	if s.random.IntN(2) == 0 {
		s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	} else {
		signed := s.signSubmission(sent)
		s.submitConcurrently(ctx, signed, signed)
	}
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	if s.random.IntN(3) == 0 {
		sent.expiresAt = computeExpiry(secondAttemptLifetime)
		s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	}
}

// repeatLater repeats a node-signed transfer with a terminal status, without its expiry: at once, and
// at a random time before the end of the load, so that restarts and lost disks lie in between.
func (s session) repeatLater(ctx context.Context) {
	sent := s.buildSubmission(1)
	sent.expiresAt = time.UnixMilli(time.Now().UnixMilli() + s.random.Int64N(1500))
	s.submitUntilResolved(ctx, sent, s.pickOwnNode)
	if !s.lookUpTransfer(ctx, s.pickOwnNode(), sent.transfers[0], "").status.IsTerminal() {
		return
	}
	sent.expiresAt = time.Time{}
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
	s.sleepWithinLoad(ctx)
	s.submitUntilResolved(ctx, sent, s.pickOwnNode)
}

func (s session) sendMalformedAmount(ctx context.Context) {
	sent := s.buildSubmission(1 + s.random.IntN(2))
	sent.isMalformed = true
	s.submitTransfers(ctx, s.pickOwnNode(), sent, "")
}

func (s session) readAccount(ctx context.Context) {
	target := s.accounts[s.member][s.random.IntN(policyAccount+1)]
	s.readBalance(ctx, s.pickAnyNode(), target)
	node := s.pickOwnNode()
	from := s.random.Int64N(int64(s.readStatus(ctx, node).Checkpoint.LedgerSize) + 1)
	_ = s.readStatement(ctx, node, target, from) // The node may be down.
}

func (s session) openStream(ctx context.Context) { s.probeCursor(ctx, s.pickOwnNode(), s.random) }

func (s session) readPages(ctx context.Context) { s.samplePages(ctx, s.pickOwnNode(), s.random) }
