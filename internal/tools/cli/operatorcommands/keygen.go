package operatorcommands

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const descriptorSuffix = ".descriptor.json"

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "keygen --member NAME --region NAME --address HOST:PORT", Args: cobra.NoArgs,
		Short: "Generate a member's private keys and its signed public descriptor",
		Long: "Generate a member's private keys in DIR/keys and its signed public descriptor in DIR/NAME" + descriptorSuffix + ".\n" +
			"Existing files are never overwritten.",
	}
	var member protocol.Member
	flags := command.Flags()
	flags.StringVar(&member.Name, "member", "", "the member's `NAME` on the ledger")
	flags.StringVar(&member.Region, "region", "", "`NAME` of the node's region; members that are close together use the same one")
	flags.StringVar(&member.Address, "address", "", "`HOST:PORT` at which other members reach the node")
	flags.StringVar(&member.BIC, "bic", "", "the member's `BIC`")
	flags.StringVar(&member.ClearingID, "clearing-id", "", "the member's clearing system `ID`")
	flags.BoolVar(&member.IsProducer, "producer", true, "offer to produce blocks; decline with --producer=false")
	flags.BoolVar(&member.IsSigner, "signer", true, "offer to sign checkpoints; decline with --signer=false")
	directory := flags.String("directory", ".", "the member's `DIR`")
	readExternalKeys := addExternalKeyFlags(command)
	usage.RequireFlags(command, "member", "region", "address")
	command.AddCommand(newKeygenRotateCommand(), newKeygenSecondaryCommand())
	command.RunE = func(command *cobra.Command, _ []string) error {
		external, err := readExternalKeys()
		if err != nil {
			return err
		}
		keys := config.GenerateKeys()
		descriptor, err := ceremony.NewDescriptor(command.Context(), member, keys, external)
		if err != nil {
			return err
		}
		keyDirectory, descriptorPath := filepath.Join(*directory, config.KeyDirectoryName), filepath.Join(*directory, member.Name+descriptorSuffix)
		if err := config.CheckAbsent(descriptorPath); err != nil {
			return err
		}
		if err := external.WriteKeys(keyDirectory, keys); err != nil {
			return err
		}
		if err := config.CreateJSONFile(descriptorPath, descriptor); err != nil {
			return err
		}
		advice := "Back up the keys"
		if external[config.PurposeAdministration] == nil {
			advice += fmt.Sprintf(", and move %s off the node's machine", config.GetKeyPath(keyDirectory, config.PurposeAdministration))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(),
			"Private keys:        %s\nPublic descriptor:   %s\nAdministration key:  %s\n\n"+
				"Send the descriptor to the other members, and confirm the administration key with them by another channel.\n%s.\n",
			keyDirectory, descriptorPath, descriptor.Member.Keys.Administration, advice)
		return err
	}
	return command
}
