package sshagent_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/platform/sshagent"
	"github.com/lindqvist-cooperative/ledger/internal/platform/sshagent/sshagenttest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const publicKeyLine = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAICGLE5INSecl+EKfK4KQzSw6M0yLvoai9ElnBOIBSU5y"

func TestEachFaultIsAnErrorAndTheNextRequestSucceeds(t *testing.T) {
	agent, seed, message := sshagenttest.Start(t), [32]byte{1}, []byte("message")
	signer, err := sshagent.ParseReference(agent.AddKey(seed))
	require.NoError(t, err)
	for _, fault := range sshagenttest.Faults {
		agent.SetFault(fault)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := signer.RequestSignature(ctx, message)
		cancel()
		require.ErrorContains(t, err, "the agent at ", fault)
		agent.SetFault(sshagenttest.FaultNone)
		require.Equal(t, protocol.NewSigner(seed).Sign(message), signer.Sign(message), fault)
	}
}

func TestMalformedResponseIsAnError(t *testing.T) {
	directory, err := os.MkdirTemp("", "agent")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", filepath.Join(directory, "socket"))
	require.NoError(t, err)
	defer listener.Close()
	t.Setenv("SSH_AUTH_SOCK", listener.Addr().String())
	signer, err := sshagent.ParseReference([]byte(publicKeyLine))
	require.NoError(t, err)
	for name, response := range map[string]string{
		"success without a signature": "\x00\x00\x00\x01\x06", "empty message": "\x00\x00\x00\x00", "HTTP": "HTTP/1.1 400 Bad Request\r\n",
		"empty signature": "\x00\x00\x00\x0d\x0e\x00\x00\x00\x08" + strings.Repeat("\x00", 8),
	} {
		go func() {
			if connection, err := listener.Accept(); err == nil {
				defer connection.Close()
				_, _ = connection.Read(make([]byte, 1024))
				_, _ = connection.Write([]byte(response))
			}
		}()
		_, err := signer.RequestSignature(t.Context(), nil)
		require.ErrorContains(t, err, "the agent at ", name)
	}
}

func TestReferenceHasOneEd25519KeyAndAtMostASocket(t *testing.T) {
	for _, reference := range []string{publicKeyLine + "\n", `socket="/run/a b" ` + publicKeyLine + "\n"} {
		signer, err := sshagent.ParseReference([]byte(reference))
		require.NoError(t, err)
		require.Equal(t, reference, string(signer.FormatReference()))
	}
	for _, prefix := range []string{publicKeyLine + "\n", `socket="relative" `, `socket=/run/a `, `sock="/run/a" `, `socket="/a",socket="/b" `} {
		_, err := sshagent.ParseReference([]byte(prefix + publicKeyLine))
		require.Error(t, err, prefix)
	}
}
