package faulttest

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// No quorum forms without node 0, whose log pipe is full, and node 1, whose log pipe is closed.
func TestNodeSurvivesSIGHUPAndFullOrClosedLogPipes(t *testing.T) {
	testtier.RequireFull(t)
	c := openCluster(t, devnet.Layout{NodeCount: signerCount})
	c.startNodes(t, 2)
	var commands []*exec.Cmd
	for index, node := range c.Nodes[:2] {
		reader, writer, err := os.Pipe()
		requireNoError(t, err)
		defer reader.Close()
		defer writer.Close()
		requireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, _ = writer.Write(make([]byte, 1<<20)) // It times out once the pipe is full.
		if index == 1 {
			reader.Close()
		}
		command := exec.CommandContext(newContext(t), node.Command[0], node.Command[1:]...)
		command.Stderr = writer
		requireNoError(t, command.Start())
		commands = append(commands, command)
	}
	for index, command := range commands {
		c.sendTransfer(t, index, 2)
		requireNoError(t, command.Process.Signal(syscall.SIGHUP))
		c.sendTransfer(t, index, 2)
	}
	for _, command := range commands {
		requireNoError(t, command.Process.Signal(syscall.SIGTERM))
		requireNoError(t, command.Wait())
	}
}
