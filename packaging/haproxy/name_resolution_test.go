package haproxy_test

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// startNameServer answers every query for an IPv4 address with address, and with NXDOMAIN while that is nil. It returns the
// path of a copy of haproxy.cfg that uses it.
func startNameServer(t *testing.T, address *atomic.Pointer[netip.Addr]) (configPath string) {
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			sizeBytes, sender, err := connection.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:sizeBytes]) != nil {
				return
			}
			message.Response, message.Additionals = true, nil
			if question, current := message.Questions[0], address.Load(); current == nil {
				message.RCode = dnsmessage.RCodeNameError
			} else if question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: current.As4()}}}
			}
			if response, err := message.Pack(); err == nil {
				_, _ = connection.WriteTo(response, sender) // HAProxy repeats the query.
			}
		}
	}()
	text, err := os.ReadFile("haproxy.cfg")
	require.NoError(t, err)
	configPath = filepath.Join(t.TempDir(), "haproxy.cfg")
	// The hold of 30 s would hide a server that needs its DNS record.
	settings := "nameserver mock " + connection.LocalAddr().String() + "\n    hold nx 1ms"
	require.NoError(t, os.WriteFile(configPath, []byte(strings.Replace(string(text), "parse-resolv-conf", settings, 1)), 0o600))
	return configPath
}

func TestNodeIsReachedThroughTheHostsFileAndAfterAMove(t *testing.T) {
	requireHAProxy(t)
	primary, secondary, moved := newMockNode(t, "primary"), newMockNode(t, "secondary"), newMockNode(t, "moved")
	port, newAddress := listenAtNewAddress(t, moved, secondary)
	for _, node := range []*mockNode{primary, secondary, moved} {
		node.Start()
	}
	var record atomic.Pointer[netip.Addr]
	url := startProxy(t, startNameServer(t, &record), primary, secondary, "LINDQVIST_SECONDARY=localhost:"+port)
	waitForNode(t, url, "primary")
	primary.isLagging.Store(true)
	primary.isReady.Store(false)
	waitForNode(t, url, "secondary")

	secondary.isReady.Store(false)
	record.Store(&newAddress)
	waitForNode(t, url, "moved")
}

func TestMovedPrimaryPrecedesTheSecondary(t *testing.T) {
	requireHAProxy(t)
	primary, secondary, moved := newMockNode(t, "primary"), newMockNode(t, "secondary"), newMockNode(t, "moved")
	port, newAddress := listenAtNewAddress(t, moved, primary)
	for _, node := range []*mockNode{primary, secondary, moved} {
		node.Start()
	}
	var record atomic.Pointer[netip.Addr]
	url := startProxy(t, startNameServer(t, &record), primary, secondary, "LINDQVIST_PRIMARY=localhost:"+port)
	primary.isReady.Store(false)
	waitForNode(t, url, "secondary")
	record.Store(&newAddress)
	waitForNode(t, url, "moved")
}

// listenAtNewAddress gives moved the port of former at another loopback address.
func listenAtNewAddress(t *testing.T, moved, former *mockNode) (port string, newAddress netip.Addr) {
	_, port, err := net.SplitHostPort(former.Listener.Addr().String())
	require.NoError(t, err)
	newAddress = netip.MustParseAddr("127.0.0.2")
	require.NoError(t, moved.Listener.Close())
	moved.Listener, err = net.Listen("tcp", net.JoinHostPort(newAddress.String(), port))
	require.NoError(t, err)
	return port, newAddress
}
