package operatorcommands

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"testing"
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
