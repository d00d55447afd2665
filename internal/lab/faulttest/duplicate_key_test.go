package faulttest

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestTwoLiveNodesWithOneKeyKeepOneLedger(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	// The duplicate takes the API address and token of a spare member, which does not run meanwhile.
	const duplicatedIndex, spareIndex = 3, 4
	c := startCluster(t, devnet.Layout{NodeCount: 5})
	c.killNodes(t, duplicatedIndex, spareIndex)
	configPath := c.Nodes[duplicatedIndex].Command[3]
	file, err := config.ReadFile(configPath)
	requireNoError(t, err)
	spareFile, err := config.ReadFile(c.Nodes[spareIndex].Command[3])
	requireNoError(t, err)
	file.DataDirectory, file.Peer.ListenAddress = filepath.Join(t.TempDir(), "copy"), spareFile.Peer.ListenAddress
	file.API.ListenAddress = spareFile.API.ListenAddress
	file.API.TokenFile = config.ResolvePath(filepath.Dir(c.Nodes[spareIndex].Command[3]), spareFile.API.TokenFile)
	copyDirectory(t, file.DataDirectory, c.Nodes[duplicatedIndex].DataDirectory)
	duplicatePath := filepath.Join(filepath.Dir(configPath), "duplicate.toml")
	requireNoError(t, file.Create(duplicatePath))
	c.startNodes(t, duplicatedIndex)
	duplicate := devnettest.Start(t, "node", "--config", duplicatePath)

	// Both processes accept each ID, with different creditors, while the other members keep paying.
	var conflicts []client.TransferRequest
	var transfers []client.Operation
	for round := range 4 {
		request := newTransfer(0)
		conflicts = append(conflicts, request)
		for creditorIndex, index := range []int{duplicatedIndex, spareIndex} {
			request.Creditor = devnet.GetMemberName(creditorIndex)
			_, err := c.retryingClients[index].SubmitTransfer(newContext(t), request, client.Options{})
			requireSuccessOrConflict(t, err)
		}
		transfers = append(transfers, c.sendTransfer(t, round%3, 1))
	}
	for _, request := range conflicts {
		transfer, err := c.retryingClients[0].GetTransfer(newContext(t), c.Nodes[duplicatedIndex].Member, request.ID, client.Options{Wait: true})
		requireNoError(t, err)
		transfers = append(transfers, transfer)
	}
	for _, transfer := range transfers {
		actual, err := c.retryingClients[spareIndex].GetTransfer(newContext(t), transfer.Debtor, transfer.ID, client.Options{Wait: true})
		if err != nil || actual.Status != client.StatusFinal || *actual.Position != *transfer.Position || actual.Creditor != transfer.Creditor {
			t.Fatalf("the duplicate's response: expected %+v, actual %+v with error %v", transfer, actual, err)
		}
	}
	duplicate.Stop(t, syscall.SIGTERM)
	c.startNodes(t, spareIndex)
	c.requireLedger(t, transfers...)
	for _, evidence := range c.waitForStatus(t, 0, isReady).Evidence {
		if evidence.Member != c.Nodes[duplicatedIndex].Member {
			t.Errorf("evidence %+v, expected none against another member", evidence)
		}
	}
}

func requireSuccessOrConflict(t *testing.T, err error) {
	t.Helper()
	if problem, _ := errors.AsType[*client.Problem](err); problem == nil || problem.Code != client.CodeIDConflict {
		requireNoError(t, err)
	}
}
