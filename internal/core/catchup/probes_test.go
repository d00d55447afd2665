package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRootRequestsFewBodiesOfUnknownSizeAtOnce(t *testing.T) {
	const equivocator, citingProducer = 1, 2
	for name, testCase := range map[string]struct {
		variantCount  int
		evidenceAge   time.Duration
		expectedCount int
	}{
		"no evidence":      {1, 0, 4},
		"recent evidence":  {2, 0, 2},
		"expired evidence": {2, equivocatorExclusion, 4},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPullDriver()
			for number := range testCase.variantCount {
				d.deliverBlock(equivocator, pullSlot-1, 1+number, d.Network.GenesisHash)
			}
			d.now = d.now.Add(testCase.evidenceAge)
			d.deliverBlock(citingProducer, d.Network.GetSlotAt(d.now), 10, listNumberedHashes(1000, 120)...)
			requestedHashes := map[protocol.Hash]bool{}
			for deadline := d.now.Add(probeTimeout / 2); d.now.Before(deadline); d.now = d.now.Add(passInterval) {
				d.Advance(d.now)
				for _, envelope := range d.TakeMessages() {
					if request, isForBlocks := envelope.Message.(*BlockRequest); isForBlocks {
						for _, hash := range request.Hashes {
							requestedHashes[hash] = true
						}
					}
				}
			}
			require.Len(t, requestedHashes, testCase.expectedCount)
		})
	}
}

func TestRootRequestsTheHeadersOfAllUnknownParentsAtOnce(t *testing.T) {
	const parentCount = 120
	d := newPullDriver()
	d.deliverBlock(2, d.Network.GetSlotAt(d.now), 10, listNumberedHashes(1000, parentCount)...)
	requestedHashes := map[protocol.Hash]bool{}
	for deadline := d.now.Add(2 * broadcastGracePeriod); d.now.Before(deadline); d.now = d.now.Add(passInterval) {
		d.Advance(d.now)
		for _, envelope := range d.TakeMessages() {
			if request, isForHeaders := envelope.Message.(*HeaderRequest); isForHeaders {
				for _, hash := range request.Hashes {
					requestedHashes[hash] = true
				}
			}
		}
	}
	require.GreaterOrEqual(t, len(requestedHashes), parentCount-maxProbesPerRoot)
}
