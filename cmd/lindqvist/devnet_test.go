package main

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const runningText = "Press Ctrl-C"

func TestMain(m *testing.M) {
	devnettest.RunMain(m, main)
}

func isAnyRunning(nodes []devnet.Node) bool {
	return slices.ContainsFunc(nodes, func(node devnet.Node) bool { return devnettest.IsRunning(node.PID) })
}

func TestDevnetResumesItsLedgerAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "a devnet")
	supervisor := devnettest.Start(t, "devnet", "--nodes", "4", "--data-dir", directory)
	supervisor.WaitForOutput(t, runningText)
	nodes := devnettest.ReadNodes(t, directory)
	transfer := devnettest.SendTransfer(t, devnettest.NewClient(t, nodes[0], nil), "member-001")
	devnettest.RequireText(t, devnettest.Run(t, 1, "devnet", "--data-dir", directory), "another devnet")
	devnettest.ReadNodes(t, directory)

	supervisor.Stop(t, os.Interrupt)
	if isAnyRunning(nodes) {
		t.Fatal("a node outlived SIGINT of the supervisor")
	}
	devnettest.RequireText(t, devnettest.Run(t, 1, "devnet", "--nodes", "5", "--data-dir", directory), "number of nodes is 4, not 5")

	supervisor = devnettest.Start(t, "devnet", "--data-dir", directory)
	supervisor.WaitForOutput(t, runningText)
	resumed := devnettest.ReadNodes(t, directory)
	devnettest.RequireTransfer(t, devnettest.NewClient(t, nodes[2], nil), transfer) // Same address and token.

	devnettest.RequireNoError(t, syscall.Kill(resumed[3].PID, syscall.SIGKILL))
	supervisor.WaitForOutput(t, "member-003 exited")
	transfer = devnettest.SendTransfer(t, devnettest.NewClient(t, resumed[1], nil), "member-003")
	restarted := devnettest.Start(t, resumed[3].Command[1:]...)
	devnettest.RequireTransfer(t, devnettest.NewClient(t, resumed[3], nil), transfer)
	restarted.Stop(t, syscall.SIGTERM)

	if runtime.GOOS == "linux" {
		devnettest.RequireNoError(t, supervisor.Process.Kill())
		devnettest.WaitUntil(t, "the exit of a killed supervisor's nodes", func() bool { return !isAnyRunning(resumed) })
	}
}

func TestDemoUsesTheGivenBalancesAndRemovesItsDirectory(t *testing.T) {
	t.Parallel()
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	balances := "\uFEFFMember,Account,Currency,Balance\r\n\"member-002\",yen,JPY,\"500\"\r\nmember-000,empty,JPY,0\r\n"
	devnettest.RequireNoError(t, os.WriteFile(balancesPath, []byte(balances), 0o600))
	supervisor := devnettest.Start(t, "devnet", "--nodes", "4", "--demo", "--balances", balancesPath)
	output := supervisor.WaitForOutput(t, runningText)
	devnettest.RequireText(t, output, "25 JPY from member-002/yen to member-000/empty", "ms  pending", "ms  final", "curl", "LINDQVIST_API_TOKEN=lindqvist-devnet")
	directory := regexp.MustCompile(`nodes in (.*)\n`).FindStringSubmatch(output)[1]
	supervisor.Stop(t, syscall.SIGTERM)
	if _, err := os.Stat(directory); !os.IsNotExist(err) {
		t.Fatalf("stat %s: %v, expected that it was removed", directory, err)
	}
}

func TestDevnetRefusesBadOptionsAndKeepsOtherFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	balancesPath := filepath.Join(directory, "balances.csv")
	devnettest.RequireNoError(t, os.WriteFile(balancesPath, []byte("member,account,currency,balance\nmember-000,usd,USD,1.001\n"), 0o600))
	for expected, arguments := range map[string][]string{
		"number of nodes is 3":     {"--nodes", "3"},
		"--nodes is 0":             {"--nodes", "0"},
		"number of producers is 8": {"--producers", "8"},
		"number of signers is 2":   {"--signers", "2"},
		"row 2: balance":           {"--balances", balancesPath},
	} {
		devnettest.RequireText(t, devnettest.Run(t, 1, append([]string{"devnet", "--data-dir", directory}, arguments...)...), expected)
	}
	if actual, _ := filepath.Glob(filepath.Join(directory, "*")); !slices.Equal(actual, []string{balancesPath, filepath.Join(directory, "devnet.lock")}) {
		t.Fatalf("the directory holds %q, expected only the user's file and the lock", actual)
	}
}
