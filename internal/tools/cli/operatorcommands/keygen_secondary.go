package operatorcommands

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const secondaryFileName = "secondary.json"

func newKeygenSecondaryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "secondary --member NAME --address HOST:PORT", Short: "Generate the keys of a member's secondary node", Args: cobra.NoArgs,
		Long: "Generate a secondary node's identity and consensus keys in DIR/keys, and DIR/" + secondaryFileName + " for 'lindqvist governance update --keys'.\n" +
			"The consensus key has no power unless the node is promoted. Existing files are never overwritten.",
	}
	flags := command.Flags()
	memberName := flags.String("member", "", "the member's `NAME` on the ledger")
	address := flags.String("address", "", "`HOST:PORT` at which other members reach the node")
	number := flags.Int("number", 1, fmt.Sprintf("the node's `NUMBER`, from 1 to %d; it replaces a registered node with that number", protocol.MaxSecondaryCount))
	directory := flags.String("directory", ".", "the node's `DIR`")
	genesisPath := flags.String("genesis", config.GetDefaultFile().GenesisFile, "the genesis `FILE`; a relative path starts at DIR")
	usage.RequireFlags(command, "member", "address")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *number < 1 || *number > protocol.MaxSecondaryCount {
			return fmt.Errorf("--number is %d, expected 1 to %d", *number, protocol.MaxSecondaryCount)
		}
		keyDirectory, outputPath := filepath.Join(*directory, config.KeyDirectoryName), filepath.Join(*directory, secondaryFileName)
		identityPath, consensusPath := config.GetKeyPath(keyDirectory, config.PurposeIdentity), config.GetKeyPath(keyDirectory, config.PurposeConsensus)
		genesis, err := config.ReadGenesis(config.ResolvePath(*directory, *genesisPath))
		if err := errors.Join(err, protocol.ValidateName(*memberName), ceremony.ValidatePeerAddress(*address), config.CheckAbsent(identityPath, consensusPath, outputPath)); err != nil {
			return err
		}
		keys, paths := config.GenerateKeys(), map[config.Purpose]string{config.PurposeIdentity: identityPath, config.PurposeConsensus: consensusPath}
		if err := writeUpdateKeys(command, keys, nil, paths); err != nil {
			return err
		}
		update := buildKeyUpdate(keys, nil, paths)
		update.Address, update.Secondary = *address, *number
		update.AddProofs(genesis.ComputeHash(), *memberName, keys.ListSigners()...)
		if err := config.CreateJSONFile(outputPath, update); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "\nCopy the primary's payment and memo keys to %s, and its API token to %s. Then run:\n\n"+
			"  lindqvist governance update --key ADMINISTRATION_KEY --keys %s\n  lindqvist governance export-epochs %s\n  lindqvist init --directory %s --epochs epochs.json\n",
			keyDirectory, filepath.Join(*directory, "api.token"), outputPath, filepath.Join(*directory, "epochs.json"), *directory)
		return err
	}
	return command
}
