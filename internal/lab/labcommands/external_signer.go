package labcommands

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/lindqvist-cooperative/ledger/internal/platform/sshagent"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

// delayedAgent takes delay for each signature.
type delayedAgent struct {
	agent.Agent
	delay time.Duration
}

func (a delayedAgent) Sign(key ssh.PublicKey, message []byte) (*ssh.Signature, error) {
	time.Sleep(a.delay)
	return a.Agent.Sign(key, message)
}

// movePaymentKeyToAgent serves the payment key of keys until ctx ends, from an agent that, like OpenSSH's, makes one signature at a time.
func movePaymentKeyToAgent(ctx context.Context, keys *node.Keys, socketDirectory string, delay time.Duration) error {
	key, keyring, socketPath := ed25519.NewKeyFromSeed(keys.Payment[:]), agent.NewKeyring(), filepath.Join(socketDirectory, "agent.sock")
	publicKey, _ := ssh.NewPublicKey(key.Public()) // It supports Ed25519.
	signer, err := sshagent.ParseReference(fmt.Appendf(nil, "socket=%q %s", socketPath, ssh.MarshalAuthorizedKey(publicKey)))
	if err := cmp.Or(err, keyring.Add(agent.AddedKey{PrivateKey: key}), os.RemoveAll(socketPath)); err != nil {
		return err
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = agent.ServeAgent(delayedAgent{keyring, delay}, connection) // It ends with the connection.
			connection.Close()
		}
	}()
	keys.Payment, keys.ExternalPayment = nil, append(keys.ExternalPayment, signer)
	return nil
}
