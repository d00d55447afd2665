package operatorcommands

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

type genesisFlags struct {
	name, startTime, balancesFile, closingDirectory, directory string
	currencies, issuers, parameters, controlSums               []string
}

func newGenesisCommand() *cobra.Command {
	f := &genesisFlags{}
	command := &cobra.Command{
		Use:   "genesis --name NAME --start-time TIME --currency CODE... DESCRIPTOR...",
		Short: "Assemble the genesis file from the members' descriptors and print its hash",
		Long: "Assemble genesis.json and opening-balances.csv from the members' descriptors and print the genesis hash.\n" +
			"The same inputs, in any order, give the same files on every machine. Existing files are never overwritten.",
		Args: cobra.MinimumNArgs(1), RunE: f.assembleGenesis,
	}
	flags := command.Flags()
	flags.StringVar(&f.name, "name", "", "the ledger's `NAME`")
	flags.StringVar(&f.startTime, "start-time", "", "`TIME` of the first slot in RFC 3339, such as 2030-01-31T12:00:00Z")
	flags.StringSliceVar(&f.currencies, "currency", nil, "an ISO 4217 `CODE`, or CODE:EXPONENT for any other currency (repeatable)")
	flags.StringArrayVar(&f.issuers, "issuer", nil, "`CODE:MEMBER:CAP` lets MEMBER issue up to the decimal amount CAP (repeatable)")
	flags.StringArrayVar(&f.parameters, "parameter", nil, "`NAME=VALUE` replaces a default in the file's timing or parameters (repeatable)")
	flags.StringVar(&f.balancesFile, "balances", "", "CSV `FILE` with the columns member,account,currency,balance (default: no accounts)")
	flags.StringArrayVar(&f.controlSums, "control-sum", nil, "`CODE:SUM` writes nothing unless the balances in CODE add up to SUM (repeatable)")
	flags.StringVar(&f.directory, "directory", ".", "write the two files to `DIR`")
	flags.StringVar(&f.closingDirectory, "closing-dir", "", "found the successor of the ledger that audit --closing-dir has written to `DIR`, with its balances")
	usage.RequireFlags(command, "name", "start-time", "currency")
	command.AddCommand(newGenesisShowCommand())
	return command
}

func newGenesisShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show FILE", Short: "Validate a genesis file and print its members and hash", Args: usage.RequireArguments(1),
		RunE: func(command *cobra.Command, paths []string) error {
			genesis, err := config.ReadGenesis(paths[0])
			if err != nil {
				return err
			}
			return printGenesis(command.OutOrStdout(), genesis)
		},
	}
}

func (f *genesisFlags) assembleGenesis(command *cobra.Command, descriptorPaths []string) error {
	terms, err := f.parseTerms()
	if err != nil {
		return err
	}
	descriptors := make([]*ceremony.Descriptor, len(descriptorPaths))
	for index, path := range descriptorPaths {
		if descriptors[index], err = ceremony.ReadDescriptor(path); err != nil {
			return err
		}
	}
	genesis, balances, err := ceremony.Assemble(terms, descriptors)
	if err != nil {
		return err
	}
	for _, text := range f.controlSums {
		if err := balances.CheckControlSum(text); err != nil {
			return fmt.Errorf("--control-sum %q: %w", text, err)
		}
	}
	defaults := config.GetDefaultFile()
	genesisPath, balancesPath := filepath.Join(f.directory, defaults.GenesisFile), filepath.Join(f.directory, defaults.BalancesFile)
	if err := config.CheckAbsent(genesisPath, balancesPath); err != nil {
		return err
	}
	if err := durablefile.Create(balancesPath, config.PublicMode, balances.WriteCanonical); err != nil {
		return err
	}
	if err := config.CreateJSONFile(genesisPath, genesis); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %s.\nOpening balances: %s.\n\n", genesisPath, balancesPath, balances.DescribeTotals())
	return printGenesis(command.OutOrStdout(), genesis)
}

func (f *genesisFlags) parseTerms() (terms ceremony.Terms, err error) {
	terms = ceremony.Terms{Name: f.name, BalancesFile: f.balancesFile, Timing: protocol.GetDefaultTiming(), Parameters: protocol.GetDefaultParameters()}
	if terms.StartTime, err = time.Parse(time.RFC3339, f.startTime); err != nil {
		return terms, fmt.Errorf("--start-time %q is not an RFC 3339 time such as 2030-01-31T12:00:00Z", f.startTime)
	}
	if f.closingDirectory != "" {
		if f.balancesFile != "" {
			return terms, errors.New("--balances cannot be combined with --closing-dir, which has the balances")
		}
		if terms.Closing, err = ceremony.ReadClosing(f.closingDirectory); err != nil {
			return terms, fmt.Errorf("--closing-dir: %w", err)
		}
		terms.BalancesFile = filepath.Join(f.closingDirectory, ceremony.ClosingBalancesFileName)
	}
	for _, text := range f.currencies {
		currency, err := ceremony.ParseCurrency(text)
		if err != nil {
			return terms, fmt.Errorf("--currency %q: %w", text, err)
		}
		terms.Currencies = append(terms.Currencies, currency)
	}
	for _, text := range f.issuers {
		if err := ceremony.AddIssuer(terms.Currencies, text); err != nil {
			return terms, fmt.Errorf("--issuer %q: %w", text, err)
		}
	}
	return terms, ceremony.SetParameters(&struct {
		*protocol.Timing
		*protocol.Parameters
	}{&terms.Timing, &terms.Parameters}, f.parameters)
}

func printGenesis(output io.Writer, genesis *protocol.Genesis) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tREGION\tADDRESS\tPRODUCER\tSIGNER\tADMINISTRATION KEY")
	for _, member := range genesis.Configuration.Members {
		fmt.Fprintf(table, "%s\t%s\t%q\t%t\t%t\t%s\n", member.Name, member.Region, member.Address, member.IsProducer, member.IsSigner, member.Keys.Administration)
	}
	fmt.Fprintln(table)
	for _, member := range genesis.Configuration.Members {
		if member.State != protocol.MemberActive {
			fmt.Fprintf(table, "Member %s is %s.\n", member.Name, member.State)
		}
	}
	for _, predecessor := range genesis.Predecessors {
		fmt.Fprintf(table, "Succeeds the ledger %s, closed at %d entries with the log root %s.\n", predecessor.GenesisHash, predecessor.LedgerSize, predecessor.LogRoot)
	}
	for _, warning := range ceremony.ListWarnings(&genesis.Configuration) {
		fmt.Fprintf(table, "Warning: %s.\n", warning)
	}
	fmt.Fprintf(table, "Genesis hash: %s\nCompare it with every other member before starting a node.\n", genesis.ComputeHash())
	return table.Flush()
}
