package clientcommands

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // --time-zone must not depend on the machine.

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// nodePollInterval separates the checks of whether a node has caught up.
const nodePollInterval = 250 * time.Millisecond

// fileFlags are the flags of transfer --file.
type fileFlags struct {
	path, reportPath, decimalSeparator, controlSum string
	timeZone, equalPaymentsBound                   string
	shouldCancel                                   bool
	options                                        paymentfile.Options
}

func addFileFlags(command *cobra.Command) *fileFlags {
	file, flags := &fileFlags{}, command.Flags()
	flags.StringVar(&file.path, "file", "", "send the transfers of a CSV or pacs.008 `FILE`, the returns of a pacs.004 or the recalls of a camt.056; --from is then the default debit account")
	flags.StringVar(&file.reportPath, "report", "", "with --file, write the results to `FILE`: CSV for CSV, pacs.002 for XML")
	flags.StringVar(&file.options.Reference, "reference", "", "with --file, the `NAME` of this file in every run of it, such as payroll-2030-01; required unless every payment has an ID")
	flags.StringVar(&file.options.CreditAccount, "credit-account", "", "with a pacs.008 file, the creditor agents' `ACCOUNT` (default: the currency in lower case)")
	flags.StringVar(&file.decimalSeparator, "decimal-separator", "", "with a CSV file, the `CHARACTER` before the decimals: . or , (default: inferred where unambiguous)")
	flags.StringVar(&file.controlSum, "control-sum", "", "with --file, send nothing unless all amounts add up to `SUM`")
	flags.BoolVar(&file.options.RetriesRejected, "retry-rejected", false, "with --file, send again the payments that expired, or were rejected or cancelled")
	flags.BoolVar(&file.options.IgnoresSettlementDate, "ignore-settlement-date", false, "with a pacs.008 file, also pay now the transactions whose settlement date or time is in the future")
	flags.BoolVar(&file.options.AllowsEqualPayments, "allow-equal-payments", false, "with --file, state that rows equal to recently paid ones are new payments")
	flags.StringVar(&file.equalPaymentsBound, "allow-equal-payments-before", "", "with --file, state that only for the transfers that were paid before this RFC 3339 `TIME`")
	flags.StringVar(&file.timeZone, "time-zone", "", "with an XML file, the IANA time `ZONE` of times and dates to which the message gives no UTC offset, such as Europe/Stockholm")
	flags.BoolVar(&file.shouldCancel, "cancel", false, "stop the unfinished payments of --reference, and those whose IDs --file states")
	flags.BoolVar(&file.options.IsDryRun, "dry-run", false, "with --file, validate and show what would be sent")
	for _, name := range []string{
		"file", "report", "reference", "credit-account", "decimal-separator", "control-sum", "retry-rejected", "ignore-settlement-date", "dry-run",
		"allow-equal-payments", "allow-equal-payments-before", "time-zone", "cancel",
	} {
		command.MarkFlagsMutuallyExclusive("to", name)
	}
	for _, name := range []string{"id", "memo", "amount", "currency"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	for _, name := range []string{"dry-run", "report", "retry-rejected", "no-wait", "id"} {
		command.MarkFlagsMutuallyExclusive("cancel", name)
	}
	command.MarkFlagsMutuallyExclusive("dry-run", "report")
	return file
}

// completeOptions validates the flags, and the report's path before a failure to write it could lose results.
func (f *fileFlags) completeOptions(submission *submissionFlags) (err error) {
	if f.decimalSeparator != "" {
		if f.decimalSeparator != "." && f.decimalSeparator != "," {
			return fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, f.decimalSeparator)
		}
		f.options.DecimalSeparator = f.decimalSeparator[0]
	}
	controlSum, isDecimal := iso20022.ParseDecimal(f.controlSum)
	if f.controlSum != "" && !isDecimal {
		return fmt.Errorf("--control-sum %q is not a decimal number such as 1234.50", f.controlSum)
	}
	f.options.ControlSum = controlSum
	if f.timeZone != "" {
		if f.options.Location, err = time.LoadLocation(f.timeZone); err != nil {
			return fmt.Errorf("--time-zone: %w; expected a name such as UTC or Europe/Stockholm", err)
		}
	}
	if f.options.AllowsEqualPaymentsBefore, err = parseTimeFlag("allow-equal-payments-before", f.equalPaymentsBound); err != nil {
		return err
	}
	if f.options.ExpiresAt, err = parseTimeFlag("expires-at", submission.expiresAt); err != nil || f.reportPath == "" {
		return err
	}
	input, _ := os.Stat(f.path) // Reading the file reports any error.
	if report, err := os.Stat(f.reportPath); err == nil && (os.SameFile(input, report) || !report.Mode().IsRegular()) {
		return fmt.Errorf("--report %s is the --file itself or not a regular file", f.reportPath)
	}
	if isStandardStreamLink(f.reportPath) {
		return fmt.Errorf("--report %s is a symbolic link to a standard stream, and the report would replace the link; pass the path of a regular file", f.reportPath)
	}
	probe, err := os.CreateTemp(filepath.Dir(f.reportPath), ".report-*")
	if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// isStandardStreamLink reports whether path is a symbolic link, such as /dev/stdout, to the file of a standard stream.
func isStandardStreamLink(path string) bool {
	if _, err := os.Readlink(path); err != nil {
		return false
	}
	target, _ := os.Stat(path) // os.SameFile is false for nil.
	return slices.ContainsFunc([]*os.File{os.Stdin, os.Stdout, os.Stderr}, func(stream *os.File) bool {
		streamInfo, _ := stream.Stat()
		return os.SameFile(target, streamInfo)
	})
}

// writeReport replaces the report atomically. It is private, because it holds memos.
func (f *fileFlags) writeReport(write func(io.Writer, time.Time) error) error {
	if f.reportPath == "" {
		return nil
	}
	file, err := os.CreateTemp(filepath.Dir(f.reportPath), ".report-*")
	if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	if err = errors.Join(write(file, time.Now()), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), f.reportPath)
	}
	if err != nil {
		return fmt.Errorf("--report: %w", errors.Join(err, os.Remove(file.Name())))
	}
	if err := durablefile.SyncOutputFile(vfs.Default, f.reportPath); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

func (e *environment) sendFile(command *cobra.Command, apiClient *client.Client, flags *fileFlags, submission *submissionFlags) error {
	if err := flags.completeOptions(submission); err != nil {
		return err
	} else if flags.shouldCancel {
		return e.cancelFile(command, apiClient, flags, submission)
	}
	data, err := paymentfile.ReadFile(flags.path)
	if err != nil {
		return fmt.Errorf("--file: %w", err)
	}
	plan, waitDuration, err := flags.planFile(command, apiClient, data, submission.timeout)
	if invalid, isInvalid := errors.AsType[*paymentfile.InvalidFileError](err); isInvalid && invalid.Message != nil {
		return errors.Join(err, flags.writeReport(invalid.WriteReport))
	} else if err != nil {
		return err
	}
	if err := flags.checkFileIsUnchanged(data); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if plan.LacksDuplicateCheck {
		command.PrintErrln("The rows were not compared with recent payments, which needs the scope submit.")
	}
	if flags.options.IsDryRun {
		return errors.Join(e.printFileResults(command, plan.Results), plan.CheckDuplicates(), plan.CheckClosedAccounts(), checkNodeCanPay(command.Context(), apiClient, plan))
	}
	ctx, cancel := context.WithTimeout(command.Context(), submission.timeout-waitDuration)
	defer cancel()
	bar := newProgressBar(command, "Sending", int64(len(plan.Results)))
	sendErr := plan.Send(ctx, !submission.skipWait, bar.addCount)
	bar.clearLine()
	if errors.As(sendErr, new(paymentfile.ReplanError)) {
		return fmt.Errorf("%s: %w", flags.path, sendErr)
	}
	return errors.Join(e.reportFileResults(command, flags, plan), checkFileOutcome(plan.Results, submission.skipWait, sendErr),
		plan.CheckDuplicates(), flags.checkFileIsUnchanged(data))
}

// checkNodeCanPay fails if the node would refuse the unsent payments of a dry run.
func checkNodeCanPay(ctx context.Context, apiClient *client.Client, plan *paymentfile.Plan) error {
	if !plan.HasUnsentPayments() {
		return nil
	}
	status, err := apiClient.GetStatus(ctx)
	if err == nil && status.PaymentProblem != "" {
		return fmt.Errorf("the node cannot send the unsent payments: %s", status.PaymentProblem)
	}
	return err
}

// checkFileIsUnchanged fails if a regular file no longer holds data, as when its export was still running.
func (f *fileFlags) checkFileIsUnchanged(data []byte) error {
	// A pipe has ended, and a file that was moved away is complete.
	if info, _ := os.Stat(f.path); info == nil || !info.Mode().IsRegular() {
		return nil
	}
	current, err := paymentfile.ReadFile(f.path)
	if err == nil && !bytes.Equal(current, data) {
		return fmt.Errorf("%s changed after it was read, so this run may lack some of its payments; repeat the command once the file is complete", f.path)
	}
	return err
}

// planFile does everything that precedes sending. It waits at most timeout for a node that is not current or is unavailable.
func (f *fileFlags) planFile(command *cobra.Command, apiClient *client.Client, data []byte, timeout time.Duration) (_ *paymentfile.Plan, waitDuration time.Duration, _ error) {
	bar := newProgressBar(command, "Checking for earlier payments", unknownTotal)
	defer bar.clearLine()
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	// A large file can take longer than timeout to plan, so only the node's silence ends that.
	planCtx, cancelPlan := context.WithCancelCause(command.Context())
	defer cancelPlan(nil)
	go func() { cancelPlan(waitForSilentNode(planCtx, apiClient, max(timeout, minProbeTimeout))) }()
	for startTime := time.Now(); ; waitDuration = time.Since(startTime) {
		plan, err := paymentfile.NewPlan(planCtx, apiClient, data, f.options)
		if err == nil {
			return plan, waitDuration, nil
		} else if planCtx.Err() != nil && command.Context().Err() == nil {
			return nil, waitDuration, fmt.Errorf("%s: %w", f.path, context.Cause(planCtx))
		} else if !isTransientPlanError(err) || !waitUntilCurrent(ctx, apiClient) {
			return nil, waitDuration, fmt.Errorf("%s: %w", f.path, err)
		}
	}
}

// isTransientPlanError reports whether a later plan can succeed. For example, a search is unavailable while too many
// pending transfers match it, and the backfill closes a gap in the member's history.
func isTransientPlanError(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return errors.Is(err, paymentfile.ErrNotCurrent) || errors.Is(err, paymentfile.ErrMissingHistory) ||
		(isProblem && problem.IsRetryable && problem.Status == http.StatusServiceUnavailable)
}

// While a file is planned, the command probes its node every probeInterval, and waits at least minProbeTimeout for the response.
const (
	probeInterval   = time.Second
	minProbeTimeout = 5 * time.Second
)

// waitForSilentNode returns an error once ctx ends, or the node gives no status for timeout.
func waitForSilentNode(ctx context.Context, apiClient *client.Client, timeout time.Duration) error {
	for {
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		_, err := apiClient.GetStatus(probeCtx)
		isSilent := err != nil && errors.Is(probeCtx.Err(), context.DeadlineExceeded)
		if cancel(); isSilent {
			return fmt.Errorf("nothing was sent, because the node has not responded for %s", timeout)
		}
	}
}

// waitUntilCurrent reports whether the node has a current checkpoint before ctx ends.
func waitUntilCurrent(ctx context.Context, apiClient *client.Client) bool {
	for {
		select {
		case <-time.After(nodePollInterval):
		case <-ctx.Done():
			return false
		}
		if network, err := apiClient.GetNetwork(ctx); err == nil && network.Reference.IsCurrent {
			return true
		}
	}
}

func (e *environment) printFileResults(command *cobra.Command, results []paymentfile.Result) error {
	defer printFileSummary(command, results)
	return e.writeFileResults(command.OutOrStdout(), results)
}

// reportFileResults writes the report first, since a closed pipe on standard output ends the process. It formats that output meanwhile.
func (e *environment) reportFileResults(command *cobra.Command, flags *fileFlags, plan *paymentfile.Plan) error {
	defer printFileSummary(command, plan.Results)
	var output bytes.Buffer
	var formatter errgroup.Group
	formatter.Go(func() error { return e.writeFileResults(&output, plan.Results) })
	reportErr, formatErr := flags.writeReport(plan.WriteReport), formatter.Wait()
	_, err := output.WriteTo(command.OutOrStdout())
	return errors.Join(reportErr, formatErr, err)
}

func (e *environment) writeFileResults(output io.Writer, results []paymentfile.Result) error {
	if e.isJSON {
		return printJSON(output, map[string]any{"results": results})
	}
	rows := append(make([][]string, 0, len(results)+1), []string{"ROW", "ID", "STATUS", "TO", "AMOUNT", "DETAIL"})
	for _, result := range results {
		detail := strings.TrimSpace(result.Reason + " " + result.ReasonDetail)
		if result.IsRepeat {
			detail = strings.TrimSpace("(already sent) " + detail)
		}
		rows = append(rows, []string{strconv.Itoa(result.Number), result.ID, string(result.Status),
			formatAccount(result.Creditor, result.CreditAccount), result.Amount + " " + result.Currency, detail})
	}
	return printTable(output, rows)
}

func printFileSummary(command *cobra.Command, results []paymentfile.Result) {
	counts, repeatCount := map[client.Status]int{}, 0
	for index := range results {
		if counts[results[index].Status]++; results[index].IsRepeat {
			repeatCount++
		}
	}
	var parts []string
	for _, status := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[status], status))
	}
	command.PrintErrf("File: %s\n", paymentfile.FormatTotals(results))
	command.PrintErrf("Payments: %s\n", strings.Join(parts, ", "))
	if repeatCount > 0 {
		command.PrintErrf("%d of %d were already sent by an earlier run, and were NOT paid again.\n", repeatCount, len(results))
	}
	if counts[client.StatusExpired]+counts[client.StatusRejected] > 0 {
		command.PrintErrln("Expired and rejected payments stay unpaid unless a run has --retry-rejected.")
	}
}

// checkFileOutcome fails unless every payment is final, or is stored by the node with --no-wait.
func checkFileOutcome(results []paymentfile.Result, skipWait bool, sendErr error) error {
	var openCount, failedCount int
	for index := range results {
		switch results[index].Status {
		case client.StatusFinal:
		case client.StatusPending, client.StatusTentative, client.StatusReserved:
			if !skipWait {
				openCount++
			}
		case paymentfile.StatusUnsent, paymentfile.StatusUnknown:
			openCount++
		case paymentfile.StatusUndetermined:
			return errors.Join(errors.New("an undetermined payment may be paid, unless its detail rules that out; look up its ID at the node of another member"), sendErr)
		default:
			failedCount++
		}
	}
	if openCount > 0 {
		return errors.Join(fmt.Errorf("the outcome of %d of %d payments is not known yet; repeat the command, which pays nothing twice", openCount, len(results)), sendErr)
	}
	// A node does not know what another node of its member has stored.
	if slices.ContainsFunc(results, func(result paymentfile.Result) bool { return result.Status == paymentfile.StatusRefused }) {
		return errors.Join(fmt.Errorf("%d of %d payments were not paid by this run; an earlier run at another node may still pay a refused one, so keep its ID and the --reference",
			failedCount, len(results)), sendErr)
	}
	if failedCount > 0 {
		return errors.Join(fmt.Errorf("%d of %d payments were not paid", failedCount, len(results)), sendErr)
	}
	return nil
}
