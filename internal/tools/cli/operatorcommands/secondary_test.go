package operatorcommands_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/governancecommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(append(operatorcommands.NewCommands(), governancecommands.NewCommand())...)
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func requireCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	output, err := runCommand(t, arguments...)
	devnettest.RequireNoError(t, err)
	return output
}

// runningNode is a node in this process.
type runningNode struct {
	*client.Client
	t                     *testing.T
	endpoint              devnet.Node
	directory, configPath string
	stopNode              func()
}

func startNode(t *testing.T, directory string, edits ...func(*node.Config)) *runningNode {
	n := &runningNode{t: t, directory: directory, configPath: filepath.Join(directory, config.FileName)}
	nodeConfig, err := config.Load(n.configPath, t.Output())
	devnettest.RequireNoError(t, err)
	for _, edit := range edits {
		edit(&nodeConfig)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := node.Run(ctx, nodeConfig); err != nil {
			t.Error(err)
		}
	})
	n.stopNode = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(n.stopNode)
	n.endpoint = devnet.Node{APIURL: "http://" + nodeConfig.APIListenAddress, APIToken: nodeConfig.APIToken}
	n.Client = devnettest.NewClient(t, n.endpoint, nil)
	return n
}

func (n *runningNode) getKeyFlag() string {
	return "--key=" + filepath.Join(n.directory, "keys", "administration.key")
}

// selectInRole waits until the node is ready with the given secondary name, and directs later commands to it.
func (n *runningNode) selectInRole(secondaryName string) {
	n.t.Helper()
	devnettest.WaitUntil(n.t, "the role "+secondaryName, func() bool {
		state, err := n.GetGovernance(n.t.Context())
		return err == nil && state.Node.Secondary == secondaryName && state.Checkpoint.IsCurrent
	})
	n.t.Setenv("LINDQVIST_API_URL", n.endpoint.APIURL)
	n.t.Setenv("LINDQVIST_API_TOKEN", n.endpoint.APIToken)
}

// waitForEpochOf waits until the node has entered the current epoch of other.
func (n *runningNode) waitForEpochOf(other *runningNode) {
	n.t.Helper()
	expected, err := other.GetGovernance(n.t.Context())
	devnettest.RequireNoError(n.t, err)
	devnettest.WaitUntil(n.t, "the epoch of the other node", func() bool {
		actual, err := n.GetGovernance(n.t.Context())
		return err == nil && actual.Checkpoint.Epoch >= expected.Checkpoint.Epoch
	})
}

// requirePayment sends one transfer to each of nodes, and requires one position and a valid receipt with the memo.
func requirePayment(t *testing.T, genesis []byte, nodes ...*runningNode) {
	t.Helper()
	transfer := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD", Memo: "invoice"}
	positions := map[uint64]bool{}
	for _, n := range nodes {
		operation, err := n.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
		devnettest.RequireNoError(t, err)
		document, err := n.GetReceipt(t.Context(), operation.Debtor, transfer.ID, client.Options{})
		devnettest.RequireNoError(t, err)
		proven, err := receipt.Verify(genesis, document)
		devnettest.RequireNoError(t, err)
		positions[*operation.Position] = true
		if operation.Status != client.StatusFinal || proven.Memo != transfer.Memo || len(positions) != 1 {
			t.Fatalf("status %s, memo %q and positions %v, expected final, %q and one position", operation.Status, proven.Memo, positions, transfer.Memo)
		}
	}
}

func registerSecondary(t *testing.T, primary *runningNode, genesisPath, keyFlag string) *runningNode {
	// A devnet that is never started only holds free addresses.
	reservation, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 4}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, reservation.Stop()) })
	directory := t.TempDir()
	requireCommand(t, "keygen", "secondary", "--directory", directory, "--genesis", genesisPath, "--member", "member-002",
		"--address", reservation.Genesis.Configuration.Members[0].Address)
	for _, name := range []string{"keys/payment.key", "keys/memo.key", "keys/rotated", "api.token"} {
		devnettest.RequireNoError(t, os.Symlink(filepath.Join(primary.directory, name), filepath.Join(directory, name)))
	}
	primary.selectInRole("")
	requireCommand(t, "governance", "update", keyFlag, "--keys", filepath.Join(directory, "secondary.json"))
	requireCommand(t, "governance", "export-epochs", filepath.Join(directory, "epochs.json"))
	requireCommand(t, "init", "--directory", directory, "--epochs", "epochs.json", "--genesis", genesisPath,
		"--balances", filepath.Join(filepath.Dir(genesisPath), "opening-balances.csv"), "--api-listen-address", reservation.Genesis.Configuration.Members[1].Address)
	return startNode(t, directory)
}

func TestSecondaryNodeIsRegisteredPromotedAndRemoved(t *testing.T) {
	testtier.RequireFull(t)
	ledger, err := devnet.Open(t.Context(), devnet.Options{Layout: devnet.Layout{NodeCount: 4, SecondaryCount: 1}})
	devnettest.RequireNoError(t, err)
	t.Cleanup(func() { devnettest.RequireNoError(t, ledger.Stop()) })
	genesis, err := os.ReadFile(ledger.GenesisFile)
	devnettest.RequireNoError(t, err)
	var nodes []*runningNode
	for _, description := range ledger.Nodes {
		nodes = append(nodes, startNode(t, filepath.Join(ledger.Directory, description.GetName())))
	}
	first, keyFlag := nodes[2], nodes[2].getKeyFlag()
	second := registerSecondary(t, first, ledger.GenesisFile, keyFlag)
	second.selectInRole("member-002/1")
	requirePayment(t, genesis, second, first)

	// The primary misses the promotion. Finality then needs the votes of the promoted node.
	first.stopNode()
	requireCommand(t, "governance", "promote-secondary", keyFlag, "1")
	second.selectInRole("")
	nodes[3].stopNode()
	requirePayment(t, genesis, second)
	keysPath, statePath := filepath.Join(t.TempDir(), "keys.json"), filepath.Join(t.TempDir(), "state.json")
	requireCommand(t, "keygen", "rotate", "--config", first.configPath, "--output", keysPath, "payment", "memo")
	first = startNode(t, first.directory)
	first.selectInRole("member-002/1")

	// Shared keys are registered only once both nodes have loaded them.
	devnettest.RequireNoError(t, os.WriteFile(statePath, requireCommand(t, "governance", "list", "--json"), config.PrivateMode))
	second.stopNode()
	second = startNode(t, second.directory)
	second.selectInRole("")
	if _, err := runCommand(t, "governance", "update", keyFlag, "--keys", keysPath); err == nil {
		t.Error("the update succeeded without the state of the secondary node, expected a refusal")
	}
	requireCommand(t, "governance", "update", keyFlag, "--keys", keysPath, "--other-node-state", statePath)

	// Both nodes run during this promotion. The ledger would reject one that cites a block before the update.
	first.waitForEpochOf(second)
	first.selectInRole("member-002/1")
	requireCommand(t, "governance", "promote-secondary", keyFlag, "1")
	second.selectInRole("member-002/1")
	first.selectInRole("")
	requirePayment(t, genesis, second, first)
	checkGenesisSecondary(t, genesis, nodes[0], nodes[4])
	checkExpiryWithoutPaymentKey(t, nodes[3].directory, nodes[1])
}

// checkRetries requires that both nodes share the retry IDs of one payment.
func checkRetries(t *testing.T, primary, secondary *runningNode) {
	transfer := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Currency: "USD"}
	for _, attempt := range []struct {
		amount         string
		expectedStatus client.Status
	}{{"9000000000000", client.StatusRejected}, {"9000000000000", client.StatusRejected}, {"1", client.StatusFinal}} {
		transfer.Amount = attempt.amount
		_, err := secondary.SubmitTransfer(t.Context(), transfer, client.Options{})
		devnettest.RequireNoError(t, err)
		first, err := primary.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
		devnettest.RequireNoError(t, err)
		second, err := secondary.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
		devnettest.RequireNoError(t, err)
		if first.Status != attempt.expectedStatus || *first.Position != *second.Position || first.RetryID != second.RetryID {
			t.Fatalf("states %+v and %+v, expected one new position with the status %s", first, second, attempt.expectedStatus)
		}
		transfer.ID = first.RetryID
	}
}

func checkGenesisSecondary(t *testing.T, genesis []byte, primary, secondary *runningNode) {
	secondary.selectInRole("member-000/1")
	requirePayment(t, genesis, secondary, primary)
	checkRetries(t, primary, secondary)
	primary.selectInRole("")
	newKeyPath, keysPath := filepath.Join(t.TempDir(), "administration.key"), filepath.Join(t.TempDir(), "keys.json")
	requireCommand(t, "keygen", "rotate", "--administration-key", newKeyPath, "--output", keysPath)
	requireCommand(t, "governance", "update", primary.getKeyFlag(), "--keys", keysPath, "--new-key", newKeyPath)
	requireCommand(t, "governance", "remove-secondary", "--key", newKeyPath, "1")
	devnettest.WaitUntil(t, "the removed node to stop being ready", func() bool {
		status, err := secondary.GetStatus(t.Context())
		return err == nil && status.State != client.NodeReady
	})
	requirePayment(t, genesis, primary)
}

// checkExpiryWithoutPaymentKey starts member-003 from directory with its payment key only in a client.
func checkExpiryWithoutPaymentKey(t *testing.T, directory string, other *runningNode) {
	var seed *[32]byte
	own := startNode(t, directory, func(config *node.Config) { seed, config.Keys.Payment = config.Keys.Payment, nil })
	own.selectInRole("")
	network, err := own.GetNetwork(t.Context())
	devnettest.RequireNoError(t, err)
	signer, err := client.NewSigner(network, "member-003", ed25519.NewKeyFromSeed(seed[:]))
	devnettest.RequireNoError(t, err)
	transfer := client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD"}
	submitAttempt := func(n *runningNode, lifetime time.Duration) client.Result {
		transfer.ExpiresAt = network.Reference.Time.Add(lifetime)
		batches, err := signer.SignTransfers(transfer)
		devnettest.RequireNoError(t, err)
		results, err := n.SubmitBatch(t.Context(), batches[0], client.Options{Wait: true})
		devnettest.RequireNoError(t, err)
		return results[0]
	}
	expired := submitAttempt(own, time.Millisecond)
	if expired.Error != nil || expired.Status != client.StatusExpired || expired.Position == nil {
		t.Fatalf("result %+v with the error %v, expected an expired entry", expired.Operation, expired.Error)
	}
	_, err = other.GetTransfer(t.Context(), "member-003", transfer.ID, client.Options{Wait: true})
	devnettest.RequireNoError(t, err)
	for _, n := range []*runningNode{own, other} {
		if actual := submitAttempt(n, time.Minute); actual.Error != nil || actual.Status != client.StatusExpired || *actual.Position != *expired.Position {
			t.Errorf("result %+v with the error %v, expected the expired entry", actual.Operation, actual.Error)
		}
	}
}
