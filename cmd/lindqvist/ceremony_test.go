package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(elements...))
	devnettest.RequireNoError(t, err)
	return data
}

func TestFourMembersFoundALedger(t *testing.T) {
	t.Parallel()
	// A devnet that is never started only holds free addresses.
	reservation, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 4}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, reservation.Stop()) })
	var directories, descriptors []string
	for index, member := range reservation.Genesis.Configuration.Members {
		directory, name := t.TempDir(), fmt.Sprintf("bank-%d", index)
		keygen := []string{"keygen", "--directory", directory, "--member", name, "--region", devnet.Regions[index/2], "--address", member.Address}
		devnettest.Run(t, 0, keygen...)
		devnettest.RequireText(t, devnettest.Run(t, 1, keygen...), "never overwritten")
		directories, descriptors = append(directories, directory), append(descriptors, filepath.Join(directory, name+".descriptor.json"))
	}
	balancesPath := filepath.Join(t.TempDir(), "agreed.csv")
	devnettest.RequireNoError(t, os.WriteFile(balancesPath, []byte("member,account,currency,balance\nbank-1,usd,USD,0\nbank-0,usd,USD,10\n"), 0o600))
	terms := []string{"genesis", "--name", "test", "--start-time", time.Now().Format(time.RFC3339), "--currency", "USD,JPY",
		"--issuer", "USD:bank-0:1000.50", "--balances", balancesPath, "--parameter", "merge_depth_ms=600000"}
	unsafeOutput := devnettest.Run(t, 1, slices.Concat(terms, []string{"--directory", directories[0], "--parameter", "k=2"}, descriptors)...)
	devnettest.RequireText(t, unsafeOutput, "is 2, expected", "colored red")

	var nodes []devnet.Node
	var processes []*devnettest.Process
	for index, directory := range directories {
		descriptors = append(descriptors[1:], descriptors[0])
		devnettest.RequireText(t, devnettest.Run(t, 0, slices.Concat(terms, []string{"--directory", directory}, descriptors)...),
			"Genesis hash: ", "region europe holds 2 of 4 signers")
		if !bytes.Equal(readFile(t, directory, "genesis.json"), readFile(t, directories[0], "genesis.json")) {
			t.Fatal("the order of the descriptors changed the genesis file")
		}
		node := reservation.Nodes[index]
		devnettest.Run(t, 0, "init", "--directory", directory, "--api-listen-address", node.APIURL[len("http://"):])
		devnettest.RequireText(t, devnettest.Run(t, 1, "init", "--directory", directory), "without init")
		devnettest.RequireNoError(t, os.Remove(filepath.Join(directory, "keys", "administration.key")))
		node.APIToken, err = config.ReadToken(filepath.Join(directory, "api.token"))
		devnettest.RequireNoError(t, err)
		nodes, processes = append(nodes, node), append(processes, devnettest.Start(t, "node", "--config", filepath.Join(directory, "node.toml")))
	}
	transfer := devnettest.SendTransfer(t, devnettest.NewClient(t, nodes[0], nil), "bank-1")
	devnettest.RequireTransfer(t, devnettest.NewClient(t, nodes[3], nil), transfer)

	configPath := filepath.Join(directories[3], "node.toml")
	override := []string{"override-recovery", "--config", configPath}
	devnettest.RequireText(t, devnettest.Run(t, 1, "node", "--config", configPath), "another process")
	devnettest.RequireText(t, devnettest.Run(t, 1, append(override, "--accept-risk")...), "another process")
	processes[3].Stop(t, syscall.SIGTERM)
	devnettest.RequireNoError(t, os.RemoveAll(filepath.Join(directories[3], "data", "votes")))
	devnettest.RequireText(t, devnettest.Run(t, 1, override...), "WARNING", "nothing was changed")
	devnettest.RequireText(t, devnettest.Run(t, 0, append(override, "--accept-risk")...), "overridden for bank-3")
}
