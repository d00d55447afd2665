package modeltest

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// Each scenario is a schedule that breaks a rule if one check is missing, and that a seed draws too rarely.
// The model checks its properties, so a scenario asserts only that it has reached its case.
var scenarios = map[string]struct {
	version uint32
	run     func(d *driver, primary, secondary *node)
}{
	"no retry_id before the activation": {protocol.Version3, func(d *driver, primary, secondary *node) {
		transfer := d.newTransfer("usd", time.Minute)
		transfer.Amount = unfundedAmount
		d.submitTransfers(primary, nil, transfer)
		d.commitBlocks(2)
		id := uuid.MustParse(transfer.ID)
		require.Equal(d.t, "AM04", d.lookUpID(secondary, id).Reason)
		d.activateVersion4()
		require.NotEmpty(d.t, d.lookUpID(secondary, id).RetryID)
	}},
	"cancellation overtakes its transfer": {protocol.Version4, func(d *driver, primary, secondary *node) {
		transfer := d.newTransfer("usd", time.Minute)
		d.submitTransfers(primary, nil, transfer)
		delayed := d.takeBatchesAndLoseDisk(primary)
		d.cancelID(secondary, uuid.MustParse(transfer.ID))
		d.commitBlocks(2)
		d.commitBatches(delayed...)
		d.requireStatus(uuid.MustParse(transfer.ID), client.StatusRejected)
	}},
	"replay of a paid ID that is signed again": {protocol.Version4, func(d *driver, primary, _ *node) {
		id := d.newID(0)
		d.commitBatches(d.signAsClient(d.newOperation(id, time.Minute)))
		d.advanceTime(14 * time.Hour)
		d.submitBatch(primary, d.signAsClient(d.newOperation(id, time.Minute), d.newOperation(d.newID(0), time.Minute)))
		d.commitBlocks(2)
		d.advanceTime(11 * time.Hour)
		d.commitBatches(d.sentBatches...)
		d.requireStatus(id, client.StatusFinal)
	}},
	"paid ID that is signed again in a suspension": {protocol.Version4, func(d *driver, primary, _ *node) {
		id := d.newID(0)
		d.commitBatches(d.signAsClient(d.newOperation(id, time.Minute)))
		d.advanceTime(26 * time.Hour)
		d.suspendDebtor()
		// The second operation takes the batch's authority, and is refused for its expiry.
		d.submitBatch(primary, d.signAsClient(d.newOperation(id, -time.Second), d.newOperation(d.newID(0), 2*time.Hour)))
	}},
	"paid ID in a batch that waits for the activation": {protocol.Version3, func(d *driver, _, _ *node) {
		paid := d.newOperation(d.newID(0), time.Minute)
		d.commitBatches(d.signAsClient(paid))
		d.advanceTime(26 * time.Hour)
		d.submitBatch(d.getCreditorNode(), d.signAsClient(d.newOperation(d.newID(0), time.Minute), paid))
		d.commitBlocks(2)
	}},
	"ID of version 3 that is dated ahead": {protocol.Version3, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("usd", time.Second)
		transfer.ID = d.newID(2 * time.Hour).String()
		d.submitTransfers(primary, nil, transfer)
		d.activateVersion4()
		d.commitBlocks(4)
	}},
	"restored attempt that was paid in a gap": {protocol.Version4, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("usd", time.Minute)
		d.submitTransfers(primary, nil, transfer)
		primary.backup = primary.disk.copySyncedData()
		d.commitBlocks(2)
		d.advanceTime(28 * time.Hour)
		primary.restoreBackup(true)
		d.commitBlocks(4)
		d.lookUpID(primary, uuid.MustParse(transfer.ID))
		d.requireStatus(uuid.MustParse(transfer.ID), client.StatusFinal)
	}},
	"late batches": {protocol.Version4, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("usd", time.Second)
		d.submitTransfers(primary, nil, transfer)
		d.advanceTime(time.Minute)
		d.commitBatches(d.signBatch(protocoltest.GetSigner(debtor, "identity"), d.newOperation(d.newID(0), -time.Second)))
	}},
	"transfer of a removed member": {protocol.Version4, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("usd", time.Minute)
		d.submitTransfers(primary, nil, transfer)
		d.enactChange(governance.Change{Remove: []string{debtorName}})
		d.advanceTime(2 * time.Minute)
		require.Equal(d.t, client.StatusExpired, d.lookUpID(primary, uuid.MustParse(transfer.ID)).Status)
	}},
	"action under a replaced administration key": {protocol.Version4, func(d *driver, primary, _ *node) {
		stranded, signer := d.signPaymentKeyUpdate(1), protocoltest.GetSigner(debtor, "next administration")
		d.submitBatch(primary, stranded)
		update := governance.Update{AdministrationKey: signer.GetPublicKey()}
		update.AddProofs(d.chain.Network.GenesisHash, debtorName, signer)
		d.commitUpdate("the debtor replaces its administration key", d.signAction(debtor, governance.Action{Type: governance.ActionUpdate, Update: &update}))
		d.advanceTime(2 * time.Hour)
		action := must(primary.newClient(rootSecret).GetTransfer(d.t.Context(), debtorName, stranded.Operations[0].ID.String(), client.Options{}))
		require.Equal(d.t, client.StatusExpired, action.Status)
	}},
	"message without its UETR on day 6": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.runFile(primary, fileRun{rows: []uint64{11}, isMessage: true})
		d.runFile(primary, fileRun{rows: []uint64{21}})
		d.advanceTime(5*day + time.Hour)
		d.runFile(secondary, fileRun{rows: []uint64{11}, reference: "message", isMessage: true})
		d.runFile(secondary, fileRun{rows: []uint64{21}, reference: "next payroll"})
		d.requirePaidRowCount(3)
	}},
	"concurrent variants": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.startFileRun(primary, fileRun{rows: []uint64{11, 13}, reference: "a"})
		d.startFileRun(d.nodes[2], fileRun{rows: []uint64{11, 13}, reference: "b"})
		manifests := d.delayBatches()
		finished := d.startFileRun(secondary, fileRun{rows: []uint64{13, 15, 11}, reference: "a"})
		d.commitBatches(manifests...)
		d.commitBlocks(2)
		d.commitUntil(finished)
		d.requirePaidRowCount(2)
	}},
	"added IDs at a node with a gap": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.runFile(primary, fileRun{rows: []uint64{11}, reference: "a"})
		d.advanceTime(2 * time.Hour)
		secondary.restartFrom(newDisk(), true)
		d.commitBlocks(1)
		d.runFile(secondary, fileRun{rows: []uint64{11}})
		d.requirePaidRowCount(1)
	}},
	"return without its RtrId": {protocol.Version4, func(d *driver, primary, _ *node) {
		d.runFile(primary, fileRun{rows: []uint64{11}, isMessage: true})
		for _, variant := range []int{1, 2, 0} {
			d.startReturn(11, variant, false)
			d.commitBlocks(4)
		}
		require.True(d.t, d.model.ids[getStatedID(11)].isReturned)
	}},
	"two references around a memo key rotation": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.startFileRun(primary, fileRun{rows: []uint64{11}})
		delayed := d.takeBatchesAndLoseDisk(primary)
		d.rotateMemoKey()
		d.runFile(secondary, fileRun{rows: []uint64{11}, reference: "a"})
		d.commitBatches(delayed...)
		d.requirePaidRowCount(1)
	}},
	"allowed equal payment under the previous memo key": {protocol.Version4, func(d *driver, primary, secondary *node) {
		finished := d.startFileRun(primary, fileRun{rows: []uint64{11}, reference: "a", allowsEqual: true})
		d.commitBlocks(1)
		d.rotateMemoKey()
		secondary.isLagging = true
		d.commitUntil(finished)
		d.runFile(secondary, fileRun{rows: []uint64{11}})
		d.requirePaidRowCount(1)
	}},
	"report of a retry that is reserved": {protocol.Version4, func(d *driver, primary, secondary *node) {
		timedOut := d.startFileRun(primary, fileRun{rows: []uint64{12}})
		d.commitBlocks(int(policyTimeout/blockInterval) - 2)
		secondary.isLagging = true
		d.commitUntil(timedOut)
		d.startFileRun(primary, fileRun{rows: []uint64{12}, isRetry: true})
		d.commitBlocks(2)
		finished := d.startFileRun(secondary, fileRun{rows: []uint64{12}})
		secondary.isLagging = false
		d.commitUntil(finished)
		d.requirePaidRowCount(2)
	}},
	"row of version 3 that executes after its variant": {protocol.Version3, func(d *driver, primary, secondary *node) {
		d.startFileRun(primary, fileRun{rows: []uint64{11}})
		delayed := d.takeBatchesAndLoseDisk(primary)
		d.activateVersion4()
		d.runFile(secondary, fileRun{rows: []uint64{11}, reference: "a"})
		d.commitBatches(delayed...)
		d.requirePaidRowCount(1)
	}},
	"report at a node that lacks the retry": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.runFile(primary, fileRun{rows: []uint64{12}, reference: "a"}) // Its reservation times out.
		secondary.isLagging = true
		d.startFileRun(primary, fileRun{rows: []uint64{12}, reference: "a", isRetry: true})
		d.commitBlocks(4)
		d.runFile(secondary, fileRun{rows: []uint64{12}, reference: "a"})
		d.requirePaidRowCount(2)
	}},
	"report at a node that lacks the activation": {protocol.Version3, func(d *driver, primary, secondary *node) {
		d.runFile(primary, fileRun{rows: []uint64{12}})
		secondary.isLagging = true
		d.activateVersion4()
		d.reportRetryAtLaggingNode(primary, secondary)
	}},
	"report at a node that lacks the reinstatement": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.runFile(primary, fileRun{rows: []uint64{12}})
		d.suspendDebtor()
		answerCount := d.model.eventCounts["answer rejected"]
		d.runFile(secondary, fileRun{rows: []uint64{12}})
		require.Greater(d.t, d.model.eventCounts["answer rejected"], answerCount, "a suspended member gets its report")
		secondary.isLagging = true
		d.reinstateDebtor()
		d.reportRetryAtLaggingNode(primary, secondary)
	}},
	"changed file during its cancellation": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.changeFileDuringCancellation(primary, secondary, 15, 17)
	}},
	"changed and extended file during its cancellation": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.changeFileDuringCancellation(primary, secondary, 15, 17, 11)
	}},
	"reordered file while its rows are in transit": {protocol.Version4, func(d *driver, primary, secondary *node) {
		d.startFileRun(primary, fileRun{rows: []uint64{11, 13}, reference: "a"})
		d.commitBlocks(1)
		delayed := d.takeBatchesAndLoseDisk(primary)
		d.runFile(secondary, fileRun{rows: []uint64{13}, reference: "a"})
		d.commitBatches(delayed...)
		d.requirePaidRowCount(2)
	}},
	"acceptance after settle_by": {protocol.Version4, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("eur", 3*time.Second)
		transfer.SettleBy = transfer.ExpiresAt
		d.submitTransfers(primary, nil, transfer)
		d.commitBlocks(2)
		// The creditor's node would limit the expiry of its acceptance to settle_by.
		entry := d.model.ids[uuid.MustParse(transfer.ID)].entry
		acceptance := d.chain.SignBatch(protocoltest.NewLinked(2, protocol.KindAcceptance, protocol.NewOriginal(entry.Operation, entry.Position), nil))
		d.stallFinality(3 * time.Second)
		d.commitBatches(acceptance)
		d.requireStatus(uuid.MustParse(transfer.ID), client.StatusRejected)
	}},
	"message deadline without settle_by in a stall": {protocol.Version4, func(d *driver, primary, _ *node) {
		transfer := d.newTransfer("eur", 20*time.Second)
		expiry := transfer.ExpiresAt.UTC().Format("<XpryDtTm>2006-01-02T15:04:05Z</XpryDtTm></GrpHdr>")
		text := strings.NewReplacer("</GrpHdr>", expiry, "USD", "EUR").Replace(apitest.FormatTransferMessage(apitest.FormatCreditTransfer(1)))
		id := getStatedID(1)
		transfer.ID, transfer.Amount, transfer.Memo = id.String(), "10.00", must(must(must(iso20022.Parse([]byte(text))).GetPayment(0)).EncodeMemo())
		d.submitTransfers(primary, nil, transfer)
		d.model.updateRecord(id, func(record *idRecord) { record.settleBy = transfer.ExpiresAt })
		d.commitBlocks(2)
		d.stallFinality(policyTimeout+time.Second, time.Minute)
		d.commitBlocks(1)
		d.decideTransfer(id, true)
		d.commitBlocks(2)
		d.requireStatus(id, client.StatusReserved)
	}},
	"revoked token's transfer and counter leg": {protocol.Version4, func(d *driver, primary, secondary *node) {
		stolen, transfer := d.createToken(primary), d.newTransfer("usd", time.Minute)
		exchange := d.signCounterLeg(primary, stolen)
		d.submitTransfers(primary, stolen, transfer)
		delayed := d.takeBatchesAndLoseDisk(primary)
		d.commitUntil(d.startRevocation(secondary, stolen))
		d.submitExchange(exchange)
		d.commitBatches(append(delayed, d.delayBatches()...)...)
		d.requireStatus(uuid.MustParse(transfer.ID), client.StatusRejected)
		d.requireStatus(uuid.MustParse(exchange.ID), client.StatusRejected)
	}},
	"suspension while the compromised node is off": {protocol.Version4, func(d *driver, primary, _ *node) {
		sent, stored, exchange := d.newTransfer("usd", time.Minute), d.newTransfer("usd", time.Minute), d.signCounterLeg(primary, nil)
		d.submitTransfers(primary, nil, sent)
		delayed := d.delayBatches()
		d.submitTransfers(primary, nil, stored)
		primary.backup = primary.disk.copySyncedData()
		d.takeBatchesAndLoseDisk(primary)
		d.suspendDebtor()
		d.reinstateDebtor()
		d.submitExchange(exchange)
		d.commitBatches(delayed...)
		primary.restoreBackup(false)
		primary.deliverCommits()
		d.delayBatches()
		primary.restartFrom(primary.disk, false) // The node now signs its outbox with a reference after the suspension.
		d.commitBlocks(4)
		for _, id := range []string{sent.ID, stored.ID, exchange.ID} {
			d.requireStatus(uuid.MustParse(id), client.StatusRejected)
		}
	}},
	"key update that follows a later revocation": {protocol.Version4, func(d *driver, _, _ *node) {
		stranded := d.signPaymentKeyUpdate(2)
		d.revokePaymentKey()
		d.commitBatches(stranded)
		require.False(d.t, d.hasPaymentKey())
	}},
	"old IDs at nodes without history": {protocol.Version4, func(d *driver, primary, _ *node) {
		old, ahead, foreign := d.newID(0), d.newID(28*time.Hour), d.getCreditorNode()
		d.commitBatches(d.signAsClient(d.newOperation(old, time.Minute), d.newOperation(ahead, time.Minute)))
		d.runFile(primary, fileRun{rows: []uint64{11}, isMessage: true})
		d.advanceTime(28 * time.Hour)
		for _, n := range []*node{foreign, primary} {
			n.restartFrom(newDisk(), true)
			d.commitBlocks(1)
			for _, id := range []uuid.UUID{old, ahead, getStatedID(11)} {
				d.submitBatch(n, d.signAsClient(d.newOperation(id, time.Minute)))
			}
			d.commitBlocks(2)
		}
		d.runFile(primary, fileRun{rows: []uint64{11}, isMessage: true, allowsEqual: true})
		d.runFile(primary, fileRun{rows: []uint64{11}, isMessage: true, reference: "a"})
		d.requireStatus(ahead, client.StatusFinal)
	}},
	"batches of a request in reverse order": {protocol.Version4, func(d *driver, primary, _ *node) {
		d.submitOrderedRows(primary)
		for _, batch := range slices.Backward(slices.Concat(d.delayBatches(), d.delayBatches())) {
			d.commitBatches(batch)
		}
	}},
	"sequence ID under other keys": {protocol.Version4, func(d *driver, primary, _ *node) {
		lastID, batches := d.delayOrderedRows(primary)
		sequence, _ := batches[0].GetSequence()
		for _, member := range []protocol.MemberIndex{outsider, debtor} {
			operation := protocoltest.NewTransfer(0, member, outsider, 1, 0)
			d.commitBatches(d.chain.SignInSequence(protocoltest.GetSigner(outsider, "payment"), sequence, operation))
		}
		d.commitBatches(batches[1:]...)
		d.commitBatches(batches[0])
		d.requireStatus(lastID, client.StatusFinal)
	}},
	"snapshot while batches are buffered": {protocol.Version4, func(d *driver, primary, _ *node) {
		d.advanceTime(time.Duration(d.chain.Network.Timing.MergeDepthMs)*time.Millisecond - 10*time.Second)
		lastID, batches := d.delayOrderedRows(primary)
		primary.backup = primary.disk.copySyncedData()
		d.commitBatches(batches[1:]...)
		d.advanceTime(10 * time.Second)
		sequence, _ := batches[1].GetSequence()
		require.False(d.t, d.snapshot.Summary.Records.HasBufferedBatch(debtor, sequence))
		primary.restoreBackup(true)
		d.commitBlocks(20)
		d.requireStatus(lastID, client.StatusFinal)
	}},
	"repeat whose memo is sealed under another key": {protocol.Version4, func(d *driver, primary, secondary *node) {
		transfer := d.newTransfer("usd", time.Minute)
		d.submitTransfers(primary, nil, transfer)
		d.commitBlocks(2)
		d.rotateMemoKey()
		require.Equal(d.t, client.StatusFinal, must(secondary.newClient(rootSecret).SubmitTransfer(d.t.Context(), transfer, client.Options{})).Status)
	}},
}

func TestScenarios(t *testing.T) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runDriver(t, scenario.version, func(d *driver) { scenario.run(d, d.nodes[0], d.nodes[1]) })
		})
		if scenario.version == protocol.Version4 {
			t.Run(name+" on version 5", func(t *testing.T) {
				t.Parallel()
				runDriver(t, protocol.Version5, func(d *driver) { scenario.run(d, d.nodes[0], d.nodes[1]) })
			})
		}
	}
}

// takeBatchesAndLoseDisk returns the batches in transit, which n then never sends again.
func (d *driver) takeBatchesAndLoseDisk(n *node) []*protocol.Batch {
	batches := d.delayBatches()
	require.NotEmpty(d.t, batches)
	n.restartFrom(newDisk(), false)
	return batches
}

// delayOrderedRows returns the batches of submitOrderedRows, by their index in the sequence.
func (d *driver) delayOrderedRows(n *node) (lastID uuid.UUID, batches []*protocol.Batch) {
	lastID = d.submitOrderedRows(n)
	byIndex := map[uint32]*protocol.Batch{}
	for range 10 {
		for _, batch := range d.delayBatches() {
			sequence, _ := batch.GetSequence()
			byIndex[sequence.Index] = batch
		}
	}
	require.GreaterOrEqual(d.t, len(byIndex), 3, "the number of batches")
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		batches = append(batches, byIndex[index])
	}
	return lastID, batches
}

// stallFinality commits blocks with the current anchor, after each of intervals.
func (d *driver) stallFinality(intervals ...time.Duration) {
	d.isStalled = true
	for _, interval := range intervals {
		d.advanceTime(interval)
	}
	d.isStalled = false
}

// changeFileDuringCancellation runs changedRows at a node that sees the cancellations of the earlier rows only in a fork.
func (d *driver) changeFileDuringCancellation(primary, secondary *node, changedRows ...uint64) {
	d.startFileRun(primary, fileRun{rows: []uint64{11, 13}, reference: "a"})
	d.commitBlocks(1)
	delayed := d.takeBatchesAndLoseDisk(primary)
	d.startFileRun(secondary, fileRun{rows: []uint64{11, 13}, reference: "a", isCancellation: true})
	cancellations := d.delayBatches()
	d.deliverFork(cancellations)
	finished := d.startFileRun(d.nodes[2], fileRun{rows: changedRows, reference: "a"})
	secondary.restartFrom(newDisk(), false)
	d.commitBlocks(1)
	d.commitBatches(delayed...)
	d.commitUntil(finished)
	d.requirePaidRowCount(2)
}

// reportRetryAtLaggingNode retries the row with content 12 at current, and then starts a run of its file at lagging.
func (d *driver) reportRetryAtLaggingNode(current, lagging *node) {
	d.startFileRun(current, fileRun{rows: []uint64{12}, isRetry: true})
	d.commitBlocks(2)
	finished := d.startFileRun(lagging, fileRun{rows: []uint64{12}})
	lagging.isLagging = false
	d.commitUntil(finished)
	require.NotNil(d.t, d.model.ids[protocol.DeriveRetryID(getStatedID(12))].answer)
}

func (d *driver) runFile(n *node, run fileRun) { d.commitUntil(d.startFileRun(n, run)) }

func (d *driver) requireStatus(id uuid.UUID, expected client.Status) {
	d.t.Helper()
	require.Equal(d.t, expected, d.model.getStatus(id), "the ledger's status of id %s", id)
}

// requirePaidRowCount counts the rows that were ever paid or reserved.
func (d *driver) requirePaidRowCount(expected int) {
	d.t.Helper()
	require.Len(d.t, d.model.files.payments, expected)
}
