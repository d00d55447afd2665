package faulttest

import (
	"os"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// Two signers run each build, so no quorum forms unless both builds communicate.
func TestReleasedAndCurrentNodesFinalizeTogether(t *testing.T) {
	releasedBinary := os.Getenv("LINDQVIST_RELEASED_BINARY")
	if releasedBinary == "" {
		t.Skip("set LINDQVIST_RELEASED_BINARY to the previous release's lindqvist executable")
	}
	c := openCluster(t, devnet.Layout{NodeCount: signerCount, ProtocolVersion: protocol.Version1})
	c.Nodes[0].Command[0], c.Nodes[2].Command[0] = releasedBinary, releasedBinary
	requireNoError(t, c.StartAndWait(newContext(t)))
	// A restarted node dials at once, so each build is the dialer in one round.
	for index := range 2 {
		c.sendTransfer(t, index, 3)
		c.killNodes(t, index)
		c.startNodes(t, index)
		c.sendTransfer(t, index, 3)
	}
}
