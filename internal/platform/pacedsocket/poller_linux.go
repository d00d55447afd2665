package pacedsocket

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pollInterval is the longest delay of a paced connection's input.
const pollInterval = 20 * time.Millisecond

// Poller reports readiness to its connections, each of which is in one of two epoll sets. Go's poller watches
// immediate. paced is a one-shot member of immediate, which is armed again only after a pollInterval without events.
type Poller struct {
	immediate, paced *epollSet
	interval         time.Duration

	mutex       sync.Mutex
	connections map[int32]*Conn // By descriptor.
}

// NewPoller starts a goroutine that ends with Close.
func NewPoller() (*Poller, error) { return newPoller(pollInterval) }

func newPoller(interval time.Duration) (*Poller, error) {
	immediate, err := newEpollSet(true)
	if err != nil {
		return nil, err
	}
	paced, err := newEpollSet(false)
	if err != nil {
		return nil, errors.Join(err, immediate.file.Close())
	}
	p := &Poller{immediate: immediate, paced: paced, interval: interval, connections: map[int32]*Conn{}}
	if err := immediate.controlMember(unix.EPOLL_CTL_ADD, paced.descriptor, oneShotEvents); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	go func() {
		_ = immediate.raw.Read(func(descriptor uintptr) (isDone bool) { // Only Close ends it.
			p.dispatchEvents(descriptor)
			return false
		})
	}()
	return p, nil
}

// Close must follow that of the connections, which get no more events.
func (p *Poller) Close() error { return errors.Join(p.immediate.file.Close(), p.paced.file.Close()) }

// pollPacedSet ignores errors, which occur only after Close.
func (p *Poller) pollPacedSet() {
	eventCount := 0
	_ = p.paced.raw.Control(func(descriptor uintptr) { eventCount = p.dispatchEvents(descriptor) })
	if eventCount > 0 {
		time.AfterFunc(p.interval, p.pollPacedSet)
	} else {
		_ = p.immediate.controlMember(unix.EPOLL_CTL_MOD, p.paced.descriptor, oneShotEvents)
	}
}

// dispatchEvents empties the ready list of an epoll set without blocking, and returns the number of its events.
func (p *Poller) dispatchEvents(descriptor uintptr) (totalCount int) {
	var events [64]unix.EpollEvent
	for {
		count, err := unix.EpollWait(int(descriptor), events[:], 0)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			panic(os.NewSyscallError("epoll_wait", err)) // The other errors result from invalid arguments.
		}
		for _, event := range events[:count] {
			p.dispatchEvent(event)
		}
		totalCount += count
		if count < len(events) {
			return totalCount
		}
		runtime.Gosched() // A backlog stays in the kernel, so other goroutines do not queue behind thousands of readers.
	}
}

// dispatchEvent may reach a later connection with the same descriptor, for which the event is a spurious wakeup.
func (p *Poller) dispatchEvent(event unix.EpollEvent) {
	if event.Fd == p.paced.descriptor {
		go p.pollPacedSet() // Its backlog must not delay the other set.
		return
	}
	p.mutex.Lock()
	connection := p.connections[event.Fd]
	p.mutex.Unlock()
	if connection != nil {
		connection.handleEvents(event.Events)
	}
}

const (
	oneShotEvents = unix.EPOLLIN | unix.EPOLLONESHOT
	socketEvents  = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLPRI | unix.EPOLLRDHUP | unix.EPOLLET
)

type epollSet struct {
	file       *os.File
	raw        syscall.RawConn // It prevents a use of descriptor after Close.
	descriptor int32
}

// newEpollSet adds the set to Go's poller if isPolledByRuntime, as os.NewFile does for a non-blocking descriptor.
func newEpollSet(isPolledByRuntime bool) (*epollSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	modeErr := unix.SetNonblock(descriptor, isPolledByRuntime)
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, err := file.SyscallConn()
	if isPolledByRuntime && err == nil {
		err = file.SetDeadline(time.Time{}) // It fails if Go's poller refused the descriptor.
	}
	if err := cmp.Or(modeErr, err); err != nil {
		return nil, errors.Join(fmt.Errorf("open an epoll set: %w", err), file.Close())
	}
	return &epollSet{file, raw, int32(descriptor)}, nil
}

func (s *epollSet) controlMember(operation int, member int32, events uint32) (err error) {
	closedErr := s.raw.Control(func(descriptor uintptr) {
		err = unix.EpollCtl(int(descriptor), operation, int(member), &unix.EpollEvent{Events: events, Fd: member})
	})
	return os.NewSyscallError("epoll_ctl", cmp.Or(closedErr, err))
}
