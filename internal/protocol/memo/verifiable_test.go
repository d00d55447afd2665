package memo

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

var invoiceText = []byte("invoice 4711 for Ada Lovelace")

// verifiableFixture has a transfer from member 1 to member 2 on protocol version 3.
type verifiableFixture struct {
	network          *protocol.Network
	debtor, creditor *Keyring
	transfer         protocol.Operation
}

func newVerifiableFixture(t testing.TB) *verifiableFixture {
	network := protocol.NewNetwork(protocoltest.NewVersion3Fixture(4, 4, 4).Genesis)
	newMemberKeyring := func(member protocol.MemberIndex) *Keyring {
		keyring, err := NewKeyring(network, member, [][32]byte{protocoltest.GetSeed(member, "memo")})
		require.NoError(t, err)
		return keyring
	}
	return &verifiableFixture{network, newMemberKeyring(1), newMemberKeyring(2), protocoltest.NewTransfer(1, 1, 2, 5, 0)}
}

// sealBothFormats returns the transfer with the node's envelope, and with a client's.
func (f *verifiableFixture) sealBothFormats(t testing.TB, plaintext []byte) []protocol.Operation {
	pairwise, ephemeral := f.transfer, f.transfer
	var err error
	pairwise.Memo, err = f.debtor.SealVerifiable(&pairwise, plaintext)
	require.NoError(t, err)
	ephemeral.Memo, err = sealVerifiableWithKey(f.network.GenesisHash, &ephemeral, f.debtor.getMemberKeys(1), f.debtor.getMemberKeys(2), Key{7}, plaintext)
	require.NoError(t, err)
	return []protocol.Operation{pairwise, ephemeral}
}

func TestBothMembersOpenAndDiscloseAVerifiableEnvelope(t *testing.T) {
	f := newVerifiableFixture(t)
	for _, plaintext := range [][]byte{invoiceText, bytes.Repeat([]byte("x"), protocol.MaxMemoPlaintextBytes)} {
		for _, operation := range f.sealBothFormats(t, plaintext) {
			require.LessOrEqual(t, len(operation.Memo), protocol.MaxMemoBytes)
			require.False(t, NamesUnlistedKey(f.network.GetCurrentEpoch().Configuration, &operation))
			for _, keyring := range []*Keyring{f.debtor, f.creditor} {
				key, actual, err := keyring.openEnvelope(&operation)
				require.NoError(t, err)
				require.Equal(t, plaintext, actual)
				require.Equal(t, plaintext, keyring.OpenWithPrefix(&operation, string(plaintext[:20])))
				require.True(t, IsWrappedForCreditor(f.network.GenesisHash, &operation, key))
			}
		}
	}
}

func TestOpenWithPrefixRecoversTheKeyOnce(t *testing.T) {
	f := newVerifiableFixture(t)
	for _, operation := range f.sealBothFormats(t, invoiceText) {
		require.Nil(t, f.creditor.OpenWithPrefix(&operation, "payroll"))
		require.Nil(t, f.creditor.OpenWithPrefix(&operation, "invoice 4711 for Bob"), "the difference follows the first cipher block")
		openCount := testing.AllocsPerRun(20, func() { _, _ = f.creditor.Open(&operation) })
		actualCount := testing.AllocsPerRun(20, func() { f.creditor.OpenWithPrefix(&operation, "invoice") })
		require.Less(t, actualCount, 1.4*openCount, "a second recovery of the key nearly doubles the allocations")
	}
}

func TestCreditorOpensEveryAlteredEnvelopeThatStillVerifies(t *testing.T) {
	f := newVerifiableFixture(t)
	for _, operation := range f.sealBothFormats(t, invoiceText) {
		key, err := f.debtor.DiscloseKey(&operation)
		require.NoError(t, err)
		parsed, err := parseEnvelope(f.network.GenesisHash, &operation)
		require.NoError(t, err)
		verifiedCount := 0
		for index := range operation.Memo {
			altered := operation
			altered.Memo = slices.Clone(operation.Memo)
			altered.Memo[index] ^= 1
			if _, err := OpenWithKey(f.network.GenesisHash, &altered, key); err != nil || !IsWrappedForCreditor(f.network.GenesisHash, &altered, key) {
				continue
			}
			verifiedCount++
			actual, err := f.creditor.Open(&altered)
			require.NoError(t, err, "byte %d", index)
			require.Equal(t, invoiceText, actual)
			require.Equal(t, invoiceText, f.creditor.OpenWithPrefix(&altered, "invoice"))
		}
		require.Len(t, parsed.getDebtorPart(), verifiedCount)
	}
}

func TestNodeWithoutItsNewestKeySealsOneEnvelopeAtAnyRate(t *testing.T) {
	f := newVerifiableFixture(t)
	next := protocoltest.NewVersion3Fixture(4, 4, 4).Genesis.Configuration
	next.Number, next.Members[1].Keys.Memo = 1, slices.Concat(next.Members[1].Keys.Memo, protocoltest.NewMember(51).Keys.Memo)
	f.network.AddEpoch(&next)
	operation := f.sealBothFormats(t, invoiceText)[0]
	repeat, err := f.debtor.Seal(&operation, invoiceText)
	require.NoError(t, err)
	require.Equal(t, operation.Memo, repeat)
	_, err = f.debtor.Open(&operation)
	require.ErrorIs(t, err, ErrUnreadable)
}

func TestVerifiableEnvelopesKeepTheirEncoding(t *testing.T) {
	var actual []string
	for _, operation := range newVerifiableFixture(t).sealBothFormats(t, invoiceText) {
		digest := sha256.Sum256(operation.Memo)
		actual = append(actual, hex.EncodeToString(digest[:16]))
	}
	require.Equal(t, []string{"062487eefec916fac8cdc04bedf64c27", "fdc3da0ecd0f695bd7d6bd6dce0d1806"}, actual)
}

func BenchmarkVerifiableEnvelope(b *testing.B) {
	f := newVerifiableFixture(b)
	b.Run("SealPairwise", func(b *testing.B) {
		for b.Loop() {
			_, _ = f.debtor.SealVerifiable(&f.transfer, invoiceText)
		}
	})
	b.Run("SealEphemeral", func(b *testing.B) {
		for b.Loop() {
			_, _ = SealVerifiable(f.network.GenesisHash, &f.transfer, f.debtor.getMemberKeys(1), f.debtor.getMemberKeys(2), invoiceText)
		}
	})
	for index, name := range []string{"OpenPairwise", "OpenEphemeral"} {
		operation := f.sealBothFormats(b, invoiceText)[index]
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = f.creditor.Open(&operation)
			}
		})
	}
}

func TestDescriptorHasTheCreditorKeyOfEveryWellFormedEnvelope(t *testing.T) {
	f := newVerifiableFixture(t)
	configuration := f.network.GetCurrentEpoch().Configuration
	for _, sealed := range f.sealBothFormats(t, invoiceText) {
		for _, alteredOffset := range []int{0, 1, 2, 140, protocol.MaxMemoBytes - 1} {
			padded := slices.Concat(sealed.Memo, make([]byte, protocol.MaxMemoBytes))
			padded[alteredOffset] ^= 2
			for sizeBytes := 36; sizeBytes <= protocol.MaxMemoBytes; sizeBytes++ {
				whole := sealed
				whole.Memo = padded[:sizeBytes]
				whole.MarkDetachable()
				detached, expectedKey := whole, []byte{}
				detached.DetachMemo()
				if parsed, err := parseEnvelope(protocol.Hash{}, &whole); err == nil && isVerifiableFormat(parsed.format) {
					expectedKey = new(parsed.getCreditorKey())[:]
				}
				require.Equal(t, expectedKey, detached.GetMemoHeader().CreditorKey)
				require.Equal(t, NamesUnlistedKey(configuration, &whole), NamesUnlistedKey(configuration, &detached))
				_, err := f.creditor.Open(&detached)
				require.ErrorIs(t, err, ErrDetached)
			}
		}
	}
}
