package reference

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// connectionFlagName identifies the commands that have the flags which select a node.
const connectionFlagName = "api-url"

// RenderCommands returns the help of root and of all its subcommands.
func RenderCommands(root *cobra.Command) string {
	p := newPage("Commands", "the help of the commands")
	p.addBlock("%s", root.Long)
	var rows [][]string
	sharedFlags := pflag.NewFlagSet("", pflag.ContinueOnError)
	for _, command := range root.Commands() {
		rows = append(rows, []string{formatLink(formatCode(command.Name()), command.CommandPath()), command.Short})
		if sharedFlags.Lookup(connectionFlagName) == nil && command.PersistentFlags().Lookup(connectionFlagName) != nil {
			sharedFlags.AddFlagSet(command.PersistentFlags())
		}
	}
	p.addTable([]string{"Command", "Purpose"}, rows)
	p.addBlock("## Common flags")
	p.addBlock("Every command that uses a node's API takes these flags.")
	p.addFlags(sharedFlags, pflag.NewFlagSet("", pflag.ContinueOnError))
	for _, command := range root.Commands() {
		p.addCommand(command, "##", sharedFlags)
	}
	return p.String()
}

func (p *page) addCommand(command *cobra.Command, headingMarker string, sharedFlags *pflag.FlagSet) {
	p.addBlock("%s %s", headingMarker, command.CommandPath())
	if command.Long != "" {
		p.addBlock("%s", command.Long)
	} else {
		p.addBlock("%s.", command.Short)
	}
	p.addBlock("```text\n%s\n```", command.UseLine())
	omittedFlags := pflag.NewFlagSet("", pflag.ContinueOnError)
	if command.Flag(connectionFlagName) != nil {
		omittedFlags = sharedFlags
	}
	p.addFlags(command.LocalFlags(), omittedFlags)
	if command.Example != "" {
		p.addBlock("```sh\n%s\n```", strings.ReplaceAll(strings.TrimSpace(command.Example), "\n  ", "\n"))
	}
	for _, subcommand := range command.Commands() {
		p.addCommand(subcommand, "###", sharedFlags)
	}
}

func (p *page) addFlags(flags, omittedFlags *pflag.FlagSet) {
	var rows [][]string
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden || omittedFlags.Lookup(flag.Name) != nil {
			return
		}
		valueName, usage := pflag.UnquoteUsage(flag)
		switch flag.DefValue {
		case "", "0", "0s", "false", "[]":
		default:
			usage += " (default: " + flag.DefValue + ")"
		}
		rows = append(rows, []string{formatCode(strings.TrimSpace("--" + flag.Name + " " + valueName)), usage})
	})
	p.addTable([]string{"Flag", "Meaning"}, rows)
}
