package operatorcommands

import (
	"bytes"
	"context"
	"io"
	"log/slog"
)

const (
	maxQueuedAccessRecordCount = 32768
	// accessLogChunkBytes, plus one record, is the most of the access log that another record waits for.
	accessLogChunkBytes = 4096
)

// newLogQueues returns two queues for output, so that access records neither displace other records nor precede them
// in a queue for which payments wait. Both count their drops in one metric.
func newLogQueues(output io.Writer) (logs, accessLogs *logQueue) {
	shared := fairWriter{output, make(chan struct{}, 1)}
	logs = newLogQueue(shared)
	logs.accessLogs = startLogQueue(chunkWriter{shared}, maxQueuedAccessRecordCount, logs.droppedRecords)
	return logs, logs.accessLogs
}

// newAccessLogger returns a logger to output in the format of logger, or nil if logger omits slog.LevelInfo.
func newAccessLogger(ctx context.Context, logger *slog.Logger, output io.Writer) *slog.Logger {
	if !logger.Enabled(ctx, slog.LevelInfo) {
		return nil
	}
	if _, isJSON := logger.Handler().(*slog.JSONHandler); isJSON {
		return slog.New(slog.NewJSONHandler(output, nil))
	}
	return slog.New(slog.NewTextHandler(output, nil))
}

// fairWriter serializes writes in their order of arrival, which a mutex does not guarantee.
type fairWriter struct {
	output    io.Writer
	semaphore chan struct{}
}

func (w fairWriter) Write(data []byte) (int, error) {
	w.semaphore <- struct{}{}
	defer func() { <-w.semaphore }()
	return w.output.Write(data)
}

// chunkWriter splits a write at the first line end after every accessLogChunkBytes.
type chunkWriter struct{ output io.Writer }

func (w chunkWriter) Write(data []byte) (writtenBytes int, _ error) {
	endOffset := 0
	for line := range bytes.Lines(data) {
		if endOffset += len(line); endOffset-writtenBytes >= accessLogChunkBytes || endOffset == len(data) {
			if _, err := w.output.Write(data[writtenBytes:endOffset]); err != nil {
				return writtenBytes, err
			}
			writtenBytes = endOffset
		}
	}
	return writtenBytes, nil
}
