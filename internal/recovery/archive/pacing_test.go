package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestDownloadLeavesASlowLinkToLiveBlocks(t *testing.T) {
	operation := protocoltest.NewTransfer(1, 0, 1, 1, 1)
	operation.Memo = make([]byte, 500)
	entry := ledger.Entry{Operation: &operation}
	entrySizeBytes := len(ledger.AppendEntry(nil, entry))
	for linkMbit, expectedMbit := range map[int]float64{20: 3.3, 100: 40, 1000: 490} {
		var pacer pagePacer
		link, startTime := protocol.Uplink{BytesPerSecond: linkMbit * 125_000}, time.Unix(0, 0)
		pacer.recordPage(startTime, []ledger.Entry{entry}, link)
		entryCount := int(pacer.limitRange(Range{0, 1 << 20}, link).End)
		require.InEpsilon(t, maxPageTime, link.GetUploadTime(entryCount*entrySizeBytes), 0.05)
		pacer.recordPage(startTime, slices.Repeat([]ledger.Entry{entry}, entryCount), link)
		require.InEpsilon(t, expectedMbit, 8e-6*float64(entryCount*entrySizeBytes)/pacer.nextRequestAt.Sub(startTime).Seconds(), 0.05)
	}
	require.Equal(t, Range{0, 1 << 20}, new(pagePacer).limitRange(Range{0, 1 << 20}, protocol.Uplink{}))
}
