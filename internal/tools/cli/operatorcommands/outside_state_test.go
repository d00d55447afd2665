package operatorcommands_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// createNodeDirectories returns the genesis file and the node directories of a devnet that has never run.
func createNodeDirectories(t *testing.T, layout devnet.Layout) (genesisFile string, directories []string) {
	ledger, err := devnet.Open(t.Context(), devnet.Options{Layout: layout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Stop()) })
	for _, description := range ledger.Nodes {
		directories = append(directories, filepath.Join(ledger.Directory, description.GetName()))
	}
	return ledger.GenesisFile, directories
}

func TestInitKeepsTheWatermarkOffTheDataVolume(t *testing.T) {
	genesisFile, directories := createNodeDirectories(t, devnet.Layout{NodeCount: 4})
	runInit := func(flags ...string) (directory string, _ error) {
		directory = t.TempDir()
		require.NoError(t, os.Symlink(filepath.Join(directories[0], "keys"), filepath.Join(directory, "keys")))
		_, err := runCommand(t, append([]string{"init", "--directory", directory, "--genesis", genesisFile,
			"--balances", filepath.Join(filepath.Dir(genesisFile), "opening-balances.csv")}, flags...)...)
		return directory, err
	}
	const publicFlag = "--peer-listen-address=:7400"
	directory, err := runInit(publicFlag)
	require.ErrorContains(t, err, "--single-volume")
	require.NoDirExists(t, filepath.Join(directory, "data"))
	require.NoFileExists(t, filepath.Join(directory, config.FileName))

	_, err = runInit(publicFlag, "--single-volume")
	require.NoError(t, err)
	_, err = runInit(publicFlag, "--tokens-dir", "/dev/absent/tokens") // /dev is another file system, in which init creates nothing.
	require.NoError(t, err)
	_, err = runInit()
	require.NoError(t, err, "a node on loopback")
}

func TestRetiredKeysCannotDeceiveANodeThatLostItsDataDirectory(t *testing.T) {
	testtier.RequireFull(t)
	_, directories := createNodeDirectories(t, devnet.Layout{NodeCount: 5, SignerCount: 4, ProducerCount: 4})
	startSigners := func() (signers []*runningNode) {
		for _, directory := range directories[:4] {
			signers = append(signers, startNode(t, directory))
		}
		return signers
	}
	for _, directory := range directories[:4] {
		require.NoError(t, os.Mkdir(filepath.Join(directory, "tokens.other"), 0o700))
		require.NoError(t, os.CopyFS(filepath.Join(directory, "data.other"), os.DirFS(filepath.Join(directory, "data"))))
		requireCommand(t, "keygen", "rotate", "--config", filepath.Join(directory, config.FileName), "--output", filepath.Join(directory, "new-keys.json"), "consensus")
	}
	signers, member := startSigners(), startNode(t, directories[4])
	for _, signer := range signers {
		signer.selectInRole("")
		requireCommand(t, "governance", "update", signer.getKeyFlag(), "--keys", filepath.Join(signer.directory, "new-keys.json"))
	}
	devnettest.WaitUntil(t, "epoch 4 at the member", func() bool {
		state, err := member.GetGovernance(t.Context())
		return err == nil && state.Checkpoint.Epoch == 4
	})
	// replaceDisks stops nodes, and exchanges the data and tokens directories of each signer with the other copies.
	replaceDisks := func(nodes []*runningNode) {
		for _, running := range nodes {
			running.stopNode()
		}
		require.NoError(t, os.RemoveAll(filepath.Join(directories[4], "data")))
		for _, directory := range directories[:4] {
			for _, name := range []string{"data", "tokens"} {
				path := filepath.Join(directory, name)
				require.NoError(t, errors.Join(os.Rename(path, path+".tmp"), os.Rename(path+".other", path), os.Rename(path+".tmp", path+".other")))
			}
		}
	}
	replaceDisks(append(signers, member))
	signers = startSigners()
	forged := devnettest.SendTransfer(t, signers[0].Client, "member-004")
	member = startNode(t, directories[4])
	devnettest.WaitUntil(t, "the member's connections", func() bool {
		status, err := member.GetStatus(t.Context())
		return err == nil && status.Peers.ConnectedCount == len(signers)
	})
	reader, err := client.New(client.Config{Node: client.Endpoint{URL: member.endpoint.APIURL, Token: member.endpoint.APIToken}, MaxAttemptCount: 1})
	require.NoError(t, err)
	_, err = reader.GetTransfer(t.Context(), forged.Debtor, forged.ID, client.Options{})
	require.ErrorContains(t, err, "catching up from epoch 0 to epoch 4")

	replaceDisks(append(signers, member))
	paid := devnettest.SendTransfer(t, startSigners()[0].Client, "member-004")
	member = startNode(t, directories[4])
	member.selectInRole("")
	devnettest.RequireTransfer(t, member.Client, paid)
}
