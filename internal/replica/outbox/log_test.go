package outbox

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestSyncIsDeferredUntilShortlyBeforeTheSendDeadline(t *testing.T) {
	const millisecond = time.Millisecond
	now := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		sendDeadline, syncDuration, lastStartAge, waitTimeout time.Duration
		operationCount                                        int
		expected                                              time.Duration
	}{
		"fast disk":        {150 * millisecond, 0, time.Second, time.Second, maxDeferredOperationCount - 1, 130 * millisecond},
		"slow disk":        {150 * millisecond, 40 * millisecond, time.Second, time.Second, 1, 50 * millisecond},
		"past deadline":    {-time.Second, 0, time.Second, time.Second, 1, 0},
		"distant deadline": {time.Minute, 0, time.Second, time.Second, 1, MaxSyncDeferral},
		"no wait":          {150 * millisecond, 0, time.Second, 0, 1, 0},
		"recent fsync":     {150 * millisecond, 0, 3 * millisecond, 0, 1, 7 * millisecond},
		"large batch":      {150 * millisecond, 0, time.Second, time.Second, maxDeferredOperationCount, 0},
	} {
		m := newMachine(Config{}, nil, &Router{})
		m.writes.syncSchedule = syncSchedule{now.Add(-test.lastStartAge), test.syncDuration}
		m.config.GetTime = func() time.Time { return now }
		m.router.status.Store(&routerStatus{sendDeadline: now.Add(test.sendDeadline)})
		m.writes.appendItem(Item{batch: &protocol.Batch{Operations: make([]protocol.Operation, test.operationCount)}})
		m.RequestSync([]Result{{record: &record{group: m.writes.openGroup}}}, test.waitTimeout)
		if actual := max(0, m.GetDeadline().Sub(now)); actual != test.expected {
			t.Errorf("%s: expected a deferral of %s, actual %s", name, test.expected, actual)
		}
	}
}

func FuzzDecodeLogRecord(f *testing.F) {
	operation := protocoltest.NewTransfer(1, 0, 1, 5, 9)
	batch, err := protocol.SignBatch(protocol.Hash{}, protocoltest.GetSigner(0, "payment"), protocol.Reference{}, []protocol.Operation{operation})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(Item{batch: batch, indexes: []int{0}}.appendTo(Item{operation: &operation}.appendTo([]byte{logFormatVersion})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		items, err := decodeLogRecord(payload)
		encoded := []byte{logFormatVersion}
		for _, item := range items {
			encoded = item.appendTo(encoded)
		}
		if err == nil && !slices.Equal(encoded, payload) {
			t.Fatal("the encoding is not canonical")
		}
	})
}
