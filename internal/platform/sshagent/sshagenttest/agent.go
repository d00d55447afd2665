// Package sshagenttest serves an SSH agent whose faults a test controls.
package sshagenttest

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// Fault is how an Agent responds to a request for a signature.
type Fault string

// The faults.
const (
	FaultNone    Fault = "none"
	FaultAbsent  Fault = "absent"
	FaultRefusal Fault = "refusal"
	FaultInvalid Fault = "invalid signature"
	FaultHang    Fault = "hang"
)

// Faults lists every fault except FaultNone.
var Faults = []Fault{FaultAbsent, FaultRefusal, FaultInvalid, FaultHang}

// Agent holds its keys in memory.
type Agent struct {
	agent.Agent
	t          testing.TB
	socketPath string
	fault      atomic.Value
	// hangMutex is locked during FaultHang.
	hangMutex sync.RWMutex
}

// Start serves an agent without keys until the test ends.
func Start(t testing.TB) *Agent {
	directory, err := os.MkdirTemp("", "agent") // The path of t.TempDir can be too long for a socket.
	require.NoError(t, err)
	a := &Agent{Agent: agent.NewKeyring(), t: t, socketPath: filepath.Join(directory, "socket")}
	a.fault.Store(FaultNone)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", a.socketPath)
	require.NoError(t, err)
	t.Cleanup(func() {
		a.SetFault(FaultNone)
		listener.Close()
		require.NoError(t, os.RemoveAll(directory))
	})
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_ = agent.ServeAgent(a, connection) // It ends with the connection.
			}()
		}
	}()
	return a
}

// AddKey returns the argument of sshagent.ParseReference for the key with seed.
func (a *Agent) AddKey(seed [32]byte) []byte {
	key := ed25519.NewKeyFromSeed(seed[:])
	require.NoError(a.t, a.Add(agent.AddedKey{PrivateKey: key}))
	publicKey, err := ssh.NewPublicKey(key.Public())
	require.NoError(a.t, err)
	return fmt.Appendf(nil, "socket=%q %s", a.socketPath, ssh.MarshalAuthorizedKey(publicKey))
}

// SetFault ends the previous fault and starts fault.
func (a *Agent) SetFault(fault Fault) {
	switch a.fault.Swap(fault) {
	case FaultHang:
		a.hangMutex.Unlock()
	case FaultAbsent:
		require.NoError(a.t, os.Rename(a.socketPath+".absent", a.socketPath))
	}
	switch fault {
	case FaultHang:
		a.hangMutex.Lock()
	case FaultAbsent:
		require.NoError(a.t, os.Rename(a.socketPath, a.socketPath+".absent"))
	}
}

// Sign implements agent.Agent.
func (a *Agent) Sign(key ssh.PublicKey, message []byte) (*ssh.Signature, error) {
	a.hangMutex.RLock()
	defer a.hangMutex.RUnlock()
	switch a.fault.Load() {
	case FaultRefusal:
		return nil, os.ErrPermission
	case FaultInvalid:
		return a.Agent.Sign(key, nil)
	}
	return a.Agent.Sign(key, message)
}
