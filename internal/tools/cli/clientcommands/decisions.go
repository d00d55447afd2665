package clientcommands

import (
	"cmp"
	"context"
	"fmt"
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
			results, err := d.submitDecisions(command, apiClient, flags, decisions)
			return cmp.Or(err, d.printResults(command, arguments, results))
		}
		return d.submitOperation(command, flags, func(ctx context.Context, id string, expiresAt time.Time, options client.Options) (client.Operation, error) {
			decisions[0].ID, decisions[0].ExpiresAt = id, expiresAt
			return d.submitOne(apiClient, ctx, d.buildRequest(decisions[0]), options)
		})
	})
	return command
}

// submitDecisions derives each ID from --id and the original, so a repeat of the command repeats each decision.
func (d decisionCommand[T]) submitDecisions(command *cobra.Command, apiClient *client.Client, flags *submissionFlags, decisions []client.AcceptanceRequest) ([]client.Result, error) {
	expiresAt, err := parseTimeFlag("expires-at", flags.expiresAt)
	if err != nil {
		return nil, err
	}
	namespace, err := uuid.Parse(flags.selectID(command))
	if err != nil {
		return nil, fmt.Errorf("--id %q is not a UUID", flags.id)
	}
	requests := make([]T, len(decisions))
	for index, decision := range decisions {
		decision.ID, decision.ExpiresAt = uuid.NewSHA1(namespace, []byte(decision.OriginalDebtor+"/"+decision.OriginalID)).String(), expiresAt
		requests[index] = d.buildRequest(decision)
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	results, err := d.submitAll(apiClient, ctx, requests, client.Options{Wait: !flags.skipWait, OmitMemos: !d.isJSON})
	if err != nil {
		return nil, fmt.Errorf("not every outcome is known; repeat the command with --id %s: %w", namespace, err)
	}
	return results, nil
}

// printResults fails if a decision is refused, rejected or expired.
func (e *environment) printResults(command *cobra.Command, originals []string, results []client.Result) error {
	if len(results) == 0 {
		return nil
	}
	rows, failedCount := [][]string{{"ORIGINAL", "DECISION", "REASON"}}, 0
	for index, result := range results {
		if result.Error != nil {
			rows = append(rows, []string{originals[index], "not sent", result.Error.Detail})
		} else {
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
