package packetnet

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const driverAddress = "10.78.0.1"

// host is a network namespace with a TUN device to the other hosts, and a veth device without impairments to the driver.
type host struct {
	index                                 int
	namespaceDescriptor, deviceDescriptor int
	reportedDeviceDropCount               int64
	worker                                *worker // Owns the fields below.
	uplink, downlink                      dropTailQueue
	paths                                 []pathState // By target index.
}

type pathState struct {
	bursts    burstProcess
	lastDueAt time.Duration
}

func formatDescriptorPath(descriptor int) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
}

// runOnTemporaryThread runs action on a thread that exits afterwards, so that no other goroutine inherits its namespace.
func runOnTemporaryThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			result <- action()
			return
		}
		defer runtime.UnlockOSThread() // The main thread cannot exit. While it is locked, the next goroutine gets another.
		result <- runOnTemporaryThread(action)
	}()
	return <-result
}

// createNamespace returns an anonymous network namespace. The kernel deletes it with its last descriptor and process.
func createNamespace() (descriptor int, err error) {
	descriptor = -1
	err = runOnTemporaryThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("%w: unshare: %w", ErrUnsupported, err)
		}
		descriptor, err = unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	})
	return descriptor, err
}

func runInNamespace(descriptor int, action func() error) error {
	return runOnTemporaryThread(func() error {
		if err := unix.Setns(descriptor, unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter the network namespace of descriptor %d: %w", descriptor, err)
		}
		return action()
	})
}

func runIPCommands(lines ...string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip -batch %q: %w: %s", lines, err, output)
	}
	return nil
}

func (h *host) openDevice(name string) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	if h.deviceDescriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return fmt.Errorf("%w: open /dev/net/tun: %w", ErrUnsupported, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(h.deviceDescriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	const offloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_USO4 | unix.TUN_F_USO6
	if err := unix.IoctlSetInt(h.deviceDescriptor, unix.TUNSETOFFLOAD, offloads); err != nil {
		return fmt.Errorf("%w: enable segmentation offload: %w", ErrUnsupported, err)
	}
	return nil
}

// createDevices locks the route to the other hosts to congestionControl, unless that is empty.
func (h *host) createDevices(driverNamespace int, congestionControl string) (err error) {
	if h.namespaceDescriptor, err = createNamespace(); err != nil {
		return err
	}
	address, driverDevice, peerRoute := FormatHostAddress(h.index), fmt.Sprintf("host%d", h.index), "route add 10.77.0.0/16 dev peers"
	if congestionControl != "" {
		peerRoute += " congctl lock " + congestionControl
	}
	err = runInNamespace(h.namespaceDescriptor, func() error {
		if err := h.openDevice("peers"); err != nil {
			return err
		}
		return runIPCommands("link set lo up", "address add "+address+"/32 dev peers",
			fmt.Sprintf("link set peers up mtu %d txqueuelen 20000", MTU), peerRoute,
			"link add driver type veth peer name "+driverDevice+" netns "+formatDescriptorPath(driverNamespace),
			"link set driver up", "route add "+driverAddress+" dev driver src "+address)
	})
	if err != nil {
		return err
	}
	return runInNamespace(driverNamespace, func() error {
		return runIPCommands("link set lo up", "address add "+driverAddress+"/32 dev "+driverDevice,
			"link set "+driverDevice+" up", "route add "+address+" dev "+driverDevice)
	})
}

func (h *host) closeDescriptors() {
	_ = unix.Close(h.deviceDescriptor) // A descriptor is -1 if createDevices failed before it.
	_ = unix.Close(h.namespaceDescriptor)
}

// takeDeviceDropCount returns the packets that the TUN device dropped since the previous call, because the worker read too slowly.
func (h *host) takeDeviceDropCount() (int64, error) {
	const transmitDropsColumn = 11
	previousCount := h.reportedDeviceDropCount
	err := runInNamespace(h.namespaceDescriptor, func() error {
		content, err := os.ReadFile("/proc/thread-self/net/dev")
		if _, row, isFound := strings.Cut(string(content), "peers:"); isFound {
			h.reportedDeviceDropCount, err = strconv.ParseInt(strings.Fields(row)[transmitDropsColumn], 10, 64)
		}
		return err
	})
	return h.reportedDeviceDropCount - previousCount, err
}
