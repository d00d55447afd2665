package memo_test

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

var plaintext = []byte("invoice 4711 for Ada Lovelace")

func newNetwork() *protocol.Network {
	return protocol.NewNetwork(protocoltest.NewVersion1Fixture(4, 4, 4).Genesis)
}

// newKeyring gives self the private keys of the listed fixture members.
func newKeyring(t testing.TB, network *protocol.Network, self protocol.MemberIndex, keyOwners ...protocol.MemberIndex) *memo.Keyring {
	t.Helper()
	var privateKeys [][32]byte
	for _, owner := range keyOwners {
		privateKeys = append(privateKeys, protocoltest.GetSeed(owner, "memo"))
	}
	keyring, err := memo.NewKeyring(network, self, privateKeys)
	if err != nil {
		t.Fatal(err)
	}
	return keyring
}

// sealBothFormats returns a transfer from member 1 with the node's envelope, and one with a client's.
func sealBothFormats(t testing.TB, network *protocol.Network, creditor protocol.MemberIndex, text []byte) []protocol.Operation {
	t.Helper()
	pairwise, members := protocoltest.NewTransfer(1, 1, creditor, 5, 0), network.GetCurrentEpoch().Members
	ephemeral := pairwise
	var pairwiseErr, ephemeralErr error
	pairwise.Memo, pairwiseErr = newKeyring(t, network, 1, 1).Seal(&pairwise, text)
	ephemeral.Memo, ephemeralErr = memo.NewSealer(network.GenesisHash).Seal(&ephemeral, members[1].Keys.Memo, members[creditor].Keys.Memo, text)
	if err := errors.Join(pairwiseErr, ephemeralErr); err != nil {
		t.Fatal(err)
	}
	return []protocol.Operation{pairwise, ephemeral}
}

func assertOpen(t *testing.T, keyring *memo.Keyring, operation protocol.Operation, expected []byte, expectedErr error) {
	t.Helper()
	if actual, err := keyring.Open(&operation); !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
		t.Errorf("Open returned %.40q, %v; expected %.40q, %v", actual, err, expected, expectedErr)
	}
}

func TestOnlyDebtorAndCreditorOpen(t *testing.T) {
	network := newNetwork()
	for _, text := range [][]byte{plaintext, bytes.Repeat([]byte("x"), protocol.MaxMemoPlaintextBytes)} {
		for _, operation := range sealBothFormats(t, network, 2, text) {
			if len(operation.Memo) > protocol.MaxMemoBytes || bytes.Contains(operation.Memo, text[:8]) {
				t.Fatalf("the envelope of %d bytes is too large or holds plaintext", len(operation.Memo))
			}
			assertOpen(t, newKeyring(t, network, 1, 1), operation, text, nil)
			assertOpen(t, newKeyring(t, network, 2, 2), operation, text, nil)
			assertOpen(t, newKeyring(t, network, 3, 3), operation, nil, memo.ErrNotAddressed)
			assertOpen(t, newKeyring(t, network, 2, 3), operation, nil, memo.ErrUnreadable)
		}
	}
	for _, operation := range sealBothFormats(t, network, 1, plaintext) {
		assertOpen(t, newKeyring(t, network, 1, 1), operation, plaintext, nil)
	}
}

func TestEmptyMemoStaysEmpty(t *testing.T) {
	network := newNetwork()
	for _, operation := range sealBothFormats(t, network, 2, nil) {
		if assertOpen(t, newKeyring(t, network, 3, 3), operation, nil, nil); len(operation.Memo) != 0 {
			t.Errorf("envelope is %x", operation.Memo)
		}
	}
}

func TestRedemptionMemoIsNotAddressedToMemberZero(t *testing.T) {
	network := newNetwork()
	operation, keyring := protocol.Operation{Kind: protocol.KindRedeem, Member: 1, DebitAccount: []byte("usd")}, newKeyring(t, network, 1, 1)
	operation.Memo, _ = keyring.Seal(&operation, plaintext)
	assertOpen(t, keyring, operation, plaintext, nil)
	assertOpen(t, newKeyring(t, network, 0, 0), operation, nil, memo.ErrNotAddressed)
}

func TestSealRefusesInvalidInput(t *testing.T) {
	network := newNetwork()
	keyring, transfer, keys := newKeyring(t, network, 1, 1), protocoltest.NewTransfer(1, 1, 2, 5, 0), protocoltest.NewMember(1).Keys.Memo
	for name, seal := range map[string]func() ([]byte, error){
		"oversized":        func() ([]byte, error) { return keyring.Seal(&transfer, make([]byte, protocol.MaxMemoPlaintextBytes+1)) },
		"other debtor":     func() ([]byte, error) { return keyring.Seal(&protocol.Operation{Member: 2}, plaintext) },
		"unknown creditor": func() ([]byte, error) { return keyring.Seal(&protocol.Operation{Member: 1, Creditor: 9}, plaintext) },
		"unlisted key":     func() ([]byte, error) { return newKeyring(t, network, 1, 9).Seal(&transfer, plaintext) },
		"no creditor key": func() ([]byte, error) {
			return memo.NewSealer(network.GenesisHash).Seal(&transfer, keys, nil, plaintext)
		},
		"small-order key": func() ([]byte, error) {
			return memo.NewSealer(network.GenesisHash).Seal(&transfer, keys, []protocol.PublicKey{{}}, plaintext)
		},
	} {
		if _, err := seal(); err == nil {
			t.Errorf("%s: sealing succeeded", name)
		}
	}
}

func TestSealIsDeterministicAndKeyDependsOnPlaintext(t *testing.T) {
	network := newNetwork()
	first, retry := sealBothFormats(t, network, 2, plaintext)[0], sealBothFormats(t, network, 2, plaintext)[0]
	if !bytes.Equal(first.Memo, retry.Memo) {
		t.Error("a retry has a different envelope")
	}
	other := sealBothFormats(t, network, 2, append(slices.Clone(plaintext), '!'))[0]
	if bytes.Contains(other.Memo, first.Memo[len(first.Memo)-8:]) {
		t.Error("two plaintexts under one ID share a key stream")
	}
}

func TestEnvelopeIsBoundToItsOperation(t *testing.T) {
	network := newNetwork()
	creditor, debtor := newKeyring(t, network, 2, 2), newKeyring(t, network, 1, 1)
	otherGenesis := protocoltest.NewVersion1Fixture(5, 4, 4).Genesis
	for _, operation := range sealBothFormats(t, network, 2, plaintext) {
		otherID, otherDebtor, reversed := operation, operation, operation
		otherID.ID[0], otherDebtor.Member, reversed.Member, reversed.Creditor = 1, 3, 2, 1
		for _, copied := range []protocol.Operation{otherID, otherDebtor, reversed} {
			assertOpen(t, creditor, copied, nil, memo.ErrUnreadable)
		}
		assertOpen(t, newKeyring(t, protocol.NewNetwork(otherGenesis), 2, 2), operation, nil, memo.ErrUnreadable)
		for index := range operation.Memo {
			altered, truncated := operation, operation
			altered.Memo, truncated.Memo = slices.Clone(operation.Memo), operation.Memo[:max(1, index)]
			altered.Memo[index] ^= 1
			assertOpen(t, creditor, truncated, nil, memo.ErrUnreadable)
			// One member's wrapped key does not concern the other, who then reads the original.
			creditorText, creditorErr := creditor.Open(&altered)
			debtorText, debtorErr := debtor.Open(&altered)
			if text := append(creditorText, debtorText...); (creditorErr == nil && debtorErr == nil) || (len(text) > 0 && !bytes.Equal(text, plaintext)) {
				t.Errorf("an envelope with byte %d altered opens as %q", index, text)
			}
		}
	}
}

func TestDisclosedKeyOpensOneMemo(t *testing.T) {
	network := newNetwork()
	others := sealBothFormats(t, network, 2, []byte("another memo"))
	for index, operation := range sealBothFormats(t, network, 2, plaintext) {
		debtorKey, debtorErr := newKeyring(t, network, 1, 1).DiscloseKey(&operation)
		creditorKey, creditorErr := newKeyring(t, network, 2, 2).DiscloseKey(&operation)
		actual, err := memo.OpenWithKey(network.GenesisHash, &operation, debtorKey)
		if err = errors.Join(debtorErr, creditorErr, err); err != nil || debtorKey != creditorKey || !bytes.Equal(actual, plaintext) {
			t.Fatalf("disclosure gave %q, %v", actual, err)
		}
		if _, err := memo.OpenWithKey(network.GenesisHash, &others[index], debtorKey); !errors.Is(err, memo.ErrUnreadable) {
			t.Errorf("another memo under the key: error is %v", err)
		}
	}
}

func TestRotationKeepsOldMemosReadable(t *testing.T) {
	network := newNetwork()
	rotated := newKeyring(t, network, 2, 2, 52)
	before := sealBothFormats(t, network, 2, plaintext)
	next := protocoltest.NewVersion1Fixture(4, 4, 4).Genesis.Configuration
	next.Number = 1
	for _, member := range []protocol.MemberIndex{1, 2} {
		next.Members[member].Keys.Memo = append(next.Members[member].Keys.Memo, protocoltest.NewMember(50+member).Keys.Memo...)
	}
	network.AddEpoch(&next)
	// The debtor's node does not hold its new key yet.
	for index, after := range sealBothFormats(t, network, 2, plaintext) {
		assertOpen(t, rotated, before[index], plaintext, nil)
		assertOpen(t, rotated, after, plaintext, nil)
		assertOpen(t, newKeyring(t, network, 2, 2), after, nil, memo.ErrUnreadable)
	}
}

func TestKeyringIsConcurrent(t *testing.T) {
	keyring := newKeyring(t, newNetwork(), 1, 1)
	var group sync.WaitGroup
	for number := range uint64(16) {
		group.Go(func() {
			operation := protocoltest.NewTransfer(number, 1, protocol.MemberIndex(number%4), 5, 0)
			operation.Memo, _ = keyring.Seal(&operation, plaintext)
			assertOpen(t, keyring, operation, plaintext, nil)
		})
	}
	group.Wait()
}

// TestSealerNeverReusesAPad encrypts two texts under one ID. With equal pads, disclosing the key of one
// would disclose the other.
func TestSealerNeverReusesAPad(t *testing.T) {
	const wrappedKeyOffset = 3 + 32 + 32
	network := newNetwork()
	sealer, keyring, members := memo.NewSealer(network.GenesisHash), newKeyring(t, network, 1, 1), network.GetCurrentEpoch().Members
	var pads [2]memo.Key
	for index, text := range [][]byte{plaintext, []byte("another text")} {
		operation := protocoltest.NewTransfer(1, 1, 2, 5, 0)
		operation.Memo, _ = sealer.Seal(&operation, members[1].Keys.Memo, members[2].Keys.Memo, text)
		assertOpen(t, keyring, operation, text, nil)
		key, _ := keyring.DiscloseKey(&operation)
		subtle.XORBytes(pads[index][:], key[:], operation.Memo[wrappedKeyOffset:])
	}
	if pads[0] == pads[1] {
		t.Errorf("both memo keys are wrapped with the pad %x", pads[0])
	}
}

func FuzzOpen(f *testing.F) {
	network := newNetwork()
	keyring, operations := newKeyring(f, network, 2, 2), sealBothFormats(f, network, 2, plaintext)
	f.Add(operations[0].Memo)
	f.Add(operations[1].Memo)
	f.Fuzz(func(t *testing.T, envelope []byte) {
		operation := protocoltest.NewTransfer(1, 1, 2, 5, 0)
		operation.Memo = envelope
		if actual, err := keyring.Open(&operation); err == nil && len(envelope) > 0 && !bytes.Equal(actual, plaintext) {
			t.Fatalf("envelope %x opens as %q", envelope, actual)
		}
	})
}

func BenchmarkMemo(b *testing.B) {
	network := newNetwork()
	keyring, keys, sealer := newKeyring(b, network, 1, 1), protocoltest.NewMember(1).Keys.Memo, memo.NewSealer(network.GenesisHash)
	for _, sizeBytes := range []int{40, 450, protocol.MaxMemoPlaintextBytes} {
		text := make([]byte, sizeBytes)
		operations := sealBothFormats(b, network, 2, text)
		runBenchmark := func(name string, run func() ([]byte, error)) {
			b.Run(fmt.Sprintf("%s/%d", name, sizeBytes), func(b *testing.B) {
				for b.Loop() {
					if _, err := run(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runBenchmark("SealPairwise", func() ([]byte, error) { return keyring.Seal(&operations[0], text) })
		runBenchmark("OpenPairwise", func() ([]byte, error) { return keyring.Open(&operations[0]) })
		runBenchmark("SealEphemeral", func() ([]byte, error) {
			return sealer.Seal(&operations[1], keys, keys, text)
		})
		runBenchmark("OpenEphemeral", func() ([]byte, error) { return keyring.Open(&operations[1]) })
	}
}
