package outboxservice

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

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
		isFound = isFound || bytes.Contains(payload, key.ID[:])
		return nil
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
		copy(operation.ID[:], fmt.Sprintf("%02d: a searchable", number))
		requests.Go(func() {
			time.Sleep(time.Duration(number) * slotDuration / 2)
			if number == 3 {
				isSlow.Store(true)
			}
			options := outbox.SubmitOptions{WaitTimeout: outbox.MaxSyncDeferral + time.Millisecond}
			var results []outbox.Result
			if number%2 == 0 {
				results = f.Submit(t.Context(), []protocol.Operation{operation}, options)
			} else {
				results = f.SubmitBatch(t.Context(), f.signBatch(operation), options)
			}
			if results[0].Err != nil {
				t.Error(results[0].Err)
			}
			f.requireDurable("the response", operation.GetKey())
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
	sentKeys := map[protocol.OperationKey]bool{}
	for deadline := time.Now().Add(testTimeout); len(sentKeys) < operationCount; requireBeforeDeadline(t, deadline) {
		for _, operation := range receiveValue(t, f.sent).Operations {
			sentKeys[operation.GetKey()] = true
			f.requireDurable("the message", operation.GetKey())
		}
	}
}
