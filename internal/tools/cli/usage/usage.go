// Package usage checks the arguments and flags of commands.
package usage

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// RejectEmptyFlags fails if a flag other than exceptions was passed an empty value, as an unset shell
// variable gives. The default would be another request: an empty --id would pay again under a random one.
func RejectEmptyFlags(command *cobra.Command, exceptions ...string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && !slices.Contains(exceptions, flag.Name) {
			err = fmt.Errorf("--%s is empty; pass a value or omit the flag", flag.Name)
		}
	})
	return err
}
