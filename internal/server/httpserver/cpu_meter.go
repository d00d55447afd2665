package httpserver

import (
	"sync"
	"syscall"
	"time"
)

// cpuSampleInterval is the least time between two readings of the process's CPU time.
const cpuSampleInterval = 50 * time.Millisecond

// cpuMeter estimates how many of its cores the process has recently left idle.
type cpuMeter struct {
	coreCount int

	mutex         sync.Mutex
	sampledAt     time.Time
	cpuTime       time.Duration
	idleCoreCount float64
}

func (m *cpuMeter) measureIdleCores() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.sampledAt); elapsed >= cpuSampleInterval {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		m.idleCoreCount = float64(m.coreCount) - float64(cpuTime-m.cpuTime)/float64(elapsed)
		m.sampledAt, m.cpuTime = time.Now(), cpuTime
	}
	return m.idleCoreCount
}
