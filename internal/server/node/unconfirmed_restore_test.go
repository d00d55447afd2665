package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
)

// startFromUnauthenticatedBackup restores content with other keys than those of config, and starts the node with its own.
func (c *testCluster) startFromUnauthenticatedBackup(member protocol.MemberIndex, config Config, content []byte) *testNode {
	config.DataDirectory = c.t.TempDir()
	rotated := config
	rotated.Keys.Identity, rotated.Keys.Consensus = protocoltest.GetSeed(member, "new identity"), protocoltest.GetSeed(member, "new consensus")
	rotated.Keys.Payment = new(protocoltest.GetSeed(member, "new payment"))
	result, err := Restore(c.t.Context(), rotated, bytes.NewReader(content))
	require.NoError(c.t, err)
	require.NotNil(c.t, result.Quarantine)
	require.True(c.t, result.Quarantine.IsPruned)
	return c.startNode(member, config)
}

func TestSignersConfirmTheUnauthenticatedBackupOfARemovedMember(t *testing.T) {
	testtier.RequireFull(t)
	for name, signersPrune := range map[string]bool{"after a replay": false, "after the snapshot of the removal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixture := protocoltest.NewFixture(testSignerCount+1, testSignerCount, testSignerCount)
			fixture.Genesis.Timing.MergeDepthMs, fixture.Genesis.Timing.EpochGraceMs = 4000, 4000
			c := startFixtureCluster(t, fixture, func(member protocol.MemberIndex, config *Config) {
				if signersPrune || member == testPlainMember {
					config.History.Retention = snapshot.GetMinRetention(config.Genesis.Timing)
				}
			})
			debit, config := c.payWithMemo(testPlainMember, 1), c.nodes[testPlainMember].config
			c.waitForPruning(*debit.Position)
			content := c.takeBackup(testPlainMember)
			c.nodes[testPlainMember].stopNode()
			c.nodes = c.nodes[:testPlainMember]
			c.submitVotes(0, governance.ActionPropose, &governance.Change{Remove: []string{config.Member}}, 0, 1, 2, 3)
			c.waitForPruning(*c.payWithMemo(0, 1).Position)
			c.waitForFinality(testTimeout / 3) // The removed node's head is then old from the start.

			removed := c.startFromUnauthenticatedBackup(testPlainMember, config, content)
			removed.waitUntil(t, "the confirmed ledger up to the removal", func(status client.StatusReport) bool {
				return status.Checkpoint.Epoch == 1 && status.State == client.NodeStalled && hasNoGap(status)
			})
			c.requireMemo(removed, debit, debit.Memo)
			removed.readResponse(t, "/v1/accounts/"+config.Member+"/usd/statement")
		})
	}
}
