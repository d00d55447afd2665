package transport

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func BenchmarkSend(b *testing.B) {
	for _, sizeBytes := range []int{200, 45 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("size=%d", sizeBytes), func(b *testing.B) {
			cluster := newTestCluster(b, 4, 4, 4)
			sender, receiver := cluster.startNode(0), cluster.startNode(1, disableDial)
			waitUntilConnected(b, sender, receiver, 2)
			payload, firstWriteCount := make([]byte, sizeBytes), cluster.writeCount.Load()
			b.SetBytes(int64(sizeBytes))
			b.ReportAllocs()
			for b.Loop() {
				sender.sendPayload(LaneBlock, 1, payload)
				<-receiver.received
			}
			b.ReportMetric(float64(cluster.writeCount.Load()-firstWriteCount)/float64(b.N), "writes/op")
		})
	}
}

// BenchmarkPartition measures failure detection and recovery with the default timeouts.
func BenchmarkPartition(b *testing.B) {
	cluster := newTestCluster(b, 4, 4, 4)
	cluster.timing = defaultTiming
	left, right := cluster.startNode(0), cluster.startNode(1)
	var maxDetection, maxRecovery time.Duration
	for iteration := 0; b.Loop(); iteration++ {
		waitUntilConnected(b, left, right, 2)
		phase := time.Duration(iteration) * 430 * time.Millisecond % defaultTiming.connectTimeout
		time.Sleep(phase)
		cluster.isPartitioned.Store(true)
		startTime := time.Now()
		waitUntil(b, "the peer is not live", func() bool { return !left.isLive(1) })
		maxDetection = max(maxDetection, time.Since(startTime))
		waitUntilConnected(b, left, right, 0)
		time.Sleep(defaultTiming.redialInterval + phase)
		cluster.isPartitioned.Store(false)
		startTime = time.Now()
		waitUntil(b, "the peer is live", func() bool { return left.isLive(1) })
		maxRecovery = max(maxRecovery, time.Since(startTime))
	}
	b.ReportMetric(maxDetection.Seconds(), "max-detection-s")
	b.ReportMetric(maxRecovery.Seconds(), "max-recovery-s")
}

// BenchmarkStartup connects 100 members in one process. Run it with -benchtime 1x.
func BenchmarkStartup(b *testing.B) {
	const memberCount = 100
	cluster := newTestCluster(b, memberCount, 12, 25)
	cluster.timing = defaultTiming
	startTime := time.Now()
	var nodes []*testNode
	for member := range protocol.MemberIndex(memberCount) {
		nodes = append(nodes, cluster.startNode(member))
	}
	endpointCount := 0
	for _, node := range nodes {
		for _, status := range node.GetPeers() {
			expectedCount := 0
			for _, isWarm := range selectWarmLanes(node.config.Network.GetCurrentEpoch(), node.config.Self, status.Member) {
				if isWarm {
					expectedCount++
				}
			}
			waitUntilConnected(b, node, nodes[status.Member], expectedCount)
			endpointCount += expectedCount
		}
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "startup-s")
	const idleDuration = 6 * time.Second
	time.Sleep(idleDuration)
	firstWriteCount := cluster.writeCount.Load()
	time.Sleep(idleDuration)
	b.ReportMetric(2*float64(cluster.writeCount.Load()-firstWriteCount)/memberCount/idleDuration.Seconds(), "idle-writes/node/s")
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(endpointCount), "endpoints")
	b.ReportMetric(float64(memory.HeapAlloc+memory.StackInuse)/float64(endpointCount), "B/endpoint")
}
