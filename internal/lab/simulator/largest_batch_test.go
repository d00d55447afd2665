package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// buildExpiredExchanges returns the exchanges of a largest batch, which has 2,001 signatures.
func buildExpiredExchanges(network *protocol.Network, member protocol.MemberIndex) []protocol.Operation {
	const creditor = 0
	exchanges, signer := make([]protocol.Operation, protocol.MaxBatchOperationCount), getPaymentSigner(creditor)
	for index := range exchanges {
		exchange := protocoltest.NewTransfer(uint64(index+1), member, creditor, 1, 0)
		exchange.Kind = protocol.KindExchange
		leg := protocol.CounterLeg{DebitAccount: exchange.CreditAccount, CreditAccount: exchange.DebitAccount, Amount: 1, Currency: protocoltest.EUR, Key: signer.key}
		leg.Signature = signer.Sign(protocol.BuildSignedMessage(protocol.DomainExchange, network.GenesisHash, protocol.GetExchangeTerms(&exchange, &leg)))
		exchange.Payload = leg.AppendTo(nil)
		exchanges[index] = exchange
	}
	return exchanges
}

// sendLargestBatches makes senders take turns at sending a new batch of expired exchanges for every block.
func (a *resourceAttacker) sendLargestBatches(t *testing.T, senders []protocol.MemberIndex) {
	const leadSlotCount = 4
	network, self := a.config.Network, a.config.Self
	exchanges := buildExpiredExchanges(network, self)
	a.startSlot = func(slot protocol.Slot) {
		producers := network.GetCurrentEpoch().GetSlotProducers(slot + leadSlotCount)
		for index, producer := range producers {
			if senders[(int(slot)*len(producers)+index)%len(senders)] == self {
				message := &submission.BatchMessage{Slot: slot + leadSlotCount, Batches: []*protocol.Batch{signAttackBatch(t, network, slot, exchanges...)}}
				a.outgoing = append(a.outgoing, protocol.NewEnvelope(producer, message))
			}
		}
	}
}

func TestLargestBatchesOfAThirdOfTheMembersDelayNoTransferBeyondTheLimit(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	config := newResourceAttackConfig(t)
	config.OperationSizeBytes = 0 // It would scale the 2,000 exchanges too.
	// The simulated load has few batches, so only a limit without spare signatures makes a large batch displace them.
	config.AdjustGenesis = func(genesis *protocol.Genesis) {
		genesis.Configuration.Parameters.MaxBlockSignatures = protocol.MaxBatchOperationCount + 1
	}
	senders := listMemberRange(20, 10)
	config.ByzantineMembers, config.NewHooks = senders, func(protocol.MemberIndex, time.Time) Hooks {
		return Hooks{WrapMachine: func(core *consensus.Core, coreConfig consensus.Config) consensus.Machine {
			attacker := &resourceAttacker{Core: core, config: coreConfig}
			attacker.sendLargestBatches(t, senders)
			return attacker
		}}
	}
	result := runResourceAttack(t, config)
	require.Greater(t, result.OmissionCount, uint64(100), "batches that the attack displaced")
}
