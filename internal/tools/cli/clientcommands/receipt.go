package clientcommands

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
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
		if err := errors.Join(err, file.Close(), durablefile.SyncOutputFile(vfs.Default, *outputPath)); err != nil {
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
		Long: "Verify a receipt offline. The exit status is 0 only for a valid receipt whose status is final and whose fields have the values of --expect. " +
			"With --expect, a type other than transfer, exchange, issue or redeem needs --expect type=TYPE, as does a redeem with an expected creditor or credit account.",
		Example: "  lindqvist receipt verify --genesis genesis.json receipt.json \\\n" +
			"    --expect id=8a562c67-ca16-48ba-b074-65581be6f011 --expect type=transfer \\\n" +
			"    --expect creditor=member-001 --expect amount=12.50 --expect currency=USD",
		Args: usage.RequireArguments(1),
	}
	trust := addTrustFlags(command)
	expectedFields := command.Flags().StringArray("expect", nil, "require `FIELD=VALUE`, with a field of --json; status is final by default, and can be rejected or any; a type other than a payment must be named (repeatable)")
	allowsUnverifiedMemo := command.Flags().Bool("allow-unverified-memo", false, "with --expect memo=TEXT, accept a memo that the debtor signed, without proof that the creditor can decrypt it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		command.SilenceUsage = true
		expected, err := parseExpectations(*expectedFields)
		if err != nil {
			return err
		}
		verified, err := trust.verifyReceiptFile(arguments[0])
		if err != nil {
			return err
		}
		if err := environment.printResult(command, verified, describeReceipt(verified)); err != nil {
			return err
		}
		if err := expected.checkEntry(verified.Entry); err != nil {
			return fmt.Errorf("%s is a valid receipt, but %w; see --expect", arguments[0], err)
		}
		if expected["memo"]+expected["binary_memo"] != "" && !verified.IsMemoDecryptable && !*allowsUnverifiedMemo {
			return fmt.Errorf("%s is a valid receipt and the debtor signed this memo, but it does not prove that the creditor can decrypt the memo; to accept that, add --allow-unverified-memo", arguments[0])
		}
		return nil
	}
	return command
}

// trustFlags names the files from which an offline verification starts.
type trustFlags struct{ genesisPath, epochsPath string }

func addTrustFlags(command *cobra.Command) *trustFlags {
	flags := &trustFlags{}
	command.Flags().StringVar(&flags.epochsPath, "epochs", "", "a recent `FILE` from 'governance export-epochs' at a node that you trust; keys that it shows as retired then prove nothing")
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "the ledger's genesis `FILE`, from a source that you trust")
	usage.RequireFlags(command, "genesis")
	return flags
}

func (f trustFlags) verifyReceiptFile(path string) (*receipt.Receipt, error) {
	genesis, genesisErr := os.ReadFile(f.genesisPath)
	document, documentErr := os.ReadFile(path)
	if err := errors.Join(genesisErr, documentErr); err != nil {
		return nil, err
	}
	if _, err := protocol.ParseGenesis(genesis); err != nil {
		return nil, fmt.Errorf("--genesis: %w", err)
	}
	verify := receipt.Verify
	if f.epochsPath != "" {
		epochs, err := os.ReadFile(f.epochsPath)
		if err != nil {
			return nil, fmt.Errorf("--epochs: %w", err)
		}
		verify = func(genesis, document []byte) (*receipt.Receipt, error) {
			return receipt.VerifyWithEpochs(genesis, epochs, document)
		}
	}
	verified, err := verify(genesis, document)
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
	trust := addTrustFlags(command)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		fromGenesis := trustFlags{genesisPath: trust.genesisPath}
		first, firstErr := fromGenesis.verifyReceiptFile(arguments[0])
		second, secondErr := fromGenesis.verifyReceiptFile(arguments[1])
		if err := errors.Join(firstErr, secondErr); err != nil {
			return err
		}
		older, newer, olderPath, newerPath := first.Checkpoint, second.Checkpoint, arguments[0], arguments[1]
		if cmp.Or(cmp.Compare(older.LedgerSize, newer.LedgerSize), older.Time.Compare(newer.Time)) > 0 {
			older, newer, olderPath, newerPath = newer, older, newerPath, olderPath
		}
		// The proof extends the trust in the newer checkpoint to the older, whose keys may be retired.
		if _, err := trust.verifyReceiptFile(newerPath); err != nil {
			return err
		}
		proof, err := apiClient.GetConsistencyProof(command.Context(), older.LedgerSize, newer.LedgerSize)
		if err == nil {
			err = receipt.VerifyConsistency(older, newer, proof.Hashes)
		}
		if err != nil {
			return err
		}
		olderResult, olderText := any(older), formatLedgerSize(older.LedgerSize, older.Time)
		if _, err := trust.verifyReceiptFile(olderPath); err != nil { // Only retired keys state its time, block and epoch.
			olderResult, olderText = map[string]any{"ledger_size": older.LedgerSize, "log_root": older.LogRoot}, fmt.Sprintf("ledger size %d", older.LedgerSize)
		}
		result := struct {
			Older  any                `json:"older"`
			Newer  receipt.Checkpoint `json:"newer"`
			Hashes []string           `json:"hashes"`
		}{olderResult, newer, proof.Hashes}
		return environment.printResult(command, result, []field{
			{"Consistency", "the newer checkpoint extends the older"},
			{"Older", olderText}, {"Newer", formatLedgerSize(newer.LedgerSize, newer.Time)},
		})
	})
	return command
}

func describeReceipt(verified *receipt.Receipt) []field {
	operation := client.Operation{
		Type: verified.Type, ID: verified.ID, Status: client.Status(verified.Status), Reason: verified.Reason, ReasonDetail: verified.ReasonDetail,
		Debtor: verified.Debtor, DebitAccount: verified.DebitAccount, Creditor: verified.Creditor, CreditAccount: verified.CreditAccount,
		Amount: verified.Amount, Currency: verified.Currency, Memo: verified.Memo + string(verified.BinaryMemo), Position: &verified.Position,
		Details: client.Details(verified.Details),
	}
	if verified.CounterCurrency != "" {
		operation.CounterLeg = &client.CounterLeg{DebitAccount: verified.CounterDebitAccount, CreditAccount: verified.CounterCreditAccount,
			Amount: verified.CounterAmount, Currency: verified.CounterCurrency}
	}
	fields := append([]field{{"Receipt", "valid for ledger " + verified.Ledger}}, describeOperation(&operation)...)
	if len(verified.MemoSigners) > 0 {
		signers := strings.Join(verified.MemoSigners, " and ")
		if verified.Creditor != "" && !verified.IsMemoDecryptable {
			signers += "; this receipt does not show that " + verified.Creditor + " could decrypt it"
		}
		fields = append(fields, field{"Memo signed by", signers})
	}
	return append(fields, field{"Checkpoint", formatLedgerSize(verified.Checkpoint.LedgerSize, verified.Checkpoint.Time)})
}
