package operatorcommands

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newKeygenRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rotate --output FILE [identity] [consensus] [payment] [memo]", Short: "Generate replacement keys for 'governance update'",
		Long:      "Generate replacement keys, and write their public halves to FILE for 'lindqvist governance update --keys FILE'.\nNo existing key is changed.",
		ValidArgs: []string{"identity", "consensus", "payment", "memo"}, Args: cobra.OnlyValidArgs,
	}
	flags := command.Flags()
	configPath := flags.String("config", config.FileName, "the node's configuration `FILE`, whose keys.rotated_directory receives the keys")
	administrationPath := flags.String("administration-key", "", "also generate an administration key, in `FILE`; do so off the node's machine")
	outputPath := flags.String("output", "", "the `FILE` for the public keys")
	usage.RequireFlags(command, "output")
	command.RunE = func(command *cobra.Command, purposes []string) error {
		keys := config.GenerateKeys()
		paths, err := selectRotatedKeyPaths(keys, purposes, *configPath, *administrationPath)
		if err != nil {
			return err
		}
		if err := config.CheckAbsent(*outputPath, *administrationPath); err != nil {
			return err
		}
		publicKeys := map[config.Purpose]protocol.PublicKey{}
		for _, purpose := range slices.DeleteFunc(slices.Clone(config.Purposes), func(purpose config.Purpose) bool { return paths[purpose] == "" }) {
			if err := config.WriteKey(paths[purpose], purpose, keys[purpose]); err != nil {
				return err
			}
			publicKeys[purpose] = keys.GetPublicKey(purpose)
			fmt.Fprintf(command.OutOrStdout(), "New %s key: %s\n", purpose, paths[purpose])
		}
		if err := config.CreateJSONFile(*outputPath, governance.Update{
			IdentityKey: publicKeys[config.PurposeIdentity], ConsensusKey: publicKeys[config.PurposeConsensus], PaymentKey: publicKeys[config.PurposePayment],
			AdministrationKey: publicKeys[config.PurposeAdministration], MemoKey: publicKeys[config.PurposeMemo],
		}); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "\nBack up the new keys, and restart the node if it has any. Then run:\n\n"+
			"  lindqvist governance update --key ADMINISTRATION_KEY --keys %s\n", *outputPath)
		return err
	}
	return command
}

func selectRotatedKeyPaths(keys config.PrivateKeys, purposes []string, configPath, administrationPath string) (map[config.Purpose]string, error) {
	paths := map[config.Purpose]string{config.PurposeAdministration: administrationPath}
	if len(purposes) == 0 {
		if administrationPath == "" {
			return nil, errors.New("name the keys to replace: identity, consensus, payment or memo, or pass --administration-key")
		}
		return paths, nil
	}
	file, err := config.ReadFile(configPath)
	if err != nil {
		return nil, err
	}
	for _, name := range purposes {
		purpose := config.Purpose(name)
		paths[purpose] = config.GetRotatedKeyPath(config.ResolvePath(filepath.Dir(configPath), file.Keys.RotatedDirectory), purpose, keys.GetPublicKey(purpose))
	}
	return paths, nil
}
