package api

import (
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// verificationInterval is the least time between two verifications of waiting clients' batches.
const verificationInterval = 10 * time.Millisecond

// batchVerifier verifies the batches of concurrent requests together, which takes a third of the time per signature.
// The limit on requests bounds a group. The zero value is ready for use.
type batchVerifier struct {
	mutex    sync.Mutex
	nextTime time.Time
	open     *verificationGroup
}

type verificationGroup struct {
	batches []*protocol.Batch
	errs    []error // Parallel to batches, and valid once done is closed.
	done    chan struct{}
}

// verifyBatch equals network.Verify, but may wait for up to verificationInterval.
func (v *batchVerifier) verifyBatch(network *protocol.Network, batch *protocol.Batch) error {
	group, index := v.joinGroup(network, batch)
	if group == nil {
		return network.Verify(batch)
	}
	<-group.done
	return group.errs[index]
}

// joinGroup returns nil after a quiet interval. It does so too for a batch with several signatures, which would delay the others.
func (v *batchVerifier) joinGroup(network *protocol.Network, batch *protocol.Batch) (_ *verificationGroup, index int) {
	if batch.CountSignatures() > 1 {
		return nil, 0
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.open == nil {
		now := time.Now()
		delay := max(0, v.nextTime.Sub(now))
		v.nextTime = now.Add(delay + verificationInterval)
		if delay == 0 {
			return nil, 0
		}
		v.open = &verificationGroup{done: make(chan struct{})}
		time.AfterFunc(delay, func() { v.verifyOpenGroup(network) })
	}
	v.open.batches = append(v.open.batches, batch)
	return v.open, len(v.open.batches) - 1
}

func (v *batchVerifier) verifyOpenGroup(network *protocol.Network) {
	v.mutex.Lock()
	group := v.open
	v.open = nil
	v.mutex.Unlock()
	group.errs = protocol.VerifyAll(network, group.batches)
	close(group.done)
}

// verifyClientBatch delays only a request that waits for finality anyway.
func (s *submissionService) verifyClientBatch(batch *protocol.Batch, options responseOptions) error {
	if options.waitTimeout == 0 {
		return s.Network.Verify(batch)
	}
	return s.batchVerifier.verifyBatch(s.Network, batch)
}
