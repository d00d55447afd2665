package pacedsocket

import (
	"net"
	"os"
	"sync"
	"time"
)

// direction is what the reads or the writes of a connection wait for.
type direction struct {
	callMutex sync.Mutex // Held for a whole Read or Write.

	mutex   sync.Mutex
	changed sync.Cond
	// isReady is false only if the next system call would block, or if its event is yet to come.
	isReady, isClosed bool
	deadline          time.Time
	timer             *time.Timer // Runs only during a wait, so a deadline alone costs no timer.
}

// consumeReadiness waits for isReady and clears it, so that an event during the following system call is not lost.
func (d *direction) consumeReadiness() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		switch {
		case d.isClosed:
			return net.ErrClosed
		case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case d.isReady:
			d.isReady = false
			return nil
		case d.deadline.IsZero():
			d.changed.Wait()
		default:
			d.waitWithTimerLocked()
		}
	}
}

func (d *direction) waitWithTimerLocked() {
	if d.timer == nil {
		d.timer = time.AfterFunc(time.Until(d.deadline), d.setReady)
	} else {
		d.timer.Reset(time.Until(d.deadline))
	}
	d.changed.Wait()
	d.timer.Stop()
}

func (d *direction) setReady() {
	d.mutex.Lock()
	d.isReady = true
	d.mutex.Unlock()
	d.changed.Signal()
}

func (d *direction) setClosed() {
	d.mutex.Lock()
	d.isClosed = true
	d.mutex.Unlock()
	d.changed.Signal()
}

func (d *direction) setDeadline(deadline time.Time) error {
	defer d.changed.Signal()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return net.ErrClosed
	}
	d.deadline = deadline
	return nil
}
