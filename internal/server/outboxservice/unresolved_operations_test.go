package outboxservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

func TestAttemptWhoseExtensionWasRejectedIsNotListedAsUnresolved(t *testing.T) {
	f := newFixture(t)
	extension := newTransfer(1, 5, f.getExpiryMs(5000))
	requireResults(t, f.submitOperations(newTransfer(1, 5, f.getExpiryMs(4000))), outbox.StatusPending)
	requireResults(t, f.submitOperations(extension), outbox.StatusPending)
	diff := f.buildDiff(1, f.signBatch(extension)) // The router may put both attempts in one batch.
	diff.Outcomes[0] = protocol.OutcomeInsufficientFunds
	f.HandleCommit([]*ledger.Diff{f.storeDiff(diff)})
	require.NoError(t, f.stopService())

	source := UnauthenticatedOutbox{FS: f.fs, Directory: f.config.Directory, Network: f.config.Network, Store: f, Logger: f.config.Logger}
	unresolved, err := source.ListUnresolvedOperations()
	require.NoError(t, err)
	require.Empty(t, unresolved)
}
