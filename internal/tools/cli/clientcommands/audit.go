package clientcommands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/audit"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const balancesFileName = "opening-balances.csv"

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --genesis FILE EXPORT",
		Short: "Replay an exported ledger offline, or export one",
		Long: "Replay an exported ledger offline: recompute every outcome and the log root, verify the certificates from genesis on, " +
			"and reconcile the supply of each currency. The exit status is 0 only if every check passes.",
		Example: "  lindqvist audit export --devnet devnet --output ledger.export\n" +
			"  lindqvist audit --genesis devnet/genesis.json ledger.export",
		Args: usage.RequireArguments(1),
	}
	trust := addTrustFlags(command)
	balancesPath := command.Flags().String("balances", "", "the opening balances `FILE` that was written with the genesis file (default: "+balancesFileName+" beside it)")
	closingDirectory := command.Flags().String("closing-dir", "", "create `DIR` with the closing balances, open reservations and used IDs, from which a successor is founded")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		command.SilenceUsage = true
		report, err := verifyExport(command, *trust, cmp.Or(*balancesPath, filepath.Join(filepath.Dir(trust.genesisPath), balancesFileName)), arguments[0], *closingDirectory)
		if err != nil {
			return fmt.Errorf("audit of %s failed: %w", arguments[0], err)
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		return printFields(command.OutOrStdout(), describeAudit(report))
	}
	command.AddCommand(newExportCommand(), newExportPaymentsCommand())
	return command
}

func verifyExport(command *cobra.Command, trust trustFlags, balancesPath, exportPath, closingDirectory string) (*audit.Report, error) {
	genesisJSON, err := os.ReadFile(trust.genesisPath)
	if err != nil {
		return nil, fmt.Errorf("--genesis: %w", err)
	}
	genesis, err := protocol.ParseGenesis(genesisJSON)
	if err != nil {
		return nil, fmt.Errorf("--genesis: %w", err)
	}
	trusted, err := trust.readEpochs(genesis)
	if err != nil {
		return nil, fmt.Errorf("--epochs: %w", err)
	}
	balances, err := os.Open(balancesPath)
	if err != nil {
		return nil, fmt.Errorf("--balances: %w", err)
	}
	defer balances.Close()
	export, content, err := openExport(exportPath)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	bar := newProgressBar(command, "Replaying", content.Size())
	defer bar.clearLine()
	if closingDirectory != "" {
		return audit.CloseLedger(command.Context(), genesis, balances, content, bar.addCount, trusted, closingDirectory)
	}
	report, err := audit.Verify(command.Context(), genesis, balances, content, bar.addCount)
	if err != nil {
		return nil, err
	}
	return report, report.CheckEpochs(trusted)
}

func openExport(path string) (io.Closer, *io.SectionReader, error) {
	export, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	info, err := export.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, export.Close())
	}
	return export, io.NewSectionReader(export, 0, info.Size()), nil
}

// readEpochs returns the trusted epochs, which without --epochs are only that of genesis.
func (f trustFlags) readEpochs(genesis *protocol.Genesis) (*protocol.ProvenEpochs, error) {
	if f.epochsPath == "" {
		return &protocol.ProvenEpochs{Last: protocol.NewNetwork(genesis).GetCurrentEpoch()}, nil
	}
	document, err := os.ReadFile(f.epochsPath)
	if err != nil {
		return nil, err
	}
	return receiptbuilder.VerifyEpochProof(genesis, document)
}

func describeAudit(report *audit.Report) []field {
	fields := []field{
		{"Audit", "passed for ledger " + report.Ledger},
		{"Checkpoint", fmt.Sprintf("%s, certified in epoch %d", formatLedgerSize(report.Checkpoint.LedgerSize, report.Checkpoint.Time), report.Checkpoint.Epoch)},
		{"Log root", report.Checkpoint.LogRoot},
		{"Outcomes", fmt.Sprintf("%d applied, %d rejected or expired", report.AppliedCount, report.RejectedCount)},
		{"Accounts", strconv.Itoa(report.AccountCount)},
	}
	for _, supply := range report.Supplies {
		fields = append(fields, field{"Supply " + supply.Currency, fmt.Sprintf("%s = %s opening + %s issued - %s redeemed", supply.Closing, supply.Opening, supply.Issued, supply.Redeemed)})
	}
	for _, issuer := range report.Issuers {
		fields = append(fields, field{"Issuer " + issuer.Currency, fmt.Sprintf("%s has %s outstanding", issuer.Member, issuer.Outstanding)})
	}
	if report.RepeatedIDCount > 0 {
		fields[0] = field{"Audit", fmt.Sprintf("passed for ledger %s, but %d entries took effect under an ID that already had an outcome", report.Ledger, report.RepeatedIDCount)}
	}
	for _, repeat := range report.RepeatedIDs {
		name := "Paid after its failure"
		if repeat.IsPaidTwice {
			name = "PAID TWICE"
		}
		fields = append(fields, field{name, fmt.Sprintf("%s/%s at position %d, after position %d", repeat.Member, repeat.ID, repeat.Position, repeat.EarlierPosition)})
	}
	return fields
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --output FILE",
		Short: "Write a node's final ledger to a file",
		Long:  "Write a node's final ledger to a file. If the file exists, the command resumes it and extends it to the current checkpoint. Memos stay encrypted.",
		Args:  cobra.NoArgs,
	}
	environment := newEnvironment(command)
	outputPath := command.Flags().StringP("output", "o", "", "the export `FILE` to create or extend")
	usage.RequireFlags(command, "output")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		exporter, err := audit.OpenExporter(command.Context(), apiClient, *outputPath)
		if err != nil {
			return err
		}
		addedCount := exporter.EndCount - exporter.StartCount
		bar := newProgressBar(command, "Exporting", int64(max(1, addedCount)))
		err = errors.Join(exporter.Run(command.Context(), bar.addCount), exporter.Close())
		if bar.clearLine(); err != nil {
			return fmt.Errorf("%s is incomplete; repeat the command to resume it: %w", *outputPath, err)
		}
		result := struct {
			EntryCount uint64 `json:"entry_count"`
			AddedCount uint64 `json:"added_count"`
		}{exporter.EndCount, addedCount}
		return environment.printResult(command, result, []field{{"Exported", fmt.Sprintf("%d entries, of which %d are new, in %s", exporter.EndCount, addedCount, *outputPath)}})
	})
	return command
}

func newExportPaymentsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-payments --closing-dir DIR EXPORT",
		Short: "Add the member's payments on a closed ledger to its closing files",
		Long: "Look up the member's transfers in EXPORT at its node on the closed ledger, and add digests of their contents to the closing files. " +
			"With them, the member's nodes on the successor refuse equal payments. The token needs the scopes read and read_memos.",
		Args: usage.RequireArguments(1),
	}
	environment := newEnvironment(command)
	closingDirectory := command.Flags().String("closing-dir", "", "the `DIR` that audit --closing-dir has written")
	usage.RequireFlags(command, "closing-dir")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		export, content, err := openExport(arguments[0])
		if err != nil {
			return err
		}
		defer export.Close()
		result, err := audit.ExportPayments(command.Context(), apiClient, content, *closingDirectory)
		if err != nil {
			return err
		}
		return environment.printResult(command, result, []field{{"Exported", fmt.Sprintf("%d transfers, of which %d have an unreadable memo, in %s",
			result.TransferCount, result.UnreadableMemoCount, result.Path)}})
	})
	return command
}
