package submission

import (
	"testing"
	"time"
)

func TestHighLoadAllowsForASlowUpload(t *testing.T) {
	h := newHarness()
	h.router.config.MinCapacity = 1000
	h.runLoad(10*time.Millisecond, 8*time.Second)
	h.clockOffset = -90 * time.Millisecond // Every batch leaves that much later.
	h.runLoad(10*time.Millisecond, 4*time.Second)
	if actual := h.router.GetStatistics().OmissionCount; actual > 0 {
		t.Errorf("expected no omission, actual %d", actual)
	}
	h.runFor(10 * time.Second)
	if actual := h.router.uploadMargin.getMargin(h.getLocalTime()); actual != 0 {
		t.Errorf("after the load: expected no upload margin, actual %s", actual)
	}
}
