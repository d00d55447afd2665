package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// permitTimeout is how long a bulk request waits for its first permit before it is refused.
const permitTimeout = 2 * time.Second

// maxQueuedBodiesPerToken is how many requests of one token can precede that of another in the scheduler's queue.
const maxQueuedBodiesPerToken = 4

var errNoCPUTime = fmt.Errorf("%w: the request got no CPU time within %s", outbox.ErrOverloaded, permitTimeout)

// scheduledBody is a request body whose consumer holds a CPU permit between reads, and none while it waits for
// the client. On a node without CPU time the first read fails, so a refused request is never decoded.
type scheduledBody struct {
	io.ReadCloser
	ctx        context.Context
	service    *submissionService
	permit     cpuscheduler.Permit
	isAdmitted bool
	err        error // Permanent.
	// hasDecisions exempts the request from the fair share and from permitTimeout: a refused decision could lose its reservation.
	hasDecisions bool
}

func (b *scheduledBody) Read(buffer []byte) (sizeBytes int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	b.permit.Release()
	sizeBytes, b.err = b.ReadCloser.Read(buffer)
	if sizeBytes == 0 {
		return 0, b.err
	}
	err = b.acquirePermit()
	if err != nil {
		b.permit.Release()
		// An HTTP/1.1 client that is still sending would get a connection reset instead of the response.
		_, _ = io.CopyN(io.Discard, b.ReadCloser, maxBulkBodyBytes)
		sizeBytes, b.err = 0, b.service.convertToProblem(err)
	}
	return sizeBytes, b.err
}

// waitForPermit passes the queue of the request's token, in which admitted requests precede new ones, and then that of all tokens.
func (b *scheduledBody) waitForPermit(ctx context.Context) (cpuscheduler.Permit, error) {
	token := b.ctx.Value(tokenKey{})
	stored, isFound := b.service.permitQueues.Load(token)
	if !isFound {
		stored, _ = b.service.permitQueues.LoadOrStore(token, cpuscheduler.New(maxQueuedBodiesPerToken))
	}
	queue := stored.(*cpuscheduler.Scheduler)
	acquire := queue.AcquirePermit
	if b.isAdmitted {
		acquire = queue.ReacquirePermit
	}
	queuePermit, err := acquire(ctx, cpuscheduler.APIWork)
	if err != nil {
		return cpuscheduler.Permit{}, err
	}
	defer queuePermit.Release()
	return b.service.Scheduler.AcquirePermit(ctx, cpuscheduler.APIWork)
}

func (b *scheduledBody) acquirePermit() (err error) {
	if b.isAdmitted || b.hasDecisions {
		if b.permit, err = b.waitForPermit(b.ctx); err != nil {
			return fmt.Errorf("%w: the request ended while it waited for CPU time", outbox.ErrOverloaded)
		}
		b.isAdmitted = true
		return nil
	}
	// A member beyond its share gets only an idle core, which serves its repeats. A refusal must not wait: unread bodies
	// fill the HTTP/2 window, which moves the queue into the client.
	timeout, refusal := permitTimeout, errNoCPUTime
	if err := b.service.Submissions.CheckFairShare(); errors.Is(err, outbox.ErrSaturated) {
		timeout, refusal = 0, err
	}
	ctx, cancel := context.WithTimeout(b.ctx, timeout)
	defer cancel()
	if b.permit, err = b.waitForPermit(ctx); err != nil {
		return refusal
	}
	b.isAdmitted = true
	return nil
}
