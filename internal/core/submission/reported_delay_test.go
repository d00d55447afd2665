package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestReportedQueueDelayNeedsMoreThanAThirdOfTheProducers(t *testing.T) {
	const producerCount = 16
	for reporterCount, expected := range map[int]time.Duration{5: 0, 6: time.Second} {
		router := &Router{epoch: protocol.NewNetwork(protocoltest.NewFixture(producerCount, producerCount, producerCount).Genesis).GetCurrentEpoch()}
		for producer := range protocol.MemberIndex(producerCount) {
			block := blockLoad{target: target{protocol.Slot(producer), producer}}
			if int(producer) >= producerCount-reporterCount {
				block.queueDelay = time.Second
			}
			router.load.blocks = append(router.load.blocks, block)
		}
		require.Equal(t, expected, router.getReportedDelay(), "%d reporters", reporterCount)
	}
}
