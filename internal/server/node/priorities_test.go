package node

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/replica/broadcast"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

func TestBlocksDoNotQueueBehindTheBatchesOfMembersWithoutARole(t *testing.T) {
	const memberCount, signerCount, frameDuration = 100, 4, 30 * time.Millisecond
	epoch := protocol.NewNetwork(protocoltest.NewFixture(memberCount, signerCount, signerCount).Genesis).GetCurrentEpoch()
	for self, blockSender := range map[protocol.MemberIndex]protocol.MemberIndex{0: 1, signerCount: signerCount + 1} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := cpuscheduler.New(2)
			processFrame := func(from protocol.MemberIndex, messageType protocol.MessageType) {
				permit, _ := scheduler.AcquirePermit(t.Context(), selectWorkClass(epoch, self, from, messageType))
				time.Sleep(frameDuration)
				permit.Release()
			}
			for member := protocol.MemberIndex(signerCount + 1); member < memberCount; member++ {
				go processFrame(member, submission.BatchMessageType)
			}
			synctest.Wait()
			go processFrame(blockSender, protocol.FirstBroadcastMessageType)
			time.Sleep(memberCount * frameDuration)
			require.Equal(t, frameDuration, scheduler.TakeMaxPeerWait(), "node %d", self)
		})
	}
}

func TestBatchesOfALightMemberDoNotQueueBehindFloodingMembers(t *testing.T) {
	const floodingCount, floodFrameDuration = 300, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		scheduler := cpuscheduler.New(2)
		processFrame := func(from protocol.MemberIndex, duration time.Duration) (wait time.Duration) {
			startTime := time.Now()
			permit := acquireFramePermit(scheduler, cpuscheduler.MemberWork, from)
			wait = time.Since(startTime)
			time.Sleep(duration)
			permit.Release()
			return wait
		}
		var group sync.WaitGroup
		var frameCounts [floodingCount]int
		endTime := time.Now().Add(time.Minute)
		for member := range protocol.MemberIndex(floodingCount) {
			group.Go(func() {
				for ; time.Now().Before(endTime); frameCounts[member]++ {
					processFrame(member, floodFrameDuration+time.Duration(member)*time.Microsecond)
				}
			})
		}
		// Each member's first frame has the same claim.
		time.Sleep(floodingCount * floodFrameDuration)
		var maxWait time.Duration
		for time.Now().Before(endTime) {
			maxWait = max(maxWait, processFrame(floodingCount, 100*time.Microsecond))
			time.Sleep(2 * time.Second)
		}
		group.Wait()
		require.Less(t, maxWait, 10*floodFrameDuration)
		require.LessOrEqual(t, slices.Max(frameCounts[:])-slices.Min(frameCounts[:]), 1)
	})
}

func TestOnlyBodiesAndBatchesWaitForAPermit(t *testing.T) {
	const headerSizeBytes, bodySizeBytes = 2 << 10, 200 << 10
	require.False(t, needsPermit(broadcast.TypeShard, bodySizeBytes))
	require.False(t, needsPermit(new(catchup.HeaderResponse).GetType(), headerSizeBytes))
	require.True(t, needsPermit(broadcast.TypeBlock, bodySizeBytes))
	require.True(t, needsPermit(new(catchup.BlockResponse).GetType(), bodySizeBytes))
	require.True(t, needsPermit(submission.BatchMessageType, headerSizeBytes))
}

func TestRequestsForLiveBlocksDoNotShareAConnectionWithBodies(t *testing.T) {
	for _, request := range []protocol.Message{&catchup.BlockRequest{}, &catchup.HeaderRequest{}, &broadcast.RepairRequest{}} {
		require.Equal(t, transport.LaneControl, selectLane(request), "%T", request)
	}
	require.Equal(t, transport.LaneBlock, selectLane(&catchup.EncodedBlockResponse{Request: &catchup.BlockRequest{}}))
	require.Equal(t, transport.LaneHistory, selectLane(&catchup.BlockRequest{IsBulk: true}))
}

func TestPullsDoNotQueueBehindReadsOfHistory(t *testing.T) {
	queues := newRequestQueues()
	require.Same(t, queues.live, queues.selectQueue(&catchup.BlockRequest{}))
	require.Same(t, queues.history, queues.selectQueue(&catchup.BlockRequest{IsBulk: true}))
	require.Same(t, queues.history, queues.selectQueue(&catchup.HistoryRequest{}))
}
