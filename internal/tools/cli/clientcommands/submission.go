package clientcommands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const defaultTimeout = time.Minute

// submissionFlags are the flags of every command that submits an operation.
type submissionFlags struct {
	id, expiresAt string
	skipWait      bool
	timeout       time.Duration
	// movesMoney is set if a rerun under another ID would pay again.
	movesMoney bool
}

func addSubmissionFlags(command *cobra.Command) *submissionFlags {
	flags := addWaitFlags(command)
	command.Flags().StringVar(&flags.id, "id", "", "`UUID` of the operation; repeating a command with the same one never executes twice (default: random)")
	command.Flags().StringVar(&flags.expiresAt, "expires-at", "", "RFC 3339 `TIME` after which the operation cannot execute (default: the ledger's default lifetime)")
	return flags
}

// addPaymentFlags is addSubmissionFlags for a command that moves money.
func addPaymentFlags(command *cobra.Command) *submissionFlags {
	flags := addSubmissionFlags(command)
	flags.movesMoney = true
	command.Flag("id").Usage = "`UUID` of the operation; repeating a command with the same one never pays twice (required in scripts; default at a terminal: random)"
	return flags
}

// checkID refuses a random ID in a script, whose rerun after a timeout would pay again.
func (f *submissionFlags) checkID(command *cobra.Command) error {
	input, isFile := command.InOrStdin().(*os.File)
	if f.id != "" || !f.movesMoney || !isFile || term.IsTerminal(int(input.Fd())) {
		return nil
	}
	return fmt.Errorf("nothing was sent: --id is required when standard input is not a terminal, so that a rerun cannot pay twice; "+
		"give each payment its own UUID and keep it for every repeat, such as --id %s", client.NewID())
}

func addWaitFlags(command *cobra.Command) *submissionFlags {
	flags := &submissionFlags{}
	command.Flags().BoolVar(&flags.skipWait, "no-wait", false, "return once the node has stored the operation")
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultTimeout, "how long to wait for finality")
	return flags
}

// selectID prints a random ID before anything is sent, so that an interrupted command can be repeated.
func (f *submissionFlags) selectID(command *cobra.Command) string {
	id := cmp.Or(f.id, client.NewID())
	if f.id == "" {
		command.PrintErrf("Using --id %s\n", id)
	}
	return id
}

type submitFunc func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error)

// submitOperation submits, waits and prints. It fails unless the operation is final, or is accepted
// with --no-wait.
func (e *environment) submitOperation(command *cobra.Command, flags *submissionFlags, submit submitFunc) error {
	expiresAt, err := parseTimeFlag("expires-at", flags.expiresAt)
	if err = cmp.Or(err, flags.checkID(command)); err != nil {
		return err
	}
	id := flags.selectID(command)
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	operation, err := submit(ctx, id, expiresAt, client.Options{})
	// The first wait ends at a reservation, so that a timeout of the second does not report a debited transfer as pending.
	for _, options := range []client.Options{{Wait: true, SkipDecisions: true}, {Wait: true}} {
		if err != nil || flags.skipWait || operation.Status.IsTerminal() {
			break
		}
		if operation.Status == client.StatusReserved && !options.SkipDecisions {
			command.PrintErrf("The transfer is reserved; %s can accept or refuse it until %s.\n", operation.Creditor, formatTime(operation.DecisionDeadline))
		}
		var latest client.Operation
		latest, err = submit(ctx, id, expiresAt, options)
		if latest.Status != "" {
			operation = latest
		}
	}
	// A refusal decides nothing after an attempt that was, or may have been, stored.
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && operation.Status == "" && !problem.IsInDoubt {
		if problem.Code == client.CodeApprovalRequired {
			return fmt.Errorf("nothing was sent, and an approval applies only with --id %s: %w", id, err)
		}
		if problem.Code == client.CodeNotFinal && problem.IsRetryable {
			return fmt.Errorf("this command sent nothing; if the original's status changes, repeat it with --id %s: %w", id, problem)
		}
		if problem.Status < http.StatusInternalServerError && !problem.IsRetryable {
			return flags.describeRefusal(problem)
		}
	}
	if operation.Status != "" {
		if err := e.printResult(command, &operation, describeOperation(&operation)); err != nil {
			return err
		}
	}
	if operation.Status == client.StatusReserved && errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%s has not decided within --timeout %s", operation.Creditor, flags.timeout)
	}
	if err != nil && flags.id != "" {
		return fmt.Errorf("the outcome of %s is not known yet; repeat the command, which cannot execute twice: %w", id, err)
	} else if err != nil {
		return fmt.Errorf("the outcome is not known yet; repeat the command with --id %s, which cannot execute twice: %w", id, err)
	}
	return checkOutcome(&operation)
}

// describeRefusal names the limit of a refusal that depends on the token, the node or the time: the command may be a repeat.
func (f *submissionFlags) describeRefusal(problem *client.Problem) error {
	dependsOnTime := problem.Field == "expires_at" || problem.Field == "settle_by"
	if f.id == "" || (problem.Status != http.StatusUnauthorized && problem.Status != http.StatusForbidden && !dependsOnTime) {
		return problem
	}
	return fmt.Errorf("%w; an earlier command with --id %s may still execute, so keep that ID", problem, f.id)
}

func checkOutcome(operation *client.Operation) error {
	if operation.Status == client.StatusRejected || operation.Status == client.StatusExpired {
		err := fmt.Errorf("%s %s is %s: %s %s", operation.Type, operation.ID, operation.Status, operation.Reason, operation.ReasonDetail)
		if operation.RetryID != "" {
			err = fmt.Errorf("%w; to retry, use --id %s", err, operation.RetryID)
		}
		return err
	}
	return nil
}

func describeOperation(operation *client.Operation) []field {
	source, destination := formatAccount(operation.Debtor, operation.DebitAccount), formatAccount(operation.Creditor, operation.CreditAccount)
	if operation.Type == protocol.KindRedeem.String() && destination != "" { // It debits that account of a removed member.
		source, destination = destination, ""
	}
	fields := []field{
		{"Type", operation.Type},
		{"ID", operation.ID},
		{"Status", string(operation.Status)},
		{"Reason", strings.TrimSpace(operation.Reason + " " + operation.ReasonDetail)},
		{"Retry ID", operation.RetryID},
		{"From", source},
		{"To", destination},
	}
	if operation.Amount != "" {
		fields = append(fields, field{"Amount", operation.Amount + " " + operation.Currency})
	} else {
		fields = append(fields, field{"Currency", operation.Currency})
	}
	fields = append(fields, field{"Counter leg", formatCounterLeg(operation)})
	fields = append(fields, describeMemo(operation)...)
	fields = append(fields, describeDetails(operation)...)
	fields = append(fields, field{"Timeline", formatTimeline(operation)})
	if operation.Position == nil {
		return append(fields, field{"Expires at", formatTime(operation.ExpiresAt)})
	}
	return append(fields, field{"Position", strconv.FormatUint(*operation.Position, 10)}, field{"Ledger time", formatOperationTime(operation)})
}

func formatTimeline(operation *client.Operation) string {
	timeline, lastStage := operation.Timeline, client.StatusFinal
	if timeline == nil {
		return ""
	}
	if operation.Status == client.StatusReserved || operation.DecisionPosition != nil {
		lastStage = client.StatusReserved
	}
	formatStage := func(name string, instant time.Time) string {
		if instant.IsZero() {
			return ""
		}
		return fmt.Sprintf(", %s after %s", name, instant.Sub(timeline.AcceptedAt))
	}
	return "accepted " + formatTime(timeline.AcceptedAt) + formatStage("sent", timeline.SentAt) + formatStage("included", timeline.IncludedAt) + formatStage(string(lastStage), timeline.FinalAt)
}

func formatCounterLeg(operation *client.Operation) string {
	leg := operation.CounterLeg
	if leg == nil {
		return ""
	}
	return fmt.Sprintf("%s %s from %s to %s", leg.Amount, leg.Currency, formatAccount(operation.Creditor, leg.DebitAccount), formatAccount(operation.Debtor, leg.CreditAccount))
}

func formatAccount(member, account string) string {
	if account == "" {
		return ""
	}
	return member + "/" + account
}
