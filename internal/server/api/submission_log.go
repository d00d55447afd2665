package api

import (
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const (
	// maxLoggedIDCount keeps one log record below journald's line limit.
	maxLoggedIDCount = 1000
	// submissionLogInterval is the longest delay of an ID's record. It lets the requests of a busy node share one.
	submissionLogInterval = 20 * time.Millisecond
)

type submissionSource struct{ tokenName, path string }

// submissionLog records which token submitted each ID. It logs the first submission at once, and those that follow
// within submissionLogInterval as one record for each source.
type submissionLog struct {
	logger     *slog.Logger
	syncOutput func() // Config.SyncLog.

	mutex sync.Mutex
	// queuedIDs has at most maxLoggedIDCount IDs for each source.
	queuedIDs   map[submissionSource][]string
	writtenAt   time.Time
	isScheduled bool // A timer will call flushRecords.
}

func newSubmissionLog(logger *slog.Logger) *submissionLog {
	return &submissionLog{logger: logger, queuedIDs: map[submissionSource][]string{}}
}

func (s *submissionService) logSubmission(request *http.Request, operations []protocol.Operation) {
	if s.Logger.Enabled(request.Context(), slog.LevelInfo) {
		s.submissionLog.addOperations(submissionSource{getToken(request).GetName(), request.URL.Path}, operations)
	}
	if len(operations) > 0 && operations[0].Member != s.Self {
		s.submissionLog.syncRecords() // No write of the outbox precedes the effect of another member's operation.
	}
}

// syncRecords makes every earlier record of the logger survive a crash of the process.
func (l *submissionLog) syncRecords() {
	if l.flushRecords(); l.syncOutput != nil {
		l.syncOutput()
	}
}

// SyncLog must precede each write of the outbox, so that no stored operation lacks its record after a crash.
func (h *Handler) SyncLog() { h.submissionLog.syncRecords() }

func (l *submissionLog) addOperations(source submissionSource, operations []protocol.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := l.queuedIDs[source]
	for index := range operations {
		if len(ids) == maxLoggedIDCount {
			l.writeRecord(source, ids)
			ids = ids[:0]
		}
		ids = append(ids, operations[index].ID.String())
	}
	if len(ids) > 0 {
		l.queuedIDs[source] = ids
	}
	if l.isScheduled {
		return
	}
	delay := submissionLogInterval - time.Since(l.writtenAt)
	l.isScheduled = delay > 0
	if l.isScheduled {
		time.AfterFunc(delay, l.flushRecords)
	} else {
		l.writeRecordsLocked()
	}
}

func (l *submissionLog) flushRecords() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeRecordsLocked()
}

func (l *submissionLog) writeRecordsLocked() {
	for source, ids := range l.queuedIDs {
		l.writeRecord(source, ids)
		l.writtenAt = time.Now()
	}
	clear(l.queuedIDs)
	l.isScheduled = false
}

func (l *submissionLog) writeRecord(source submissionSource, ids []string) {
	l.logger.Info("submission received", "token", source.tokenName, "path", source.path, "ids", strings.Join(ids, ","))
}
