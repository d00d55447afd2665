package devnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 8 * time.Second
	// minThreadCount keeps garbage collection and bulk work from blocking a node's votes.
	minThreadCount   = 2
	logTailSizeBytes = 2048
)

// process is one run of a node.
type process struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitErr        error // Describes the exit, once exited is closed.
}

// StartNode starts a node that is not running.
func (d *Devnet) StartNode(index int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.Nodes[index]
	if previous := d.processes[index]; d.isStopped || (previous != nil && !previous.hasExited()) {
		return fmt.Errorf("start %s: it is running, or the devnet has stopped", node.GetName())
	}
	if err := os.MkdirAll(filepath.Dir(node.LogFile), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if d.options.WrapCommand != nil {
		node.Command = d.options.WrapCommand(index, node.Command)
	}
	p := &process{command: exec.Command(node.Command[0], node.Command[1:]...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = logFile, logFile, getProcessAttributes()
	// Each node would otherwise run a thread per core. A later entry wins, so the user's value does.
	coreCount := max(1, runtime.GOMAXPROCS(0)/len(d.Nodes))
	p.command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(minThreadCount, coreCount))}, os.Environ()...)
	started := make(chan error)
	go d.runProcess(p, node, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", node.GetName(), err)
	}
	d.processes[index] = p
	return nil
}

func (d *Devnet) runProcess(p *process, node Node, started chan<- error) {
	// Linux sends the parent-death signal when the thread that started the process ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.command.Start()
	if started <- err; err != nil {
		return
	}
	_ = p.command.Wait() // ProcessState describes every outcome.
	p.exitErr = fmt.Errorf("%s exited (%s); its log is %s", node.GetName(), p.command.ProcessState, node.LogFile)
	if p.command.ProcessState.ExitCode() > 0 {
		p.exitErr = fmt.Errorf("%w, which ends with:\n%s", p.exitErr, readLogTail(node.LogFile))
	}
	close(p.exited)
	if d.options.ReportExit != nil && !p.isExitExpected.Load() && !d.isStarting.Load() {
		d.options.ReportExit(p.exitErr)
	}
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSizeBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	return strings.TrimSpace(string(tail))
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) sendSignal(signal syscall.Signal) error {
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		p.isExitExpected.Store(true)
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// terminateProcess ends the process, even a paused one. Signals to a child fail only once it has exited.
func (p *process) terminateProcess() {
	_, _ = p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(shutdownTimeout, func() { _ = p.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-p.exited
}

func (d *Devnet) getProcess(index int) *process {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.processes[index]
}

// GetPID returns the ID of a started node's latest process.
func (d *Devnet) GetPID(index int) int { return d.getProcess(index).command.Process.Pid }

// SignalNode sends a signal to a started node, unless it has exited.
func (d *Devnet) SignalNode(index int, signal syscall.Signal) error {
	return d.getProcess(index).sendSignal(signal)
}

// KillNode sends SIGKILL to a started node and waits for its exit.
func (d *Devnet) KillNode(index int) error {
	process := d.getProcess(index)
	if err := process.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-process.exited
	return nil
}

// CheckNodes returns an error for each started node whose latest process exited by itself.
func (d *Devnet) CheckNodes() error {
	var exits []error
	for index := range d.Nodes {
		if process := d.getProcess(index); process.hasExited() && !process.isExitExpected.Load() {
			exits = append(exits, process.exitErr)
		}
	}
	return errors.Join(exits...)
}
