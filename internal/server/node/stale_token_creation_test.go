package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestOneOfSeveralNodesCreatesATokenOnlyAfterANewCheckpoint(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	c, _, secondary := startClusterWithSecondary(t)
	request := client.TokenRequest{Name: "payroll", Scopes: []client.Scope{client.ScopeRead}}
	resumeFinality := c.stopFinality()
	_, err := secondary.CreateToken(t.Context(), request)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "error %v", err)
	resumeFinality()
	require.Eventually(t, func() bool {
		_, err := secondary.CreateToken(t.Context(), request)
		return err == nil
	}, testTimeout, 50*time.Millisecond)
}
