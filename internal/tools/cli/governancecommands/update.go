package governancecommands

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func (e *environment) newUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update --key FILE [--keys FILE] [--address HOST:PORT] [--secondary NUMBER]",
		Short: "Replace the member's own keys or address, or register a secondary node", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	keysFile := flags.String("keys", "", "the `FILE` of new public keys that 'keygen rotate' or 'keygen secondary' wrote")
	address := flags.String("address", "", "the new `HOST:PORT` at which other members reach the node")
	secondaryText := flags.String("secondary", "", "set the address, identity key and consensus key of the secondary node `NUMBER` instead of the primary's")
	newKeyFile := flags.String("new-key", "", "the new administration key `FILE`, if --keys lists one; it signs its proof of possession")
	flags.StringArrayVar(&e.otherStateFiles, "other-node-state", nil, "`FILE` from 'list --json' at another node of the member, which shows that it has loaded the new keys (repeatable)")
	command.MarkFlagsOneRequired("keys", "address")
	return e.addSigning(command, func(state *administration.State, _ []string) (governance.Action, error) {
		update, err := readUpdate(*keysFile, *address)
		if err == nil && *secondaryText != "" {
			update.Secondary, err = parseSecondaryNumber(*secondaryText)
		}
		if err == nil && *newKeyFile != "" {
			err = e.proveAdministrationKey(command.Context(), state, &update, *newKeyFile)
		}
		return governance.Action{Type: governance.ActionUpdate, Update: &update}, err
	})
}

func (e *environment) proveAdministrationKey(ctx context.Context, state *administration.State, update *governance.Update, path string) error {
	signer, err := config.ReadSigner(path)
	if err != nil {
		return fmt.Errorf("--new-key: %w", err)
	}
	if signer.GetPublicKey() != update.AdministrationKey {
		return fmt.Errorf("--new-key %s is not the administration_key of --keys", path)
	}
	return update.RequestProofs(ctx, state.GetGenesisHash(), state.Current.Members[e.member].Name, signer)
}

// readUpdate reads the update at path, unless that is empty, and sets address, unless that is empty.
func readUpdate(path, address string) (update governance.Update, _ error) {
	if path != "" {
		if err := readJSONFile(path, &update); err != nil {
			return update, err
		}
		if update == (governance.Update{}) {
			return update, fmt.Errorf("%s has no key and no address", path)
		}
	}
	if address != "" {
		update.Address = address
	}
	if update.Address != "" {
		return update, ceremony.ValidatePeerAddress(update.Address)
	}
	return update, nil
}

func parseSecondaryNumber(text string) (int, error) {
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > protocol.MaxSecondaryCount {
		return 0, fmt.Errorf("the secondary node's number is %q, expected 1 to %d", text, protocol.MaxSecondaryCount)
	}
	return number, nil
}

func (e *environment) newSecondaryCommands() []*cobra.Command {
	newCommand := func(name, summary string, buildUpdate func(number int) *governance.Update) *cobra.Command {
		command := &cobra.Command{Use: name + " --key FILE NUMBER", Short: summary, Args: usage.RequireArguments(1)}
		return e.addSigning(command, func(_ *administration.State, arguments []string) (governance.Action, error) {
			number, err := parseSecondaryNumber(arguments[0])
			return governance.Action{Type: governance.ActionUpdate, Update: buildUpdate(number)}, err
		})
	}
	return []*cobra.Command{
		newCommand("promote-secondary", "Make a secondary node the member's primary; the former primary takes its number",
			func(number int) *governance.Update { return &governance.Update{PromoteSecondary: number} }),
		newCommand("remove-secondary", "Remove one of the member's secondary nodes",
			func(number int) *governance.Update { return &governance.Update{RemoveSecondary: number} }),
	}
}

func (e *environment) newRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke-payment-key --key FILE", Short: "Stop all of the member's payments until 'update' sets a new key", Args: cobra.NoArgs}
	return e.addSigning(command, func(*administration.State, []string) (governance.Action, error) {
		return governance.Action{Type: governance.ActionRevokePaymentKey}, nil
	})
}
