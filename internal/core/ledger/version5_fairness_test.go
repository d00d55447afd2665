package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger/chaintest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// runOnChainsOfVersions4And5 shows a rule of version 5, and that version 4 still executes as it was released.
func runOnChainsOfVersions4And5(t *testing.T, name string, run func(t *testing.T, chain *chaintest.Chain, isVersion5 bool)) {
	for _, version := range []uint32{protocol.Version4, protocol.Version5} {
		t.Run(fmt.Sprintf("%s/version %d", name, version), func(t *testing.T) {
			fixture := protocoltest.NewFixture(5, 4, 4)
			fixture.Genesis.Configuration.ProtocolVersion = version
			run(t, chaintest.NewChain(t, fixture), version == protocol.Version5)
		})
	}
}

// enactOnChain casts the votes and declarations of readiness of the first four members.
func enactOnChain(t *testing.T, chain *chaintest.Chain, change *governance.Change) {
	epoch := chain.State.GetHead().Configuration.Number
	for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
		for member := protocol.MemberIndex(0); member < 4 && chain.State.GetHead().Configuration.Number == epoch; member++ {
			chain.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member, uuid.New(), 0))
		}
	}
	require.Equal(t, epoch+1, chain.State.GetHead().Configuration.Number)
}

func TestSettleByTimeoutsLeaveHalfOfABlockToPolicyTimeouts(t *testing.T) {
	const settleBySlot, limit = 1000, ledger.MaxTimeoutsPerBlock
	for name, test := range map[string]struct{ settleByCount, policyCount, expectedPolicyCount int }{
		"one policy timeout":    {limit, 1, 1},
		"many of both":          {limit, limit, limit / 2},
		"one settle_by timeout": {1, limit, limit - 1},
		"no policy timeout":     {limit + 1, 0, 0},
	} {
		runOnChainsOfVersions4And5(t, name, func(t *testing.T, chain *chaintest.Chain, isVersion5 bool) {
			chain.CommitOperations(protocoltest.NewPolicy(1, 2, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 3600}))
			chain.CommitOperations(protocoltest.NewPolicy(1, 0, protocol.AccountPolicy{Incoming: protocol.IncomingRequireAcceptance, TimeoutSeconds: 1}))
			var settleByTransfers, policyTransfers []protocol.Operation
			for index := range uint64(test.settleByCount) {
				settleByTransfers = append(settleByTransfers, newTransferWithSettleBy(chain, index+1, settleBySlot))
			}
			for index := range uint64(test.policyCount) {
				policyTransfers = append(policyTransfers, newTransfer(index+1, 3, 0, 1))
			}
			var batches []*protocol.Batch
			for _, transfers := range [][]protocol.Operation{settleByTransfers, policyTransfers} {
				for chunk := range slices.Chunk(transfers, protocol.MaxBatchOperationCount) {
					batches = append(batches, chain.SignBatch(chunk...))
				}
			}
			chain.CommitBlock(1, batches...)
			chain.AnchorSlot = 2 * settleBySlot
			diff := chain.CommitBlock(2 * settleBySlot)
			require.Len(t, diff.Timeouts, limit)
			timedOut := slices.DeleteFunc(policyTransfers, func(transfer protocol.Operation) bool { return diff.Records.IsReserved(transfer.GetKey()) })
			expectedCount := max(0, limit-test.settleByCount)
			if isVersion5 {
				expectedCount = test.expectedPolicyCount
			}
			require.Equal(t, expectedCount, len(timedOut))
		})
	}
}

func TestIssuerRedeemsTheMoneyOfFormerIssuers(t *testing.T) {
	const foundingAmount = 5 * protocoltest.OpeningBalance
	setIssuers := func(members ...string) []protocol.Currency {
		currency := protocol.Currency{Code: protocoltest.USD, Exponent: 2}
		for _, member := range members {
			currency.Issuers = append(currency.Issuers, protocol.Issuer{Member: member, CapMinorUnits: 100})
		}
		return []protocol.Currency{currency}
	}
	runOnChainsOfVersions4And5(t, "redemption", func(t *testing.T, chain *chaintest.Chain, isVersion5 bool) {
		account := []byte("usd")
		enactOnChain(t, chain, &governance.Change{Currencies: setIssuers("member-000", "member-001", "member-002", "member-004")})
		for _, member := range []protocol.MemberIndex{0, 1, 2, 3, 4} {
			chain.CommitOperations(newTransfer(1, member, 1, protocoltest.OpeningBalance))
			chain.CommitOperations(protocol.Operation{Kind: protocol.KindIssue, Member: member, ID: uuid.New(), Creditor: 1, CreditAccount: account, Amount: 10, Currency: protocoltest.USD})
		}
		enactOnChain(t, chain, &governance.Change{Remove: []string{"member-004"}, Currencies: setIssuers("member-001", "member-002", "member-004")})
		requireRedemption := func(amount uint64, expected protocol.Outcome, expectedOutstanding ...uint64) {
			t.Helper()
			parent := chain.State.GetHead()
			parentEncoding := parent.AppendTo(nil)
			diff := chain.CommitOperations(protocol.Operation{Kind: protocol.KindRedeem, Member: 1, Creditor: 1, ID: uuid.New(), DebitAccount: account, Amount: amount, Currency: protocoltest.USD})
			assertOutcomes(t, diff, expected)
			require.Equal(t, parentEncoding, parent.AppendTo(nil))
			for member, outstanding := range expectedOutstanding {
				require.Equal(t, outstanding, diff.Outstanding[ledger.IssuerKey{Currency: protocoltest.USD, Member: protocol.MemberIndex(member)}], "member %d", member)
			}
		}
		requireRedemption(foundingAmount+9, protocol.OutcomeApplied, 10, 0, 10, 0, 10)
		if !isVersion5 {
			requireRedemption(2, protocol.OutcomeIssueLimitExceeded, 10, 0, 10, 0, 10)
			return
		}
		requireRedemption(22, protocol.OutcomeIssueLimitExceeded, 10, 0, 10, 0, 10)
		requireRedemption(14, protocol.OutcomeApplied, 0, 0, 10, 0, 7)
		requireRedemption(7, protocol.OutcomeApplied, 0, 0, 10, 0, 0)
		requireRedemption(1, protocol.OutcomeIssueLimitExceeded, 0, 0, 10, 0, 0)
		require.EqualValues(t, 10, chain.State.GetHead().Supply[protocoltest.USD])
	})
}

// commitRowsOfMember0 pays one row for each digest.
func (c *rowChain) commitRowsOfMember0(digests ...byte) {
	var rows []protocol.Operation
	for _, digest := range digests {
		row := c.newRow(digest, 'a')
		row.Member = 0
		rows = append(rows, row)
	}
	c.CommitOperations(rows...)
}

func TestEvictionOfOtherMembersFingerprintsRejectsNoRow(t *testing.T) {
	ledger.SetMaxFingerprintCount(t, 3)
	runOnChainsOfVersions4And5(t, "eviction", func(t *testing.T, baseChain *chaintest.Chain, isVersion5 bool) {
		chain := &rowChain{Chain: baseChain, lastNumber: 1000}
		chain.CommitOperations(chain.newRow(9, 'a'))
		delayed := chain.newRow(1, 'b')
		chain.commitRowsOfMember0(1, 2)
		chain.commitRowsOfMember0(3, 4)
		expected := protocol.OutcomeOutdatedFingerprint
		if isVersion5 {
			expected = protocol.OutcomeApplied
		}
		assertOutcomes(t, chain.CommitOperations(delayed), expected)
	})
}

func TestEvictionBeforeVersion5StillRejectsAnEqualRow(t *testing.T) {
	ledger.SetMaxFingerprintCount(t, 3)
	fixture := protocoltest.NewFixture(5, 4, 4)
	fixture.Genesis.Configuration.ProtocolVersion = protocol.Version4
	chain := &rowChain{Chain: chaintest.NewChain(t, fixture), lastNumber: 1000}
	delayed := chain.newRow(1, 'b')
	chain.CommitOperations(chain.newRow(1, 'a'))
	chain.commitRowsOfMember0(1, 2, 3)
	enactOnChain(t, chain.Chain, &governance.Change{ProtocolVersion: protocol.Version5})
	assertOutcomes(t, chain.CommitOperations(delayed), protocol.OutcomeOutdatedFingerprint)
}
