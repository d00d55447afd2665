package archive

import (
	"cmp"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// One page in flight can fill a slow link, and the round trip, which is a minimum of several probes, does not show that. So the download
// follows the measured rate of the uplink, which stands in for that of the downlink (journal/decisions/network/subscribers.md).
const (
	// The download takes half of what the link has beyond liveBytesPerSecond, and at least 1/minShareDivisor of the link.
	liveBytesPerSecond = 2_500_000
	minShareDivisor    = 6
	// A page occupies the link for about maxPageTime, which is what it can add to the delay of a block.
	maxPageTime = 20 * time.Millisecond
	// initialEntrySizeBytes is assumed until a page has arrived.
	initialEntrySizeBytes = 2 << 10
)

// pagePacer sizes and spaces the requests of a downloader. A link of unknown rate limits neither.
type pagePacer struct {
	entrySizeBytes int // The mean of the latest page.
	nextRequestAt  time.Time
}

// limitRange returns the start of requested that fits a page on link.
func (p *pagePacer) limitRange(requested Range, link protocol.Uplink) Range {
	if link.BytesPerSecond == 0 {
		return requested
	}
	entryCount := int(float64(link.BytesPerSecond)*maxPageTime.Seconds()) / max(1, cmp.Or(p.entrySizeBytes, initialEntrySizeBytes))
	return Range{requested.First, min(requested.End, requested.First+uint64(max(1, entryCount)))}
}

// recordPage schedules the request that follows a page with entries, which was requested at requestedAt.
func (p *pagePacer) recordPage(requestedAt time.Time, entries []ledger.Entry, link protocol.Uplink) {
	if link.BytesPerSecond == 0 {
		return
	}
	var encoded []byte
	sizeBytes := 0
	for _, entry := range entries {
		encoded = ledger.AppendEntry(encoded[:0], entry)
		sizeBytes += len(encoded)
	}
	share := protocol.Uplink{BytesPerSecond: max(link.BytesPerSecond/minShareDivisor, (link.BytesPerSecond-liveBytesPerSecond)/2)}
	p.entrySizeBytes, p.nextRequestAt = sizeBytes/len(entries), requestedAt.Add(share.GetUploadTime(sizeBytes))
}
