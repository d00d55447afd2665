package tokenstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const format3TokensPath = "testdata/format-3/tokens"

// listFormat3Approvals returns those in format3TokensPath. Each has a TokenHash, so Open cannot derive IsUntracked.
func listFormat3Approvals() []Approval {
	approvals := []Approval{
		{ID: protocol.Hash{1}, Decision: Waiting},
		{ID: protocol.Hash{2}, Decision: Approved, DecidedBy: "treasurer", IsUsed: true},
		{ID: protocol.Hash{3}, Decision: Declined, DecidedBy: "treasurer", IsUntracked: true},
	}
	for index := range approvals {
		approval := &approvals[index]
		approval.RequestedBy, approval.TokenHash, approval.ExpiresAt = "clerk", protocol.Hash{4}, time.Date(2030, 2, 1, 12, 0, 0, 0, time.UTC)
		approval.EncodedOperation = (&protocol.Operation{Kind: protocol.KindTransfer, Amount: uint64(100 + index)}).AppendTo(nil)
	}
	return approvals
}

func TestFormat3ApprovalsOpen(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll("/tokens", 0o700))
	require.NoError(t, vfs.CopyAcrossFS(vfs.Default, format3TokensPath, fs, "/tokens/tokens"))
	require.Equal(t, listFormat3Approvals(), newMember(t, 2).openStore(fs).ListApprovals())
}
