package simulator

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestTransfersOf2KBKeepThePromisedLatencyOnTheAdvisedLinks(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	const transfersPerSecond = 8000 * 2048 / transferSizeBytes // A scenario uses the rate only for the blocks' sizes.
	for _, name := range []string{"steady", "crash"} {
		scenario := Scenario{Name: name, MemberCount: 10, TransfersPerSecond: transfersPerSecond, LossPercent: 1, LinkMbit: 800, Duration: 20 * time.Second}
		runSeedsWithLinks(t, scenario, 0, 2, requireEveryTransferWithinPromise)
	}
}
