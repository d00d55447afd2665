package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const softHSMModule = "/usr/lib/softhsm/libsofthsm2.so"

// softHSM is one token with the package's signer service.
type softHSM struct {
	t                     *testing.T
	directory, socketPath string
	variables             []string
	process               *exec.Cmd
}

func createSoftHSM(t *testing.T) *softHSM {
	directory, err := os.MkdirTemp("", "hsm") // The path of t.TempDir can be too long for a socket.
	require.NoError(t, err)
	h := &softHSM{t: t, directory: directory, socketPath: filepath.Join(directory, "agent.sock")}
	h.variables = []string{"SOFTHSM2_CONF=" + filepath.Join(directory, "softhsm2.conf"), "MODULE=" + softHSMModule, "PIN=1234", "SOCKET=" + h.socketPath}
	t.Cleanup(func() {
		h.stopSigner()
		require.NoError(t, os.RemoveAll(directory))
	})
	command := exec.Command("sh", "-ec", `mkdir tokens; echo "directories.tokendir = $PWD/tokens" >"$SOFTHSM2_CONF"; echo "$PIN" >pin
		softhsm2-util --init-token --free --label test --pin "$PIN" --so-pin 5678`)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), h.variables...), t.Output()
	require.NoError(t, command.Run())
	return h
}

func (h *softHSM) newSignerCommand(pinPath string) *exec.Cmd {
	command := exec.Command("../../packaging/systemd/run-signer", h.socketPath, softHSMModule, pinPath)
	command.Env = append(append(os.Environ(), h.variables...), "PATH="+os.Getenv("LINDQVIST_OPENSSH")+":"+os.Getenv("PATH"))
	command.Stderr, command.SysProcAttr = h.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	return command
}

// startSigner restarts the signer, and waits until its agent has keys.
func (h *softHSM) startSigner() {
	h.stopSigner()
	h.process = h.newSignerCommand(filepath.Join(h.directory, "pin"))
	require.NoError(h.t, h.process.Start())
	devnettest.WaitUntil(h.t, "the agent's keys", func() bool {
		command := exec.Command(filepath.Join(os.Getenv("LINDQVIST_OPENSSH"), "ssh-add"), "-L")
		command.Env = []string{"SSH_AUTH_SOCK=" + h.socketPath}
		return command.Run() == nil
	})
}

func (h *softHSM) signalSigner(signal syscall.Signal) {
	require.NoError(h.t, syscall.Kill(-h.process.Process.Pid, signal))
}

func (h *softHSM) stopSigner() {
	if h.process != nil {
		h.signalSigner(syscall.SIGKILL)
		_ = h.process.Wait() // It reports the signal.
		h.process = nil
	}
}

// addKey follows the manual to create the key label, and LABEL.pub in the directory of o.
func (h *softHSM) addKey(o *operator, hsmManual *manual, label, id string) {
	variables := append([]string{"LABEL=" + label, "ID=" + id, "PATH=" + os.Getenv("LINDQVIST_OPENSSH") + ":" + o.searchPath}, h.variables...)
	o.runScript(0, hsmManual.findBlock("--keypairgen"), variables...)
	h.startSigner()
	o.runScript(0, hsmManual.findBlock("ssh-add -L"), variables...)
}

// requireSignerOutage requires the alert's metric, a failed readiness check, and retryable refusals.
func requireSignerOutage(t *testing.T, o *operator) {
	devnettest.WaitUntil(t, "the metric of the outage", func() bool {
		return strings.Contains(fetchWithoutToken(t, o.APIURL+"/metrics", http.StatusOK), "\nlindqvist_external_signer_unavailable 1")
	})
	o.waitForStatus("the warning", func(status client.StatusReport) bool {
		return status.State == client.NodeReady && strings.Contains(strings.Join(status.Warnings, " "), "external signer")
	})
	fetchWithoutToken(t, o.APIURL+"/readyz", http.StatusServiceUnavailable)
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: o.APIURL, Token: o.APIToken}, MaxAttemptCount: 1})
	require.NoError(t, err)
	_, transferErr := apiClient.SubmitTransfer(t.Context(), newTransferRequest("member-001", time.Minute), client.Options{})
	_, backupErr := apiClient.OpenBackup(t.Context())
	for _, err := range []error{transferErr, backupErr} {
		var problem *client.Problem
		require.ErrorAs(t, err, &problem)
		require.True(t, problem.IsRetryable && problem.Status == http.StatusServiceUnavailable, "%+v", problem)
		require.Contains(t, problem.Detail, "signer")
	}
}

func TestMemberPaysAndGovernsWithKeysInSoftHSM(t *testing.T) {
	testtier.RequireFull(t)
	if os.Getenv("LINDQVIST_OPENSSH") == "" {
		t.Skip("LINDQVIST_OPENSSH does not name the directory of the programs of OpenSSH 10.1 or later")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*devnettest.Timeout)
	defer cancel()
	operators, _ := newOperators(t, readManual(t, "governance.md"))
	o, hsmManual, paymentHSM, administrationHSM := operators[0], readManual(t, "security.md"), createSoftHSM(t), createSoftHSM(t)
	paymentHSM.addKey(o, hsmManual, "payment", "01")
	administrationHSM.addKey(o, hsmManual, "administration", "01")
	o.runScript(0, `rm -r keys "$KEY" ./*.descriptor.json`)
	o.runScript(0, hsmManual.findBlock("keygen --member"))
	o.keyPath = filepath.Join(o.directory, "administration.pub")
	foundLedger(t, operators[:4], func(writer io.Writer) error {
		_, err := fmt.Fprint(writer, "member,account,currency,balance\nmember-000,usd,USD,1000000\nmember-001,usd,USD,0\n")
		return err
	})
	load := startTransferLoad(ctx, o.client)
	load.waitForProgress(t)

	// The agent hangs with transfers pending. It and the node are then killed, and the node starts first.
	paymentHSM.signalSigner(syscall.SIGSTOP)
	requireSignerOutage(t, o)
	paymentHSM.stopSigner()
	o.stopNode(syscall.SIGKILL)
	o.startNode()
	o.waitUntilReady()
	requireSignerOutage(t, o)
	paymentHSM.startSigner()
	load.waitForProgress(t)

	// Both keys are replaced under load, and the module then destroys the old payment key.
	paymentHSM.addKey(o, hsmManual, "payment-2", "02")
	administrationHSM.addKey(o, hsmManual, "administration-2", "02")
	o.runScript(0, hsmManual.findBlock("keygen rotate"))
	o.startNode()
	o.waitUntilReady()
	o.runScript(0, hsmManual.findBlock("governance update"))
	o.runScript(0, `for type in privkey pubkey; do pkcs11-tool --module "$MODULE" --login --pin env:PIN --delete-object --type $type --id 01; done`, paymentHSM.variables...)
	paymentHSM.startSigner()
	o.startNode()
	load.waitForProgress(t)
	o.keyPath = filepath.Join(o.directory, "administration-2.pub")
	o.runGovernance(0, "propose --currency CHF")

	o.runScript(0, "lindqvist backup --output node.tar")
	o.stopNode(syscall.SIGKILL)
	require.NotContains(t, o.runScript(0, "rm -r data; lindqvist restore --config node.toml node.tar; ls data"), "unconfirmed")
	o.startNode()
	load.waitForProgress(t)
	load.requireSameResponses(ctx, t, o.client)
	account, err := o.client.GetAccount(ctx, "member-001", "usd")
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%d.00", load.finalCount.Load()), account.Balance)

	paymentHSM.stopSigner()
	wrongLogin := paymentHSM.newSignerCommand(filepath.Join(paymentHSM.directory, "softhsm2.conf"))
	require.ErrorContains(t, wrongLogin.Run(), "exit status 78")
}
