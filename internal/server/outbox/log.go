package outbox

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	logFormatVersion = 1
	segmentSizeBytes = 8 << 20
	// A group is split into log records of about this size.
	targetRecordSizeBytes = 256 << 10
)

// logItem is either an operation that the node signs, or a client's batch with the indexes of the
// operations that were new attempts. The log has no item for a resolution: the store and the stored
// expiries decide what is still pending after a restart.
type logItem struct {
	operation *protocol.Operation
	batch     *protocol.Batch
	indexes   []int

	// These fields are only for the router.
	isHeld   bool                 // An orderedRequest releases operation later.
	sequence []protocol.Operation // Released rows that must share a batch.
}

func (i logItem) appendTo(buffer []byte) []byte {
	if buffer = codec.AppendBool(buffer, i.batch != nil); i.batch == nil {
		return i.operation.AppendTo(buffer)
	}
	return codec.AppendList(i.batch.AppendTo(buffer), i.indexes, func(index int, buffer []byte) []byte { return codec.AppendUint(buffer, index) })
}

func decodeLogRecord(payload []byte) ([]logItem, error) {
	return codec.Decode(payload, func(reader *codec.Reader) (items []logItem) {
		if version := reader.ReadUint("format version"); version != logFormatVersion {
			reader.Fail("format version is %d, expected %d", version, logFormatVersion)
		}
		for reader.HasMore() {
			if !reader.ReadBool("batch flag") {
				operation := protocol.ReadOperation(reader)
				items = append(items, logItem{operation: &operation})
				continue
			}
			batch := protocol.ReadBatch(reader)
			items = append(items, logItem{batch: batch, indexes: codec.ReadList(reader, "index count", len(batch.Operations),
				func(reader *codec.Reader) int {
					return int(reader.ReadBounded("index", uint64(len(batch.Operations)-1)))
				})})
		}
		return items
	})
}

// writeGroup stands for the items that one fsync makes durable. Groups become durable in order.
type writeGroup struct {
	number uint64
	synced chan struct{}
	// isRequested is set once a caller waits for nothing but the fsync.
	isRequested    atomic.Bool
	operationCount int  // Guarded by Service.mutex.
	isSynced       bool // Guarded by Service.mutex.
}

// isDurable is true for nil, the group of restored records.
func (g *writeGroup) isDurable() bool { return g == nil || g.isSynced }

func newWriteGroup(number uint64) *writeGroup {
	return &writeGroup{number: number, synced: make(chan struct{})}
}

func getLaterGroup(group *writeGroup, candidate *record) *writeGroup {
	if candidate != nil && candidate.group != nil && (group == nil || candidate.group.number > group.number) {
		return candidate.group
	}
	return group
}

func (s *Service) appendItemLocked(item logItem) {
	if s.openItems = append(s.openItems, item); len(s.openItems) == 1 {
		s.writeSignal <- struct{}{} // Never blocks: the writer takes the signal before it takes the items.
	}
	if item.batch != nil {
		s.openGroup.operationCount += len(item.batch.Operations)
	} else {
		s.openGroup.operationCount++
	}
	if s.openGroup.operationCount >= maxDeferredOperationCount {
		s.syncSchedule.requestSync(s.openGroup)
	}
}

// waitForSync returns once group is durable. If canDefer, that may take until the router's departure.
func (s *Service) waitForSync(ctx context.Context, group *writeGroup, canDefer bool) error {
	if !canDefer {
		s.syncSchedule.requestSync(group)
	}
	var err error
	select {
	case <-group.synced:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.stopped:
		err = s.err
	}
	select {
	case <-group.synced:
		return nil
	default:
		return err
	}
}

// runWriter makes each group durable, and only then acknowledges it and hands it to the router.
func (s *Service) runWriter() error {
	var buffer []byte
	for {
		select {
		case <-s.stopped:
			return nil
		case <-s.writeSignal:
		}
		group := s.openGroup // Only this goroutine replaces it.
		s.syncSchedule.waitUntilDue(s.config.GetTime(), group, s.stopped)
		startTime := time.Now()
		s.mutex.Lock()
		items := s.openItems
		s.openGroup, s.openItems = newWriteGroup(group.number+1), nil
		s.mutex.Unlock()
		location, err := s.writeItems(&buffer, items)
		if err != nil {
			return fmt.Errorf("write the outbox: %w", err)
		}
		s.mutex.Lock()
		s.lastLocation, group.isSynced = location, true
		released := s.releaseRowsLocked()
		s.metrics.setBacklog(&s.backlog, &s.blocked)
		s.mutex.Unlock()
		close(group.synced)
		s.metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
		s.syncSchedule.recordSync(time.Since(startTime))
		s.sendToRouter(append(slices.DeleteFunc(items, func(item logItem) bool { return item.isHeld }), released...))
		time.Sleep(minSyncInterval - time.Since(startTime))
	}
}

func (s *Service) writeItems(buffer *[]byte, items []logItem) (location recordlog.Location, err error) {
	for len(items) > 0 {
		*buffer = codec.AppendUint((*buffer)[:0], logFormatVersion)
		for ; len(items) > 0 && len(*buffer) < targetRecordSizeBytes; items = items[1:] {
			*buffer = items[0].appendTo(*buffer)
		}
		if location, err = s.log.Append(*buffer); err != nil {
			return location, err
		}
	}
	return location, s.log.Sync()
}

// getLogFloor returns a location before whose segment the log holds only terminal operations.
func (s *Service) getLogFloor() recordlog.Location {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	floor := s.lastLocation
	for _, pending := range slices.Concat(s.backlog.cohorts, s.blocked.cohorts) {
		if pending.logFloor.Segment < floor.Segment {
			floor = pending.logFloor
		}
	}
	return floor
}

// restoreRecords hands the router every logged attempt that is not terminal. It runs before the
// service is shared, so it does not take the mutex.
func (s *Service) restoreRecords() error {
	now, request := time.Now(), &orderedRequest{}
	err := s.log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		items, err := decodeLogRecord(payload)
		if err != nil {
			return fmt.Errorf("segment %d, offset %d: %w", location.Segment, location.Offset, err)
		}
		s.lastLocation = location
		for _, item := range items {
			s.restoreItem(now, item, request)
		}
		return s.err
	})
	if err != nil {
		return err
	}
	if err := s.sweepRecordsLocked(true); err != nil {
		return err
	}
	s.orderedRequests = append(s.orderedRequests, request)
	for _, item := range s.releaseRowsLocked() {
		s.routeItem(item)
	}
	return nil
}

func (s *Service) restoreItem(now time.Time, item logItem, request *orderedRequest) {
	if item.batch == nil {
		logged := &record{operation: item.operation, sizeBytes: item.operation.GetMaxSizeBytes(), holder: request}
		request.addRow(logged, s.restoreRecord(now, logged))
	}
	for _, index := range item.indexes {
		restored := s.restoreRecord(now, &record{operation: &item.batch.Operations[index], batch: item.batch, sizeBytes: len(item.batch.Encoded) / len(item.indexes)})
		if restored != nil {
			s.routeItem(item)
		}
	}
}

// restoreRecord returns nil unless logged is still pending. It leaves a failure in s.err.
func (s *Service) restoreRecord(now time.Time, logged *record) *record {
	stored, _, err := s.findAttemptLocked(logged.operation.GetKey())
	if err != nil || stored.Status.HasPosition() || (stored.Status == StatusExpired && stored.Operation.ExpiresAtMs >= logged.operation.ExpiresAtMs) {
		return nil
	}
	return s.addRecordLocked(now, logged)
}
