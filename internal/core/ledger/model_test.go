package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// model is the naive ledger: the whole state after a chain block, copied for each child. It never
// forgets anything. It covers what the workload of the property test generates.
type model struct {
	network      *protocol.Network
	slot         protocol.Slot
	accounts     map[string]ledger.Account
	consumedAtMs map[protocol.OperationKey]int64
	chain        map[protocol.Reference]bool
	isRevoked    map[protocol.MemberIndex]bool
	outstanding  uint64
	leaves       []protocol.Hash
	outcomes     []protocol.Outcome // Of the last chain block.
	// lastEntrySlot is that of the last chain block with entries, and lastEntryClockMs its result of getWindowClockMs.
	lastEntrySlot    protocol.Slot
	lastEntryClockMs int64
}

func formatAccountKey(member protocol.MemberIndex, name []byte) string {
	return fmt.Sprintf("%d/%s", member, name)
}

func newModel(network *protocol.Network) *model {
	genesis := &model{
		network: network, accounts: map[string]ledger.Account{}, consumedAtMs: map[protocol.OperationKey]int64{},
		chain: map[protocol.Reference]bool{{Block: network.GenesisHash}: true}, isRevoked: map[protocol.MemberIndex]bool{},
	}
	for member := range protocol.MemberIndex(len(network.Configuration.Members)) {
		genesis.accounts[formatAccountKey(member, []byte("usd"))] = ledger.Account{Currency: usd, Balance: openingBalance}
		genesis.accounts[formatAccountKey(member, []byte("eur"))] = ledger.Account{Currency: eur, Balance: openingBalance}
	}
	return genesis
}

// getWindowClockMs returns the time by which IDs age, for a child in slot. From protocol version 2 on, it advances by
// at most a 24th of the duplicate window, or one slot, from one chain block with entries to the next.
func (m *model) getWindowClockMs(slot protocol.Slot) int64 {
	timing, slotCount := m.network.Timing, int64(slot-m.lastEntrySlot)
	if m.network.Configuration.IsVersion2() {
		slotCount = min(slotCount, max(1, timing.DuplicateWindowMs/timing.SlotMs/24))
	}
	return m.lastEntryClockMs + slotCount*timing.SlotMs
}

func (m *model) executeBlocks(blocks []*protocol.Block) *model {
	header := blocks[len(blocks)-1].Header
	next := &model{
		network: m.network, slot: header.Slot, accounts: maps.Clone(m.accounts), consumedAtMs: maps.Clone(m.consumedAtMs),
		chain: maps.Clone(m.chain), isRevoked: maps.Clone(m.isRevoked), outstanding: m.outstanding, leaves: slices.Clone(m.leaves),
		lastEntrySlot: m.lastEntrySlot, lastEntryClockMs: m.lastEntryClockMs,
	}
	clockMs, leafSlot := m.getWindowClockMs(header.Slot), protocol.Slot(0)
	if m.network.Configuration.IsVersion2() {
		leafSlot = header.Slot
	}
	timeMs, timing := m.network.GetSlotTimeMs(header.Slot), m.network.Timing
	for _, block := range blocks {
		for _, batch := range block.Batches {
			for _, operation := range batch.Operations {
				consumedAtMs, isConsumed := next.consumedAtMs[operation.GetKey()]
				var outcome protocol.Outcome
				isLate, referenceAgeMs := operation.ExpiresAtMs < timeMs, timeMs-m.network.GetSlotTimeMs(batch.Reference.Slot)
				switch {
				case isLate && (!m.network.Configuration.IsVersion4() || 2*referenceAgeMs > timing.DuplicateWindowMs):
					outcome = protocol.OutcomeExpired
				case operation.ExpiresAtMs-m.network.GetSlotTimeMs(batch.Reference.Slot) > timing.MaxLifetimeMs:
					outcome = protocol.OutcomeLifetimeExceeded
				case referenceAgeMs <= 0 || (!isLate && !m.chain[batch.Reference]):
					outcome = protocol.OutcomeUnknownReference
				case m.isRevoked[operation.Member] && operation.Kind != protocol.KindGovernance:
					outcome = protocol.OutcomeUnauthorized
				case isConsumed && consumedAtMs+timing.DuplicateWindowMs >= clockMs:
					outcome = protocol.OutcomeDuplicate
				default:
					if outcome = protocol.OutcomeExpiredEntry; !isLate {
						outcome = next.applyOperation(&operation)
					}
					next.consumedAtMs[operation.GetKey()] = clockMs
					next.lastEntrySlot, next.lastEntryClockMs = header.Slot, clockMs
					next.leaves = append(next.leaves, protocol.HashEntry(uint64(len(next.leaves)), operation.Hash, outcome, leafSlot))
				}
				next.outcomes = append(next.outcomes, outcome)
			}
		}
	}
	next.chain[protocol.Reference{Slot: header.Slot, Block: header.Hash}] = true
	return next
}

func (m *model) applyOperation(operation *protocol.Operation) protocol.Outcome {
	debit, credit := formatAccountKey(operation.Member, operation.DebitAccount), formatAccountKey(operation.Creditor, operation.CreditAccount)
	before, outstanding, amount := maps.Clone(m.accounts), m.outstanding, operation.Amount
	var outcome protocol.Outcome
	switch operation.Kind {
	case protocol.KindGovernance:
		if m.isRevoked[operation.Member] {
			return protocol.OutcomeInvalidOperation
		}
		m.isRevoked[operation.Member] = true
		return protocol.OutcomeApplied
	case protocol.KindOpenAccount:
		if _, exists := m.accounts[credit]; exists {
			return protocol.OutcomeAccountExists
		}
		m.accounts[credit] = ledger.Account{Currency: operation.Currency}
		return protocol.OutcomeApplied
	case protocol.KindIssue:
		if outstanding += amount; outstanding > openingBalance {
			return protocol.OutcomeIssueLimitExceeded
		}
		outcome = m.moveMoney("", credit, operation.Currency, amount)
	case protocol.KindRedeem:
		if amount > m.getRedeemableAmount(operation.Currency) {
			return protocol.OutcomeIssueLimitExceeded
		}
		outstanding, outcome = outstanding-min(amount, outstanding), m.moveMoney(debit, "", operation.Currency, amount)
	default:
		outcome = m.moveMoney(debit, credit, operation.Currency, amount)
		if leg, err := protocol.DecodeCounterLeg(operation.Payload); err == nil && outcome == protocol.OutcomeApplied {
			outcome = m.moveMoney(formatAccountKey(operation.Creditor, leg.DebitAccount), formatAccountKey(operation.Member, leg.CreditAccount), leg.Currency, leg.Amount)
		}
	}
	if outcome == protocol.OutcomeApplied {
		m.outstanding = outstanding
	} else {
		m.accounts = before
	}
	return outcome
}

// getRedeemableAmount returns the limit of the only issuer. From protocol version 2 on, it includes the opening balances.
func (m *model) getRedeemableAmount(currency protocol.CurrencyCode) (amount uint64) {
	if !m.network.Configuration.IsVersion2() {
		return m.outstanding
	}
	for _, account := range m.accounts {
		if account.Currency == currency {
			amount += account.Balance
		}
	}
	return amount
}

// moveMoney skips a side whose key is empty.
func (m *model) moveMoney(debit, credit string, currency protocol.CurrencyCode, amount uint64) protocol.Outcome {
	for index, key := range []string{debit, credit} {
		if account, exists := m.accounts[key]; key != "" && !exists {
			return []protocol.Outcome{protocol.OutcomeUnknownDebitAccount, protocol.OutcomeUnknownCreditAccount}[index]
		} else if exists && account.Currency != currency {
			return protocol.OutcomeCurrencyMismatch
		}
	}
	if debit != "" {
		if m.accounts[debit].Balance < amount {
			return protocol.OutcomeInsufficientFunds
		}
		m.accounts[debit] = ledger.Account{Currency: currency, Balance: m.accounts[debit].Balance - amount}
	}
	if credit != "" {
		m.accounts[credit] = ledger.Account{Currency: currency, Balance: m.accounts[credit].Balance + amount}
	}
	return protocol.OutcomeApplied
}

// computeTreeHash is the recursive definition of RFC 6962.
func computeTreeHash(leaves []protocol.Hash) protocol.Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := computeTreeHash(leaves[:split]), computeTreeHash(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}
