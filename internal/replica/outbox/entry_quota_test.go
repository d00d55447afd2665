package outbox

import (
	"errors"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// A return costs 20 entries even if it is rejected, so 86,000 leave an allowance of 280,000.
func TestNearlyEmptyEntryBucketRefusesPaymentsUntilItRefills(t *testing.T) {
	chain, transfer := chaintest.NewChain(t, protocoltest.NewFixture(4, 4, 4)), protocoltest.NewTransfer(0, 1, 2, 5, 0)
	batch := chain.SignBatch(transfer)
	for number := range uint64(86_000) {
		operation := protocoltest.NewTransfer(1+number, 1, 2, 5, batch.Operations[0].ExpiresAtMs)
		operation.Kind = protocol.KindReturn
		batch.Operations = append(batch.Operations, operation)
	}
	m := newMachine(Config{Settings: Settings{Network: chain.Network}}, chain.CommitBlock(1, batch).Summary, nil)
	if err := m.limiter.checkEntryQuota(&transfer); !errors.Is(err, ErrOverloaded) {
		t.Errorf("error is %v, expected %v", err, ErrOverloaded)
	}
	exempt := []protocol.Operation{{Kind: protocol.KindAcceptance, Member: 1}, {Kind: protocol.KindGovernance, Member: 1}, {Kind: protocol.KindTransfer, Member: 2}}
	exemptErr := m.limiter.checkBatchQuota(&protocol.Batch{Operations: exempt})
	m.final = chain.CommitBlock(chain.Network.Timing.CountSlots(11_000)).Summary
	if err := errors.Join(exemptErr, m.limiter.checkEntryQuota(&transfer)); err != nil {
		t.Error(err)
	}
}
