package cpuscheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = time.Millisecond

// measureWork runs workerCounts[class] busy workers of each class for a second, and returns their step counts.
func measureWork(scheduler *Scheduler, workerCounts [classCount]int) (stepCounts [classCount]int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	for class, workerCount := range workerCounts {
		for range workerCount {
			group.Go(func() {
				for ctx.Err() == nil {
					permit, err := scheduler.AcquirePermit(ctx, Class(class))
					if err != nil {
						return
					}
					time.Sleep(stepDuration)
					mutex.Lock()
					stepCounts[class]++
					mutex.Unlock()
					permit.Release()
				}
			})
		}
	}
	group.Wait()
	return stepCounts
}

func TestCPUTimeIsSharedByClassNotByGoroutine(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount              int
		isCoreReserved         bool
		workerCounts, expected [classCount]int
	}{
		"one class uses every core":        {2, false, [classCount]int{APIWork: 50}, [classCount]int{APIWork: 2000}},
		"the reserved core stays free":     {3, true, [classCount]int{PeerWork: 50}, [classCount]int{PeerWork: 2000}},
		"the only core is never reserved":  {1, true, [classCount]int{PeerWork: 50}, [classCount]int{PeerWork: 1000}},
		"many clients do not starve peers": {1, false, [classCount]int{3, 200}, [classCount]int{667, 333}},
		"many peers do not starve clients": {1, false, [classCount]int{200, 3}, [classCount]int{667, 333}},
		"many members starve nobody":       {1, false, [classCount]int{3, 3, 350}, [classCount]int{500, 250, 250}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler := New(test.coreCount)
				scheduler.SetCoreReserved(test.isCoreReserved)
				actual := measureWork(scheduler, test.workerCounts)
				require.InDeltaSlice(t, test.expected[:], actual[:], 10)
				require.Zero(t, scheduler.permitCount, "a canceled wait must not keep a permit")
			})
		})
	}
}

func TestStartedWorkPrecedesNewWorkAndWaitsAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, order := New(1), make(chan int, 2)
		held, err := scheduler.AcquirePermit(t.Context(), PeerWork)
		require.NoError(t, err)
		for index, acquire := range []func(context.Context, Class) (Permit, error){scheduler.AcquirePermit, scheduler.ReacquirePermit} {
			go func() {
				permit, _ := acquire(t.Context(), PeerWork)
				order <- index
				permit.Release()
			}()
			time.Sleep(time.Second)
		}
		held.Release()
		held.Release()
		require.Equal(t, []int{1, 0}, []int{<-order, <-order})
		require.Equal(t, 2*time.Second, scheduler.TakeMaxPeerWait())
		require.Zero(t, scheduler.TakeMaxPeerWait())
	})
}
