package clientcommands

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receipt [DEBTOR/]ID",
		Short: "Fetch the receipt of a final or rejected transfer, or verify one",
		Example: "  lindqvist receipt --devnet devnet 8a562c67-ca16-48ba-b074-65581be6f011 --output receipt.json\n" +
			"  lindqvist receipt verify --genesis genesis.json receipt.json",
		Args: usage.RequireArguments(1),
	}
	environment := newEnvironment(command)
	outputPath := command.Flags().StringP("output", "o", "", "write the receipt to the new `FILE` instead of standard output")
	omitMemo := command.Flags().Bool("omit-memo", false, "keep the memo encrypted, for a receipt that third parties will see")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		debtor, id, err := resolveName(command.Context(), apiClient, arguments[0])
		if err != nil {
			return err
		}
		document, err := apiClient.GetReceipt(command.Context(), debtor, id, client.Options{OmitMemos: *omitMemo})
		if err != nil {
			return err
		}
		if *outputPath == "" {
			_, err = command.OutOrStdout().Write(document)
			return err
		}
		// The file is private because a receipt discloses the memo.
		file, err := os.OpenFile(*outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		_, err = file.Write(document)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		command.PrintErrf("Wrote %s\n", *outputPath)
		return nil
	})
	command.AddCommand(newVerifyCommand(environment), newConsistencyCommand(environment))
	return command
}

func newVerifyCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT",
		Short: "Verify a receipt offline",
		Long:  "Verify a receipt offline. The exit status is 0 only for a valid receipt. A valid receipt can prove a rejection, so read its status.",
		Args:  usage.RequireArguments(1),
	}
	genesisPath := addGenesisFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		command.SilenceUsage = true
		verified, err := verifyReceiptFile(*genesisPath, arguments[0])
		if err != nil {
			return err
		}
		return environment.printResult(command, verified, describeReceipt(verified))
	}
	return command
}

func addGenesisFlag(command *cobra.Command) (path *string) {
	path = command.Flags().String("genesis", "", "the ledger's genesis `FILE`, from a source that you trust")
	usage.RequireFlags(command, "genesis")
	return path
}

func verifyReceiptFile(genesisPath, path string) (*receipt.Receipt, error) {
	genesis, genesisErr := os.ReadFile(genesisPath)
	document, documentErr := os.ReadFile(path)
	if err := errors.Join(genesisErr, documentErr); err != nil {
		return nil, err
	}
	if _, err := protocol.ParseGenesis(genesis); err != nil {
		return nil, fmt.Errorf("--genesis: %w", err)
	}
	verified, err := receipt.Verify(genesis, document)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid receipt: %w", path, err)
	}
	return verified, nil
}

func newConsistencyCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "consistency --genesis FILE RECEIPT RECEIPT",
		Short: "Verify that the checkpoint of one receipt extends that of another",
		Long:  "Verify two receipts, and that the later checkpoint starts with every entry of the earlier one. The node supplies the proof, and need not be trusted.",
		Args:  usage.RequireArguments(2),
	}
	genesisPath := addGenesisFlag(command)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		first, firstErr := verifyReceiptFile(*genesisPath, arguments[0])
		second, secondErr := verifyReceiptFile(*genesisPath, arguments[1])
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		older, newer := first.Checkpoint, second.Checkpoint
		if older.LedgerSize > newer.LedgerSize {
			older, newer = newer, older
		}
		proof, err := apiClient.GetConsistencyProof(command.Context(), older.LedgerSize, newer.LedgerSize)
		if err == nil {
			err = receipt.VerifyConsistency(older, newer, proof.Hashes)
		}
		if err != nil {
			return err
		}
		result := struct {
			Older  receipt.Checkpoint `json:"older"`
			Newer  receipt.Checkpoint `json:"newer"`
			Hashes []string           `json:"hashes"`
		}{older, newer, proof.Hashes}
		return environment.printResult(command, result, []field{
			{"Consistency", "the newer checkpoint extends the older"},
			{"Older", formatLedgerSize(older.LedgerSize, older.Time)}, {"Newer", formatLedgerSize(newer.LedgerSize, newer.Time)},
		})
	})
	return command
}

func describeReceipt(verified *receipt.Receipt) []field {
	operation := client.Operation{
		Type: verified.Type, ID: verified.ID, Status: client.Status(verified.Status), Reason: verified.Reason, ReasonDetail: verified.ReasonDetail,
		Debtor: verified.Debtor, DebitAccount: verified.DebitAccount, Creditor: verified.Creditor, CreditAccount: verified.CreditAccount,
		Amount: verified.Amount, Currency: verified.Currency, Memo: verified.Memo + string(verified.BinaryMemo), Position: &verified.Position,
	}
	if verified.CounterCurrency != "" {
		operation.CounterLeg = &client.CounterLeg{DebitAccount: verified.CounterDebitAccount, CreditAccount: verified.CounterCreditAccount,
			Amount: verified.CounterAmount, Currency: verified.CounterCurrency}
	}
	fields := append([]field{{"Receipt", "valid for ledger " + verified.Ledger}}, describeOperation(&operation)...)
	return append(fields, field{"Checkpoint", formatLedgerSize(verified.Checkpoint.LedgerSize, verified.Checkpoint.Time)})
}
