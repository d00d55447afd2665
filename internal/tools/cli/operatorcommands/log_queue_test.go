package operatorcommands

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputDropsTheOverflowAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keptCount, droppedCount = 1 + maxQueuedLogRecordCount, 10
		reader, writer := io.Pipe()
		queue := newLogQueue(writer)
		defer close(queue.tasks)
		for index := range keptCount + droppedCount {
			fmt.Fprintln(queue, index)
			synctest.Wait()
		}
		var metric dto.Metric
		_ = queue.droppedRecords.Write(&metric)
		isFlushed := queue.flushRecords(logFlushTimeout)
		if actual := metric.GetCounter().GetValue(); isFlushed || actual != droppedCount {
			t.Errorf("flushed: %t, %v records dropped; expected false and %d", isFlushed, actual, droppedCount)
		}
		scanner := bufio.NewScanner(reader)
		for index := range keptCount {
			scanner.Scan()
			if scanner.Text() != strconv.Itoa(index) {
				t.Fatalf("record %q, expected %d", scanner.Text(), index)
			}
		}
		isFlushed = queue.flushRecords(logFlushTimeout)
		if !isFlushed {
			t.Error("an empty queue was not flushed")
		}
	})
}

func TestSyncWritesAtOnceAndWaitsOnlyOnceForABlockedOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		reader, writer := io.Pipe()
		working, blocked := newLogQueue(&output), newLogQueue(writer)
		defer close(working.tasks)
		defer close(blocked.tasks)
		defer reader.Close()
		startTime := time.Now()
		for index := range 3 {
			fmt.Fprint(working, index)
			working.syncRecords()
			require.Equal(t, "012"[:index+1], output.String())
		}
		require.Zero(t, time.Since(startTime))
		for index := range 3 {
			fmt.Fprint(blocked, index)
			blocked.syncRecords()
		}
		require.Equal(t, logSyncTimeout, time.Since(startTime))
	})
}

// slowWriter takes delay for each write.
type slowWriter struct{ delay time.Duration }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	return len(data), nil
}

func TestSlowLogReaderDelaysSyncsOnlyByTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeDelay = 300 * time.Millisecond
		queue := newLogQueue(slowWriter{writeDelay})
		defer close(queue.tasks)
		for range 2 {
			startTime := time.Now()
			for index := range 100 {
				fmt.Fprint(queue, index)
				queue.syncRecords()
			}
			require.InDelta(t, logSyncTimeout, time.Since(startTime), float64(writeDelay))
			time.Sleep(logSyncBackoff)
		}
	})
}
