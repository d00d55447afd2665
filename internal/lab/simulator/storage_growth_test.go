package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestLiarsStillMultiplyWhatEveryNodeStores(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const signerCount, faultyCount = 7, 2
	config := newWANConfig(signerCount, signerCount, signerCount, 20*time.Second)
	honest := runOrFail(t, config)
	require.NoError(t, config.SetAttack(Attack{Members: listMemberRange(0, faultyCount), Behaviors: []string{"full-blocks"}, At: faultStart}))
	attacked := runOrFail(t, config)
	// A node stores each block that it executes, even if none of its operations gets an entry.
	testtier.RequireKnownIssue(t, "liars-fill-disks", attacked.ExecutedOperationCount > 7*honest.ExecutedOperationCount)
}
