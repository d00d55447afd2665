package clientcommands

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// decisionCommand sends a request of type T for each of its arguments.
type decisionCommand[T any] struct {
	*environment
	buildRequest func(client.AcceptanceRequest) T
	submitOne    func(*client.Client, context.Context, T, client.Options) (client.Operation, error)
	submitAll    func(*client.Client, context.Context, []T, client.Options) ([]client.Result, error)
}

func newAcceptanceCommand(environment *environment) *cobra.Command {
	return decisionCommand[client.AcceptanceRequest]{
		environment, func(request client.AcceptanceRequest) client.AcceptanceRequest { return request }, (*client.Client).AcceptTransfer, (*client.Client).AcceptTransfers,
	}.newCommand("accept DEBTOR/ID...", "Settle reserved transfers, as their creditor")
}

func newRefusalCommand(environment *environment) *cobra.Command {
	var reason string
	buildRefusal := func(r client.AcceptanceRequest) client.RefusalRequest {
		return client.RefusalRequest{ID: r.ID, OriginalDebtor: r.OriginalDebtor, OriginalID: r.OriginalID, Reason: reason, ExpiresAt: r.ExpiresAt}
	}
	command := decisionCommand[client.RefusalRequest]{
		environment, buildRefusal, (*client.Client).RefuseTransfer, (*client.Client).RefuseTransfers,
	}.newCommand("refuse DEBTOR/ID... --reason CODE", "Release reserved transfers, or decline the recalls with these IDs")
	command.Flags().StringVar(&reason, "reason", "", reasonUsage)
	usage.RequireFlags(command, "reason")
	return command
}

func (d decisionCommand[T]) newCommand(use, summary string) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.MinimumNArgs(1)}
	flags := addSubmissionFlags(command)
	command.RunE = d.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) (err error) {
		decisions := make([]client.AcceptanceRequest, len(arguments))
		for index, argument := range arguments {
			decisions[index].OriginalDebtor, decisions[index].OriginalID, err = parseOriginal(argument)
			if err != nil {
				return err
			}
		}
		if len(decisions) > 1 {
			return d.submitDecisions(command, apiClient, flags, decisions)
		}
		return d.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			decisions[0].ID, decisions[0].ExpiresAt = id, expiresAt
			return d.submitOne(apiClient, ctx, d.buildRequest(decisions[0]), options)
		})
	})
	return command
}

// submitDecisions derives each ID from --id and the original, so a repeat of the command repeats each decision.
func (d decisionCommand[T]) submitDecisions(command *cobra.Command, apiClient *client.Client, flags *submissionFlags, decisions []client.AcceptanceRequest) error {
	expiresAt, err := parseTimeFlag("expires-at", flags.expiresAt)
	if err != nil {
		return err
	}
	namespace, err := uuid.Parse(flags.selectID(command))
	if err != nil {
		return fmt.Errorf("--id %q is not a UUID", flags.id)
	}
	requests, originals := make([]T, len(decisions)), make([]string, len(decisions))
	for index, decision := range decisions {
		originals[index] = decision.OriginalDebtor + "/" + decision.OriginalID
		decision.ID, decision.ExpiresAt = uuid.NewSHA1(namespace, []byte(originals[index])).String(), expiresAt
		requests[index] = d.buildRequest(decision)
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	results, err := d.submitAll(apiClient, ctx, requests, client.Options{Wait: !flags.skipWait, OmitMemos: !d.isJSON})
	describeUnknownOutcome := func(cause error) error {
		return fmt.Errorf("not every outcome is known; repeat the command with --id %s: %w", namespace, cause)
	}
	if err != nil {
		return describeUnknownOutcome(err)
	}
	err = d.printResults(command, originals, results)
	if index := slices.IndexFunc(results, isOutcomeUnknown); index >= 0 {
		return describeUnknownOutcome(results[index].Error)
	}
	return err
}

// isOutcomeUnknown reports whether result has an error although this or an earlier request may have stored its decision.
func isOutcomeUnknown(result client.Result) bool {
	problem := result.Error
	return problem != nil && ((problem.IsRetryable && problem.Code != client.CodeNotFinal) || problem.IsInDoubt || problem.Code == client.CodeHistoryPruned)
}

// printResults fails if a decision is refused, rejected or expired.
func (e *environment) printResults(command *cobra.Command, originals []string, results []client.Result) error {
	rows, failedCount := [][]string{{"ORIGINAL", "DECISION", "REASON"}}, 0
	for index, result := range results {
		switch {
		case isOutcomeUnknown(result):
			rows = append(rows, []string{originals[index], "unknown", result.Error.Detail})
		case result.Error != nil:
			rows = append(rows, []string{originals[index], "not sent", result.Error.Detail})
		default:
			rows = append(rows, []string{originals[index], string(result.Status), strings.TrimSpace(result.Reason + " " + result.ReasonDetail)})
		}
		if result.Error != nil || checkOutcome(result.Operation) != nil {
			failedCount++
		}
	}
	err := e.printRows(command, &client.Results{Results: results}, rows)
	if err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d decisions failed", failedCount, len(results))
	}
	return err
}
