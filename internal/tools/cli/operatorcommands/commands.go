// Package operatorcommands implements the commands that found a ledger and run its nodes.
package operatorcommands

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// repeatedSignalDelay ignores a signal that arrives both directly and through the process group.
// After it, another signal ends the process at once.
const repeatedSignalDelay = time.Second

// NewCommands returns the operator commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newDevnetCommand(), newNodeCommand(), newKeygenCommand(), newGenesisCommand(), newInitCommand(),
		newOverrideRecoveryCommand(), newBackupCommand(), newRestoreCommand(), NewVersionCommand(),
	}
}

// exitCodeError is an error that selects an exit code other than 1.
type exitCodeError interface {
	error
	GetExitCode() int
}

// Execute runs a program's root command, with a context that SIGINT and SIGTERM end, and returns
// its exit code.
func Execute(root *cobra.Command) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatedSignalDelay, stopSignals) })
	root.SilenceErrors, root.SilenceUsage, root.Version = true, true, getVersion()
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", root.Name(), err)
		if coded, hasCode := errors.AsType[exitCodeError](err); hasCode {
			return coded.GetExitCode()
		}
		return 1
	}
	return 0
}
