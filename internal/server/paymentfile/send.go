package paymentfile

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	// chunkSize is the number of transfers in one request, and so the step of the progress.
	chunkSize = 2000
	// maxWaitingChunkCount bounds what one file adds to the node's backlog.
	maxWaitingChunkCount = client.MaxBulkTransferCount / chunkSize
)

// Send submits, in file order, the payments that have no terminal status, and with shouldWait waits
// for one. It calls addProgress, possibly concurrently, with each count of payments that it finishes.
// Results is valid after an error too.
func (p *Plan) Send(ctx context.Context, shouldWait bool, addProgress func(count int)) error {
	var openIndexes []int
	for index := range p.Results {
		if status := p.Results[index].Status; status != StatusSkipped && !status.IsTerminal() {
			openIndexes = append(openIndexes, index)
		}
	}
	addProgress(len(p.Results) - len(openIndexes))
	var waiters errgroup.Group
	waiters.SetLimit(maxWaitingChunkCount)
	for chunk := range slices.Chunk(openIndexes, chunkSize) {
		if err := p.submitChunk(ctx, chunk, false); err != nil {
			_ = waiters.Wait() // Its error is a consequence of the same cause.
			return err
		}
		waiters.Go(func() (err error) {
			if shouldWait {
				err = p.submitChunk(ctx, chunk, true)
			}
			if err == nil {
				addProgress(len(chunk))
			}
			return err
		})
	}
	return waiters.Wait()
}

func (p *Plan) submitChunk(ctx context.Context, indexes []int, shouldWait bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	requests := make([]client.TransferRequest, len(indexes))
	for requestIndex, index := range indexes {
		requests[requestIndex] = p.requests[index]
	}
	answers, err := p.node.SubmitTransfers(ctx, requests, client.Options{Wait: shouldWait, OmitMemos: true})
	for answerIndex, answer := range answers {
		p.Results[indexes[answerIndex]].setAnswer(answer)
	}
	return err
}
