package httpserver

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestWorkerPoolTakesAQuarterOfTheCores(t *testing.T) {
	for _, coreCount := range []int{1, 2, 4, 6, 32} {
		synctest.Test(t, func(t *testing.T) {
			const stepCount, stepDuration = 960, 10 * time.Millisecond
			pool, startTime := newWorkerPool(coreCount, func() float64 { return 0 }, prometheus.NewCounter(prometheus.CounterOpts{})), time.Now()
			var group sync.WaitGroup
			for range stepCount {
				group.Go(func() { _ = pool.RunStep(t.Context(), func() error { time.Sleep(stepDuration); return nil }) })
			}
			group.Wait()
			if actual := float64(stepCount*stepDuration) / float64(time.Since(startTime)) / float64(coreCount); actual < 0.24 || actual > 0.26 {
				t.Errorf("%d cores: the share is %.3f, expected 0.25", coreCount, actual)
			}
		})
	}
}

func TestWorkerPoolUsesAnIdleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := newWorkerPool(2, func() float64 { return 1 }, prometheus.NewCounter(prometheus.CounterOpts{})), time.Now()
		for range 100 {
			_ = pool.RunStep(t.Context(), func() error { time.Sleep(10 * time.Millisecond); return nil })
		}
		if actual := time.Since(startTime); actual != time.Second {
			t.Errorf("the steps took %s, expected 1s", actual)
		}
	})
}
