package node

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
)

func TestEveryNodeNamesAStoppedSigner(t *testing.T) {
	testtier.RequireFull(t)
	c := startCluster(t, nil)
	waitForFailures := func(expected ...client.FailedSigner) {
		c.waitForStatus("the signers' health", func(status client.StatusReport) bool {
			count := status.Signers.ToleratedFailureCount
			return count != nil && *count == 1-len(expected) && slices.Equal(expected, status.Signers.Failed)
		})
	}
	time.Sleep(4 * signerhealth.ReportInterval) // By now, a signer whose reports do not arrive counts as lagging.
	waitForFailures()
	c.nodes[0].stopNode()
	c.nodes = c.nodes[1:]
	waitForFailures(client.FailedSigner{Member: "member-000", Cause: "unreachable"})
}
