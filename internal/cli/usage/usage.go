// Package usage checks the arguments and flags of commands.
package usage

import (
	"fmt"

	"github.com/spf13/cobra"
)

// RequireArguments is cobra.ExactArgs with an error that shows the usage.
func RequireArguments(expectedCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != expectedCount {
			return fmt.Errorf("the argument count is %d, expected %d; usage: %s", len(arguments), expectedCount, command.UseLine())
		}
		return nil
	}
}

// RequireFlags marks flags of command as required.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The command does not define the flag.
		}
	}
}
