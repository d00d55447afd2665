package protocol_test

import (
	"encoding/hex"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func newReturn() protocol.Operation {
	transfer := protocoltest.NewTransfer(1, 2, 1, 300, 0)
	transfer.Hash[0] = 0xaa
	return protocoltest.NewLinked(2, protocol.KindReturn, protocol.NewOriginal(&transfer, 7), nil)
}

func TestVersion2BatchesAreInvalidInVersion1Blocks(t *testing.T) {
	extensions, plain := protocol.Extensions(nil).ReplaceValue(protocol.ExtensionEntryProof, []byte{9}), protocoltest.NewTransfer(1, 1, 2, 300, 1000)
	extended, signer := plain, protocoltest.GetSigner(1, "payment")
	extended.Extensions = extensions
	for name, content := range map[string]protocol.Batch{
		"kind":                {Operations: []protocol.Operation{plain, newReturn()}},
		"operation extension": {Operations: []protocol.Operation{extended, plain}},
		"batch extension":     {Operations: []protocol.Operation{plain}, Extensions: extensions},
	} {
		t.Run(name, func(t *testing.T) {
			buildBlock := func(network *protocol.Network, edit func(*protocol.Header)) *protocol.Block {
				batch, err := protocol.BuildExtendedBatch(network.GenesisHash, signer.GetPublicKey(), protocol.Reference{}, content.Extensions, content.Operations,
					func(message []byte) (protocol.Signature, error) { return signer.Sign(message), nil })
				if err != nil {
					t.Fatal(err)
				}
				return signBlock(network, edit, batch)
			}
			version1, version2 := newNetwork(), protocol.NewNetwork(protocoltest.NewVersion2Fixture(7, 4, 4).Genesis)
			assertError(t, version1.Verify(buildBlock(version1, func(*protocol.Header) {})), "needs version 2")
			assertEveryByteIsCovered(t, version2, buildBlock(version2, func(header *protocol.Header) { header.PreferredStride = 1 }).AppendTo(nil), protocol.ReadBlock)
		})
	}
}

func TestExtensionsHaveOneEncoding(t *testing.T) {
	for _, extensions := range []protocol.Extensions{{1, 0}, {0, 1, 9}, {1, 1, 9, 1, 1, 9}, {63, 1, 9}, {1, 2, 9}} {
		operation := newReturn()
		operation.Extensions = extensions
		_, err := codec.Decode(operation.AppendTo(nil), protocol.ReadOperation)
		assertError(t, err, "extension")
	}
}

func TestVersion2OperationEncodings(t *testing.T) {
	const transferFields = "00" + "03757364" + "02" + "03757364" + "ac02" + "555344" + "00"
	payment := newReturn()
	payment.Extensions = payment.Extensions.ReplaceValue(protocol.ExtensionEntryProof, []byte{9})
	for expected, operation := range map[string]protocol.Operation{
		"4c01" + "00000000000000000000000000000002" + transferFields + "37" + "00000000000000000000000000000001" + "07" +
			"aa00000000000000000000000000000000000000000000000000000000000000" + "ac02" + "4e415252" + "03010109": payment,
		"0801" + "00000000000000000000000000000003" + "00" + "00" + "01" + "03757364" + "00" + "000000" + "00" + "0301d804": protocoltest.NewPolicy(3, 1,
			protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 600}),
	} {
		if actual := hex.EncodeToString(operation.AppendTo(nil)); actual != expected {
			t.Errorf("the %s is encoded as %s, expected %s", operation.Kind, actual, expected)
		}
	}
}
