package packetnet

import (
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Run forwards packets until command exits, and returns the result of command.Run. command runs in a namespace of its own,
// which reaches every host without delay, loss or limit.
func Run(options Options, command *exec.Cmd) error {
	for _, program := range []string{"ip", "nsenter"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
	}
	driverNamespace, err := createNamespace()
	if err != nil {
		return err
	}
	defer unix.Close(driverNamespace)
	hosts, namespacePaths := make([]*host, options.HostCount), make([]string, options.HostCount)
	for index := range hosts {
		h := &host{index: index, namespaceDescriptor: -1, deviceDescriptor: -1}
		defer h.closeDescriptors()
		if err := h.createDevices(driverNamespace, options.CongestionControl); err != nil {
			return fmt.Errorf("create host %d: %w", index, err)
		}
		hosts[index], namespacePaths[index] = h, formatDescriptorPath(h.namespaceDescriptor)
	}
	f, err := startForwarder(hosts, options.Seed)
	if err != nil {
		return err
	}
	defer f.stopWorkers()
	controlSocket, err := serveControl(f)
	if err != nil {
		return err
	}
	defer controlSocket.Close()
	command.ExtraFiles, command.SysProcAttr = []*os.File{controlSocket}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Env = append(command.Environ(), namespacesVariable+"="+strings.Join(namespacePaths, ","))
	return runInNamespace(driverNamespace, command.Run)
}

// serveControl serves the calls of a Client until every copy of the returned socket is closed.
func serveControl(f *forwarder) (*os.File, error) {
	server := rpc.NewServer()
	if err := server.RegisterName("Control", control{f}); err != nil {
		return nil, err
	}
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the control socket: %w", err)
	}
	go server.ServeConn(os.NewFile(uintptr(descriptors[0]), "control"))
	return os.NewFile(uintptr(descriptors[1]), "control"), nil
}

// control has the methods of Client in the form that net/rpc requires.
type control struct{ forwarder *forwarder }

func (c control) SetConditions(conditions Conditions, _ *bool) error {
	hostCount := len(c.forwarder.hosts)
	isIncomplete := func(paths []Path) bool { return len(paths) != hostCount }
	if len(conditions.Links) != hostCount || len(conditions.Paths) != hostCount || slices.ContainsFunc(conditions.Paths, isIncomplete) {
		return fmt.Errorf("the conditions must have a link and %d paths for each of %[1]d hosts", hostCount)
	}
	c.forwarder.conditions.Store(&conditions)
	return nil
}

func (c control) TakeStatistics(_ bool, statistics *Statistics) (err error) {
	*statistics, err = c.forwarder.takeStatistics()
	return err
}
