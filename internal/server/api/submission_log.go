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
	// submissionLogInterval is the longest delay of an ID's record. It keeps a busy node below journald's rate limit.
	submissionLogInterval = 20 * time.Millisecond
)

type submissionSource struct{ tokenName, path string }

// submissionLog records which token submitted each ID. It logs the first submission at once, and those that follow
// within submissionLogInterval as one record for each source.
type submissionLog struct {
	logger *slog.Logger

	mutex sync.Mutex
	// queuedIDs has at most maxLoggedIDCount IDs for each source. It is nil unless an interval is running.
	queuedIDs map[submissionSource][]string
}

func (s *server) logSubmission(request *http.Request, operations []protocol.Operation) {
	if s.Logger.Enabled(request.Context(), slog.LevelInfo) {
		s.submissionLog.addOperations(submissionSource{getToken(request).GetName(), request.URL.Path}, operations)
	}
}

func (l *submissionLog) addOperations(source submissionSource, operations []protocol.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedIDs == nil {
		l.queuedIDs = map[submissionSource][]string{}
		time.AfterFunc(submissionLogInterval, l.endInterval)
		defer l.writeRecordsLocked()
	}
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
}

// endInterval starts another interval unless this one was empty.
func (l *submissionLog) endInterval() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queuedIDs) == 0 {
		l.queuedIDs = nil
		return
	}
	l.writeRecordsLocked()
	time.AfterFunc(submissionLogInterval, l.endInterval)
}

func (l *submissionLog) flushRecords() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writeRecordsLocked()
}

func (l *submissionLog) writeRecordsLocked() {
	for source, ids := range l.queuedIDs {
		l.writeRecord(source, ids)
	}
	clear(l.queuedIDs)
}

func (l *submissionLog) writeRecord(source submissionSource, ids []string) {
	l.logger.Info("submission received", "token", source.tokenName, "path", source.path, "ids", strings.Join(ids, ","))
}
