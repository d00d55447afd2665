package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

var errWaitEnded = errors.New("the timeout passed before the earlier transactions had an outcome")

// localNode implements paymentfile.Node for one request. Its submissions have the limits of the request's token.
type localNode struct {
	*submissionService
	request *http.Request
	// deadline ends every wait.
	deadline          time.Time
	waitsForDecisions bool
	// refusal is the first problem of a submitted operation.
	refusal atomic.Pointer[client.Problem]
}

// convertError returns err as a client would receive it.
func (n *localNode) convertError(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, context.Canceled) {
		err = outbox.ErrInterrupted
	}
	return n.convertToProblem(err)
}

func (n *localNode) GetNetwork(context.Context) (client.Network, error) { return n.describeNetwork() }

func (n *localNode) GetAccount(_ context.Context, member, name string) (client.Account, error) {
	account, err := n.findAccount(member, name)
	if err != nil {
		return client.Account{}, err
	}
	return n.describeAccount(account)
}

func (n *localNode) GetTransfer(ctx context.Context, debtor, id string, options client.Options) (operation client.Operation, _ error) {
	var state outbox.State
	key, err := n.findOperationKey(debtor, id)
	waitOptions := n.convertOptions(options)
	if err = cmp.Or(ctx.Err(), err); err == nil {
		state, err = n.waitForState(ctx, key, waitOptions.waitTimeout)
	}
	if err == nil {
		n.waitForDecision(ctx, state, waitOptions)
		operation, err = n.describeCurrentState(state, options.OmitMemos)
	}
	return operation, n.convertError(err)
}

// convertOptions limits the wait of options to that of the request.
func (n *localNode) convertOptions(options client.Options) (waitOptions responseOptions) {
	if options.Wait {
		waitOptions.waitTimeout = max(0, time.Until(n.deadline))
	}
	if options.Wait && !options.SkipDecisions && n.waitsForDecisions {
		waitOptions.waitDeadline = n.deadline
	}
	return waitOptions
}

// SearchTransfers needs only the scope submit to find a transfer by its ID, as a return does.
func (n *localNode) SearchTransfers(ctx context.Context, query client.SearchQuery) (client.SearchPage, error) {
	id, isID := parseIDReference(query.Reference)
	scopeErr := checkMemoScope(n.request, "a search by EndToEndId")
	if scopeErr != nil && !isID {
		return client.SearchPage{}, scopeErr
	}
	var cursor *uint64
	if position, err := strconv.ParseUint(query.Cursor, 10, 63); err == nil { // The first page has none.
		cursor = &position
	}
	page, err := n.readSearchPage(ctx, query, cursor, scopeErr != nil)
	if scopeErr != nil { // An EndToEndId can have the form of an ID.
		page.Transfers = slices.DeleteFunc(page.Transfers, func(transfer client.Operation) bool { return !iso20022.IsUETROf(id.String(), transfer.ID) })
	}
	return page, n.convertError(err)
}

func (n *localNode) SubmitTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error) {
	builder := transferBuilder{service: n.submissionService}
	return n.submitItems(ctx, len(transfers), options, func(index int) (protocol.Operation, error) {
		return builder.buildTransfer(&transfers[index])
	})
}

// SubmitOrderedTransfers makes one submission, which keeps the order.
func (n *localNode) SubmitOrderedTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error) {
	return n.SubmitTransfers(ctx, transfers, options)
}

func (n *localNode) CancelOperation(ctx context.Context, request client.CancellationRequest, options client.Options) (client.Operation, error) {
	return n.submitItem(ctx, options, func(int) (protocol.Operation, error) { return n.buildCancellation(&request) })
}

func (n *localNode) ReturnTransfer(ctx context.Context, request client.ReturnRequest, options client.Options) (client.Operation, error) {
	return n.submitLinked(ctx, protocol.KindReturn, operationbuilder.LinkedFields(request), options)
}

func (n *localNode) RecallTransfer(ctx context.Context, request client.RecallRequest, options client.Options) (client.Operation, error) {
	return n.submitLinked(ctx, protocol.KindRecall, operationbuilder.RecallFields(request).ConvertFields(n.getMemberName(n.Self)), options)
}

func (n *localNode) submitLinked(ctx context.Context, kind protocol.OperationKind, fields operationbuilder.LinkedFields, options client.Options) (client.Operation, error) {
	return n.submitItem(ctx, options, func(int) (protocol.Operation, error) {
		return n.buildLinked(n.newWaitingFinder(ctx, kind), kind, fields)
	})
}

func (n *localNode) submitItem(ctx context.Context, options client.Options, build func(index int) (protocol.Operation, error)) (client.Operation, error) {
	results, err := n.submitItems(ctx, 1, options, build)
	if results[0].Error != nil {
		return client.Operation{}, results[0].Error
	}
	return *results[0].Operation, err
}

// submitItems returns one result per item, with errWaitEnded if options wait for one that is still open.
func (n *localNode) submitItems(ctx context.Context, itemCount int, options client.Options, build func(index int) (protocol.Operation, error)) (_ []client.Result, waitErr error) {
	bulk := bulkRequest{readiness: n.getReadiness(), options: n.convertOptions(options)}
	bulk.options.after = options.After
	for index := range itemCount {
		bulk.addItem(build(index))
	}
	results := make([]client.Result, itemCount)
	for index, result := range n.submitBulk(n.request, &bulk) {
		var operation client.Operation
		if result.Err == nil {
			n.waitForDecision(ctx, result.State, bulk.options)
			operation, result.Err = n.describeSubmittedState(result.State, sealedMemo{}, options.OmitMemos)
		}
		if result.Err != nil {
			results[index].Error = n.convertToProblem(bulk.readiness.replaceStaleError(result.Err))
			n.refusal.CompareAndSwap(nil, results[index].Error)
			continue
		}
		results[index].Operation = &operation
		if options.Wait && !result.Status.IsTerminal() {
			waitErr = errWaitEnded
		}
	}
	return results, waitErr
}
