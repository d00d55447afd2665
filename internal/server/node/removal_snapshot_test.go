package node

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

func TestRemovedMemberRecoversItsEntriesAfterTheSignersHavePruned(t *testing.T) {
	testtier.RequireFull(t)
	fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
	fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs = 4000, 4000
	c := startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
		if member < testSignerCount {
			config.History.Retention = snapshot.GetMinRetention(config.Genesis.Timing)
		}
	})
	debit, config := c.payWithMemo(testPlainMember, 1), c.nodes[testPlainMember].config
	c.nodes[testPlainMember].stopNode()
	c.nodes = c.nodes[:testPlainMember]
	credit := c.payWithMemo(0, testPlainMember)
	for member := range protocol.MemberIndex(testSignerCount) {
		action := governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Remove: []string{config.Member}}}
		c.requireSignedStatus(client.StatusFinal, "administration", protocol.Operation{
			Kind: protocol.KindGovernance, Member: member, ID: uuid.New(), Payload: action.Encode(), ExpiresAtMs: time.Now().Add(time.Minute).UnixMilli(),
		})
	}
	later := c.payWithMemo(0, 1)
	c.waitForFinality(10 * time.Second)
	c.waitForStatus("pruning", func(status client.StatusReport) bool { return status.History.FirstPosition > *later.Position })

	for _, dataDirectory := range []string{config.DataDirectory, t.TempDir()} {
		config.DataDirectory = dataDirectory
		removed := c.startNode(testPlainMember, config)
		c.nodes = []*testNode{removed}
		c.waitForStatus("the removal", func(status client.StatusReport) bool { return status.Checkpoint.LedgerSize > *credit.Position })
		c.waitForStatus("the ledger up to the removal without a gap, and no peer", func(status client.StatusReport) bool {
			return status.Checkpoint.LedgerSize == *later.Position && len(status.History.MemberGaps) == 0 && status.Peers.ConnectedCount == 0
		})
		c.requireMemo(removed, debit, debit.Memo)
		c.requireMemo(removed, credit, credit.Memo)
		account, err := removed.GetAccount(t.Context(), config.Member, "usd")
		require.NoError(t, err)
		require.Equal(t, protocol.FormatAmount(protocoltest.OpeningBalance, 2), account.Balance)
		removed.stopNode()
		require.NoError(t, removed.exitErr)
	}
}

func TestRemovedMemberReadsItsLedgerWithALaterEpochsFile(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	debit, config := c.payWithMemo(testPlainMember, 1), c.nodes[testPlainMember].config
	c.nodes[testPlainMember].stopNode()
	c.nodes = c.nodes[:testPlainMember]
	for member := range protocol.MemberIndex(testSignerCount) {
		require.NoError(t, c.submitAction(1, member, governance.Action{Type: governance.ActionPropose, Change: &governance.Change{Remove: []string{config.Member}}}))
	}
	c.requireUpdate(1, governance.Update{Address: "127.0.0.1:101"})
	c.waitForStatus("the later epoch", func(status client.StatusReport) bool { return status.Checkpoint.Epoch == 2 })
	document, err := c.nodes[0].GetEpochs(t.Context())
	require.NoError(t, err)
	config.ProvenEpochs, err = receiptbuilder.VerifyEpochProof(c.network.Genesis, document)
	require.NoError(t, err)
	removed := c.startNode(testPlainMember, config)
	require.Eventually(t, func() bool {
		_, err := removed.GetAccount(t.Context(), config.Member, "usd")
		return err == nil
	}, testTimeout, 50*time.Millisecond)
	c.requireMemo(removed, debit, debit.Memo)
}
