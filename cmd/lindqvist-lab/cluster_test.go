package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.RunMain(m, main) }

func TestClusterAppliesItsFaults(t *testing.T) {
	t.Parallel()
	cluster, err := labnet.Start(t.Context(), labnet.Spec{NodeCount: 5, SignerCount: 4, Network: "wan", Faults: []labnet.Fault{
		{AtSeconds: 0, Action: "wipe", Members: []int{4}},
		{AtSeconds: 0.2, Action: "partition", Sides: [][]int{{0, 1}, {2, 3}}},
		{AtSeconds: 0.2, Action: "pause", Members: []int{2}},
		{AtSeconds: 0.4, Action: "resume", Members: []int{2}},
		{AtSeconds: 0.4, Action: "restart", Members: []int{4}},
		{AtSeconds: 3, Action: "heal"},
	}})
	devnettest.RequireNoError(t, err)
	defer func() { devnettest.RequireNoError(t, cluster.Stop()) }()
	marker := filepath.Join(cluster.Nodes[4].DataDirectory, "marker")
	devnettest.RequireNoError(t, os.WriteFile(marker, nil, 0o600))

	loadStart, faultsErr := time.Now(), make(chan error, 1)
	go func() { faultsErr <- cluster.RunFaults(t.Context(), loadStart) }()
	time.Sleep(time.Second)
	transfer := devnettest.SendTransfer(t, devnettest.NewClient(t, cluster.Nodes[0], nil), "member-001")
	if elapsed := time.Since(loadStart); elapsed < 3*time.Second {
		t.Errorf("a transfer was final after %v, while no side had a quorum", elapsed)
	}
	devnettest.RequireNoError(t, <-faultsErr)
	devnettest.RequireTransfer(t, devnettest.NewClient(t, cluster.Nodes[4], nil), transfer)
	if _, err := os.Stat(marker); err == nil || devnettest.ReadNodes(t, cluster.Directory)[4].PID == cluster.Nodes[4].PID {
		t.Error("member-004 was not wiped and restarted")
	}
	devnettest.RequireNoError(t, cluster.CheckNodes())
}

func TestHostsFormOneLedgerIndependently(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has loopback addresses other than 127.0.0.1 by default")
	}
	// The ports are fixed, so the process ID separates concurrent runs of this test.
	prefix := fmt.Sprintf("127.%d.%d.", 1+os.Getpid()/256%254, os.Getpid()%256)
	spec := labnet.Spec{NodeCount: 4, Seed: 7, Hosts: []string{prefix + "1", prefix + "2"}, StartTime: time.Now()}
	directories := []string{t.TempDir(), t.TempDir()}
	startHost := func(index int) *labnet.Cluster {
		spec.Directory = directories[index]
		cluster, err := labnet.StartHost(t.Context(), spec, index)
		devnettest.RequireNoError(t, err)
		t.Cleanup(func() { devnettest.RequireNoError(t, cluster.Stop()) })
		return cluster
	}
	startHost(0)
	second := startHost(1)
	description, err := labnet.Describe(spec)
	devnettest.RequireNoError(t, err)
	transfer := devnettest.SendTransfer(t, devnettest.NewClient(t, description.Nodes[0], description.TLSConfig), "member-003")
	devnettest.RequireNoError(t, second.Stop())
	startHost(1)
	devnettest.RequireTransfer(t, devnettest.NewClient(t, description.Nodes[3], description.TLSConfig), transfer)
}
