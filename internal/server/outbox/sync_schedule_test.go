package outbox

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/recordlog"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSyncIsDeferredUntilShortlyBeforeTheDeparture(t *testing.T) {
	const millisecond, never = time.Millisecond, time.Hour
	for name, test := range map[string]struct{ departure, syncDuration, request, stop, expected time.Duration }{
		"fast disk":         {150 * millisecond, 0, never, never, 130 * millisecond},
		"slow disk":         {150 * millisecond, 40 * millisecond, never, never, 50 * millisecond},
		"past departure":    {-time.Second, 0, never, never, 0},
		"distant departure": {time.Minute, 0, never, never, maxSyncDeferral},
		"request":           {150 * millisecond, 0, 5 * millisecond, never, 5 * millisecond},
		"shutdown":          {150 * millisecond, 0, never, 7 * millisecond, 7 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			schedule, group, stopped, startTime := newSyncSchedule(), newWriteGroup(1), make(chan struct{}), time.Now()
			schedule.setSendDeadline(startTime.Add(test.departure))
			schedule.recordSync(test.syncDuration)
			schedule.requestSync(newWriteGroup(0)) // The signal of an earlier group must not end the deferral.
			defer time.AfterFunc(test.request, func() { schedule.requestSync(group) }).Stop()
			defer time.AfterFunc(test.stop, func() { close(stopped) }).Stop()
			schedule.waitUntilDue(time.Now(), group, stopped)
			if actual := time.Since(startTime); actual != test.expected {
				t.Errorf("%s: expected a deferral of %s, actual %s", name, test.expected, actual)
			}
		})
	}
}

func TestLargeBatchEndsTheDeferral(t *testing.T) {
	f := newFixture(t)
	requireError(t, nil, f.stopService())
	for _, operationCount := range []int{maxDeferredOperationCount - 1, 1} {
		if f.openGroup.isRequested.Load() {
			t.Fatalf("the fsync is requested below %d operations", maxDeferredOperationCount)
		}
		f.appendItemLocked(logItem{batch: &protocol.Batch{Operations: make([]protocol.Operation, operationCount)}})
	}
	if !f.openGroup.isRequested.Load() {
		t.Fatalf("the fsync is not requested at %d operations", maxDeferredOperationCount)
	}
}

// requireDurable fails unless a power loss at this instant would leave key in the log.
func (f *fixture) requireDurable(event string, key protocol.OperationKey) {
	log, err := recordlog.Open(f.fs.CrashClone(vfs.CrashCloneCfg{}), "outbox/log", recordlog.Options{SegmentSizeBytes: segmentSizeBytes})
	if err != nil {
		f.t.Error(err)
		return
	}
	defer log.Close()
	isFound := false
	err = log.Scan(recordlog.Location{}, func(_ recordlog.Location, payload []byte) error {
		items, err := decodeLogRecord(payload)
		for _, item := range items {
			if item.batch != nil {
				item.operation = &item.batch.Operations[0]
			}
			isFound = isFound || item.operation.GetKey() == key
		}
		return err
	})
	if !isFound {
		f.t.Errorf("%s of operation %s precedes its fsync (error %v)", event, key.ID, err)
	}
}

func TestDeferredOperationIsNeitherSentNorReportedBeforeItsSync(t *testing.T) {
	const slotDuration, operationCount = 200 * time.Millisecond, 12
	var isSlow atomic.Bool
	f := newFixture(t, func(config *Config) {
		config.Network.Timing.SlotMs = slotDuration.Milliseconds()
		config.Network = protocol.NewNetwork(config.Network.Genesis)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && isSlow.CompareAndSwap(true, false) {
				time.Sleep(3 * slotDuration) // Longer than the time to a departure, and than a request's wait.
			}
			return nil
		}))
	})
	var requests sync.WaitGroup
	defer requests.Wait()
	for number := range uint64(operationCount) {
		operation := newTransfer(number, 5, f.getExpiryMs(1000))
		requests.Go(func() {
			time.Sleep(time.Duration(number) * slotDuration / 2)
			if number == 3 {
				isSlow.Store(true)
			}
			options := SubmitOptions{WaitTimeout: maxSyncDeferral + time.Millisecond}
			var results []Result
			if number%2 == 0 {
				results = f.Submit(t.Context(), []protocol.Operation{operation}, options)
			} else {
				results = f.SubmitBatch(t.Context(), f.signBatch(operation), options)
			}
			if results[0].Err != nil {
				t.Error(results[0].Err)
			}
			f.requireDurable("the answer", operation.GetKey())
		})
		if number%3 == 2 {
			requests.Go(func() {
				for isFound, deadline := false, time.Now().Add(testTimeout); !isFound && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
					if _, isFound, _ = f.GetState(operation.GetKey()); isFound {
						f.requireDurable("the look-up", operation.GetKey())
					}
				}
			})
		}
	}
	for sentKeys := map[protocol.OperationKey]bool{}; len(sentKeys) < operationCount; {
		for _, operation := range receiveValue(t, f.sent).Operations {
			sentKeys[operation.GetKey()] = true
			f.requireDurable("the message", operation.GetKey())
		}
	}
}
