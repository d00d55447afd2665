package operatorcommands

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const (
	archiveBufferSizeBytes = 1 << 20
	// downloadIdleTimeout ends the backup of a node that is paused or cut off.
	downloadIdleTimeout = time.Minute
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup --output FILE", Short: "Copy a running node's data into one verified file", Args: cobra.NoArgs,
		Long: "Copy a running node's data, as of one instant, into one verified file. The node keeps working.\n" +
			"The file has no keys, configuration or vote log. Keep a copy of the keys and configuration separately.",
	}
	connection := clientcommands.AddConnectionFlags(command)
	outputPath := command.Flags().StringP("output", "o", "", "the backup `FILE` to create")
	usage.RequireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		apiClient, err := connection.NewClient()
		if err != nil {
			return err
		}
		summary, err := downloadBackup(command.Context(), apiClient, *outputPath)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %s.\n", *outputPath, describeBackup(summary))
		return err
	}
	command.AddCommand(&cobra.Command{Use: "verify FILE", Short: "Check a backup's checksums and signatures offline", Args: usage.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			summary, err := readBackupFile(command.Context(), arguments[0], func(archive io.Reader) (backup.Summary, error) { return backup.ReadArchive(archive, nil) })
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s is intact: %s.\n", arguments[0], describeBackup(summary))
			}
			return err
		}})
	return command
}

// downloadBackup gives the file its name only once it is verified and durable.
func downloadBackup(ctx context.Context, apiClient *client.Client, path string) (summary backup.Summary, _ error) {
	if err := config.CheckAbsent(path); err != nil {
		return summary, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(downloadIdleTimeout, func() { cancel(fmt.Errorf("no data was transferred for %s", downloadIdleTimeout)) })
	defer idleTimer.Stop()
	archive, err := apiClient.OpenBackup(ctx)
	if err != nil {
		return summary, err
	}
	defer archive.Close()
	err = durablefile.Replace(vfs.Default, path, func(file vfs.File) (err error) {
		if err := os.Chmod(path+durablefile.TemporarySuffix, config.PrivateMode); err != nil {
			return err
		}
		input := bufio.NewReaderSize(io.TeeReader(archive, io.MultiWriter(timerResetter{idleTimer}, file)), archiveBufferSizeBytes)
		if summary, err = backup.ReadArchive(input, nil); err == nil {
			_, err = io.Copy(io.Discard, input) // The end of the tar format.
		}
		return err
	})
	return summary, err
}

// timerResetter restarts an idle timer at each write.
type timerResetter struct{ timer *time.Timer }

func (r timerResetter) Write(data []byte) (int, error) {
	r.timer.Reset(downloadIdleTimeout)
	return len(data), nil
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore --config FILE BACKUP", Short: "Fill a stopped node's empty data directory from a backup", Args: usage.RequireArguments(1),
		Long: "Fill a stopped node's empty data directory from a backup. Run it as the user that runs the node.\n" +
			"The node then has no vote log, so as a signer it recovers from its peers before it votes.\n" +
			"Make sure that the node that was backed up no longer runs: two nodes must never share keys.",
	}
	configPath := addConfigFlag(command)
	fillsGaps := command.Flags().Bool("fill-gaps", false, "keep the data directory, and only fill the gaps in the member's history from the backup")
	var assumed node.BackupAssumptions
	command.Flags().BoolVar(&assumed.IsOfSameLedger, "assume-same-ledger", false, "with --fill-gaps, take a backup although no reachable node can prove that the ledger contains its entries")
	command.Flags().BoolVar(&assumed.IsUnaltered, "assume-unaltered", false, "with --fill-gaps, take the pruned history of a backup that this node's keys did not sign for complete")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if assumed.IsUnaltered && !*fillsGaps {
			return errors.New("--assume-unaltered requires --fill-gaps")
		} else if assumed.IsOfSameLedger && !*fillsGaps {
			return errors.New("--assume-same-ledger requires --fill-gaps")
		}
		nodeConfig, err := config.Load(*configPath, io.Discard)
		if err != nil {
			return err
		}
		if *fillsGaps {
			return fillGaps(command, nodeConfig, arguments[0], assumed)
		}
		var quarantine *node.Quarantine
		summary, err := readBackupFile(command.Context(), arguments[0], func(archive io.Reader) (backup.Summary, error) {
			result, err := node.Restore(command.Context(), nodeConfig, archive)
			quarantine = result.Quarantine
			return result.Summary, err
		})
		if err != nil {
			return err
		}
		if quarantine != nil {
			printQuarantine(command, quarantine, filepath.Join(nodeConfig.DataDirectory, node.UnconfirmedDirectoryName))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s: %s.\nStart the node. Once it is ready, repeat with the same IDs the transfers that have no terminal status.\n",
			nodeConfig.DataDirectory, describeBackup(summary))
		return err
	}
	return command
}

func fillGaps(command *cobra.Command, nodeConfig node.Config, backupPath string, assumed node.BackupAssumptions) error {
	var result node.GapImport
	_, err := readBackupFile(command.Context(), backupPath, func(archive io.Reader) (_ backup.Summary, err error) {
		result, err = node.FillGaps(command.Context(), nodeConfig, archive, assumed)
		return result.Summary, err
	})
	if errors.Is(err, node.ErrUnprovenBackup) {
		return fmt.Errorf("%w; if the backup is not from a rehearsal, and the ledger has not been restored from backups since it was taken, add --assume-same-ledger", err)
	} else if err != nil {
		return err
	}
	for _, disputed := range result.DisputedRanges {
		command.PrintErrf("The times of the positions %d to %d stay disputed.\n", disputed.FirstPosition, disputed.EndPosition-1)
	}
	if count := len(result.RemainingGaps); count > 0 {
		last := result.RemainingGaps[count-1]
		cause := fmt.Sprintf("it ends at ledger size %d or has a gap there", result.BackupLedgerSize)
		if result.Quarantine != nil && result.Quarantine.IsPruned && !assumed.IsUnaltered {
			cause += ", and without a signature of this node's keys its pruned history counts as one; if you know that the file is unaltered, add --assume-unaltered"
		}
		return fmt.Errorf("filled %d positions, but the backup lacks the end of the gap from position %d to %d: %s; the remaining gap count is %d, and the node can be started",
			result.FilledEntryCount, last.FirstPosition, last.EndPosition, cause, count)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Filled %d positions. The member's history has no gap. Start the node.\n", result.FilledEntryCount)
	return err
}

func printQuarantine(command *cobra.Command, quarantine *node.Quarantine, directory string) {
	command.PrintErrf("The backup is not signed by this node's keys: it is from release 0.1.0, precedes a key rotation, or was altered.\n"+
		"Its entries and balances match its certificates.\n"+
		"Its outbox is now in %s. The node reports only the expiries that the ledger confirms.\n", directory)
	if quarantine.IsPruned {
		command.PrintErrln("It lacks old history, so the node stays syncing until the signers attest its balances.\n" +
			"That history is a gap until the node has compared the member's entries in it with another member's ledger.")
	}
	if quarantine.UnprovenEntryCount > 0 {
		command.PrintErrf("Archived entries that are not restored, because the ledger does not prove them: %d. Keep this backup until another node is known to hold them.\n", quarantine.UnprovenEntryCount)
	}
	command.PrintErrf("Pending operations that the node will not send: %d. Compare each with your own records before you repeat it.\n", len(quarantine.Operations))
	for _, line := range quarantine.Operations {
		command.PrintErrln("  " + line)
	}
	if quarantine.ListingError != nil {
		command.PrintErrf("There may be more, because the outbox is unreadable: %v\n", quarantine.ListingError)
	}
}

// readBackupFile makes read fail when ctx ends.
func readBackupFile(ctx context.Context, path string, read func(io.Reader) (backup.Summary, error)) (backup.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	summary, err := read(bufio.NewReaderSize(file, archiveBufferSizeBytes))
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return summary, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}

func describeBackup(summary backup.Summary) string {
	signers := "not signed"
	if len(summary.SigningKeys) > 0 {
		signers = fmt.Sprint("signed by the keys ", summary.SigningKeys)
	}
	return fmt.Sprintf("%d files with %.1f MiB, as of %s, %s", summary.FileCount, float64(summary.SizeBytes)/(1<<20), summary.CapturedAt.Format(time.RFC3339), signers)
}
