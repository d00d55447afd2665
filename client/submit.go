package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// waitTimeout is how long one request asks the node to wait for a terminal status.
	waitTimeout = 30 * time.Second
	// failoverWaitTimeout is shorter, so that a node which accepts a batch and withholds it delays
	// the batch by less than members expect a payment to take.
	failoverWaitTimeout = 6 * time.Second
	// minWaitInterval separates the requests of one wait, since an overloaded node responds at once.
	minWaitInterval = time.Second
)

// Options modifies a submission or look-up.
type Options struct {
	// Wait holds the call until every status is terminal or the context ends. A submission waits
	// by repeating itself, so that an ID which other content consumed is reported as a conflict.
	// If the wait fails, the last known state is returned together with the error.
	Wait bool
	// SkipDecisions makes Wait also end at StatusReserved.
	SkipDecisions bool
	// OmitMemos leaves memos out of the response.
	OmitMemos bool
	// After, unless zero, is the ID of an earlier operation of the member. The items of a bulk request then execute after it.
	// They get CodeUnknownPrecedingID if it is cancelled, expired, or unknown at the node, as after a failover.
	After uuid.UUID
	// Position selects the entry of a receipt if its ID was retried before protocol version 4. The default is its outcome.
	Position *uint64
}

// isWaiting reports whether a call goes on after a response with status.
func (o Options) isWaiting(status Status) bool {
	return o.Wait && !status.IsTerminal() && (!o.SkipDecisions || status != StatusReserved)
}

func (c *Client) newOperationRequest(path string, allowFailover bool, options Options) request {
	request := request{path: path, query: url.Values{}, allowFailover: allowFailover}
	if options.Wait {
		request.query.Set("wait", "final")
		if options.SkipDecisions {
			request.query.Set("wait", "reserved")
		}
		if request.waitTimeout = waitTimeout; allowFailover && len(c.endpoints) > 1 {
			request.waitTimeout = failoverWaitTimeout
		}
		request.query.Set("timeout", request.waitTimeout.String())
	}
	if options.After != uuid.Nil {
		request.query.Set("after", options.After.String())
	}
	if options.OmitMemos {
		request.query.Set("omit_memos", "true")
	}
	return request
}

// sleepBeforeRepeat returns once minWaitInterval has passed since sentAt.
func sleepBeforeRepeat(ctx context.Context, sentAt time.Time) error {
	select {
	case <-time.After(minWaitInterval - time.Since(sentAt)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fetchOperation repeats request while options wait for an absent or open operation. With an
// error it returns the last known state.
func (c *Client) fetchOperation(ctx context.Context, request request, options Options, verify verifier[Operation]) (operation Operation, _ error) {
	for {
		sentAt := time.Now()
		latest, err := fetchResponse(ctx, c, request, decodeAcknowledgment[Operation], verify)
		if err == nil {
			if !latest.isBehind(&operation) {
				operation = latest
			}
			if request.isInDoubt != nil {
				*request.isInDoubt = true // A refusal of the repeat does not undo the acknowledgment.
			}
		}
		if !options.isWaiting(operation.Status) || (err != nil && !IsAbsent(err)) {
			return operation, err
		}
		if err := sleepBeforeRepeat(ctx, sentAt); err != nil {
			return operation, err
		}
		if request.endpoints != nil {
			request.endpoints.recordOpenWait(ctx, false)
		}
	}
}

// isBehind reports whether o is the state at a node that has not seen the reservation in known, which may be nil.
func (o *Operation) isBehind(known *Operation) bool {
	return o != nil && known != nil && known.Status == StatusReserved && (o.Status == StatusPending || o.Status == StatusTentative)
}

// SubmitTransfer has the member's node sign and send one transfer. Concurrent calls share HTTP requests,
// and each keeps its own result, retries and context.
func (c *Client) SubmitTransfer(ctx context.Context, transfer TransferRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/transfers", &transfer, options)
}

// OpenAccount opens an account of the node's member.
func (c *Client) OpenAccount(ctx context.Context, account OpenAccountRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/accounts", &account, options)
}

// IssueMoney creates money within the member's cap as an issuer.
func (c *Client) IssueMoney(ctx context.Context, issue IssueRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/issuances", &issue, options)
}

// RedeemMoney destroys money in an account of the member, which must be an issuer.
func (c *Client) RedeemMoney(ctx context.Context, redemption RedeemRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/redemptions", &redemption, options)
}

// SubmitExchange sends an exchange whose counter leg the creditor has signed.
func (c *Client) SubmitExchange(ctx context.Context, exchange ExchangeRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/exchanges", &exchange, options)
}

// SignCounterLeg has the member's node sign, as the creditor, the counter leg of an offer. Until
// the expiry, the debtor can execute the exchange with the result.
func (c *Client) SignCounterLeg(ctx context.Context, offer ExchangeOffer) (CounterLeg, error) {
	return postJSON[CounterLeg](ctx, c, "/v1/exchanges/counter-legs", &offer)
}

// errEncoding means that a request has no encoding, as with text that is not UTF-8. Nothing was sent.
var errEncoding = errors.New("encode request")

func encodeBody(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEncoding, err)
	}
	return body, nil
}

func (c *Client) submitOperation(ctx context.Context, path string, body any, options Options) (_ Operation, err error) {
	request := c.newOperationRequest(path, false, options)
	request.coalescer, request.isInDoubt = c.coalescers[coalescerKey{path, options}], new(bool)
	if request.body, err = encodeBody(body); err != nil {
		return Operation{}, err
	}
	return c.fetchOperation(ctx, request, options, nil)
}

// SubmitTransfers has the member's node sign and send any number of transfers, in requests of up to
// MaxBulkTransferCount, or fewer if a proxy refuses their size. It retries the items that were refused
// retryably. There is one result per transfer; with an error, those without a response are empty. An acknowledged
// transfer keeps its last known state if its repeat is refused, and the call then returns that refusal.
func (c *Client) SubmitTransfers(ctx context.Context, transfers []TransferRequest, options Options) ([]Result, error) {
	return submitBulk(ctx, c, "transfers", transfers, options)
}

// SubmitBatch sends a signed batch and returns one result per operation. When a node fails, refuses
// or does not finalize the batch in time, the same bytes go to the next node. That needs IDs from NewID: see ErrUndatedID.
func (c *Client) SubmitBatch(ctx context.Context, batch SignedBatch, options Options) ([]Result, error) {
	decoded, err := protocol.DecodeBatch(batch.Encoded)
	if err != nil {
		return nil, fmt.Errorf("decode signed batch: %w", err)
	}
	outcomes := make([]*Operation, len(decoded.Operations))
	verify := func(ctx context.Context, endpoint Endpoint, response *Results) error {
		return c.verifyBatchResults(ctx, endpoint, response.Results, outcomes, decoded, options.OmitMemos)
	}
	results := make([]Result, len(decoded.Operations))
	endpoints, isRepeat := c.newEndpointSelector(true), false
	return results, c.repeatWholeRequest(ctx, results, options, func(indexes []int) ([]Result, error) {
		if isRepeat { // Only its creditor can end a reservation.
			isWithheld := func(index int) bool {
				return results[index].Operation == nil || results[index].Status != StatusReserved
			}
			endpoints.recordOpenWait(ctx, slices.ContainsFunc(indexes, isWithheld))
		}
		request := c.newOperationRequest("/v1/batches", true, options)
		request.endpoints, isRepeat = endpoints, true
		request.checkUntrusted = func(endpoint Endpoint) error { return c.checkFailoverIDs(ctx, endpoint, decoded) }
		return c.postItems(ctx, request, &batch, len(results), verify)
	})
}

func (c *Client) postItems(ctx context.Context, request request, body any, itemCount int, verify verifier[Results]) (_ []Result, err error) {
	if request.body, err = encodeBody(body); err != nil {
		return nil, err
	}
	return c.fetchResults(ctx, request, itemCount, verify, decodeJSON[Results])
}

func (c *Client) fetchResults(ctx context.Context, request request, itemCount int, verify verifier[Results], decode func([]byte) (Results, error)) ([]Result, error) {
	request.isInDoubt = new(bool)
	response, err := fetchResponse(ctx, c, request, decode, verify)
	if err != nil {
		return nil, err
	}
	for index, result := range response.Results {
		if *request.isInDoubt || result.mayBeStored() {
			response.Results[index].Error = markInDoubt(result.Error)
		}
	}
	return response.Results, checkResults(response.Results, itemCount)
}

func checkResults(results []Result, itemCount int) error {
	isMalformed := func(result Result) bool { return (result.Operation == nil) == (result.Error == nil) }
	if len(results) != itemCount || slices.ContainsFunc(results, isMalformed) {
		return fmt.Errorf("the response has %d results, expected %d that are each an operation or an error", len(results), itemCount)
	}
	return nil
}
