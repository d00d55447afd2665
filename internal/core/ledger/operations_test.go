package ledger_test

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/versiontest"
)

const openingBalance = protocoltest.OpeningBalance

var (
	usd = protocoltest.USD
	eur = protocoltest.EUR
)

func newChain(t testing.TB) *chaintest.Chain {
	return chaintest.NewChain(t, versiontest.ApplyVersion(t, protocoltest.NewVersion1Fixture(5, 4, 4)))
}

func newID(number uint64) (id protocol.OperationID) {
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

func newTransfer(number uint64, debtor, creditor protocol.MemberIndex, amount uint64) protocol.Operation {
	return protocoltest.NewTransfer(number, debtor, creditor, amount, 0)
}

func newIssuance(number uint64, creditor protocol.MemberIndex, amount uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindIssue, ID: newID(number), Creditor: creditor, CreditAccount: []byte("usd"), Amount: amount, Currency: usd}
}

func newRedemption(number, amount uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindRedeem, ID: newID(number), DebitAccount: []byte("usd"), Amount: amount, Currency: usd}
}

func newOpening(number uint64, member protocol.MemberIndex, name string, currency protocol.CurrencyCode) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindOpenAccount, ID: newID(number), Member: member, Creditor: member, CreditAccount: []byte(name), Currency: currency}
}

// newExchange returns an exchange in which member 1 pays USD and member 2 pays EUR.
func newExchange(number, amount uint64, editLeg func(*protocol.CounterLeg)) protocol.Operation {
	leg := protocol.CounterLeg{DebitAccount: []byte("eur"), CreditAccount: []byte("eur"), Amount: 9, Currency: eur, Key: protocoltest.GetSigner(2, "payment").GetPublicKey()}
	editLeg(&leg)
	operation := newTransfer(number, 1, 2, amount)
	operation.Kind, operation.Payload = protocol.KindExchange, leg.AppendTo(nil)
	return operation
}

// newVotes returns the operations with which members 0 to 3 enact change.
func newVotes(number uint64, change governance.Change) (votes []protocol.Operation) {
	for member := range protocol.MemberIndex(4) {
		votes = append(votes, governance.Action{Type: governance.ActionPropose, Change: &change}.BuildOperation(member, newID(number), 0))
	}
	return votes
}

func editOperation(operation protocol.Operation, edit func(*protocol.Operation)) protocol.Operation {
	edit(&operation)
	return operation
}

func assertOutcomes(t *testing.T, diff *ledger.Diff, expected ...protocol.Outcome) {
	t.Helper()
	if !slices.Equal(diff.Outcomes, expected) {
		t.Fatalf("outcomes are %v, expected %v", diff.Outcomes, expected)
	}
}

func assertBalance(t *testing.T, chain *chaintest.Chain, member protocol.MemberIndex, name string, expected uint64) {
	t.Helper()
	if actual, exists := chain.State.GetAccount(member, []byte(name)); !exists || actual.Balance != expected {
		t.Fatalf("account %d/%s is %+v (exists %t), expected balance %d", member, name, actual, exists, expected)
	}
}

func TestRejectionTakesPositionAndChangesNoAccount(t *testing.T) {
	type operation = protocol.Operation
	transfer, revocation := newTransfer(1, 1, 2, 10), governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, newID(1), 0)
	for name, testCase := range map[string]struct {
		operation operation
		expected  protocol.Outcome
	}{
		"overdraft":                   {newTransfer(1, 1, 2, openingBalance+1), protocol.OutcomeInsufficientFunds},
		"overdraft to same account":   {newTransfer(1, 1, 1, openingBalance+1), protocol.OutcomeInsufficientFunds},
		"zero amount":                 {newTransfer(1, 1, 2, 0), protocol.OutcomeZeroAmount},
		"unknown creditor":            {newTransfer(1, 1, 99, 1), protocol.OutcomeInactiveCreditor},
		"unknown debit account":       {editOperation(transfer, func(o *operation) { o.DebitAccount = []byte("x") }), protocol.OutcomeUnknownDebitAccount},
		"unknown credit account":      {editOperation(transfer, func(o *operation) { o.CreditAccount = []byte("x") }), protocol.OutcomeUnknownCreditAccount},
		"credit currency":             {editOperation(transfer, func(o *operation) { o.CreditAccount = []byte("eur") }), protocol.OutcomeCurrencyMismatch},
		"missing credit account":      {editOperation(transfer, func(o *operation) { o.CreditAccount = nil }), protocol.OutcomeInvalidOperation},
		"existing account":            {newOpening(1, 1, "usd", eur), protocol.OutcomeAccountExists},
		"account in unknown currency": {newOpening(1, 1, "x", protocol.CurrencyCode{'X', 'X', 'X'}), protocol.OutcomeCurrencyMismatch},
		"account with amount":         {editOperation(newOpening(1, 1, "x", usd), func(o *operation) { o.Amount = 1 }), protocol.OutcomeInvalidOperation},
		"account of other member":     {editOperation(newOpening(1, 1, "x", usd), func(o *operation) { o.Creditor = 2 }), protocol.OutcomeInvalidOperation},
		"issuance by non-issuer":      {editOperation(newIssuance(1, 1, 1), func(o *operation) { o.Member = 1 }), protocol.OutcomeNotIssuer},
		"issuance with debit account": {editOperation(newIssuance(1, 1, 1), func(o *operation) { o.DebitAccount = []byte("usd") }), protocol.OutcomeInvalidOperation},
		"issuance above cap":          {newIssuance(1, 1, math.MaxUint64), protocol.OutcomeIssueLimitExceeded},
		"redemption of unissued":      {newRedemption(1, 1), protocol.OutcomeIssueLimitExceeded},
		"redemption with creditor":    {editOperation(newRedemption(1, 1), func(o *operation) { o.Creditor = 2 }), protocol.OutcomeInvalidOperation},
		"redemption of active member": {editOperation(newIssuance(1, 2, 1), func(o *operation) { o.Kind = protocol.KindRedeem }), protocol.OutcomeInvalidOperation},
		"redemption of no member":     {editOperation(newIssuance(1, 99, 1), func(o *operation) { o.Kind = protocol.KindRedeem }), protocol.OutcomeInvalidOperation},
		"counter leg overdraft":       {newExchange(1, 10, func(l *protocol.CounterLeg) { l.Amount = openingBalance + 1 }), protocol.OutcomeInsufficientFunds},
		"counter leg zero":            {newExchange(1, 10, func(l *protocol.CounterLeg) { l.Amount = 0 }), protocol.OutcomeZeroAmount},
		"counter leg account":         {newExchange(1, 10, func(l *protocol.CounterLeg) { l.CreditAccount = nil }), protocol.OutcomeUnknownCreditAccount},
		"counter leg key":             {newExchange(1, 10, func(l *protocol.CounterLeg) { l.Key[0]++ }), protocol.OutcomeCounterpartyUnauthorized},
		"counter leg same currency":   {newExchange(1, 10, func(l *protocol.CounterLeg) { l.Currency = usd }), protocol.OutcomeInvalidOperation},
		"governance with memo":        {editOperation(revocation, func(o *operation) { o.Memo = []byte("x") }), protocol.OutcomeInvalidOperation},
		"governance without action":   {editOperation(revocation, func(o *operation) { o.Payload = []byte("{") }), protocol.OutcomeInvalidOperation},
	} {
		t.Run(name, func(t *testing.T) {
			diff := newChain(t).CommitOperations(testCase.operation, testCase.operation)
			assertOutcomes(t, diff, testCase.expected, protocol.OutcomeDuplicate)
			if len(diff.Accounts) != 0 || diff.Checkpoint.LedgerSize != 1 || diff.Checkpoint.EndsEpoch() {
				t.Fatalf("accounts %v and checkpoint %+v, expected no change and one entry", diff.Accounts, diff.Checkpoint)
			}
		})
	}
}

func TestOperationsMoveMoney(t *testing.T) {
	chain := newChain(t)
	diff := chain.CommitOperations(
		newOpening(1, 3, "new", usd),
		editOperation(newTransfer(2, 4, 3, openingBalance), func(o *protocol.Operation) { o.CreditAccount = []byte("new") }),
		newTransfer(3, 3, 3, 7),
		newExchange(4, 10, func(*protocol.CounterLeg) {}),
		newIssuance(5, 0, openingBalance),
		newRedemption(6, 30),
	)
	assertOutcomes(t, diff, slices.Repeat([]protocol.Outcome{protocol.OutcomeApplied}, 6)...)
	assertBalance(t, chain, 3, "new", openingBalance)
	assertBalance(t, chain, 4, "usd", 0)
	assertBalance(t, chain, 3, "usd", openingBalance)
	assertBalance(t, chain, 1, "usd", openingBalance-10)
	assertBalance(t, chain, 1, "eur", openingBalance+9)
	assertBalance(t, chain, 2, "usd", openingBalance+10)
	assertBalance(t, chain, 2, "eur", openingBalance-9)
	assertBalance(t, chain, 0, "usd", 2*openingBalance-30)
	if account, isFound := diff.FindAccount(1, []byte("eur")); !isFound || account.Balance != openingBalance+9 {
		t.Fatalf("FindAccount returned %+v, %t", account, isFound)
	}
	if actual := diff.Supply[usd]; actual != 6*openingBalance-30 {
		t.Fatalf("supply is %d", actual)
	}
	assertOutcomes(t, chain.CommitOperations(newIssuance(7, 1, 31), newIssuance(8, 1, 30)), protocol.OutcomeIssueLimitExceeded, protocol.OutcomeApplied)
}

func TestIssuanceCannotOverflowSupply(t *testing.T) {
	fixture := protocoltest.NewVersion1Fixture(4, 4, 4)
	fixture.Genesis.Configuration.Currencies[0].Issuers[0].CapMinorUnits = math.MaxUint64
	const headroom = math.MaxUint64 - 4*openingBalance
	diff := chaintest.NewChain(t, fixture).CommitOperations(newIssuance(1, 1, headroom+1), newIssuance(2, 1, headroom), newIssuance(3, 2, 1))
	assertOutcomes(t, diff, protocol.OutcomeAmountOverflow, protocol.OutcomeApplied, protocol.OutcomeAmountOverflow)
}

func TestInvalidOccurrenceConsumesNothing(t *testing.T) {
	chain := newChain(t)
	genesis, timeMs := protocol.Reference{Block: chain.Network.GenesisHash}, chain.Network.GetSlotTimeMs(1)
	signer, transfer := protocoltest.GetSigner(1, "payment"), newTransfer(1, 1, 2, 10)
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}.BuildOperation(1, newID(1), 0)
	diff := chain.CommitBlock(1,
		chain.SignBatch(protocoltest.NewTransfer(1, 1, 2, 10, timeMs-1)),
		chain.SignBatch(protocoltest.NewTransfer(1, 1, 2, 10, chain.Network.GetSlotTimeMs(0)+chain.Network.Timing.MaxLifetimeMs+1)),
		chain.SignBatchWith(signer, protocol.Reference{Block: protocol.Hash{1}}, transfer),
		chain.SignBatchWith(signer, protocol.Reference{Slot: 5, Block: genesis.Block}, transfer),
		chain.SignBatchWith(protocoltest.GetSigner(2, "payment"), genesis, transfer),
		chain.SignBatchWith(protocoltest.GetSigner(1, "administration"), genesis, transfer),
		chain.SignBatchWith(signer, genesis, revocation),
		chain.SignBatch(newTransfer(1, 99, 2, 10)),
		chain.SignBatch(protocoltest.NewTransfer(1, 1, 2, 10, timeMs)),
	)
	assertOutcomes(t, diff, protocol.OutcomeExpired, protocol.OutcomeLifetimeExceeded, protocol.OutcomeUnknownReference, protocol.OutcomeUnknownReference,
		protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeApplied)
	if entries := slices.Collect(diff.GetEntries()); len(entries) != 1 || entries[0].Position != 0 || entries[0].Operation.ExpiresAtMs != timeMs {
		t.Fatalf("entries are %+v, expected the last operation at position 0", entries)
	}
}

func TestDuplicateWindowIsInclusive(t *testing.T) {
	versiontest.RunOnVersions(t, checkDuplicateWindowIsInclusive)
}

func checkDuplicateWindowIsInclusive(t *testing.T) {
	chain := newChain(t)
	transfer := newTransfer(1, 1, 2, 10)
	chain.CommitOperations(transfer)
	remainingSlots := chain.Network.Timing.CountSlots(chain.Network.Timing.DuplicateWindowMs) - 1
	// From protocol version 2 on, the window advances by at most a 24th from one chain block with entries to the next.
	for stepSlots := remainingSlots / 30; chain.Network.Configuration.IsVersion2() && remainingSlots > stepSlots; remainingSlots -= stepSlots {
		chain.CommitBlock(stepSlots - 1)
		assertOutcomes(t, chain.CommitOperations(newTransfer(uint64(remainingSlots), 3, 4, 1)), protocol.OutcomeApplied)
	}
	chain.CommitBlock(remainingSlots)
	assertOutcomes(t, chain.CommitOperations(transfer, newTransfer(1, 2, 1, 10)), protocol.OutcomeDuplicate, protocol.OutcomeApplied)
	assertOutcomes(t, chain.CommitOperations(transfer), protocol.OutcomeApplied)
}

// zeroKeySigner stands for anyone: ZIP-215 accepts forged signatures for the zero key.
type zeroKeySigner struct{ protocol.Signer }

func (zeroKeySigner) GetPublicKey() protocol.PublicKey { return protocol.PublicKey{} }

func TestRevocationAppliesFromNextChainBlock(t *testing.T) {
	chain := newChain(t)
	revocation := governance.Action{Type: governance.ActionRevokePaymentKey}
	diff := chain.CommitOperations(revocation.BuildOperation(2, newID(1), 0), revocation.BuildOperation(3, newID(1), 0), newTransfer(2, 2, 1, 1))
	assertOutcomes(t, diff, protocol.OutcomeApplied, protocol.OutcomeApplied, protocol.OutcomeApplied)
	if diff.Configuration.Number != 1 || diff.Checkpoint.NextConfiguration != diff.Configuration.ComputeHash() {
		t.Fatalf("epoch is %d with checkpoint %+v, expected the end of epoch 0", diff.Configuration.Number, diff.Checkpoint)
	}
	diff = chain.CommitBlock(1,
		chain.SignBatch(newTransfer(3, 2, 1, 1)),
		chain.SignBatchWith(zeroKeySigner{protocoltest.GetSigner(2, "payment")}, protocol.Reference{Block: chain.Network.GenesisHash}, newTransfer(3, 2, 1, 1)),
		chain.SignBatch(newExchange(4, 1, func(l *protocol.CounterLeg) { l.Key = protocol.PublicKey{} })),
	)
	assertOutcomes(t, diff, protocol.OutcomeUnauthorized, protocol.OutcomeUnauthorized, protocol.OutcomeCounterpartyUnauthorized)
	if diff.Checkpoint.EndsEpoch() {
		t.Fatal("the block after the end of an epoch ends another")
	}
}

func TestRemovedMemberBalanceIsRedeemable(t *testing.T) {
	chain := newChain(t)
	chain.CommitOperations(append(newVotes(1, governance.Change{Remove: []string{"member-004"}}), newIssuance(2, 1, 5))...)
	redemption := editOperation(newIssuance(3, 4, openingBalance), func(o *protocol.Operation) { o.Kind = protocol.KindRedeem })
	diff := chain.CommitOperations(newTransfer(4, 4, 0, 1), newTransfer(4, 0, 4, 1),
		editOperation(redemption, func(o *protocol.Operation) { o.Member = 1 }), redemption)
	assertOutcomes(t, diff, protocol.OutcomeUnauthorized, protocol.OutcomeInactiveCreditor, protocol.OutcomeNotIssuer, protocol.OutcomeApplied)
	assertBalance(t, chain, 4, "usd", 0)
	if supply, outstanding := diff.Supply[usd], diff.Outstanding[ledger.IssuerKey{Currency: usd}]; supply != 4*openingBalance+5 || outstanding != 0 {
		t.Fatalf("supply is %d and outstanding is %d", supply, outstanding)
	}
}

func TestSuspendedMemberBalanceIsNotRedeemable(t *testing.T) {
	chain := newChain(t)
	chain.CommitOperations(append(newVotes(1, governance.Change{Suspend: []string{"member-004"}}), newIssuance(2, 1, 5))...)
	diff := chain.CommitOperations(editOperation(newIssuance(3, 4, 5), func(o *protocol.Operation) { o.Kind = protocol.KindRedeem }))
	if actual := diff.Configuration.Members[4].State; actual != protocol.MemberSuspended {
		t.Fatalf("member 4 is %q, expected it to be suspended", actual)
	}
	assertOutcomes(t, diff, protocol.OutcomeInvalidOperation)
	assertBalance(t, chain, 4, "usd", openingBalance)
}

func TestUnsupportedVersionStopsExecution(t *testing.T) {
	chain := newChain(t)
	head := chain.CommitOperations(newVotes(1, governance.Change{ProtocolVersion: protocol.LatestVersion + 1})...).Checkpoint
	_, err := chain.Executor.Execute(head.Block, []*protocol.Block{chain.BuildBlock(head.Block, head.Slot+1)})
	if !errors.Is(err, ledger.ErrUnsupportedVersion) {
		t.Fatalf("error is %v, expected %v", err, ledger.ErrUnsupportedVersion)
	}
}
