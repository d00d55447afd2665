package ledger_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// doubledBalances is a final state as an altered backup or snapshot leaves it.
type doubledBalances struct{ ledger.FinalState }

func (s doubledBalances) GetAccount(member protocol.MemberIndex, name []byte) (ledger.Account, bool) {
	account, exists := s.FinalState.GetAccount(member, name)
	account.Balance *= 2
	return account, exists
}

func TestCheckpointCommitsToBalances(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	genesisHash := chain.Network.GenesisHash
	blocks := []*protocol.Block{chain.BuildBlock(genesisHash, 1, chain.SignBatch(protocoltest.NewTransfer(1, 1, 2, 100, 0)))}
	certified, certifiedErr := chain.Executor.Execute(genesisHash, blocks)
	altered, alteredErr := ledger.NewExecutor(chain.Network, doubledBalances{chain.State}, chain.State.GetHead()).Execute(genesisHash, blocks)
	if certifiedErr != nil || alteredErr != nil {
		t.Fatal(certifiedErr, alteredErr)
	}
	if certified.Checkpoint == altered.Checkpoint {
		t.Errorf("the debit account's balances %d and %d give equal checkpoints, expected different ones", certified.Accounts[0].Balance, altered.Accounts[0].Balance)
	}
}

func TestVersion2CheckpointIsValidOnlyInVersion2(t *testing.T) {
	chain := chaintest.NewChain(t, protocoltest.NewVersion2Fixture(4, 4, 4))
	statement := protocol.Statement{View: protocol.View{Number: 1}, Checkpoint: chain.CommitBlock(1).Checkpoint}
	if decoded, err := codec.Decode(statement.AppendTo(nil), protocol.ReadStatement); err != nil || decoded != statement {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, statement)
	}
	for _, network := range []*protocol.Network{chain.Network, protocol.NewNetwork(protocoltest.NewVersion1Fixture(4, 4, 4).Genesis)} {
		err := network.Verify(protocol.SignVote(network.GenesisHash, 0, protocoltest.GetSigner(0, "consensus"), statement))
		if (err == nil) != network.Configuration.IsVersion2() {
			t.Errorf("protocol version %d: the vote's error is %v", network.Configuration.ProtocolVersion, err)
		}
	}
}
