package chaintest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// SignInSequence is SignBatch with any key, for a batch of a sequence.
func (c *Chain) SignInSequence(signer protocol.Signer, sequence protocol.Sequence, operations ...protocol.Operation) *protocol.Batch {
	c.test.Helper()
	plain := c.SignBatch(operations...)
	extensions := protocol.Extensions(nil).ReplaceValue(protocol.ExtensionSequence, sequence.AppendTo(nil))
	batch, err := protocol.SignNodeBatch(c.State.GetHead().Configuration, c.Network.GenesisHash, signer, plain.Reference, extensions, plain.Operations)
	if err != nil {
		c.test.Fatal(err)
	}
	return batch
}
