package simulator

import (
	"strings"
	"testing"
	"time"
)

func TestForgeriesOfRetiredKeysDelayNoTransfer(t *testing.T) {
	t.Parallel()
	runOnEachVersion(t, func(t *testing.T, version uint32) {
		config, forgeryCount := newWANConfig(5, 4, 4, 20*time.Second, Fault{Kind: FaultKeyRotation, At: 2 * time.Second}), 0
		config.Trace = func(format string, _ ...any) { forgeryCount += strings.Count(format, "forged certificate") }
		result := runVersion(t, version, config)
		if forgeryCount < 20 {
			t.Errorf("%d forged certificates were delivered, expected at least 20", forgeryCount)
		}
		if latency := result.GetLatency(1000, 8*time.Second, forever); latency > 2*time.Second {
			t.Errorf("a transfer took %s of simulated time, expected at most 2 s", latency)
		}
	})
}
