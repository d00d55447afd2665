package operatorcommands

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAccessLogBacklogNeitherDisplacesNorPrecedesOtherRecords(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	logs, accessLogs := newLogQueues(writer)
	logger := slog.New(slog.NewJSONHandler(logs, nil))
	accessLogger := newAccessLogger(t.Context(), logger, accessLogs)
	for range 3 * maxQueuedAccessRecordCount { // The output is blocked, so the queue overflows.
		accessLogger.Info("request received")
	}
	logger.Info("submission received")
	scanner := bufio.NewScanner(reader)
	for lineCount := 0; scanner.Scan() && !strings.Contains(scanner.Text(), "submission received"); lineCount++ {
		require.Regexp(t, `^\{"time":"[^"]+","level":"INFO","msg":"request received"\}$`, scanner.Text())
		require.Less(t, lineCount, maxQueuedLogRecordCount)
		time.Sleep(time.Millisecond) // Simulates a slow reader.
	}
	require.Contains(t, scanner.Text(), "submission received")
}

func TestSubmissionsDoNotWaitBehindAccessLogBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs, accessLogs := newLogQueues(slowWriter{minSlowSyncDuration / 2})
		defer close(logs.tasks)
		defer close(accessLogs.tasks)
		for range 1000 {
			fmt.Fprintln(accessLogs, strings.Repeat("x", 170))
		}
		time.Sleep(100 * time.Millisecond)
		fmt.Fprintln(logs, "submission received")
		startTime := time.Now()
		logs.syncRecords()
		require.Zero(t, time.Since(startTime))
		require.True(t, accessLogs.flushRecords(time.Minute))
	})
}

func TestLogStatesCountOfDroppedAccessRecords(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	logs, accessLogs := newLogQueues(writer)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(logs, nil)))
	const recordCount = 3 * maxQueuedAccessRecordCount
	for range recordCount {
		fmt.Fprintln(accessLogs, "request received")
	}
	defer time.AfterFunc(time.Minute, func() { writer.Close() }).Stop()
	accountedCount := 0
	for scanner := bufio.NewScanner(reader); accountedCount < recordCount && scanner.Scan(); {
		count := 1
		if _, text, isReport := strings.Cut(scanner.Text(), `msg="log records dropped" record_count=`); isReport {
			count, _ = strconv.Atoi(text)
		}
		accountedCount += count
	}
	require.Equal(t, recordCount, accountedCount)
}

func BenchmarkAccessRecord(b *testing.B) {
	logs, accessLogs := newLogQueues(io.Discard)
	logger := newAccessLogger(b.Context(), slog.New(slog.NewTextHandler(logs, nil)), accessLogs)
	for index := 0; b.Loop(); index++ {
		logger.Info("request received", "token", "payroll", "remote_address", "192.0.2.1:40000", "method", "POST", "path", "/v1/transfers", "reads_memos", false)
		if index%1000 == 0 {
			accessLogs.flushRecords(logFlushTimeout)
		}
	}
}
