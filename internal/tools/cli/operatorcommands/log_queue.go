package operatorcommands

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	maxQueuedLogRecordCount = 4096
	logFlushTimeout         = 2 * time.Second
	// logWriteInterval lets the records of many requests share one wakeup and one system call.
	logWriteInterval = 20 * time.Millisecond
	// Once the slow calls of syncRecords within logSyncBackoff add up to logSyncTimeout, none waits for logSyncBackoff.
	logSyncTimeout = time.Second
	logSyncBackoff = time.Minute
	// minSlowSyncDuration exceeds the usual scheduling delay of a busy node.
	minSlowSyncDuration = 50 * time.Millisecond
)

// logQueue is a writer that never blocks, so that a log reader that has stopped cannot stop consensus.
// It drops and counts the records that overflow it or that its output refuses.
type logQueue struct {
	tasks          chan func()
	output         io.Writer
	droppedRecords prometheus.Counter
	batch          [][]byte // Owned by the queue's goroutine.
	lastNumber     uint64   // That of the last record of batch.
	spill          logSpill
	flushRequests  chan struct{} // Ends the wait for logWriteInterval.
	syncResumeTime atomic.Pointer[time.Time]
	// writeStartTime is nil between writes.
	writeStartTime   atomic.Pointer[time.Time]
	wasLastWriteSlow atomic.Bool
	// accessLogs, unless nil, shares the output.
	accessLogs *logQueue
	// unreportedDropCount is the number of dropped records that the log does not mention yet.
	unreportedDropCount atomic.Int64

	slowSyncMutex                      sync.Mutex
	slowSyncDuration                   time.Duration // The sum since slowSyncStartTime.
	slowSyncStartTime, slowSyncEndTime time.Time
}

func newLogQueue(output io.Writer) *logQueue {
	return startLogQueue(output, maxQueuedLogRecordCount, prometheus.NewCounter(prometheus.CounterOpts{
		Name: "lindqvist_log_dropped_records_total", Help: "Log records that were lost because standard error was full or closed."}))
}

// startLogQueue starts a goroutine that lasts as long as the process, because libraries log until its exit.
func startLogQueue(output io.Writer, maxRecordCount int, droppedRecords prometheus.Counter) *logQueue {
	q := &logQueue{tasks: make(chan func(), maxRecordCount), flushRequests: make(chan struct{}, 1), output: output, droppedRecords: droppedRecords}
	go func() {
		var writtenAt time.Time
		for runTask := range q.tasks {
			select {
			case <-time.After(time.Until(writtenAt.Add(logWriteInterval))):
			case <-q.flushRequests:
			}
			runTask()
			for range len(q.tasks) {
				(<-q.tasks)()
			}
			if len(q.batch) > 0 {
				q.writeBatch()
				writtenAt = time.Now()
			}
		}
	}()
	return q
}

func (q *logQueue) Write(record []byte) (int, error) {
	record = bytes.Clone(record)
	q.spill.mutex.Lock()
	defer q.spill.mutex.Unlock()
	number := q.spill.addRecordLocked(record)
	select {
	case q.tasks <- func() { q.batch, q.lastNumber = append(q.batch, record), number }:
	default:
		q.countDrops(1)
	}
	return len(record), nil
}

func (q *logQueue) writeBatch() {
	if len(q.batch) == 0 {
		return
	}
	q.writeStartTime.Store(new(time.Now()))
	defer func() { q.wasLastWriteSlow.Store(time.Since(*q.writeStartTime.Swap(nil)) >= minSlowSyncDuration) }()
	if _, err := q.output.Write(bytes.Join(q.batch, nil)); err != nil {
		q.countDrops(len(q.batch))
	} else if count := q.unreportedDropCount.Swap(0); count > 0 {
		slog.Warn("log records dropped", "record_count", count) // The metric does not outlast a restart.
	} else {
		q.spill.removeRecords(q.lastNumber)
	}
	q.batch = nil
}

func (q *logQueue) countDrops(recordCount int) {
	q.droppedRecords.Add(float64(recordCount))
	q.unreportedDropCount.Add(int64(recordCount))
}

// hasAccessLogBacklog reports whether the output takes access records more slowly than requests produce them.
func (q *logQueue) hasAccessLogBacklog() bool {
	if q.accessLogs == nil {
		return false
	}
	startTime := q.accessLogs.writeStartTime.Load()
	if q.accessLogs.wasLastWriteSlow.Load() {
		return startTime != nil || len(q.accessLogs.tasks) > 0
	}
	return startTime != nil && time.Since(*startTime) >= minSlowSyncDuration
}

// flushRecords waits for the queued records, and reports whether the output took them within timeout.
func (q *logQueue) flushRecords(timeout time.Duration) bool {
	flushed, timedOut := make(chan struct{}), time.After(timeout)
	for tasks := q.tasks; ; tasks = nil {
		select {
		case tasks <- func() { q.writeBatch(); close(flushed) }:
			select {
			case q.flushRequests <- struct{}{}:
			default:
			}
		case <-flushed:
			return true
		case <-timedOut:
			return false
		}
	}
}

// syncRecords waits for the queued records, unless the output has recently been blocked or slow. They are then in the spill file.
func (q *logQueue) syncRecords() {
	if resumeTime := q.syncResumeTime.Load(); (resumeTime != nil && time.Now().Before(*resumeTime)) || q.hasAccessLogBacklog() {
		q.spill.storeRecords()
		return
	}
	startTime := time.Now()
	if !q.flushRecords(logSyncTimeout) || q.unreportedDropCount.Load() > 0 {
		q.spill.storeRecords()
	}
	duration := time.Since(startTime)
	if duration < minSlowSyncDuration {
		return
	}
	q.slowSyncMutex.Lock()
	defer q.slowSyncMutex.Unlock()
	if startTime.Sub(q.slowSyncStartTime) >= logSyncBackoff {
		q.slowSyncStartTime, q.slowSyncDuration = startTime, 0
	}
	// Concurrent calls wait for the same write, so each instant counts once.
	q.slowSyncDuration, q.slowSyncEndTime = q.slowSyncDuration+min(duration, time.Since(q.slowSyncEndTime)), time.Now()
	if q.slowSyncDuration >= logSyncTimeout {
		q.syncResumeTime.Store(new(time.Now().Add(logSyncBackoff)))
	}
}
