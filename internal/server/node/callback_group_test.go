package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type recordingCloser struct{ isClosed atomic.Bool }

func (c *recordingCloser) Close() error {
	c.isClosed.Store(true)
	return nil
}

func TestNoTimerCallbackOfTheReplicaUsesAClosedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var store recordingCloser
		var completedCount atomic.Int32
		d := driver{&node{}, &replicaRun{}}
		d.closers = append(d.closers, &store)
		readStore := func() {
			time.Sleep(time.Second)
			if completedCount.Add(1); store.isClosed.Load() {
				t.Error("a callback ran after Close")
			}
		}
		d.StartTimer(0, readStore)
		d.StartTimer(time.Minute, readStore)
		synctest.Wait()
		require.NoError(t, d.closeComponents(nil))
		require.True(t, store.isClosed.Load())
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, completedCount.Load())
	})
}
