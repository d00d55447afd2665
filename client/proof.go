package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// ErrUnverified means that a failover node said something that it did not prove. The outcome is unknown.
var ErrUnverified = errors.New("unverified response of a failover node")

// newUnverifiedError does not wrap cause, so that no caller takes a failover node's Problem as fact.
func newUnverifiedError(endpoint Endpoint, cause error) error {
	return fmt.Errorf("%w at %s: %s", ErrUnverified, endpoint.URL, cause.Error())
}

// errPartlyVerified ends a verification that proved some results before it failed. The call keeps those, and continues at the next node.
var errPartlyVerified = errors.New("the node proved only some results")

// verifyWithin gives all requests of verify one timeout.
func (c *Client) verifyWithin(ctx context.Context, endpoint Endpoint, timeout time.Duration, verify func(context.Context) error) error {
	c.listKnownEpochs(ctx) // The wait for other nodes' epochs does not count toward the timeout.
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, newResponseTimeoutError(endpoint, timeout))
	defer cancel()
	// A verifier takes a failed request for a memo as an unreadable memo, so its success after the timeout proves less.
	return cmp.Or(verify(ctx), context.Cause(ctx))
}

func (c *Client) isTrusted(endpointIndex int) bool {
	return endpointIndex == 0 || c.trustsFailoverNodes
}

// filterFailoverError keeps of a failover node's problem only what cannot mislead: that it should be
// asked again later. A node could refuse a batch for good and still have it paid. Absence is a result only of a look-up.
func filterFailoverError(endpoint Endpoint, err error, isSubmission bool) error {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem {
		return err
	}
	if !problem.IsRetryable || (isSubmission && !isRetryable(problem)) {
		return newUnverifiedError(endpoint, err)
	}
	problem.removeUnprovenFields()
	return err
}

func (p *Problem) removeUnprovenFields() {
	p.RetryAfterSeconds = min(p.RetryAfterSeconds, int(maxRetryDelay.Seconds()))
	p.IsInDoubt = true // The node may have stored what it refuses.
	p.Reason, p.Checkpoint, p.AvailableFrom, p.Position = "", nil, nil, nil
	if !IsAbsent(p) && p.Code != CodeNotFinal {
		p.Code = CodeUnavailable
	}
}

// trustRoot identifies the ledger against which receipts are verified.
type trustRoot struct {
	genesis atomic.Pointer[protocol.Genesis]
	// epochs come from the member's own node. With them, retired keys cannot forge a receipt.
	epochs         atomic.Pointer[protocol.ProvenEpochs]
	failoverEpochs failoverEpochs

	refreshMutex sync.Mutex // Lets one request at a time ask the member's own node.
	refreshedAt  time.Time
}

func (r *trustRoot) loadFiles(genesisJSON, epochsJSON []byte) error {
	if genesisJSON == nil && epochsJSON == nil {
		return nil
	}
	genesis, err := protocol.ParseGenesis(genesisJSON)
	if err != nil {
		return fmt.Errorf("invalid Config.Genesis: %w", err)
	}
	r.genesis.Store(genesis)
	if epochsJSON == nil {
		return nil
	}
	epochs, err := receiptbuilder.VerifyEpochProof(genesis, epochsJSON)
	if err != nil {
		return fmt.Errorf("invalid Config.Epochs: %w", err)
	}
	r.epochs.Store(epochs)
	return nil
}

const trustRefreshInterval = time.Minute

// refreshTrustRoot runs while the member's own node responds, because that is down when the root is
// needed. After a failure, the next response tries again.
func (c *Client) refreshTrustRoot(ctx context.Context) {
	if c.isTrusted(len(c.endpoints) - 1) {
		return
	}
	isLocked := c.root.refreshMutex.TryLock()
	if !isLocked {
		return
	}
	defer c.root.refreshMutex.Unlock()
	if time.Since(c.root.refreshedAt) < trustRefreshInterval {
		return
	}
	err := c.fetchTrustRoot(ctx)
	if err == nil {
		c.root.refreshedAt = time.Now()
	}
}

func (c *Client) fetchTrustRoot(ctx context.Context) error {
	if c.root.genesis.Load() == nil {
		genesis, err := c.fetchGenesis(ctx, c.endpoints[0])
		if err != nil {
			return err
		}
		c.root.genesis.Store(genesis)
	}
	epochs, err := c.fetchEpochs(ctx, c.endpoints[0])
	if err == nil {
		c.root.epochs.Store(epochs)
	}
	return err
}

func (c *Client) fetchGenesis(ctx context.Context, endpoint Endpoint) (*protocol.Genesis, error) {
	document, err := c.fetchOnce(ctx, endpoint, request{path: "/v1/genesis"}, failoverResponseTimeout)
	if err != nil {
		return nil, err
	}
	return protocol.ParseGenesis(document)
}

// adoptBatchGenesis takes the genesis from a failover node if the caller's batch is signed for it.
func (c *Client) adoptBatchGenesis(ctx context.Context, endpoint Endpoint, batch *protocol.Batch) error {
	if c.root.genesis.Load() != nil {
		return nil
	}
	genesis, err := c.fetchGenesis(ctx, endpoint)
	if err != nil {
		return err
	}
	if err := protocol.NewNetwork(genesis).Verify(batch); err != nil {
		return fmt.Errorf("the batch is not signed for this node's genesis: %w", err)
	}
	c.root.genesis.CompareAndSwap(nil, genesis)
	return nil
}

// provenEntry is the content of a verified receipt.
type provenEntry struct {
	*receiptbuilder.Document
	entry ledger.Entry
	// isMemoUnreadable is set if the receipt lacks a memo that was requested.
	isMemoUnreadable bool
}

// verifyReceipt requires a valid receipt of the operation with the given debtor and ID.
func (c *Client) verifyReceipt(ctx context.Context, encoded []byte, debtor, id string) (provenEntry, error) {
	genesis := c.root.genesis.Load()
	if genesis == nil {
		return provenEntry{}, errors.New("the member's own node has never responded to this client, and Config.Genesis is not set")
	}
	document, err := receiptbuilder.Verify(genesis, encoded)
	for _, epochs := range c.listKnownEpochs(ctx) {
		if err == nil {
			err = document.CheckEpochs(epochs)
		}
	}
	if err != nil {
		return provenEntry{}, fmt.Errorf("invalid receipt: %w", err)
	}
	if ctx.Err() != nil { // The list of epochs may be incomplete.
		return provenEntry{}, context.Cause(ctx)
	}
	operation, err := codec.Decode(document.Proof.Operation, protocol.ReadOperation)
	parsedID, idErr := uuid.Parse(strings.TrimSpace(id)) // A ClrSysRef has no hyphens.
	if err != nil || idErr != nil || operation.ID != parsedID || (document.Debtor != debtor && document.Debtor != c.resolveMemberName(ctx, debtor)) {
		return provenEntry{}, fmt.Errorf("the receipt is for %s/%s, expected %s/%s", document.Debtor, document.ID, debtor, id)
	}
	c.ledgerSize.raiseSize(*cmp.Or(document.DecisionPosition, &document.Position) + 1)
	return provenEntry{Document: document, entry: ledger.Entry{Position: document.Position, Operation: &operation, Outcome: document.Proof.Outcome}}, nil
}

func (c *Client) fetchProvenEntry(ctx context.Context, endpoint Endpoint, debtor, id string, options Options) (provenEntry, error) {
	encoded, err := c.fetchOnce(ctx, endpoint, c.newReceiptRequest(debtor, id, options), failoverResponseTimeout)
	if err != nil {
		return provenEntry{}, fmt.Errorf("fetch the receipt of %s/%s: %w", debtor, id, err)
	}
	proven, err := c.verifyReceipt(ctx, encoded, debtor, id)
	proven.isMemoUnreadable = err == nil && !options.OmitMemos && proven.HasMemo && proven.Memo == ""
	return proven, err
}

// checkSelection requires the entry that options select. Before protocol version 4, no receipt proves that a lack of funds
// is its ID's outcome, so only Position selects one.
func (p provenEntry) checkSelection(options Options) error {
	switch {
	case options.Position != nil && p.Position != *options.Position:
		return fmt.Errorf("the receipt is for position %d, expected %d", p.Position, *options.Position)
	case options.Position == nil && p.entry.IsRetriable() && !p.IsVersion4Entry():
		return fmt.Errorf("the receipt is for the lack of funds at position %d, which a paid attempt may have followed; Options.Position selects it", p.Position)
	}
	return nil
}

// describeOperation has no Time for an entry of protocol version 1, whose receipt does not prove it.
func (p provenEntry) describeOperation() Operation {
	operation := Operation{
		Type: p.Type, ID: p.ID, Debtor: p.Debtor, DebitAccount: p.DebitAccount, Creditor: p.Creditor, CreditAccount: p.CreditAccount,
		Amount: p.Amount, Currency: p.Currency, Memo: p.Memo, ExpiresAt: p.ExpiresAt, Status: Status(p.Status), Position: new(p.Position), Time: p.Time,
	}
	operation.OmitsUnprovenFields = true
	operation.IsMemoUnreadable, operation.Payment = p.isMemoUnreadable, iso20022.DecodeDetails(p.Memo)
	operation.Reason, operation.ReasonDetail, operation.Details = p.Reason, p.ReasonDetail, Details(p.Details)
	if p.entry.Outcome.IsRejection() {
		operation.Reason, operation.ReasonDetail = p.entry.Outcome.GetReason()
	}
	if p.IsVersion4Entry() {
		operation.RetryID = receiptbuilder.DescribeRetryID(p.Status, p.entry.Operation.ID)
	}
	if p.CounterCurrency != "" {
		operation.CounterLeg = &CounterLeg{DebitAccount: p.CounterDebitAccount, CreditAccount: p.CounterCreditAccount, Amount: p.CounterAmount, Currency: p.CounterCurrency}
	}
	return operation
}
