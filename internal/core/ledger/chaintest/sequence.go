package chaintest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// SignInSequence is SignBatch with any key, for a batch of a sequence.
func (c *Chain) SignInSequence(signer protocol.Signer, sequence protocol.Sequence, operations ...protocol.Operation) *protocol.Batch {
	c.test.Helper()
	plain := c.SignBatch(operations...)
	extensions := protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil))
	batch, err := protocol.BuildExtendedBatch(c.Network.GenesisHash, signer.GetPublicKey(), plain.Reference, extensions, plain.Operations,
		func(message []byte) (protocol.Signature, error) { return signer.Sign(message), nil })
	if err != nil {
		c.test.Fatal(err)
	}
	return batch
}
