package labcommands

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// teardownDuration is the time after the end of a run within which its nodes no longer respond.
const teardownDuration = 2 * time.Second

// A promise check waits for the longest expiry of its load, and then reads the whole ledger sequentially.
const promiseDrainDuration, promiseReadDuration = 75 * time.Second, 15 * time.Second

// campaign is a list of benchmark runs on a timetable that every machine derives from the same flags.
type campaign struct {
	start                        string
	runFlags                     []string
	setupDuration, drainDuration time.Duration
	checkRatePerSecond           float64
	hostIndex                    int
	outputDirectory              string
}

// campaignRun owns the hosts from start until end.
type campaignRun struct {
	name       string
	plan       *bench.Plan
	start, end time.Time
}

// NewCampaignCommand returns the command that runs several scenarios in a row on separate machines.
func NewCampaignCommand() *cobra.Command {
	var c campaign
	command := &cobra.Command{
		Use:   "campaign --start TIME --output-dir DIR --run 'SCENARIO [FLAGS]'... -- FLAGS",
		Short: "Run several scenarios in a row on separate machines",
		Long: "Run several scenarios in a row on separate machines, each on a new ledger.\n\n" +
			"Give every machine the same arguments, and each host its --host-index. The machine without one drives the load, and writes\n" +
			"one JSON report per run. The FLAGS are those of `bench`: the ones after -- apply to every run, and must include --hosts.",
	}
	flags := command.Flags()
	flags.StringVar(&c.start, "start", "", "the RFC 3339 `TIME` at which the hosts start the first ledger")
	flags.StringArrayVar(&c.runFlags, "run", nil, "the next run's `SCENARIO`, followed by its own flags")
	flags.DurationVar(&c.setupDuration, "setup", 45*time.Second, "time for deleting the previous ledger and starting the next")
	flags.DurationVar(&c.drainDuration, "drain", 15*time.Second, "time after the load for the last transfers and events")
	flags.Float64Var(&c.checkRatePerSecond, "check-rate", 100_000, "entries per second that the timetable allows the history check")
	flags.IntVar(&c.hostIndex, "host-index", -1, "this machine's index in --hosts")
	flags.StringVar(&c.outputDirectory, "output-dir", "", "write the reports, or a host's node logs, to `DIR`")
	printsTimetable := flags.Bool("print-schedule", false, "print the timetable and the faults, and exit")
	usage.RequireFlags(command, "start", "run", "output-dir")
	command.RunE = func(command *cobra.Command, sharedFlags []string) error {
		runs, err := c.buildTimetable(sharedFlags)
		if err != nil {
			return err
		}
		for _, run := range runs {
			fmt.Fprintf(command.OutOrStdout(), "%s: setup at %s, load at %s, end at %s\n", run.name, formatTime(run.start), formatTime(run.plan.GetLoadStart()), formatTime(run.end))
			if *printsTimetable {
				run.plan.WriteSchedule(command.OutOrStdout())
			}
		}
		if *printsTimetable {
			return nil
		}
		return c.executeRuns(command, runs)
	}
	return command
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func (c *campaign) buildTimetable(sharedFlags []string) (runs []campaignRun, _ error) {
	start, err := time.Parse(time.RFC3339, c.start)
	if err != nil {
		return nil, fmt.Errorf("--start: %w", err)
	}
	if c.setupDuration <= 2*teardownDuration || c.drainDuration <= 0 || !(c.checkRatePerSecond > 0) {
		return nil, fmt.Errorf("--setup %v must exceed %v, and --drain %v and --check-rate %g must be positive", c.setupDuration, 2*teardownDuration, c.drainDuration, c.checkRatePerSecond)
	}
	for index, runFlags := range c.runFlags {
		plan, err := parsePlan(slices.Concat(sharedFlags, []string{"--load-start", formatTime(start.Add(c.setupDuration)), "--scenario"}, strings.Fields(runFlags)))
		if err == nil && c.hostIndex >= 0 {
			err = plan.Spec.ValidateHost(c.hostIndex)
		}
		if err != nil {
			return nil, fmt.Errorf("--run %q: %w", runFlags, err)
		}
		plan.DrainDeadline = plan.GetLoadEnd().Add(c.drainDuration)
		checkDuration := time.Duration(plan.EstimateRequestCount()/c.checkRatePerSecond+2) * time.Second
		if plan.IsPromiseCheck() {
			plan.DrainDeadline, checkDuration = plan.DrainDeadline.Add(promiseDrainDuration), promiseReadDuration
		}
		runs = append(runs, campaignRun{fmt.Sprintf("%02d-%s", index+1, plan.GetScenarioName()), plan, start, plan.DrainDeadline.Add(checkDuration).Truncate(time.Second)})
		start = runs[index].end
	}
	return runs, nil
}

func parsePlan(arguments []string) (*bench.Plan, error) {
	command := &cobra.Command{}
	buildPlan := AddScenarioFlags(command)
	if err := command.Flags().Parse(arguments); err != nil {
		return nil, err
	}
	if command.Flags().NArg() > 0 {
		return nil, fmt.Errorf("%q is not a flag", command.Flags().Arg(0))
	}
	if command.Flags().Changed("trace") {
		return nil, errors.New("--trace does not apply to a campaign, whose timetable needs the duration of each load")
	}
	return buildPlan()
}

// executeRuns continues after a failed run, and skips those whose load has started.
func (c *campaign) executeRuns(command *cobra.Command, runs []campaignRun) error {
	if err := os.MkdirAll(c.outputDirectory, 0o700); err != nil {
		return err
	}
	execute := c.driveRun
	if c.hostIndex >= 0 {
		execute = c.hostRun
	}
	var errs []error
	for _, run := range runs {
		if err := devnet.Sleep(command.Context(), time.Until(run.start)); err != nil {
			return errors.Join(append(errs, err)...)
		}
		if time.Now().After(run.plan.GetLoadStart()) {
			errs = append(errs, fmt.Errorf("%s: its load was to start at %s", run.name, formatTime(run.plan.GetLoadStart())))
			continue
		}
		ctx, cancel := context.WithDeadline(command.Context(), run.end)
		err := execute(ctx, command, run)
		cancel()
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", run.name, err))
			fmt.Fprintln(command.OutOrStdout(), errs[len(errs)-1])
		}
	}
	err := errors.Join(errs...)
	if errors.Is(err, errViolation) { // It determines the exit code, whichever run failed first.
		return errors.Join(errViolation, err)
	}
	return err
}

// hostRun keeps the ledger in a new directory under --data-dir, and deletes that.
func (c *campaign) hostRun(ctx context.Context, command *cobra.Command, run campaignRun) (err error) {
	spec := &run.plan.Spec
	if len(spec.ListHostMembers(c.hostIndex)) == 0 {
		return nil
	}
	parent := cmp.Or(spec.Directory, os.TempDir())
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	if spec.Directory, err = os.MkdirTemp(parent, "lindqvist-"+run.name+"-"); err != nil {
		return err
	}
	spec.LogDirectory = filepath.Join(c.outputDirectory, run.name)
	err = runHost(ctx, command, run.plan, c.hostIndex)
	return errors.Join(err, os.RemoveAll(spec.Directory))
}

func (c *campaign) driveRun(ctx context.Context, command *cobra.Command, run campaignRun) error {
	defer debug.SetGCPercent(debug.SetGCPercent(benchGCPercent))
	debug.FreeOSMemory()
	if err := devnet.Sleep(ctx, time.Until(run.start.Add(teardownDuration))); err != nil {
		return err
	}
	path := filepath.Join(c.outputDirectory, run.name)
	if run.plan.IsPromiseCheck() {
		var verdicts bytes.Buffer
		err := checkPromises(ctx, run.plan, defaultExampleCount, io.MultiWriter(&verdicts, command.OutOrStdout()), command.ErrOrStderr())
		return errors.Join(err, os.WriteFile(path+".txt", verdicts.Bytes(), config.PrivateMode))
	}
	report, err := bench.Run(ctx, run.plan, command.ErrOrStderr())
	if report == nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%s: p50 %v s, p99 %v s\n", run.name, report.Latency.P50, report.Latency.P99)
	jsonErr := devnet.ReplaceFile(path+".json", func(file io.Writer) error { return config.WriteJSON(file, report) })
	return errors.Join(getVerdict(report), err, jsonErr, devnet.ReplaceFile(path+".txt", report.WriteText))
}
