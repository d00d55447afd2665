package node

import "sync"

// callbackGroup tracks callbacks that run on the goroutines of timers, so that none uses a closed store. Its zero value is open.
type callbackGroup struct {
	mutex    sync.Mutex
	isClosed bool
	running  sync.WaitGroup
}

// runCallback calls run, unless the group is closed.
func (g *callbackGroup) runCallback(run func()) {
	g.mutex.Lock()
	if g.isClosed {
		g.mutex.Unlock()
		return
	}
	g.running.Add(1)
	g.mutex.Unlock()
	defer g.running.Done()
	run()
}

// closeGroup refuses further callbacks, and returns once the running ones have.
func (g *callbackGroup) closeGroup() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.running.Wait()
}
