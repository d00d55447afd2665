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
	readExternalKeys := addExternalKeyFlags(command)
	command.MarkFlagsMutuallyExclusive("administration-key", formatExternalKeyFlag(config.PurposeAdministration))
	usage.RequireFlags(command, "output")
	command.RunE = func(command *cobra.Command, purposes []string) error {
		external, err := readExternalKeys()
		if err != nil {
			return err
		}
		if external[config.PurposePayment] != nil {
			purposes = append(purposes, string(config.PurposePayment))
		}
		if len(purposes) == 0 && *administrationPath == "" && len(external) == 0 {
			return errors.New("name the keys to replace: identity, consensus, payment or memo, or pass --administration-key")
		}
		var owner keyOwner
		err = config.CheckAbsent(*outputPath, *administrationPath)
		if err == nil && len(purposes) > 0 { // An administration key alone is generated on a machine without the configuration.
			owner, err = readKeyOwner(*configPath)
		}
		if err != nil {
			return err
		}
		keys, paths := config.GenerateKeys(), map[config.Purpose]string{config.PurposeAdministration: *administrationPath}
		for _, name := range purposes {
			purpose := config.Purpose(name)
			paths[purpose] = config.GetRotatedKeyPath(owner.rotatedDirectory, purpose, external.GetPublicKey(keys, purpose))
		}
		update := buildKeyUpdate(keys, external, paths)
		if len(purposes) > 0 {
			signers := keys.ListSigners()
			for _, signer := range external {
				signers = append(signers, signer)
			}
			if err := update.RequestProofs(command.Context(), owner.genesisHash, owner.memberName, signers...); err != nil {
				return err
			}
		}
		if err := writeUpdateKeys(command, keys, external, paths); err != nil {
			return err
		}
		if err := config.CreateJSONFile(*outputPath, update); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "\nBack up the new keys, and restart the node if it has any. Then run:\n\n"+
			"  lindqvist governance update --key ADMINISTRATION_KEY --keys %s\n", *outputPath)
		return err
	}
	return command
}

// keyOwner is what a node's configuration determines about its new keys.
type keyOwner struct {
	genesisHash                  protocol.Hash
	memberName, rotatedDirectory string
}

func readKeyOwner(configPath string) (keyOwner, error) {
	file, err := config.ReadFile(configPath)
	if err != nil {
		return keyOwner{}, err
	}
	directory := filepath.Dir(configPath)
	genesis, err := config.ReadGenesis(config.ResolvePath(directory, file.GenesisFile))
	if err != nil {
		return keyOwner{}, fmt.Errorf("%s: genesis_file: %w", configPath, err)
	}
	return keyOwner{genesis.ComputeHash(), file.Member, config.ResolvePath(directory, file.Keys.RotatedDirectory)}, nil
}

// buildKeyUpdate returns the update that registers each key that has a path or is external.
func buildKeyUpdate(keys config.PrivateKeys, external config.ExternalKeys, paths map[config.Purpose]string) *governance.Update {
	publicKeys := map[config.Purpose]protocol.PublicKey{}
	for _, purpose := range config.Purposes {
		if paths[purpose] != "" || external[purpose] != nil {
			publicKeys[purpose] = external.GetPublicKey(keys, purpose)
		}
	}
	return &governance.Update{
		IdentityKey: publicKeys[config.PurposeIdentity], ConsensusKey: publicKeys[config.PurposeConsensus], PaymentKey: publicKeys[config.PurposePayment],
		AdministrationKey: publicKeys[config.PurposeAdministration], MemoKey: publicKeys[config.PurposeMemo],
	}
}

// writeUpdateKeys writes each key that has a path.
func writeUpdateKeys(command *cobra.Command, keys config.PrivateKeys, external config.ExternalKeys, paths map[config.Purpose]string) error {
	for _, purpose := range slices.DeleteFunc(slices.Clone(config.Purposes), func(purpose config.Purpose) bool { return paths[purpose] == "" }) {
		if err := external.WriteKey(paths[purpose], keys, purpose); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "New %s key: %s\n", purpose, paths[purpose])
	}
	return nil
}
