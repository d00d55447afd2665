// Package governancecommands implements `lindqvist governance`.
package governancecommands

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// environment holds the flags that the subcommands share.
type environment struct {
	*clientcommands.Connection
	isJSON, isForced               bool
	keyFile, stateFile, outputFile string
	otherStateFiles                []string
	// member is the one whose administration key is keyFile.
	member protocol.MemberIndex
}

// NewCommand returns the governance command.
func NewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "governance", Short: "Propose and vote on changes of the ledger, and rotate a member's keys",
		Long: "Propose and vote on changes of the ledger, and rotate a member's keys.\n" +
			"Actions are signed locally with the administration key, which the node never receives.",
		Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	e := &environment{Connection: clientcommands.AddConnectionFlags(command)}
	command.PersistentFlags().BoolVar(&e.isJSON, "json", false, "print JSON")
	command.AddCommand(e.newListCommand(), e.newProposeCommand(), e.newUpdateCommand(), e.newRevokeCommand(), e.newSubmitCommand(), e.newExportCommand())
	command.AddCommand(e.newProposalCommands()...)
	command.AddCommand(e.newSecondaryCommands()...)
	return command
}

func readJSONFile(path string, destination any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := protocol.DecodeJSON(data, destination); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// loadState reads --state, and otherwise asks the node.
func (e *environment) loadState(command *cobra.Command) (*administration.State, error) {
	if e.stateFile != "" {
		return readState("--state", e.stateFile)
	}
	return e.fetchState(command)
}

func readState(flagName, path string) (*administration.State, error) {
	var response client.Governance
	if err := readJSONFile(path, &response); err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return administration.DecodeState(response)
}

func (e *environment) readOtherStates() (states []*administration.State, _ error) {
	for _, path := range e.otherStateFiles {
		state, err := readState("--other-node-state", path)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

func (e *environment) fetchState(command *cobra.Command) (*administration.State, error) {
	node, err := e.NewClient()
	if err != nil {
		return nil, err
	}
	return administration.FetchState(command.Context(), node)
}

func (e *environment) newListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Print the members, currencies, parameters and open proposals", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			state, err := e.fetchState(command)
			if err != nil {
				return err
			}
			if e.isJSON {
				return config.WriteJSON(command.OutOrStdout(), state.Governance)
			}
			return printState(command.OutOrStdout(), state)
		},
	}
}

func (e *environment) newSubmitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "submit FILE", Short: "Submit an action that any member signed with --output", Args: usage.RequireArguments(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var batch client.SignedBatch
			if err := readJSONFile(paths[0], &batch); err != nil {
				return err
			}
			result, _, err := e.submitAction(command, batch)
			if err != nil {
				return err
			}
			return e.printResult(command, result)
		},
	}
}

func (e *environment) newExportCommand() *cobra.Command {
	return &cobra.Command{
		Use: "export-epochs FILE", Short: "Write the proof of the current members and keys, which a new member's node needs", Args: usage.RequireArguments(1),
		RunE: func(command *cobra.Command, paths []string) error {
			node, err := e.NewClient()
			if err != nil {
				return err
			}
			document, err := node.GetEpochs(command.Context())
			if err != nil {
				return err
			}
			if err := config.CheckAbsent(paths[0]); err != nil {
				return err
			}
			return config.CreateFile(paths[0], document, config.PublicMode)
		},
	}
}
