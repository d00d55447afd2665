// Package writemonitor detects durable writes that fail or do not return.
package writemonitor

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Timeout is far above the duration of an fsync, and lets clients leave the node within 5 s.
const Timeout = 4 * time.Second

// ErrBlocked is the fault of a write that is still in progress after Timeout.
var ErrBlocked = errors.New("a write has not returned")

// Monitor observes writes, of which at most one may be in progress. The zero value is ready for use.
type Monitor struct {
	fault atomic.Pointer[error]
	// blockedSignal is replaced when a blocked write returns.
	blockedSignal atomic.Pointer[chan struct{}]
}

// RunWrite returns the result of write, which changes path.
func (m *Monitor) RunWrite(path string, write func() error) error {
	var timeoutHandler sync.WaitGroup
	timeoutHandler.Add(1)
	timer := time.AfterFunc(Timeout, func() {
		defer timeoutHandler.Done()
		m.fault.Store(new(fmt.Errorf("%w within %s: check the disk of %s", ErrBlocked, Timeout, path)))
		close(m.loadBlockedSignal())
	})
	err := write()
	if !timer.Stop() {
		timeoutHandler.Wait()
		m.blockedSignal.Store(new(make(chan struct{})))
	}
	m.fault.Store(&err)
	return err
}

// GetFault returns ErrBlocked while a write is blocked, and otherwise the result of the latest write.
func (m *Monitor) GetFault() error {
	if fault := m.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// GetBlockedSignal returns a channel that is closed if a write is blocked, or once one is.
func (m *Monitor) GetBlockedSignal() <-chan struct{} { return m.loadBlockedSignal() }

func (m *Monitor) loadBlockedSignal() chan struct{} {
	if m.blockedSignal.Load() == nil {
		m.blockedSignal.CompareAndSwap(nil, new(make(chan struct{})))
	}
	return *m.blockedSignal.Load()
}
