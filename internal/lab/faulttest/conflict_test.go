package faulttest

import (
	"crypto/ed25519"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// submitAtOnce signs each transfer as member 0, submits it at the node with its index, and returns
// the terminal results.
func (c *cluster) submitAtOnce(t *testing.T, transfers map[int]client.TransferRequest) (operations []client.Operation, problems []*client.Problem) {
	network, err := c.retryingClients[0].GetNetwork(newContext(t))
	requireNoError(t, err)
	seed := labnet.GetKeys(0, 0)[config.PurposePayment]
	signer, err := client.NewSigner(network, devnet.GetMemberName(0), ed25519.NewKeyFromSeed(seed[:]))
	requireNoError(t, err)
	for index := range transfers {
		c.waitForStatus(t, index, func(status client.StatusReport) bool { return status.Checkpoint.Slot >= network.Reference.Slot })
	}
	results := make([][]client.Result, len(c.Nodes))
	runConcurrently(t, len(c.Nodes), func(t *testing.T, index int) {
		if transfer, hasTransfer := transfers[index]; hasTransfer {
			batches, err := signer.SignTransfers(transfer)
			requireNoError(t, err)
			results[index], err = c.retryingClients[index].SubmitBatch(newContext(t), batches[0], client.Options{Wait: true})
			requireNoError(t, err)
		}
	})
	for index := range transfers {
		if len(results[index]) != 1 {
			t.Fatalf("expected one result from node %d, actual %+v", index, results[index])
		} else if result := results[index][0]; result.Error != nil {
			problems = append(problems, result.Error)
		} else {
			operations = append(operations, *result.Operation)
		}
	}
	return operations, problems
}

func TestConflictsAtDistantNodesHaveOneOutcomeEverywhere(t *testing.T) {
	t.Parallel()
	network, err := labnet.Start(newContext(t), labnet.Spec{NodeCount: 5, Network: "wan", Directory: t.TempDir()})
	requireNoError(t, err)
	c := connectCluster(t, network.Devnet)

	const southAmerica, asia = 2, 4
	left, right := newTransfer(1), newTransfer(3)
	left.Amount, right.Amount = "600000", "600000"
	spends, _ := c.submitAtOnce(t, map[int]client.TransferRequest{southAmerica: left, asia: right})
	outcomes := map[string]bool{}
	for _, spend := range spends {
		outcomes[string(spend.Status)+spend.Reason] = true
	}
	if !outcomes["final"] || !outcomes["rejectedAM04"] {
		t.Fatalf("two spends of one balance: expected final and rejected with AM04, actual %+v", spends)
	}

	transfer := newTransfer(1)
	repeats, _ := c.submitAtOnce(t, map[int]client.TransferRequest{0: transfer, southAmerica: transfer, asia: transfer})
	if len(repeats) != 3 || repeats[0].Status != client.StatusFinal || *repeats[0].Position != *repeats[1].Position || *repeats[0].Position != *repeats[2].Position {
		t.Fatalf("one transfer at three nodes: expected final at one position, actual %+v", repeats)
	}

	left, right = newTransfer(1), newTransfer(3)
	right.ID = left.ID
	winners, problems := c.submitAtOnce(t, map[int]client.TransferRequest{southAmerica: left, asia: right})
	if len(winners) != 1 || winners[0].Status != client.StatusFinal || problems[0].Code != client.CodeIDConflict {
		t.Fatalf("one ID with two contents: expected one final and one id_conflict, actual %+v and %+v", winners, problems)
	}
	c.requireLedger(t, spends[0], spends[1], repeats[0], winners[0])
}
