package receipt_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// The log holds only indexes and minor units, so retired keys can sign its genuine root again with other names.
func TestConsistencyRefusesAGenuineLogUnderForgedNames(t *testing.T) {
	for expected, forge := range map[string]func(*protocol.Configuration, *protocol.Statement){
		"": func(*protocol.Configuration, *protocol.Statement) {},
		"currencies": func(configuration *protocol.Configuration, _ *protocol.Statement) {
			configuration.Currencies[len(configuration.Currencies)-1].Exponent = 0
		},
		"members": func(configuration *protocol.Configuration, _ *protocol.Statement) {
			configuration.Members[len(configuration.Members)-1].Name = "other"
		},
		"time": func(_ *protocol.Configuration, statement *protocol.Statement) { statement.Checkpoint.Slot += 1_000_000 },
	} {
		h := newUpgradedHistory(t)
		position, statement, epoch := len(h.entries)-1, h.getLastCertificate().Statement, h.chain.Network.GetCurrentEpoch()
		h.commitOperations(protocoltest.NewTransfer(12, 1, 2, 7, 0))
		newer := h.verifyReceipt(h.buildReceipt(0, h.getLastCertificate(), nil)).Checkpoint
		forge(epoch.Configuration, &statement)
		statement.Checkpoint.RosterHash = epoch.ComputeRosterHash(epoch.Configuration)
		older := h.verifyReceipt(h.buildReceipt(position, h.signCertificate(statement, epoch.Signers...), nil)).Checkpoint
		path, err := h.tree.ConsistencyProof(older.LedgerSize, newer.LedgerSize)
		require.NoError(t, err)
		var hashes []string
		for _, hash := range path {
			hashes = append(hashes, protocol.Hash(hash).String())
		}
		if err := receipt.VerifyConsistency(older, newer, hashes); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}
