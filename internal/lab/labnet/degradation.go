package labnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/platform/hostclock"
	"github.com/lindqvist-cooperative/ledger/internal/replica/clock"
)

const (
	// operationsPerSync counts the data and the journal entry.
	operationsPerSync = 2
	// bandwidthBurstBytes is the most that a connection moves without waiting for its node's bandwidth.
	bandwidthBurstBytes = 16 << 10
	maxDegradationMs    = 60_000
	// tcpCongestionOption is Linux's TCP_CONGESTION.
	tcpCongestionOption = 13
)

// Degradation is what ActionDegrade does to nodes that keep running. A zero field has no effect.
type Degradation struct {
	// Name is that of the benchmark's phase.
	Name          string `json:"name,omitempty"`
	ClockOffsetMs int    `json:"clock_offset_ms,omitempty"`
	// DoublesDelay, DelayMs and LossPercent apply to both directions of each link of the nodes.
	DoublesDelay bool    `json:"doubles_delay,omitempty"`
	DelayMs      int     `json:"delay_ms,omitempty"`
	LossPercent  float64 `json:"loss_percent,omitempty"`
	// MbitPerSecond limits each node's peer traffic in each direction.
	MbitPerSecond           float64 `json:"mbit_per_second,omitempty"`
	DiskOperationsPerSecond float64 `json:"disk_operations_per_second,omitempty"`
}

func (d Degradation) validateFields() error {
	switch {
	case d.DelayMs < 0 || d.DelayMs > maxDegradationMs:
		return fmt.Errorf("delay_ms %d is outside the range 0 to %d", d.DelayMs, maxDegradationMs)
	case d.LossPercent < 0 || d.LossPercent > maxLossPercent:
		return fmt.Errorf("loss_percent %g is outside the range 0 to %d", d.LossPercent, maxLossPercent)
	case min(d.MbitPerSecond, d.DiskOperationsPerSecond) < 0:
		return fmt.Errorf("mbit_per_second %g and disk_operations_per_second %g must not be negative", d.MbitPerSecond, d.DiskOperationsPerSecond)
	}
	return nil
}

func (d Degradation) affectsPaths() bool { return d.DoublesDelay || d.DelayMs > 0 || d.LossPercent > 0 }

// degradedPeriod is a Degradation between two offsets from the start of the load.
type degradedPeriod struct {
	Degradation
	start, end time.Duration
}

// listDegradedPeriods returns the degradations of any of members that isRelevant accepts.
func (c Conditions) listDegradedPeriods(isRelevant func(Degradation) bool, members ...int) (periods []degradedPeriod) {
	for _, fault := range c.Faults {
		if fault.Action == ActionRecover {
			for index := range periods {
				periods[index].end = min(periods[index].end, fault.GetOffset())
			}
		} else if isRelevant(fault.Degradation) && slices.ContainsFunc(members, func(member int) bool { return slices.Contains(fault.Members, member) }) {
			periods = append(periods, degradedPeriod{fault.Degradation, fault.GetOffset(), unboundedOffset})
		}
	}
	return periods
}

// findDegradation returns the latest of periods that is in effect, or the zero value.
func findDegradation(periods []degradedPeriod, loadStart *time.Time) Degradation {
	if loadStart.IsZero() {
		return Degradation{}
	}
	return findDegradationAt(periods, time.Since(*loadStart))
}

func findDegradationAt(periods []degradedPeriod, offset time.Duration) Degradation {
	for _, period := range slices.Backward(periods) {
		if period.start <= offset && offset < period.end {
			return period.Degradation
		}
	}
	return Degradation{}
}

// emulatedClock is the host's clock with the offsets of the conditions.
type emulatedClock struct {
	hostclock.Host
	getOffset func() time.Duration
}

func (c emulatedClock) GetWallTime() time.Time { return c.Host.GetWallTime().Add(c.getOffset()) }

// NewClock returns node.Hooks.HostClock.
func (e *Emulator) NewClock() clock.Host {
	var constantOffset time.Duration
	if e.conditions.IsUneven {
		constantOffset = GetUnevenClockOffset(e.self)
	}
	periods := e.conditions.listDegradedPeriods(func(d Degradation) bool { return d.ClockOffsetMs != 0 }, e.self)
	return &emulatedClock{getOffset: func() time.Duration {
		return constantOffset + time.Duration(findDegradation(periods, e.loadStart.Load()).ClockOffsetMs)*time.Millisecond
	}}
}

// NewFileSystem returns node.Hooks.FileSystem. Only syncs wait for a slow disk, because the page cache absorbs the rest.
func (e *Emulator) NewFileSystem() vfs.FS {
	periods := e.conditions.listDegradedPeriods(func(d Degradation) bool { return d.DiskOperationsPerSecond > 0 }, e.self)
	if len(periods) == 0 {
		return vfs.Default
	}
	limiter := rate.NewLimiter(rate.Inf, operationsPerSync)
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		return waitForRate(limiter, findDegradation(periods, e.loadStart.Load()).DiskOperationsPerSecond, operationsPerSync)
	}))
}

// waitForRate returns at once if perSecond is zero.
func waitForRate(limiter *rate.Limiter, perSecond float64, count int) error {
	if perSecond == 0 {
		return nil
	}
	limiter.SetLimit(rate.Limit(perSecond))
	return limiter.WaitN(context.Background(), count)
}

// socket is what the transport uses of a connection.
type socket interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
}

// bandwidthLimit is shared by all connections of a node.
type bandwidthLimit struct {
	getBytesPerSecond func() float64
	inbound, outbound *rate.Limiter
}

// newBandwidthLimit returns nil if the schedule never limits this node.
func (e *Emulator) newBandwidthLimit() *bandwidthLimit {
	periods := e.conditions.listDegradedPeriods(func(d Degradation) bool { return d.MbitPerSecond > 0 }, e.self)
	if len(periods) == 0 {
		return nil
	}
	return &bandwidthLimit{
		getBytesPerSecond: func() float64 { return findDegradation(periods, e.loadStart.Load()).MbitPerSecond * 1e6 / 8 },
		inbound:           rate.NewLimiter(rate.Inf, bandwidthBurstBytes), outbound: rate.NewLimiter(rate.Inf, bandwidthBurstBytes),
	}
}

func (l *bandwidthLimit) wrapSocket(conn socket) net.Conn {
	if l == nil {
		return conn
	}
	return limitedSocket{conn, l}
}

type limitedSocket struct {
	socket
	limit *bandwidthLimit
}

func (s limitedSocket) Read(buffer []byte) (int, error) {
	sizeBytes, err := s.socket.Read(buffer[:min(len(buffer), bandwidthBurstBytes)])
	if err != nil {
		return sizeBytes, err
	}
	return sizeBytes, waitForRate(s.limit.inbound, s.limit.getBytesPerSecond(), sizeBytes)
}

func (s limitedSocket) Write(data []byte) (writtenBytes int, _ error) {
	for part := range slices.Chunk(data, bandwidthBurstBytes) {
		if err := waitForRate(s.limit.outbound, s.limit.getBytesPerSecond(), len(part)); err != nil {
			return writtenBytes, err
		}
		sizeBytes, err := s.socket.Write(part)
		writtenBytes += sizeBytes
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

type emulatedListener struct {
	net.Listener
	emulator *Emulator
}

// WrapListener is node.Hooks.WrapListener. The dialing node emulates the link, and this one its own machine.
func (e *Emulator) WrapListener(listener net.Listener) net.Listener {
	return emulatedListener{listener, e}
}

func (l emulatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.emulator.configureSocket(conn.(*net.TCPConn))
}

// configureSocket applies this node's bandwidth limit, and replaces BBR by CUBIC between the hosts of an uneven network.
// In a packet network, the route selects the algorithm.
func (e *Emulator) configureSocket(conn socket) (net.Conn, error) {
	if e.conditions.IsUneven && e.conditions.HostNetwork != "" && !packetnet.IsInsideNetwork() {
		if err := selectCubic(conn); err != nil {
			conn.Close()
			return nil, fmt.Errorf("select the congestion control cubic: %w", err)
		}
	}
	return e.bandwidth.wrapSocket(conn), nil
}

func selectCubic(conn syscall.Conn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, tcpCongestionOption, "cubic")
	})
	return errors.Join(controlErr, err)
}
