package modeltest

import (
	"context"
	"crypto/ecdh"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

const (
	// orderedRowCount rows with memos of orderedMemoSizeBytes need three batches.
	orderedRowCount, orderedMemoSizeBytes = 70, 2000
	// requestTimeout applies to the requests that wait for no block, and runTimeout to the others.
	requestTimeout, runTimeout = 100 * time.Millisecond, 20 * time.Second
)

var unfundedAmount = protocol.FormatAmount(2*protocoltest.OpeningBalance, 2)

// driver has the actions of clients and operators. Each action tells the model what it sent and received.
type driver struct {
	*cluster
	model *model
	runs  sync.WaitGroup
	// sentBatches has every batch that a node has sent, which anyone can replay.
	sentBatches                       []*protocol.Batch
	idCount                           uint64
	paymentGeneration, memoGeneration int
}

// runDriver runs test on a new ledger of version, and then checks that every operation ends.
func runDriver(t *testing.T, version uint32, test func(*driver)) (eventCounts map[string]int) {
	eventCounts = map[string]int{}
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, ids: map[uuid.UUID]*idRecord{}, eventCounts: eventCounts}
		m.files = fileModel{rows: map[uuid.UUID]sentRow{}, manifestRuns: map[string]fileRun{}, lastManifests: map[string]fileRun{}}
		d := &driver{cluster: newCluster(t, version, m.observeBlock), model: m}
		m.network = d.chain.Network
		t.Cleanup(d.runs.Wait)
		policy := protocoltest.NewPolicy(1, creditor, protocol.AccountPolicy{
			Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: int64(policyTimeout.Seconds()),
		})
		policy.CreditAccount = []byte("eur")
		d.commitBatches(d.chain.SignBatch(policy))
		test(d)
		d.checkTermination()
	})
	return eventCounts
}

// newID returns an ID that is dated offset after the current time.
func (d *driver) newID(offset time.Duration) uuid.UUID {
	d.idCount++
	id := uuid.UUID{6: 0x70, 8: 0x80}
	binary.BigEndian.PutUint32(id[12:], uint32(d.idCount))
	return protocol.SetIDTime(id, d.getTime().Add(offset).UnixMilli())
}

// newTransfer returns a transfer between the accounts with the name account. One to "eur" is reserved.
func (d *driver) newTransfer(account string, lifetime time.Duration) client.TransferRequest {
	return client.TransferRequest{
		ID: d.newID(0).String(), DebitAccount: account, Creditor: creditorName, CreditAccount: account, Amount: "0.01",
		Currency: strings.ToUpper(account), Memo: "invoice", ExpiresAt: d.getTime().Add(lifetime).Truncate(time.Millisecond),
	}
}

// newOperation returns a transfer for a client to sign.
func (d *driver) newOperation(id uuid.UUID, lifetime time.Duration) protocol.Operation {
	operation := protocoltest.NewTransfer(0, debtor, creditor, 1, d.getTime().Add(lifetime).UnixMilli())
	operation.ID = id
	return operation
}

// startRequest runs request concurrently with the next actions.
func (d *driver) startRequest(timeout time.Duration, request func(context.Context)) (finished <-chan struct{}) {
	ctx, cancel := context.WithTimeout(d.t.Context(), timeout)
	done := make(chan struct{})
	d.runs.Go(func() {
		defer close(done)
		defer cancel()
		request(ctx)
	})
	d.deliverMessages()
	return done
}

// runRequest returns after request, so no block is concurrent with request.
func (d *driver) runRequest(request func(context.Context)) { <-d.startRequest(requestTimeout, request) }

func (d *driver) observeResults(n *node, results []client.Result, err error) {
	for index, result := range results {
		if result.Operation != nil && index < 4 {
			d.t.Logf("  node %d: %s is %s %s", n.index, result.ID, result.Status, result.Reason)
		} else if result.Error != nil {
			err = result.Error
		}
		d.model.observeAnswer(n.index, result.Operation)
	}
	if err != nil {
		d.t.Logf("  node %d: %v", n.index, err)
	}
}

// authorizeRequest records a request of requestToken, which is nil for the root token, and returns its client.
func (d *driver) authorizeRequest(n *node, requestToken *token, transfers ...client.TransferRequest) *client.Client {
	secret := rootSecret
	if requestToken != nil {
		secret = requestToken.secret
	}
	if !n.store.GetHead().Configuration.IsVersion4() {
		requestToken = nil // Protocol version 3 has no credentials.
	}
	for _, transfer := range transfers {
		id := uuid.MustParse(transfer.ID)
		d.model.recordRequest(id, requestToken)
		d.model.updateRecord(id, func(record *idRecord) { record.settleBy = transfer.SettleBy })
	}
	return n.newClient(secret)
}

func (d *driver) submitTransfers(n *node, requestToken *token, transfers ...client.TransferRequest) {
	d.t.Logf("node %d gets %d transfers from %s on, which expires at %s", n.index, len(transfers), transfers[0].ID, transfers[0].ExpiresAt)
	d.runRequest(func(ctx context.Context) {
		results, err := d.authorizeRequest(n, requestToken, transfers...).SubmitOrderedTransfers(ctx, transfers, client.Options{OmitMemos: true})
		d.observeResults(n, results, err)
		for _, result := range results {
			if result.Operation != nil {
				n.disk.acknowledgedIDs = append(n.disk.acknowledgedIDs, uuid.MustParse(result.ID))
			}
		}
	})
}

// submitOrderedRows sends a request that spans several batches, and returns the ID of its last row.
func (d *driver) submitOrderedRows(n *node) (lastID uuid.UUID) {
	var transfers []client.TransferRequest
	var previous *idRecord
	for range orderedRowCount {
		transfer := d.newTransfer("usd", time.Minute)
		transfer.Memo, lastID = strings.Repeat("m", orderedMemoSizeBytes), uuid.MustParse(transfer.ID)
		d.model.updateRecord(lastID, func(record *idRecord) { record.predecessor, previous = previous, record })
		transfers = append(transfers, transfer)
	}
	d.submitTransfers(n, nil, transfers...)
	return lastID
}

func (d *driver) getPaymentSigner(generation int) protocol.Signer {
	return protocol.NewSigner(listSeeds(debtor, "payment")[generation])
}

// signAsClient signs operations with the debtor's latest payment key.
func (d *driver) signAsClient(operations ...protocol.Operation) *protocol.Batch {
	for _, operation := range operations {
		d.t.Logf("a client signs %s, which expires at %s", operation.ID, time.UnixMilli(operation.ExpiresAtMs))
		d.model.recordRequest(operation.ID, nil)
	}
	return d.signBatch(d.getPaymentSigner(d.paymentGeneration), operations...)
}

func (d *driver) submitBatch(n *node, batch *protocol.Batch) {
	d.t.Logf("node %d gets the batch of %s that cites slot %d", n.index, batch.Operations[0].ID, batch.Reference.Slot)
	d.runRequest(func(ctx context.Context) {
		results, err := n.newClient(rootSecret).SubmitBatch(ctx, client.SignedBatch{Encoded: batch.Encoded}, client.Options{})
		d.observeResults(n, results, err)
	})
}

func (d *driver) cancelID(n *node, id uuid.UUID) {
	d.runRequest(func(ctx context.Context) {
		operation, err := n.newClient(rootSecret).CancelOperation(ctx, client.CancellationRequest{ID: id.String()}, client.Options{})
		d.t.Logf("node %d cancels %s: %s, error %v", n.index, id, operation.Status, err)
		d.model.observeAnswer(n.index, &operation)
	})
}

// lookUpID returns the zero value if n responds with an error.
func (d *driver) lookUpID(n *node, id uuid.UUID) client.Operation {
	ctx, cancel := context.WithTimeout(d.t.Context(), requestTimeout)
	defer cancel()
	operation, _ := n.newClient(rootSecret).GetTransfer(ctx, debtorName, id.String(), client.Options{OmitMemos: true})
	d.model.observeAnswer(n.index, &operation)
	return operation
}

// decideTransfer makes the creditor accept or refuse the reservation of id.
func (d *driver) decideTransfer(id uuid.UUID, isAccepted bool) {
	node, decisionID := d.getCreditorNode().newClient(rootSecret), d.newID(0).String()
	d.runRequest(func(ctx context.Context) {
		var err error
		if isAccepted {
			_, err = node.AcceptTransfer(ctx, client.AcceptanceRequest{ID: decisionID, OriginalDebtor: debtorName, OriginalID: id.String()}, client.Options{})
		} else {
			refusal := client.RefusalRequest{ID: decisionID, OriginalDebtor: debtorName, OriginalID: id.String(), Reason: "AC04"}
			_, err = node.RefuseTransfer(ctx, refusal, client.Options{})
		}
		d.t.Logf("the creditor decides %s: isAccepted %t, error %v", id, isAccepted, err)
	})
}

// signCounterLeg returns an exchange of creditor in which debtor pays the counter leg, or nil if n refuses to sign.
func (d *driver) signCounterLeg(n *node, requestToken *token) (exchange *client.ExchangeRequest) {
	offer := client.ExchangeOffer{Debtor: creditorName}
	offer.TransferRequest = d.newTransfer("eur", 30*time.Minute)
	offer.Creditor, offer.Memo = debtorName, ""
	offer.CounterLeg = client.CounterLeg{DebitAccount: "usd", CreditAccount: "usd", Amount: "0.01", Currency: "USD"}
	d.runRequest(func(ctx context.Context) {
		var err error
		if offer.CounterLeg, err = d.authorizeRequest(n, requestToken, offer.TransferRequest).SignCounterLeg(ctx, offer); err == nil {
			exchange = &offer.ExchangeRequest
		}
		d.t.Logf("node %d signs the counter leg of %s: error %v", n.index, offer.ID, err)
	})
	return exchange
}

func (d *driver) submitExchange(exchange *client.ExchangeRequest) {
	d.runRequest(func(ctx context.Context) {
		_, err := d.getCreditorNode().newClient(rootSecret).SubmitExchange(ctx, *exchange, client.Options{})
		d.t.Logf("the creditor submits exchange %s: error %v", exchange.ID, err)
	})
}

// startFileRun does what the file command does.
func (d *driver) startFileRun(n *node, run fileRun) (finished <-chan struct{}) {
	d.t.Logf("node %d starts the run %+v", n.index, run)
	node, startLedgerSize := recordingNode{n.newClient(rootSecret), d.model, run}, d.getHead().Checkpoint.LedgerSize
	return d.startRequest(runTimeout, func(ctx context.Context) {
		if run.isCancellation {
			cancellation, err := paymentfile.CancelPayments(ctx, node, run.encodeFile(), run.getOptions())
			d.observeResults(n, cancellation.Results, err)
			return
		}
		plan, err := paymentfile.NewPlan(ctx, node, run.encodeFile(), run.getOptions())
		if err == nil {
			err = plan.Send(ctx, true, func(int) {})
			if _, isReplanError := errors.AsType[paymentfile.ReplanError](err); !isReplanError {
				d.model.observeReport(n.index, run, startLedgerSize, plan.Results)
			}
		}
		d.t.Logf("  node %d ends the run %+v: error %v", n.index, run, err)
	})
}

// startReturn makes the creditor return 0.01 of the message row with content. A variant above 0 has no RtrId, and a MsgId of its own.
func (d *driver) startReturn(content uint64, variant int, isRetry bool) (finished <-chan struct{}) {
	message := apitest.FormatReturnMessage(apitest.FormatReturn("R1", int(content), "0.01"))
	message = strings.Replace(message, ">10<", ">"+protocol.FormatAmount(content, 2)+"<", 1)
	if variant > 0 {
		message = strings.NewReplacer("<RtrId>R1</RtrId>", "", "<MsgId>", fmt.Sprint("<MsgId>", variant)).Replace(message)
	}
	node := d.getCreditorNode().newClient(rootSecret)
	return d.startRequest(runTimeout, func(ctx context.Context) {
		report, err := node.SubmitMessage(ctx, []byte(message), client.MessageOptions{RetriesRejected: isRetry}, client.Options{})
		d.t.Logf("the creditor returns content %d in variant %d: %s, error %v", content, variant, report.GroupStatus, err)
	})
}

// createToken returns nil if n refuses.
func (d *driver) createToken(n *node) (created *token) {
	d.idCount++
	request := client.TokenRequest{Name: fmt.Sprint("clerk-", d.idCount), Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}}
	node := n.newClient(rootSecret)
	finished := d.startRequest(3*blockInterval, func(ctx context.Context) {
		response, err := node.CreateToken(ctx, request)
		if d.t.Logf("node %d creates token %s: error %v", n.index, request.Name, err); err == nil {
			created = &token{name: request.Name, secret: response.Secret}
		}
	})
	d.commitUntil(finished)
	d.replicateTokens()
	return created
}

func (d *driver) startRevocation(n *node, revoked *token) (finished <-chan struct{}) {
	d.t.Logf("node %d starts to revoke token %s", n.index, revoked.name)
	node, isVersion4 := n.newClient(rootSecret), d.getHead().Configuration.IsVersion4()
	return d.startRequest(runTimeout, func(ctx context.Context) {
		_, err := node.RevokeToken(ctx, revoked.name)
		if d.t.Logf("  node %d has revoked token %s: error %v", n.index, revoked.name, err); err == nil && isVersion4 {
			revoked.isFenced.Store(true)
		}
	})
}

func (d *driver) signAction(member protocol.MemberIndex, action governance.Action) *protocol.Batch {
	return d.chain.SignBatch(action.BuildOperation(member, d.newID(0), 0))
}

// enactChange commits the votes of the signers for change.
func (d *driver) enactChange(change governance.Change) {
	d.t.Logf("the members vote for %s", change.Encode())
	number := d.getHead().Configuration.Number
	for member := creditor; member < memberCount && d.getHead().Configuration.Number == number; member++ {
		batches := []*protocol.Batch{d.signAction(member, governance.Action{Type: governance.ActionPropose, Change: &change})}
		if change.ProtocolVersion != 0 {
			batches = append(batches, d.signAction(member, governance.Action{Type: governance.ActionReady, Change: &change}))
		}
		d.commitBatches(batches...)
	}
	require.Greater(d.t, d.getHead().Configuration.Number, number, "the epoch after the votes")
}

func (d *driver) activateVersion4() {
	d.enactChange(governance.Change{ProtocolVersion: protocol.Version4})
}
func (d *driver) suspendDebtor()   { d.enactChange(governance.Change{Suspend: []string{debtorName}}) }
func (d *driver) reinstateDebtor() { d.enactChange(governance.Change{Reinstate: []string{debtorName}}) }

func (d *driver) signPaymentKeyUpdate(generation int) *protocol.Batch {
	signer := d.getPaymentSigner(generation)
	update := governance.Update{PaymentKey: signer.GetPublicKey()}
	update.AddProofs(d.chain.Network.GenesisHash, debtorName, signer)
	return d.signAction(debtor, governance.Action{Type: governance.ActionUpdate, Update: &update})
}

func (d *driver) commitUpdate(description string, batch *protocol.Batch) {
	d.t.Log(description)
	require.Equal(d.t, protocol.OutcomeApplied, d.commitBatches(batch).Outcomes[0], description)
}

func (d *driver) rotatePaymentKey() {
	d.paymentGeneration++
	d.commitUpdate("the debtor registers its next payment key", d.signPaymentKeyUpdate(d.paymentGeneration))
}

func (d *driver) revokePaymentKey() {
	d.commitUpdate("the debtor revokes its payment key", d.signAction(debtor, governance.Action{Type: governance.ActionRevokePaymentKey}))
}

func (d *driver) hasPaymentKey() bool {
	return d.getHead().Configuration.Members[debtor].Keys.Payment != protocol.PublicKey{}
}

func (d *driver) rotateMemoKey() {
	d.memoGeneration++
	key := must(ecdh.X25519().NewPrivateKey(listSeeds(debtor, "memo")[d.memoGeneration][:]))
	update := governance.Update{MemoKey: protocol.PublicKey(key.PublicKey().Bytes())}
	d.commitUpdate("the debtor registers its next memo key", d.signAction(debtor, governance.Action{Type: governance.ActionUpdate, Update: &update}))
}

// advanceTime moves every clock forward. It commits an entry per hour, since the duplicate window pauses without entries.
func (d *driver) advanceTime(duration time.Duration) {
	d.t.Logf("time advances by %s from %s", duration, d.getTime())
	for ; duration > 0; duration -= time.Hour {
		d.timeOffset.Add(int64(min(duration, time.Hour)))
		d.idCount++
		d.commitBatches() // The next batch needs a recent reference.
		d.commitBatches(d.chain.SignBatch(protocoltest.NewTransfer(d.idCount, outsider, outsider, 1, 0)))
	}
}

// delayBatches returns the batches of one block interval without executing them.
func (d *driver) delayBatches() []*protocol.Batch {
	batches := d.takeBatches()
	d.sentBatches = append(d.sentBatches, batches...)
	return batches
}

// commitBlocks commits blockCount blocks with every batch that the nodes send.
func (d *driver) commitBlocks(blockCount int) {
	for range blockCount {
		d.commitBatches(d.delayBatches()...)
	}
}

// commitUntil is commitBlocks until finished is closed.
func (d *driver) commitUntil(finished <-chan struct{}) {
	for {
		select {
		case <-finished:
			return
		default:
			d.commitBlocks(1)
		}
	}
}

// checkTermination ends every fault and lets every expiry pass. Each node of debtor must then know each ID's outcome.
func (d *driver) checkTermination() {
	d.t.Log("all faults end")
	d.isStalled = false
	for _, n := range d.nodes {
		n.isLagging = false
	}
	if d.getHead().Configuration.Members[debtor].State == protocol.MemberSuspended {
		d.reinstateDebtor()
	}
	if !d.getHead().Configuration.IsVersion4() {
		d.activateVersion4()
	}
	if !d.hasPaymentKey() {
		d.rotatePaymentKey()
	}
	d.commitBlocks(1)
	for _, n := range d.nodes {
		n.fillGaps()
	}
	d.commitBlocks(6)
	d.runs.Wait()
	d.advanceTime(time.Hour)
	d.commitBlocks(4)
	d.advanceTime(time.Minute) // A node repeats its request for an expired entry after 30 s.
	d.commitBlocks(4)
	for _, n := range d.nodes {
		for _, id := range n.disk.acknowledgedIDs {
			if d.model.getStatus(id) == "" && !d.lookUpID(n, id).Status.IsTerminal() {
				d.model.reportViolation(ruleExpiry, "node %d acknowledged id %s, which has no outcome after its expiry", n.index, id)
			}
		}
	}
	d.commitBatches(d.sentBatches...)
	for id, record := range maps.Clone(d.model.ids) {
		if record.predecessor != nil && id[len(id)-1]%16 != 0 { // A sample of the ordered rows suffices.
			continue
		}
		for _, n := range d.nodes {
			actual := d.lookUpID(n, id).Status
			if !actual.IsTerminal() && (actual != "" || (n.member == debtor && record.status != "" && record.entry.Operation.Member == debtor)) {
				d.model.reportViolation(ruleExpiry, "node %d reports id %s as %q after its expiry, and the ledger as %q", n.index, id, actual, record.status)
			}
		}
	}
}
