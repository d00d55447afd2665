package modeltest

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomSchedules")
	seedCount = flag.Uint64("seeds", 0, "the number of seeds of TestRandomSchedules; 0 selects that of the test tier")
)

const stepCount = 160

// schedule draws the actions of one seed.
type schedule struct {
	*driver
	random *rand.Rand
	// delayedBatches are in transit.
	delayedBatches []*protocol.Batch
	transfers      []client.TransferRequest
	clientBatches  []*protocol.Batch
	exchanges      []*client.ExchangeRequest
	tokens         []*token
	fileRuns       []fileRun
	fileCount      uint64
}

// weightedActions are drawn in proportion to their weights. Each seed omits a random third of those that are optional.
var weightedActions = []struct {
	weight     int
	isOptional bool
	run        func(*schedule)
}{
	{50, false, (*schedule).commitRandomBlock},
	{10, false, (*schedule).endFault},
	{4, false, (*schedule).decideReservation},
	{10, true, (*schedule).submitNewTransfer},
	{8, true, (*schedule).repeatTransfer},
	{3, true, (*schedule).cancelTransfer},
	{10, true, (*schedule).submitClientBatch},
	{20, true, (*schedule).startFileVariant},
	{1, true, func(s *schedule) { s.submitOrderedRows(s.drawDebtorNode()) }},
	{3, true, (*schedule).advanceExchange},
	{6, true, (*schedule).returnRow},
	{4, true, (*schedule).executeFork},
	{4, true, (*schedule).changeTokens},
	{3, true, (*schedule).sendUnauthorizedBatch},
	{4, true, (*schedule).startLag},
	{4, true, (*schedule).restartNode},
	{3, true, (*schedule).changeAuthority},
	{2, true, (*schedule).jumpInTime},
	{1, true, func(s *schedule) { s.t.Log("finality stalls"); s.isStalled = true }},
}

func TestRandomSchedules(t *testing.T) {
	count := uint64(8)
	if testtier.IsFull() {
		count = 100
	}
	for offset := range cmp.Or(*seedCount, count) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			version := uint32(protocol.Version4)
			if seed%3 == 0 {
				version = protocol.Version3
			}
			t.Log("event counts:", runDriver(t, version, func(d *driver) { runSchedule(d, seed, protocol.Version4) }))
		})
		t.Run(fmt.Sprint("version 5, seed=", seed), func(t *testing.T) {
			t.Parallel()
			version := uint32(protocol.Version5 - seed%2)
			t.Log("event counts:", runDriver(t, version, func(d *driver) { runSchedule(d, seed, protocol.Version5) }))
		})
	}
}

// runSchedule activates lastVersion at a random step, unless the ledger starts on it.
func runSchedule(d *driver, seed uint64, lastVersion uint32) {
	s := &schedule{driver: d, random: rand.New(rand.NewPCG(seed, stepCount))}
	var actions []func(*schedule)
	for _, action := range weightedActions {
		if !action.isOptional || !s.drawOneIn(3) {
			actions = append(actions, slices.Repeat([]func(*schedule){action.run}, action.weight)...)
		}
	}
	activationStep := s.random.Uint64N(stepCount / 2)
	for step := uint64(0); step < stepCount && !s.t.Failed(); step++ {
		// The nodes' goroutines can change how many numbers a step draws, which must not change the later steps.
		s.random = rand.New(rand.NewPCG(seed, step))
		if step >= activationStep && s.getHead().Configuration.ProtocolVersion < lastVersion {
			s.enactChange(governance.Change{ProtocolVersion: lastVersion})
		}
		drawElement(s, actions)(s)
	}
	s.commitBatches(s.delayedBatches...)
}

func (s *schedule) drawOneIn(count int) bool { return s.random.IntN(count) == 0 }

func drawElement[T any](s *schedule, values []T) T { return values[s.random.IntN(len(values))] }

// drawRecent prefers the last values.
func drawRecent[T any](s *schedule, values []T) T {
	return drawElement(s, values[s.random.IntN(len(values)):])
}

func (s *schedule) drawDebtorNode() *node { return drawElement(s, s.nodes[:debtorNodeCount]) }

func (s *schedule) drawLifetime() time.Duration {
	return drawElement(s, []time.Duration{time.Second, 3 * time.Second, 20 * time.Second, 50 * time.Minute})
}

// drawID returns an unused ID, which may be undated or dated ahead.
func (s *schedule) drawID() uuid.UUID {
	id := s.newID(drawElement(s, []time.Duration{0, 0, 0, 50 * time.Minute, 2 * time.Hour}))
	if s.drawOneIn(4) {
		id[6] = 0x40
	}
	return id
}

// drawToken returns nil for the root token.
func (s *schedule) drawToken() *token {
	if len(s.tokens) == 0 || s.drawOneIn(3) {
		return nil
	}
	return s.tokens[len(s.tokens)-1]
}

// commitRandomBlock reorders, delays, drops and replays batches.
func (s *schedule) commitRandomBlock() {
	candidates := append(s.delayedBatches, s.delayBatches()...)
	s.delayedBatches = nil
	var batches []*protocol.Batch
	for _, batch := range candidates {
		if percentile := s.random.IntN(100); percentile < 55 {
			batches = append(batches, batch)
		} else if percentile < 90 {
			s.delayedBatches = append(s.delayedBatches, batch)
		}
	}
	for len(s.sentBatches) > 0 && s.drawOneIn(2) {
		batches = append(batches, drawElement(s, s.sentBatches))
	}
	s.random.Shuffle(len(batches), func(first, second int) { batches[first], batches[second] = batches[second], batches[first] })
	s.commitBatches(batches...)
}

func (s *schedule) executeFork() {
	s.t.Log("a fork executes the batches in transit")
	s.delayedBatches = append(s.delayedBatches, s.delayBatches()...)
	s.deliverFork(s.delayedBatches)
}

func (s *schedule) returnRow() {
	for _, run := range slices.Backward(s.fileRuns) {
		if run.isMessage && s.model.getStatus(getStatedID(run.rows[0])) == client.StatusFinal {
			s.startReturn(run.rows[0], s.random.IntN(3), s.drawOneIn(2))
			return
		}
	}
}

func (s *schedule) submitNewTransfer() {
	transfer := s.newTransfer(drawElement(s, []string{"usd", "eur"}), s.drawLifetime())
	transfer.ID = s.drawID().String()
	if s.drawOneIn(6) {
		transfer.Amount = unfundedAmount
	}
	if s.drawOneIn(3) {
		transfer.ExpiresAt = s.getTime().Add(2 * time.Second).Truncate(time.Millisecond)
		transfer.SettleBy = transfer.ExpiresAt
	}
	s.transfers = append(s.transfers, transfer)
	s.submitTransfers(s.drawDebtorNode(), s.drawToken(), transfer)
}

// repeatTransfer sends an earlier transfer again, under its retry_id if a node states one.
func (s *schedule) repeatTransfer() {
	if len(s.transfers) == 0 {
		return
	}
	transfer := drawRecent(s, s.transfers)
	// Before protocol version 4, a later expiry is a new attempt under the same ID.
	if s.getHead().Configuration.IsVersion4() && transfer.SettleBy.IsZero() && !s.drawOneIn(3) {
		transfer.ExpiresAt = s.getTime().Add(s.drawLifetime()).Truncate(time.Millisecond)
	}
	if retryID := s.lookUpID(drawElement(s, s.nodes), uuid.MustParse(transfer.ID)).RetryID; retryID != "" && !s.drawOneIn(3) {
		transfer.ID = retryID
		s.transfers = append(s.transfers, transfer)
	}
	s.submitTransfers(s.drawDebtorNode(), s.drawToken(), transfer)
}

func (s *schedule) cancelTransfer() {
	if len(s.clientBatches) > 0 && s.drawOneIn(3) {
		s.cancelID(s.drawDebtorNode(), drawRecent(s, s.clientBatches).Operations[0].ID)
	} else if len(s.transfers) > 0 {
		s.cancelID(s.drawDebtorNode(), uuid.MustParse(drawRecent(s, s.transfers).ID))
	}
}

// submitClientBatch sends any node a new batch, an earlier one, or an earlier operation with a new signature.
func (s *schedule) submitClientBatch() {
	operations := []protocol.Operation{s.newOperation(s.drawID(), s.drawLifetime())}
	if len(s.clientBatches) > 0 && !s.drawOneIn(3) {
		earlier := drawElement(s, s.clientBatches)
		if s.drawOneIn(3) {
			s.submitBatch(drawElement(s, s.nodes), earlier)
			return
		}
		repeated := earlier.Operations[0]
		if s.getHead().Configuration.IsVersion4() && s.drawOneIn(2) {
			repeated = s.newOperation(repeated.ID, s.drawLifetime())
		}
		operations = append(operations[:s.random.IntN(2)], repeated)
	}
	batch := s.signAsClient(operations...)
	s.clientBatches = append(s.clientBatches, batch)
	s.submitBatch(drawElement(s, s.nodes), batch)
}

// startFileVariant starts a new file, or an earlier one with other options, rows or IDs.
func (s *schedule) startFileVariant() {
	const contentsPerFile = 10
	if len(s.fileRuns) == 0 || s.drawOneIn(6) {
		s.fileCount++
		first := s.fileCount * contentsPerFile
		s.fileRuns = append(s.fileRuns, fileRun{rows: []uint64{first, first + 1, first + 2}, reference: fmt.Sprint("a", s.fileCount), isMessage: s.drawOneIn(3)})
	}
	run := s.fileRuns[len(s.fileRuns)-1]
	if s.drawOneIn(4) {
		run = drawElement(s, s.fileRuns)
	}
	fileNumber := run.rows[0] / contentsPerFile
	switch s.random.IntN(6) {
	case 0:
		run.reference = fmt.Sprint(drawElement(s, []string{"a", "b"}), fileNumber)
	case 1:
		run.reference = ""
	case 2:
		run.rows = nil
		for _, offset := range s.random.Perm(5)[:1+s.random.IntN(4)] {
			run.rows = append(run.rows, fileNumber*contentsPerFile+uint64(offset))
		}
	case 3:
		if added := slices.Max(run.rows) + 1; added%contentsPerFile != 0 {
			run.rows = append(slices.Clip(run.rows), added)
		}
	}
	run.isRetry, run.isUpperCase, run.allowsEqual, run.isCancellation = s.drawOneIn(2), s.drawOneIn(4), s.drawOneIn(20), s.drawOneIn(8)
	s.fileRuns = append(s.fileRuns, run)
	s.startFileRun(s.drawDebtorNode(), run)
}

func (s *schedule) decideReservation() {
	var reserved []uuid.UUID
	s.model.mutex.Lock()
	for id, record := range s.model.ids {
		if record.status == client.StatusReserved {
			reserved = append(reserved, id)
		}
	}
	s.model.mutex.Unlock()
	slices.SortFunc(reserved, func(first, second uuid.UUID) int { return bytes.Compare(first[:], second[:]) })
	if len(reserved) > 0 {
		s.decideTransfer(drawElement(s, reserved), !s.drawOneIn(3))
	}
}

func (s *schedule) advanceExchange() {
	if len(s.exchanges) > 0 && s.drawOneIn(2) {
		s.submitExchange(drawRecent(s, s.exchanges))
	} else if exchange := s.signCounterLeg(s.drawDebtorNode(), s.drawToken()); exchange != nil {
		s.exchanges = append(s.exchanges, exchange)
	}
}

func (s *schedule) changeTokens() {
	if revoked := s.drawToken(); revoked != nil && !revoked.isFenced.Load() {
		s.startRevocation(s.drawDebtorNode(), revoked)
	} else if created := s.createToken(s.drawDebtorNode()); created != nil {
		s.tokens = append(s.tokens, created)
	}
}

// sendUnauthorizedBatch gives the producers a batch under an identity key, or under a payment key that is not registered.
func (s *schedule) sendUnauthorizedBatch() {
	signer := protocoltest.GetSigner(s.drawDebtorNode().index, "identity")
	if s.paymentGeneration > 0 && s.drawOneIn(2) {
		signer = s.getPaymentSigner(s.random.IntN(s.paymentGeneration))
	}
	operation := s.newOperation(s.newID(0), drawElement(s, []time.Duration{-time.Second, time.Minute}))
	variants := []*protocol.Operation{&operation, operation.BuildCancellation(operation.ExpiresAtMs), operation.BuildExpiryMarker(0, true)}
	s.delayedBatches = append(s.delayedBatches, s.signBatch(signer, *drawElement(s, variants)))
}

func (s *schedule) startLag() {
	n := drawElement(s, s.nodes)
	s.t.Logf("node %d lags", n.index)
	n.isLagging = true
}

func (s *schedule) endFault() {
	n := drawElement(s, s.nodes)
	s.t.Logf("node %d catches up", n.index)
	n.isLagging, s.isStalled = false, false
	n.deliverCommits()
	s.replicateTokens()
	switch {
	case s.drawOneIn(3):
		s.t.Logf("node %d fills its gaps", n.index)
		n.fillGaps()
	case !s.getHead().Configuration.IsActive(debtor):
		s.reinstateDebtor()
	case !s.hasPaymentKey():
		s.rotatePaymentKey()
	default:
		s.t.Logf("node %d takes a backup", n.index)
		n.backup = n.disk.copySyncedData()
	}
}

func (s *schedule) restartNode() {
	n, usesSnapshot := drawElement(s, s.nodes), !s.drawOneIn(3)
	switch {
	case s.drawOneIn(3):
		s.t.Logf("node %d loses its disk; usesSnapshot %t", n.index, usesSnapshot)
		n.restartFrom(newDisk(), usesSnapshot)
	case n.backup != nil && !s.drawOneIn(3):
		s.t.Logf("node %d restores its backup; usesSnapshot %t", n.index, usesSnapshot)
		n.restoreBackup(usesSnapshot)
	default:
		s.t.Logf("node %d loses power; usesSnapshot %t", n.index, usesSnapshot)
		n.restartFrom(n.disk.copySyncedData(), usesSnapshot)
	}
}

func (s *schedule) changeAuthority() {
	canRotate := s.hasPaymentKey() && s.paymentGeneration+s.memoGeneration < maxUpdateCount
	switch choice := s.random.IntN(4); {
	case !s.getHead().Configuration.IsActive(debtor):
	case choice == 0:
		s.suspendDebtor()
	case choice == 1 && canRotate:
		s.rotateMemoKey()
	case choice == 2 && canRotate:
		s.rotatePaymentKey()
	case choice == 3 && canRotate:
		stranded := s.signPaymentKeyUpdate(s.paymentGeneration + 1)
		if s.revokePaymentKey(); s.getHead().Configuration.IsVersion4() {
			s.delayedBatches = append(s.delayedBatches, stranded)
		}
	}
}

func (s *schedule) jumpInTime() {
	s.advanceTime(drawElement(s, []time.Duration{10 * time.Second, 40 * time.Second, 25 * time.Minute, 2 * time.Hour, 13 * time.Hour, 26 * time.Hour}))
}
