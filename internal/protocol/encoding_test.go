package protocol_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newNetwork() *protocol.Network {
	return protocol.NewNetwork(protocoltest.NewVersion1Fixture(7, 4, 4).Genesis)
}

func signBatch(t testing.TB, network *protocol.Network, operations ...protocol.Operation) *protocol.Batch {
	t.Helper()
	batch, err := protocol.SignBatch(network.GenesisHash, protocoltest.GetSigner(1, "payment"), protocol.Reference{Block: network.GenesisHash}, operations)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

func newExchange(network *protocol.Network) protocol.Operation {
	signer, operation := protocoltest.GetSigner(2, "payment"), protocoltest.NewTransfer(9, 1, 2, 10, 1000)
	leg := protocol.CounterLeg{DebitAccount: []byte("eur"), CreditAccount: []byte("eur"), Amount: 9, Currency: protocoltest.EUR, Key: signer.GetPublicKey()}
	operation.Kind = protocol.KindExchange
	leg.Signature = signer.Sign(protocol.BuildSignedMessage(protocol.DomainExchange, network.GenesisHash, protocol.GetExchangeTerms(&operation, &leg)))
	operation.Payload = leg.AppendTo(nil)
	return operation
}

func signBlock(network *protocol.Network, edit func(*protocol.Header), batches ...*protocol.Batch) *protocol.Block {
	header := protocol.Header{Producer: network.GetCurrentEpoch().GetSlotProducers(5)[0], Slot: 5, Parents: []protocol.Hash{network.GenesisHash}}
	edit(&header)
	return protocol.SignBlock(network.GenesisHash, protocoltest.GetSigner(header.Producer, "consensus"), header, batches)
}

func newBlock(t testing.TB, network *protocol.Network) *protocol.Block {
	transfer := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	transfer.Memo = []byte("memo")
	return signBlock(network, func(*protocol.Header) {}, signBatch(t, network, transfer, newExchange(network)), signBatch(t, network, transfer))
}

func signCertificate(network *protocol.Network, view protocol.View, signers ...protocol.MemberIndex) *protocol.Certificate {
	checkpoint := protocol.Checkpoint{Block: protocol.Hash{1}, Slot: 300, LedgerSize: 7, LogRoot: protocol.Hash{2}, NextConfiguration: protocol.Hash{3}}
	certificate := &protocol.Certificate{Statement: protocol.Statement{Kind: protocol.VoteFinalize, View: view, Checkpoint: checkpoint}}
	for _, signer := range signers {
		vote := protocol.SignVote(network.GenesisHash, signer, protocoltest.GetSigner(signer, "consensus"), certificate.Statement)
		certificate.Signatures = append(certificate.Signatures, vote.VoteSignature)
	}
	return certificate
}

func assertError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

// assertEveryByteIsCovered requires encoded to verify, and to fail if any byte is altered or missing.
func assertEveryByteIsCovered[T protocol.Signed](t *testing.T, network *protocol.Network, encoded []byte, read func(*codec.Reader) T) {
	t.Helper()
	verifyBytes := func(data []byte) error {
		value, err := codec.Decode(data, read)
		if err != nil {
			return err
		}
		return network.Verify(value)
	}
	if err := verifyBytes(encoded); err != nil {
		t.Fatal(err)
	}
	for index := range encoded {
		for _, mask := range []byte{0x01, 0x80} {
			altered := slices.Clone(encoded)
			if altered[index] ^= mask; verifyBytes(altered) == nil || verifyBytes(encoded[:index]) == nil {
				t.Fatalf("the value verifies with byte %d of %d altered or missing", index, len(encoded))
			}
		}
	}
}

func TestSignaturesCoverEveryByte(t *testing.T) {
	network := newNetwork()
	block, certificate := newBlock(t, network), signCertificate(network, protocol.View{Number: 1}, 0, 1, 3)
	assertEveryByteIsCovered(t, network, block.AppendTo(nil), protocol.ReadBlock)
	assertEveryByteIsCovered(t, network, block.Batches[0].Encoded, protocol.ReadBatch)
	assertEveryByteIsCovered(t, network, certificate.AppendTo(nil), protocol.ReadCertificate)
	assertEveryByteIsCovered(t, network, protocol.Vote{Statement: certificate.Statement, VoteSignature: certificate.Signatures[0]}.AppendTo(nil), protocol.ReadVote)
	otherNetwork := protocol.NewNetwork(protocoltest.NewVersion1Fixture(8, 4, 4).Genesis)
	if err := otherNetwork.Verify(certificate); !errors.Is(err, protocol.ErrInvalidSignature) {
		t.Errorf("verification under another genesis returned %v", err)
	}
}

func TestOperationEncodingIsStable(t *testing.T) {
	operation := protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	expected := "0101" + "00000000000000000000000000000001" + "e807" + "03757364" + "02" + "03757364" + "ac02" + "555344" + "00"
	if actual := hex.EncodeToString(operation.AppendTo(nil)); actual != expected {
		t.Fatalf("encoding is %s, expected %s", actual, expected)
	}
}

func TestSignBatchRefusesInvalidOperations(t *testing.T) {
	valid := protocoltest.NewTransfer(1, 1, 2, 3, 1000)
	editTransfer := func(edit func(*protocol.Operation)) []protocol.Operation {
		operation := valid
		edit(&operation)
		return []protocol.Operation{valid, operation}
	}
	large := editTransfer(func(o *protocol.Operation) { o.Memo = make([]byte, protocol.MaxMemoBytes) })
	for expected, operations := range map[string][]protocol.Operation{
		"at least one operation": nil,
		"operation count":        slices.Repeat([]protocol.Operation{valid}, protocol.MaxBatchOperationCount+1),
		"batch size":             slices.Repeat(large, 300),
		"has member 2":           editTransfer(func(o *protocol.Operation) { o.Member = 2 }),
		"kind 0":                 editTransfer(func(o *protocol.Operation) { o.Kind = 0 }),
		"expiry":                 editTransfer(func(o *protocol.Operation) { o.ExpiresAtMs = -1 }),
		"debit_account":          editTransfer(func(o *protocol.Operation) { o.DebitAccount = []byte("a\x00") }),
		"currency":               editTransfer(func(o *protocol.Operation) { o.Currency[0] = 'u' }),
		"memo size":              editTransfer(func(o *protocol.Operation) { o.Memo = make([]byte, protocol.MaxMemoBytes+1) }),
	} {
		_, err := protocol.SignBatch(protocol.Hash{}, protocoltest.GetSigner(1, "payment"), protocol.Reference{}, operations)
		assertError(t, err, expected)
	}
}

func TestCounterLegSignatureCoversTermsButNotMemo(t *testing.T) {
	network := newNetwork()
	for index, edit := range []func(*protocol.Operation){
		func(o *protocol.Operation) { o.Memo = []byte("memo") },
		func(o *protocol.Operation) { o.Amount-- },
		func(o *protocol.Operation) { o.ID[0]++ },
		func(o *protocol.Operation) { o.ExpiresAtMs++ },
		func(o *protocol.Operation) { o.Payload[1] = 'x' },
		func(o *protocol.Operation) { o.Payload = nil },
	} {
		operation := newExchange(network)
		edit(&operation)
		if err := network.Verify(signBatch(t, network, operation)); (err == nil) != (index == 0) {
			t.Errorf("edit %d: verification returned %v", index, err)
		}
	}
}

func TestStatelessRules(t *testing.T) {
	network := newNetwork()
	view, batch := protocol.View{Number: 1}, signBatch(t, network, newExchange(network))
	for expected, value := range map[string]protocol.Signed{
		"does not own slot":    signBlock(network, func(h *protocol.Header) { h.Producer = 100 }),
		"parent count 0":       signBlock(network, func(h *protocol.Header) { h.Parents = nil }),
		"parent count 193":     signBlock(network, func(h *protocol.Header) { h.Parents = make([]protocol.Hash, 193) }),
		"unknown epoch 1":      signBlock(network, func(h *protocol.Header) { h.Anchor.View.Epoch = 1 }),
		"max_block_signatures": signBlock(network, func(*protocol.Header) {}, slices.Repeat([]*protocol.Batch{batch}, 2001)...),
		"max_block_operations": signBlock(network, func(*protocol.Header) {}, slices.Repeat([]*protocol.Batch{batch}, 10_001)...),
		"quorum of 3":          signCertificate(network, view, 0, 1),
		"signer 1 is repeated": signCertificate(network, view, 0, 1, 1),
		"4 is not a signer":    signCertificate(network, view, 0, 1, 4),
		"takes no votes":       signCertificate(network, protocol.View{}, 0, 1, 2),
	} {
		assertError(t, network.Verify(value), expected)
	}
}

func TestVerifyAllAgreesWithSingleVerification(t *testing.T) {
	network := newNetwork()
	valid := signBatch(t, network, protocoltest.NewTransfer(1, 1, 2, 3, 1000))
	forged, offCurve, smallOrder := *valid, *valid, *valid
	forged.Signature[40]++
	offCurve.Key = protocol.PublicKey{2}
	smallOrder.Key, smallOrder.Signature = protocol.PublicKey{}, protocol.Signature{} // Valid under ZIP-215.
	values := []protocol.Signed{valid, signCertificate(network, protocol.View{Number: 1}, 0, 1, 4), &forged, newBlock(t, network), &offCurve, &smallOrder}
	expected := []bool{true, false, false, true, false, true}
	for index, err := range protocol.VerifyAll(network, values) {
		if singleErr := network.Verify(values[index]); (err == nil) != expected[index] || (singleErr == nil) != expected[index] {
			t.Errorf("value %d: batch error %v and single error %v, expected valid %t", index, err, singleErr, expected[index])
		}
	}
}

func TestParseAmount(t *testing.T) {
	for text, expected := range map[string]uint64{"0": 0, "100": 10000, "100.00": 10000, "1.5": 150, "007.0100": 701, ".5": 50, "184467440737095516.15": math.MaxUint64} {
		if actual, err := protocol.ParseAmount(text, 2); err != nil || actual != expected {
			t.Errorf("%q parses as %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", ".", "-1", "+1", "1e3", "1,5", "1_0", " 1", "1.2.3", "1x1", "١", "184467440737095516.16"} {
		if _, err := protocol.ParseAmount(text, 2); !errors.Is(err, protocol.ErrInvalidAmount) {
			t.Errorf("%q: error is %v", text, err)
		}
	}
	if _, err := protocol.ParseAmount("1.001", 2); !errors.Is(err, protocol.ErrAmountPrecision) {
		t.Errorf("error is %v, expected %v", err, protocol.ErrAmountPrecision)
	}
}

func FuzzAmountRoundTrips(f *testing.F) {
	f.Add(uint64(5), uint8(3))
	f.Add(uint64(math.MaxUint64), uint8(0))
	f.Fuzz(func(t *testing.T, expected uint64, exponent uint8) {
		text := protocol.FormatAmount(expected, exponent%6)
		if actual, err := protocol.ParseAmount(text, exponent%6); err != nil || actual != expected {
			t.Fatalf("%d formats as %q, which parses as %d, %v", expected, text, actual, err)
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	network := newNetwork()
	f.Add(newBlock(f, network).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := protocol.DecodeBlock(data); err == nil && !bytes.Equal(block.AppendTo(nil), data) {
			t.Fatalf("%x decodes but is not canonical", data)
		} else if err == nil {
			_ = network.Verify(block) // It must not panic.
		}
	})
}

func FuzzDecodeBatch(f *testing.F) {
	network := newNetwork()
	f.Add(newBlock(f, network).Batches[0].Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := protocol.DecodeBatch(data)
		if err != nil {
			return
		}
		_ = network.Verify(batch) // It must not panic.
		rebuilt, err := protocol.BuildBatch(network.GenesisHash, batch.Key, batch.Reference, batch.Operations, func([]byte) (protocol.Signature, error) { return batch.Signature, nil })
		if err != nil || !bytes.Equal(rebuilt.Encoded, data) {
			t.Fatalf("%x decodes but is not canonical: %v", data, err)
		}
	})
}

func FuzzReadCertificate(f *testing.F) {
	network := newNetwork()
	f.Add(signCertificate(network, protocol.View{Number: 1}, 0, 1, 2).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if certificate, err := codec.Decode(data, protocol.ReadCertificate); err == nil && !bytes.Equal(certificate.AppendTo(nil), data) {
			t.Fatalf("%x decodes but is not canonical", data)
		} else if err == nil {
			_ = network.Verify(certificate) // It must not panic.
		}
	})
}
