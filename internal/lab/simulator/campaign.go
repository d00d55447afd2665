package simulator

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// GCPercent suits a process that runs simulations, which allocate much and retain little.
const GCPercent = 400

// RunSeeds runs the configurations of seedCount seeds from firstSeed on all cores, until ctx ends.
// It calls report for each completed run, one call at a time and in any order. A panic counts as that seed's error.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, newConfig func(seed uint64) Config, report func(seed uint64, result Result, err error)) {
	var nextOffset atomic.Uint64
	var reportMutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := nextOffset.Add(1) - 1; offset < seedCount && ctx.Err() == nil; offset = nextOffset.Add(1) - 1 {
				result, err := runRecovering(ctx, newConfig(firstSeed+offset))
				if ctx.Err() != nil {
					return
				}
				reportMutex.Lock()
				report(firstSeed+offset, result, err)
				reportMutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func runRecovering(ctx context.Context, config Config) (result Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d: panic: %v\n%s", config.Seed, cause, debug.Stack())
		}
	}()
	return runUntilCanceled(ctx, config)
}
