package labcommands

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/joinbench"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// NewJoinCommand returns the command that measures a join from a snapshot, and retention.
func NewJoinCommand() *cobra.Command {
	var options joinbench.Options
	command := &cobra.Command{Use: "join", Short: "Fill a ledger, then time an empty node's join under load while one peer is Byzantine", Args: cobra.NoArgs}
	flags, spec := command.Flags(), &options.Cluster
	flags.IntVar(&options.AccountCount, "accounts", 10_000_000, "number of accounts")
	flags.Uint64Var(&options.EntryCount, "entries", 30_000_000, "number of entries before the steady load")
	flags.Float64Var(&options.RatePerSecond, "rate", 8000, "transfers per second of the steady load")
	flags.IntVar(&options.MemoSizeBytes, "memo-bytes", 400, "memo size of the steady load")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the steady load before the join")
	flags.StringVar(&spec.Network, "network", "wan", "`NAME` of the network: lan, wan or harsh")
	flags.StringVar(&spec.Directory, "data-dir", "", "keep the nodes' files in `DIR` (default: a temporary directory)")
	flags.StringVar(&spec.LogDirectory, "log-dir", "", "write the nodes' logs to `DIR` (default: each member's directory)")
	flags.DurationVar(&spec.Retention, "retention", 0, "set history.retention (default: forever)")
	timeScale := flags.Int64("time-scale", 1, "divide the merge depth and the maximum lifetime by this, and above 1 shorten the duplicate window to that lifetime")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *timeScale > 1 {
			timing, parameters := protocol.GetDefaultTiming(), protocol.GetDefaultParameters()
			timing.MergeDepthMs, timing.MaxLifetimeMs = timing.MergeDepthMs / *timeScale, timing.MaxLifetimeMs / *timeScale
			timing.EpochGraceMs, timing.DuplicateWindowMs = min(timing.EpochGraceMs, timing.MergeDepthMs), timing.MaxLifetimeMs
			parameters.DefaultLifetimeMs = min(parameters.DefaultLifetimeMs, timing.MaxLifetimeMs)
			spec.Timing, spec.Parameters = &timing, &parameters
		}
		err := joinbench.Run(command.Context(), options, command.OutOrStdout())
		if errors.Is(err, joinbench.ErrMissedLimit) {
			return errors.Join(errMissedLimit, err)
		}
		return err
	}
	return command
}
