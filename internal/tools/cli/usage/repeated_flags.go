package usage

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is a flag value that can be set once.
type singleValue struct {
	pflag.Value
	isSet bool
}

func (v *singleValue) Set(text string) error {
	if v.isSet {
		return fmt.Errorf("the flag is repeated, and already has the value %q", v.String())
	}
	v.isSet = true
	return v.Value.Set(text)
}

// RejectRepeatedFlags makes a second occurrence of a flag an error in command and its subcommands,
// unless the flag holds a list. By default the last occurrence would win. It returns command.
func RejectRepeatedFlags(command *cobra.Command) *cobra.Command {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			switch flag.Value.(type) {
			case pflag.SliceValue, *singleValue:
			default:
				flag.Value = &singleValue{Value: flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		RejectRepeatedFlags(subcommand)
	}
	return command
}
