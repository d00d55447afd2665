// Package sshagent signs with an Ed25519 key that an SSH agent holds, usually in a PKCS #11 module.
// See journal/decisions/security/external-signer.md.
package sshagent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxRequestDuration leaves a person time to confirm a signature on a device.
	maxRequestDuration = time.Minute
	socketVariable     = "SSH_AUTH_SOCK"
)

// Signer is a protocol.ExternalSigner. It is safe for concurrent use.
type Signer struct {
	key    protocol.PublicKey
	sshKey ssh.PublicKey
	// socketPath is empty for the agent of socketVariable.
	socketPath string
}

// ParseReference returns the signer for one line of "ssh-add -L", which socket="PATH" may precede. It contacts no agent.
func ParseReference(reference []byte) (*Signer, error) {
	if bytes.ContainsRune(bytes.TrimSpace(reference), '\n') {
		return nil, errors.New("it has several lines, expected one SSH public key")
	}
	sshKey, _, options, _, err := ssh.ParseAuthorizedKey(reference)
	if err != nil {
		return nil, err
	}
	if sshKey.Type() != ssh.KeyAlgoED25519 {
		return nil, fmt.Errorf("the key's type is %s, expected %s", sshKey.Type(), ssh.KeyAlgoED25519)
	}
	signer := &Signer{key: protocol.PublicKey(sshKey.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)), sshKey: sshKey}
	for _, option := range options {
		if signer.socketPath, err = strconv.Unquote(strings.TrimPrefix(option, "socket=")); err != nil || !filepath.IsAbs(signer.socketPath) || len(options) > 1 {
			return nil, fmt.Errorf(`the key has the options %s, expected none or socket="ABSOLUTE_PATH"`, options)
		}
	}
	return signer, nil
}

// FormatReference is the inverse of ParseReference.
func (s *Signer) FormatReference() []byte {
	if s.socketPath == "" {
		return ssh.MarshalAuthorizedKey(s.sshKey)
	}
	return fmt.Appendf(nil, "socket=%q %s", s.socketPath, ssh.MarshalAuthorizedKey(s.sshKey))
}

// GetPublicKey implements protocol.Signer.
func (s *Signer) GetPublicKey() protocol.PublicKey { return s.key }

// Sign implements protocol.Signer.
func (s *Signer) Sign(message []byte) protocol.Signature {
	signature, _ := s.RequestSignature(context.Background(), message) // The interface specifies the zero signature.
	return signature
}

// RequestSignature implements protocol.ExternalSigner.
func (s *Signer) RequestSignature(ctx context.Context, message []byte) (protocol.Signature, error) {
	socketPath := cmp.Or(s.socketPath, os.Getenv(socketVariable))
	if socketPath == "" {
		return protocol.Signature{}, fmt.Errorf("the file of key %s names no socket, and %s is not set", s.key, socketVariable)
	}
	ctx, cancel := context.WithTimeout(ctx, maxRequestDuration)
	defer cancel()
	signature, err := s.exchangeMessages(ctx, socketPath, message)
	if err != nil {
		return protocol.Signature{}, fmt.Errorf("the agent at %s did not sign with key %s: %w", socketPath, s.key, cmp.Or(ctx.Err(), err))
	}
	if !ed25519.Verify(s.key[:], message, signature.Blob) {
		return protocol.Signature{}, fmt.Errorf("the agent at %s returned an invalid signature for key %s", socketPath, s.key)
	}
	return protocol.Signature(signature.Blob), nil
}

// exchangeMessages uses a connection of its own, so that neither a timeout nor a restart of the agent affects the next request.
func (s *Signer) exchangeMessages(ctx context.Context, socketPath string, message []byte) (_ *ssh.Signature, err error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	return agent.NewClient(connection).Sign(s.sshKey, message)
}
