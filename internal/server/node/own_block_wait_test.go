package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// The secondary hears only its healthy primary, and commits every checkpoint. The primary's last block precedes the secondary's start.
func TestKnownIssueSecondaryWaitsForABlockOfItsIdlePrimary(t *testing.T) {
	startTime := time.Unix(1000, 0)
	diagnose := func(lastBlockTime time.Time) string {
		current := connectivity{producerCount: 399, producerLostAt: startTime}
		current.hasOwnProducer = !current.needsOwnBlock(connectivity{producerLostAt: startTime, awaitsOwnBlock: true}, lastBlockTime)
		return current.diagnoseCutOff(time.Second, startTime.Add(2*time.Minute))
	}
	require.Empty(t, diagnose(startTime.Add(time.Second)))
	testtier.RequireKnownIssue(t, "secondary-unready-for-minutes", diagnose(startTime.Add(-time.Second)) != "")
}
