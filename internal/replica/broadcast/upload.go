package broadcast

import (
	"cmp"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// regularUploadTime is the longest upload of a block that costs no round.
	regularUploadTime = 125 * time.Millisecond
	// advisedBytesPerSecond is assumed for a producer's link until its rate is measured.
	advisedBytesPerSecond = 125_000_000
)

// countRegularShards returns the shards that a region gets at first, so that a third of its relays may fail.
func countRegularShards(dataShardCount int) int { return (3*dataShardCount + 1) / 2 }

// countUploadBytes returns what producer sends for a block of sizeBytes, if small regions get it whole.
func countUploadBytes(epoch *protocol.Epoch, producer protocol.MemberIndex, sizeBytes int) (uploadBytes int) {
	for _, region := range listRegions(epoch) {
		memberCount := countRegionRecipients(epoch, region, producer)
		dataShardCount := selectDataShardCount(&Commitment{SizeBytes: sizeBytes}, memberCount)
		if dataShardCount == 0 || memberCount <= maxSmallRegionSize {
			uploadBytes += memberCount * sizeBytes
		} else {
			uploadBytes += countRegularShards(dataShardCount) * sizeBytes / dataShardCount
		}
	}
	return uploadBytes
}

// SetQueueDelay sets how much longer than usual a shard may be queued. Repairs and pulls wait that long.
func (b *Broadcaster) SetQueueDelay(delay time.Duration) { b.queueDelay.Store(int64(delay)) }

// shardsSmallRegions reports whether small regions get shards of a block of sizeBytes. Release 0.3.0 refuses those.
func (b *Broadcaster) shardsSmallRegions(epoch *protocol.Epoch, sizeBytes int) bool {
	uplink := protocol.GetUplink(b.config.Peers)
	uplink.BytesPerSecond = cmp.Or(uplink.BytesPerSecond, advisedBytesPerSecond)
	return epoch.IsVersion4() && uplink.GetUploadTime(countUploadBytes(epoch, b.config.Self, sizeBytes)) > regularUploadTime
}
