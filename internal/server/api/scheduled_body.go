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

func (b *scheduledBody) acquirePermit() (err error) {
	if b.isAdmitted || b.hasDecisions {
		acquire := b.service.Scheduler.AcquirePermit
		if b.isAdmitted {
			acquire = b.service.Scheduler.ReacquirePermit
		}
		if b.permit, err = acquire(b.ctx, cpuscheduler.APIWork); err != nil {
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
	if b.permit, err = b.service.Scheduler.AcquirePermit(ctx, cpuscheduler.APIWork); err != nil {
		return refusal
	}
	b.isAdmitted = true
	return nil
}
