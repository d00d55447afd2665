package promisecheck

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	requestTimeout = 15 * time.Second
	waitQuery      = "?wait=final&timeout=8s"
)

// recorder sends each request exactly once, so that no response is hidden by a retry.
type recorder struct {
	nodes      []devnet.Node
	httpClient *http.Client
	genesis    []byte
	accounts   map[int][]account // By honest member. Even indexes hold one currency, odd ones the other.

	mutex   sync.Mutex
	signers map[int]*client.Signer
	record
}

// appendRecord appends to a list of r.record.
func appendRecord[T any](r *recorder, list *[]T, items ...T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, items...)
}

// apiRequest is a POST if it has a body, and by default a GET with the node's root token.
type apiRequest struct {
	method, path, secret, lastEventID string
	body                              any
}

func (r *recorder) openRequest(ctx context.Context, node int, sent apiRequest) (*http.Response, error) {
	method, encoded := cmp.Or(sent.method, http.MethodGet), []byte(nil)
	if sent.body != nil {
		var err error
		if encoded, err = json.Marshal(sent.body); err != nil {
			return nil, err
		}
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, r.nodes[node].APIURL+sent.path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+cmp.Or(sent.secret, r.nodes[node].APIToken))
	request.Header.Set("Content-Type", "application/json")
	if sent.lastEventID != "" {
		request.Header.Set("Last-Event-ID", sent.lastEventID)
	}
	return r.httpClient.Do(request)
}

func (r *recorder) sendRequest(ctx context.Context, node int, path string, body, result any) (*origin, error) {
	return r.executeRequest(ctx, node, apiRequest{path: path, body: body}, result)
}

// executeRequest decodes the response into result. A problem is recorded, and returned as the error.
func (r *recorder) executeRequest(ctx context.Context, node int, sent apiRequest, result any) (*origin, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	source := &origin{node: node, sentAt: time.Now(), path: sent.path}
	var document []byte
	response, err := r.openRequest(ctx, node, sent)
	if err == nil {
		document, err = io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
	}
	if source.receivedAt = time.Now(); err != nil {
		return source, err
	}
	problem := client.Problem{Status: response.StatusCode}
	if response.StatusCode >= http.StatusMultipleChoices {
		result = &problem
	}
	if raw, isRaw := result.(*[]byte); isRaw {
		*raw = document
	} else if err = json.Unmarshal(document, result); err != nil {
		problem.Code, problem.Detail = "", fmt.Sprintf("the body of %s is not JSON: %v", sent.path, err)
	}
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		return source, nil
	}
	appendRecord(r, &r.problems, problemReport{source, problem, response.Header.Get("Retry-After") != ""})
	if problem.Checkpoint != nil {
		r.recordCheckpoint(source, *problem.Checkpoint)
	}
	return source, &problem
}

func (r *recorder) recordCheckpoint(source *origin, checkpoint client.Checkpoint) {
	appendRecord(r, &r.checkpoints, checkpointReport{source, checkpoint})
}

// submission is one request that can be sent repeatedly. Without a batch the node signs.
type submission struct {
	transfers []content
	expiresAt time.Time
	retryOf   *uint64
	batch     *client.SignedBatch
	// isMalformed gives each amount a third decimal digit.
	isMalformed    bool
	hasRetiringKey bool
	// recallID is the recall that a refusal declines.
	recallID uuid.UUID
	// isConcurrent selects the path that streams the results, on which the Go client coalesces its calls.
	isConcurrent bool
	// secret is that of a named token, or empty.
	secret string
}

func (s submission) buildRequests() []client.TransferRequest {
	requests := make([]client.TransferRequest, len(s.transfers))
	for index, transfer := range s.transfers {
		debit, credit := transfer.debit.Value(), transfer.credit.Value()
		requests[index] = client.TransferRequest{
			ID: transfer.id.String(), DebitAccount: debit.name, Creditor: credit.member, CreditAccount: credit.name, Currency: debit.currency,
			Amount: formatAmount(transfer.amount), Memo: transfer.getMemo(), ExpiresAt: s.expiresAt, RetryOf: s.retryOf,
		}
		if s.isMalformed {
			requests[index].Amount += "1"
		}
	}
	return requests
}

// submitTransfers reports whether every transfer has a terminal status or a permanent error.
func (r *recorder) submitTransfers(ctx context.Context, node int, sent submission, query string) (isResolved bool) {
	var results client.Results
	var source *origin
	var err error
	switch {
	case sent.batch != nil:
		source, err = r.sendRequest(ctx, node, "/v1/batches"+query, sent.batch, &results)
	case sent.isConcurrent:
		source, results.Results, err = r.streamResults(ctx, node, sent, query)
	case len(sent.transfers) > 1:
		path, body := sent.buildListRequest()
		source, err = r.sendRequest(ctx, node, path+"/bulk"+query, body, &results)
	default:
		results.Results = []client.Result{{Operation: &client.Operation{}}}
		path, body := sent.buildSingleRequest()
		source, err = r.executeRequest(ctx, node, apiRequest{path: path + query, body: body, secret: sent.secret}, results.Results[0].Operation)
	}
	if err == nil && len(results.Results) != len(sent.transfers) {
		err = fmt.Errorf("%d results for %d transfers", len(results.Results), len(sent.transfers))
		appendRecord(r, &r.problems, problemReport{origin: source, Problem: client.Problem{Detail: err.Error()}})
	}
	source.hasRetiringKey, source.secret = sent.hasRetiringKey, sent.secret
	responses, isResolved := make([]response, len(sent.transfers)), true
	for index, transfer := range sent.transfers {
		item := response{
			origin: source, request: transfer, requestedExpiryMs: max(0, sent.expiresAt.UnixMilli()),
			isMalformed: sent.isMalformed, hasRetryOf: sent.retryOf != nil,
		}
		if err != nil {
			item.problem, _ = errors.AsType[*client.Problem](err)
		} else if result := results.Results[index]; result.Operation != nil {
			item.state = convertOperation(result.Operation)
		} else {
			item.problem = result.Error
		}
		responses[index] = item
		isResolved = isResolved && (item.state.status.IsTerminal() || (item.problem != nil && !item.problem.IsRetryable))
	}
	appendRecord(r, &r.responses, responses...)
	return isResolved
}

func getTransferPath(transfer content) string {
	return "/v1/transfers/" + transfer.getDebtor() + "/" + transfer.id.String()
}

// lookUpTransfer returns an empty status if the node gives none.
func (r *recorder) lookUpTransfer(ctx context.Context, node int, transfer content, query string) state {
	item := response{request: transfer}
	var operation client.Operation
	source, err := r.sendRequest(ctx, node, getTransferPath(item.request)+query, nil, &operation)
	item.origin, item.isLookup = source, true
	if item.problem, _ = errors.AsType[*client.Problem](err); err == nil {
		item.state = convertOperation(&operation)
	}
	appendRecord(r, &r.responses, item)
	return item.state
}
