package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/ledgertest"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// outboxDriver is a process's state for driving the outbox and the router.
type outboxDriver struct {
	outbox                   *outbox.Machine
	router                   *outbox.Router
	outboxTimer, routerTimer deadlineTimer
	waiters                  map[outbox.Signal][]func()
	forwarded                []*protocol.Batch
}

// deadlineTimer runs a machine at its deadline.
type deadlineTimer struct {
	timer    broadcast.Timer
	deadline time.Time
}

func (p *process) startDeadlineTimer(t *deadlineTimer, advance func()) {
	t.timer = p.StartTimer(0, func() {
		t.deadline = time.Time{}
		advance()
	})
}

func (t *deadlineTimer) setDeadline(now, deadline time.Time) {
	if !deadline.IsZero() && !deadline.Equal(t.deadline) {
		t.deadline = deadline
		t.timer.Reset(max(deadline.Sub(now), time.Millisecond))
	}
}

func (p *process) openOutbox() (err error) {
	settings := outbox.Settings{
		Network: p.network, Self: p.member, PaymentSigner: hashSigner{p.getKeys().Payment}, Peers: p.simulatedNode,
		IgnoresStalls: p.IgnoresStalls, GetTime: p.getLocalTime, IsReady: p.isReady,
		MinCapacity: p.getMinCapacity(),
	}
	p.outbox, p.router, err = outbox.New(outbox.Config{Settings: settings, Store: outboxStore{p.state, p}, Expiries: &p.disk}, p.disk.scanOutboxLog)
	p.waiters = map[outbox.Signal][]func(){}
	p.startDeadlineTimer(&p.outboxTimer, p.advanceOutbox)
	p.startDeadlineTimer(&p.routerTimer, p.advanceRouter)
	return err
}

func (p *process) isReady() bool {
	return p.replica.Consensus.GetStatus(p.getLocalTime()).State == consensus.StateReady
}

func (p *process) awaitSignal(signal outbox.Signal, run func()) {
	if signal == nil {
		run()
	} else {
		p.waiters[signal] = append(p.waiters[signal], run)
	}
}

func (p *process) advanceOutbox() {
	effects, err := p.outbox.Advance()
	if err != nil {
		p.failSafety("the outbox of member %d stopped: %v", p.member, err)
	}
	if effects.Write != nil {
		log := &p.disk.outboxLog
		for record := range effects.Write.EncodeRecords(&p.encodingBuffer) {
			log.records = append(log.records, bytes.Clone(record))
		}
		p.runAfter(p.drawSyncTime(), func(p *process) {
			log.syncedCount = len(log.records)
			p.outbox.CompleteWrite(0)
			p.advanceOutbox()
		})
	}
	for _, envelope := range effects.Envelopes {
		p.sendEnvelope(envelope)
	}
	if len(effects.Items) > 0 {
		p.router.AddItems(effects.Items)
		p.advanceRouter()
	}
	p.outboxTimer.setDeadline(p.getLocalTime(), p.outbox.GetDeadline())
	for _, signal := range effects.Signals {
		for _, run := range p.waiters[signal] {
			run()
		}
		delete(p.waiters, signal)
	}
}

func (p *process) advanceRouter() {
	now := p.getLocalTime()
	for _, envelope := range p.router.Advance(now) {
		for _, batch := range envelope.Message.(*submission.BatchMessage).Batches {
			if last := &batch.Operations[len(batch.Operations)-1]; last.Kind != protocol.KindExpiryMarker {
				p.checkOperationIsSynced(last, "sent")
			}
		}
		p.sendEnvelope(envelope)
	}
	p.routerTimer.setDeadline(now, p.router.GetDeadline())
}

func (p *process) reportProgress(now time.Time, progress replica.Progress) {
	p.router.ObserveConditions(progress.Conditions)
	for _, notice := range progress.QuotaNotices {
		p.router.HandleQuotaNotice(now, notice)
	}
	for _, block := range progress.AcceptedBlocks {
		p.outbox.ObserveBlock(block)
		p.router.HandleBlock(now, block)
	}
	if len(progress.AcceptedBlocks)+len(progress.QuotaNotices) > 0 {
		p.advanceRouter()
	}
}

func (p *process) reportCommit(diffs []*ledger.Diff) {
	p.router.HandleCommit(p.getLocalTime(), diffs)
	p.advanceRouter()
	p.outbox.ApplyCommit(diffs, p.forwarded)
	p.forwarded = nil
	p.advanceOutbox()
	p.repeatRequests()
}

// reportPeerEvent passes a peer's forwarded batches to the outbox.
func (p *process) reportPeerEvent(event consensus.Event) {
	received, _ := event.(consensus.MessageEvent)
	if message, hasBatches := received.Message.GetMessage().(*submission.BatchMessage); hasBatches {
		for _, batch := range message.Batches {
			if p.outbox.IsForwarded(batch) {
				p.forwarded = append(p.forwarded, batch)
			}
		}
	}
}

// checkOperationIsSynced requires an operation to be durable before the node does action.
func (p *process) checkOperationIsSynced(operation *protocol.Operation, action string) {
	encoded := operation.AppendTo(nil)
	for _, record := range slices.Backward(p.disk.outboxLog.records[:p.disk.outboxLog.syncedCount]) {
		// A batch has its own encoding of an operation.
		if bytes.Contains(record, encoded) || (operation.Kind == protocol.KindGovernance && bytes.Contains(record, operation.Payload)) {
			return
		}
	}
	p.failSafety("member %d %s operation %s before it was synced", p.member, action, operation.ID)
}

// outboxStore is an outbox.Store. It reads the checker's entries as far as the process has committed them.
type outboxStore struct {
	*ledgertest.State
	process *process
}

func (s outboxStore) ResolveID(key protocol.OperationKey) (ledger.IDResolution, error) {
	resolution := ledger.IDResolution{Key: key, IsPermanent: s.GetHead().Configuration.IsVersion4()}
	for _, entryKey := range []protocol.OperationKey{key, key.ToggleExpiryMarker()} {
		if entry, isFound := s.process.checker.entries[entryKey]; isFound && entry.Position < s.GetHead().Checkpoint.LedgerSize {
			resolution.AddEntry(entry)
		}
	}
	return resolution, nil
}

func (s outboxStore) GetEpochEndSlot(number uint32) protocol.Slot {
	chain := s.process.checker.chain
	return chain[slices.IndexFunc(chain, func(diff *ledger.Diff) bool { return diff.Configuration.Number > number })].Checkpoint.Slot
}

func (outboxStore) StoreUnknownOutcomes([]protocol.OperationKey) error { return nil }

func (outboxStore) CountGaps() int { return 0 }

func (outboxStore) CheckIDCoverage(protocol.MemberIndex) error { return nil }

func (d *disk) scanOutboxLog(visit func(segment uint32, payload []byte) error) error {
	for _, record := range d.outboxLog.records {
		if err := visit(0, record); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) FindExpiry(key protocol.OperationKey) (outbox.State, bool, error) {
	for _, expired := range slices.Backward(d.expiries) {
		if expired.Operation.GetKey() == key {
			return expired, true, nil
		}
	}
	return outbox.State{}, false, nil
}

func (d *disk) StoreExpiries(operations []*protocol.Operation, checkpoint protocol.Checkpoint) error {
	for _, operation := range operations {
		d.expiries = append(d.expiries, outbox.State{Operation: operation, Status: outbox.StatusExpired, Slot: checkpoint.Slot})
	}
	return nil
}

func (s outboxStore) GetLastVersion3Block() protocol.Reference {
	for _, diff := range s.process.checker.chain {
		if diff.Configuration.IsVersion4() && diff.Checkpoint.EndsEpoch() {
			return protocol.Reference{Slot: diff.Checkpoint.Slot, Block: diff.Checkpoint.Block}
		} else if diff.Configuration.IsVersion4() {
			break
		}
	}
	return protocol.Reference{}
}
