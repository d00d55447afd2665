package operatorcommands

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newNodeCommand() *cobra.Command {
	return NewNodeCommand(func(*cobra.Command, string, *node.Config) error { return nil })
}

// NewNodeCommand returns the command that runs a node. prepare may change the loaded configuration.
func NewNodeCommand(prepare func(command *cobra.Command, configPath string, config *node.Config) error) *cobra.Command {
	command := &cobra.Command{Use: "node --config FILE", Short: "Run one node until SIGINT or SIGTERM", Args: cobra.NoArgs}
	configPath := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		// A closed terminal, log rotation or the exit of a log reader must not end the node.
		signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
		logs, accessLogs := newLogQueues(command.ErrOrStderr())
		defer func() {
			isFlushed := logs.flushRecords(logFlushTimeout) && accessLogs.flushRecords(logFlushTimeout) &&
				logs.flushRecords(logFlushTimeout) // The access log may have reported drops.
			if !isFlushed {
				command.Root().SetErr(io.Discard) // Printing the error would block the exit.
			}
		}()
		nodeConfig, err := config.Load(*configPath, logs)
		if err != nil {
			return err
		}
		nodeConfig.Collectors = append(nodeConfig.Collectors, logs.droppedRecords)
		nodeConfig.AccessLogger = newAccessLogger(command.Context(), nodeConfig.Logger, accessLogs)
		nodeConfig.SyncLog = logs.syncRecords
		if err := logs.openSpill(filepath.Join(nodeConfig.DataDirectory, logSpillFileName), nodeConfig.Logger); err != nil {
			return err
		}
		slog.SetDefault(nodeConfig.Logger) // Libraries log through the default logger.
		if os.Getenv("GOMEMLIMIT") == "" && os.Getenv("GOGC") == "" {
			machineBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
			if err != nil {
				return fmt.Errorf("read the machine's memory size, or set GOMEMLIMIT: %w", err)
			}
			var parameters atomic.Pointer[protocol.Parameters]
			parameters.Store(&protocol.Parameters{})
			nodeConfig.ReportParameters = parameters.Store
			go runHeapLimitUpdates(command.Context(), int64(machineBytes), parameters.Load)
		}
		if err := prepare(command, *configPath, &nodeConfig); err != nil {
			return err
		}
		if err := node.Run(command.Context(), nodeConfig); err != nil {
			nodeConfig.Logger.Error("node failed", "error", err)
			return err
		}
		nodeConfig.Logger.Info("node stopped")
		return nil
	}
	return command
}

func addConfigFlag(command *cobra.Command) *string {
	configPath := command.Flags().String("config", "", "the node's TOML configuration `FILE`")
	usage.RequireFlags(command, "config")
	return configPath
}

const overrideWarning = `WARNING: a signer that has lost its vote log does not know how it voted. After an override it may
contradict a forgotten vote, and then counts as a Byzantine signer. More than a third of those can
finalize two different ledgers.

Use this only when finality is stalled because too few other signers are left for recovery. First
bring back every signer that can be reached, since their replies reveal forgotten votes. Override as
few signers as finality needs, each with its node stopped.

Any node with a restored or copied data directory then also serves its ledger during a stall, although
that may be outdated.`

func newOverrideRecoveryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "override-recovery --config FILE --accept-risk",
		Short: "Make a recovering signer vote without its peers' confirmation (dangerous)",
		Long:  overrideWarning, Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	acceptsRisk := command.Flags().Bool("accept-risk", false, "accept that this signer may contradict a forgotten vote")
	command.RunE = func(command *cobra.Command, _ []string) error {
		fmt.Fprintf(command.ErrOrStderr(), "%s\n\n", overrideWarning)
		if !*acceptsRisk {
			return errors.New("nothing was changed: pass --accept-risk to proceed")
		}
		file, err := config.ReadFile(*configPath)
		if err != nil {
			return err
		}
		dataDirectory := config.ResolvePath(filepath.Dir(*configPath), file.DataDirectory)
		if _, err := os.Stat(dataDirectory); err != nil || file.DataDirectory == "" {
			return fmt.Errorf("data_directory %q does not exist: start the node once, so that it can try to recover", file.DataDirectory)
		}
		err = runAsOwner(dataDirectory, func() error {
			if err := node.OverrideRecovery(dataDirectory, config.ResolvePath(filepath.Dir(*configPath), file.API.TokensDirectory)); err != nil {
				return err
			}
			return node.AcceptStoredLedger(dataDirectory)
		})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Recovery is overridden for %s. Start the node.\n", file.Member)
		return err
	}
	return command
}
