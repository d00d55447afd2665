package memo_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// rotateDebtorKey adds an epoch that gives member 1 the memo key of fixture member 51.
func rotateDebtorKey(network *protocol.Network) {
	next := protocoltest.NewVersion1Fixture(4, 4, 4).Genesis.Configuration
	next.Number, next.Members[1].Keys.Memo = 1, listRotatedDebtorKeys()
	network.AddEpoch(&next)
}

func listRotatedDebtorKeys() []protocol.PublicKey {
	return slices.Concat(protocoltest.NewMember(1).Keys.Memo, protocoltest.NewMember(51).Keys.Memo)
}

// The node lacks the new key, as after a restore of key files from before the rotation.
func TestRetiredKeyDoesNotOpenALaterMemo(t *testing.T) {
	network, operation := newNetwork(), protocoltest.NewTransfer(1, 1, 2, 5, 0)
	rotateDebtorKey(network)
	var err error
	if operation.Memo, err = newKeyring(t, network, 1, 1).Seal(&operation, plaintext); err != nil {
		t.Fatal(err)
	}
	assertOpen(t, newKeyring(t, network, 2, 2), operation, plaintext, nil)
	assertOpen(t, newKeyring(t, network, 1, 1), operation, nil, memo.ErrUnreadable)
	assertOpen(t, newKeyring(t, network, 1, 51), operation, plaintext, nil)
	keyring := newKeyring(t, network, 1, 1)
	if repeat, _ := keyring.Seal(&operation, plaintext); !bytes.Equal(repeat, operation.Memo) {
		t.Error("a repeat has another envelope, so the node would report a conflict")
	}
	keyring.SealingSecret[0] = 1
	if guess, _ := keyring.Seal(&operation, plaintext); bytes.Equal(guess, operation.Memo) {
		t.Error("the retired key confirms a guessed memo without the sealing secret")
	}
}
