// Package packetnet delays, drops and rate-limits real IP packets between network namespaces, on kernels without netem.
// Each host has a TUN device, so TCP and UDP run unchanged, with their slow start, retransmissions and congestion.
//
// Run creates the namespaces and forwards their packets while a command runs. That command controls the network through Connect.
// Nothing changes outside the namespaces, which the kernel deletes with their last process.
package packetnet

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"strings"
	"syscall"
	"time"
)

const (
	// MTU is the size of the largest packet between hosts.
	MTU            = 1500
	hostsPerSubnet = 250
	// namespacesVariable lists the paths of the hosts' namespaces in the environment of Run's command.
	namespacesVariable = "LINDQVIST_PACKET_NAMESPACES"
	// controlDescriptor is the command's end of the socket pair that carries the calls of Client.
	controlDescriptor = 3
)

// ErrUnsupported means that this process cannot create network namespaces or TUN devices.
var ErrUnsupported = errors.New("forwarding packets requires Linux 6.2, root, /dev/net/tun, ip and nsenter")

// Options are the settings that stay constant during Run.
type Options struct {
	HostCount int
	// CongestionControl, unless empty, replaces the TCP algorithm that a socket between hosts selects.
	CongestionControl string
	// Seed determines the loss and the jitter.
	Seed uint64
}

// Conditions are the settings that Client.SetConditions replaces. Before its first call, every packet is dropped.
type Conditions struct {
	Links []Link   // By host.
	Paths [][]Path // By source and target host.
	// QueueDelay is the size of each link's drop-tail queue, as its time to drain.
	QueueDelay time.Duration
	// BurstDuration is the mean of the exponentially distributed duration of a loss burst.
	BurstDuration time.Duration
}

// Link is the access link of a host, which all of its paths share.
type Link struct {
	// MbitPerSecond limits each direction, unless it is zero.
	MbitPerSecond float64
	// BlocksUDP drops the datagrams from and to the host.
	BlocksUDP bool
}

// Path is one direction between two hosts. It keeps the order of its packets.
type Path struct {
	// Jitter is the maximum of a uniformly distributed addition to Delay.
	Delay, Jitter time.Duration
	// LossPercent is the independent loss. BurstTimePercent is the share of the time during which every packet is lost.
	LossPercent, BurstTimePercent float64
	IsPartitioned                 bool
}

// Statistics count the packets between hosts. The sizes include the IP header.
type Statistics struct {
	TCPPacketCount int64 `json:"tcp_packets"`
	TCPBytes       int64 `json:"tcp_bytes"`
	UDPPacketCount int64 `json:"udp_packets"`
	UDPBytes       int64 `json:"udp_bytes"`
	// These count the packets that Path.LossPercent, Path.BurstTimePercent, a full queue, and a partition or Link.BlocksUDP dropped.
	RandomDropCount   int64 `json:"random_drops"`
	BurstDropCount    int64 `json:"burst_drops"`
	UplinkDropCount   int64 `json:"uplink_drops"`
	DownlinkDropCount int64 `json:"downlink_drops"`
	FilterDropCount   int64 `json:"filter_drops"`
	// DeviceDropCount and LatenessP99Ms measure the error of the forwarder itself, which grows if it lacks CPU time.
	DeviceDropCount int64 `json:"device_drops"`
	LatenessP99Ms   int64 `json:"lateness_p99_ms"`
}

// FormatHostAddress returns the IPv4 address of a host.
func FormatHostAddress(index int) string {
	return fmt.Sprintf("10.77.%d.%d", index/hostsPerSubnet, index%hostsPerSubnet+1)
}

// IsInsideNetwork reports whether Run started this process.
func IsInsideNetwork() bool { return os.Getenv(namespacesVariable) != "" }

// Client controls the network from the command of Run.
type Client struct {
	rpcClient      *rpc.Client
	namespacePaths []string
}

// Connect returns the only Client of a process that Run started.
func Connect() (*Client, error) {
	if !IsInsideNetwork() {
		return nil, fmt.Errorf("%s is not set, so no packet network exists", namespacesVariable)
	}
	syscall.CloseOnExec(controlDescriptor)
	return &Client{rpc.NewClient(os.NewFile(controlDescriptor, "control")), strings.Split(os.Getenv(namespacesVariable), ",")}, nil
}

// WrapCommand returns a command line that executes command on a host. Its low priority leaves CPU time to the forwarder.
func (c *Client) WrapCommand(hostIndex int, command []string) []string {
	return append([]string{"nsenter", "--net=" + c.namespacePaths[hostIndex], "nice"}, command...)
}

// SetConditions applies to the packets that hosts send from now on.
func (c *Client) SetConditions(conditions Conditions) error {
	return c.rpcClient.Call("Control.SetConditions", conditions, new(bool))
}

// TakeStatistics returns the counts since its previous call.
func (c *Client) TakeStatistics() (statistics Statistics, err error) {
	err = c.rpcClient.Call("Control.TakeStatistics", true, &statistics)
	return statistics, err
}
