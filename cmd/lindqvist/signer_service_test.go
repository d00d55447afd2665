package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// mockOpenSSH has the shell code of each program that the signer service runs. The module lists an old key before the current one.
var mockOpenSSH = map[string]string{
	"ssh":        "true",
	"ssh-keygen": `[ ! -e outage ] && printf 'ssh-ed25519 old\nssh-ed25519 current\n'`,
	"ssh-agent":  `exec "$TEST_PYTHON" -c 'import socket, sys, time; socket.socket(socket.AF_UNIX).bind(sys.argv[1]); time.sleep(600)' "$3"`,
	"sleep":      "exec /bin/sleep 0.01",
	"ssh-add": `case $1 in
		-l) [ ! -e agent-exited ] || exit 2; [ ! -e slow-agent ] || { echo >>slow-agent; [ $(wc -l <slow-agent) -lt 3 ] || rm slow-agent; exit 2; } ;;
		-s) [ ! -e outage-at-login ] || touch outage; [ ! -e exit-at-login ] || touch agent-exited
			[ ! -e outage ] && [ ! -e wrong-pin ] && [ ! -e agent-exited ] && [ ! -e slow-agent ] ;;
		-T) read -r key; echo >>checks; [ "$key" = "ssh-ed25519 current" ] && [ ! -e outage ] ;;
		esac`,
}

// startMockedSignerService creates the files that select the module's faults, and returns a channel with the service's exit status.
func startMockedSignerService(t *testing.T, faultFileNames ...string) (directory string, exitStatus <-chan int) {
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("python3 is not installed")
	}
	directory = t.TempDir()
	for name, code := range mockOpenSSH {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+code+"\n"), 0o700))
	}
	for _, name := range faultFileNames {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	script, err := filepath.Abs("../../packaging/systemd/run-signer")
	require.NoError(t, err)
	command := exec.Command(script, "agent.sock", "ssh", "pin")
	command.Dir, command.Env = directory, append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "TEST_PYTHON="+python)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Signal(os.Interrupt) }) // It has usually exited.
	result := make(chan int, 1)
	go func() {
		_ = command.Wait() // ProcessState has the status.
		result <- command.ProcessState.ExitCode()
	}()
	return directory, result
}

func TestSignerServiceRunsWhileAnyKeySigns(t *testing.T) {
	directory, exitStatus := startMockedSignerService(t)
	devnettest.WaitUntil(t, "several checks of the keys", func() bool {
		checks, _ := os.ReadFile(filepath.Join(directory, "checks")) // The first check creates it.
		return len(checks) >= 6 || len(exitStatus) > 0
	})
	require.Empty(t, exitStatus)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "outage"), nil, 0o600))
	require.Equal(t, 1, <-exitStatus)
}

func TestSignerServiceStaysStoppedOnlyIfAPresentModuleRefusesItsLogin(t *testing.T) {
	for faultFileName, expected := range map[string]int{"wrong-pin": 78, "outage-at-login": 1, "exit-at-login": 1} {
		_, exitStatus := startMockedSignerService(t, faultFileName)
		select {
		case actual := <-exitStatus:
			require.Equal(t, expected, actual, faultFileName)
		case <-time.After(devnettest.Timeout):
			t.Fatalf("the service still runs after %s", faultFileName)
		}
	}
}

func TestSignerServiceLogsInOnlyOnceItsAgentListens(t *testing.T) {
	directory, exitStatus := startMockedSignerService(t, "slow-agent")
	devnettest.WaitUntil(t, "a check of the keys", func() bool {
		_, err := os.Stat(filepath.Join(directory, "checks"))
		return err == nil || len(exitStatus) > 0
	})
	require.Empty(t, exitStatus)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "outage"), nil, 0o600))
	require.Equal(t, 1, <-exitStatus)
}
