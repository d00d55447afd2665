package clientcommands

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

const maxConcurrentDeclineCount = 16

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "token", Short: "Create, list and revoke API tokens; approve their payments", Args: cobra.NoArgs,
		Example: "  lindqvist token create auditor --scopes read,read_memos\n" +
			"  lindqvist token create payroll --scopes read,submit --daily USD=250000,EUR=100000 --approval-threshold USD=10000",
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	e := newEnvironment(command)
	command.AddCommand(
		newTokenCreateCommand(e),
		&cobra.Command{Use: "list", Short: "List the named tokens", Args: cobra.NoArgs, RunE: e.withClient(e.listTokens)},
		&cobra.Command{Use: "revoke NAME", Short: "Revoke a token on all of the member's nodes, and end its pending payments", Args: usage.RequireArguments(1), RunE: e.withClient(e.revokeToken)},
		&cobra.Command{Use: "approvals", Short: "List the payments that exceeded an approval threshold", Args: cobra.NoArgs, RunE: e.withClient(e.listApprovals)},
		&cobra.Command{Use: "approve APPROVAL_ID...", Short: "Let the requesting token repeat a payment; stop at the first error", Args: cobra.MinimumNArgs(1), RunE: e.withClient(e.approvePayments)},
		&cobra.Command{Use: "decline APPROVAL_ID...", Short: "Decline a payment or withdraw its approval, which cancels its ID; try every one despite errors", Args: cobra.MinimumNArgs(1), RunE: e.withClient(e.declinePayments)},
	)
	return command
}

// parseLimitFlags merges three lists such as "USD=100,EUR=50" by currency.
func parseLimitFlags(perPayment, daily, threshold string) (limits []client.TokenLimit, _ error) {
	for _, flag := range []struct {
		name, text string
		getField   func(*client.TokenLimit) *string
	}{
		{"per-payment", perPayment, func(limit *client.TokenLimit) *string { return &limit.PerPayment }},
		{"daily", daily, func(limit *client.TokenLimit) *string { return &limit.Daily }},
		{"approval-threshold", threshold, func(limit *client.TokenLimit) *string { return &limit.ApprovalThreshold }},
	} {
		if flag.text == "" {
			continue
		}
		for item := range strings.SplitSeq(flag.text, ",") {
			currency, amount, _ := strings.Cut(item, "=")
			index := slices.IndexFunc(limits, func(limit client.TokenLimit) bool { return limit.Currency == currency })
			if index < 0 {
				index, limits = len(limits), append(limits, client.TokenLimit{Currency: currency})
			}
			field := flag.getField(&limits[index])
			if amount == "" || *field != "" {
				return nil, fmt.Errorf("--%s %q: expected one CURRENCY=AMOUNT per currency, such as USD=1000,EUR=500", flag.name, flag.text)
			}
			*field = amount
		}
	}
	return limits, nil
}

func newTokenCreateCommand(e *environment) *cobra.Command {
	command := &cobra.Command{Use: "create NAME --scopes LIST", Short: "Create a token, and print its secret once", Args: usage.RequireArguments(1)}
	flags := command.Flags()
	scopes := flags.String("scopes", "", "`LIST` of read, read_memos, submit, decide, approve and operate")
	perPayment := flags.String("per-payment", "", "the largest payment, as a `LIST` such as USD=1000,EUR=500; a token with limits cannot pay in other currencies")
	daily := flags.String("daily", "", "the largest sum per day in UTC, as such a `LIST`")
	threshold := flags.String("approval-threshold", "", "the largest payment without another token's approval, as such a `LIST`")
	expiresAt := flags.String("expires-at", "", "RFC 3339 `TIME` from which the token is refused (default: no expiry)")
	usage.RequireFlags(command, "scopes")
	command.RunE = e.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		limits, err := parseLimitFlags(*perPayment, *daily, *threshold)
		if err != nil {
			return err
		}
		request := client.TokenRequest{Name: arguments[0], Limits: limits}
		if request.ExpiresAt, err = parseTimeFlag("expires-at", *expiresAt); err != nil {
			return err
		}
		for scope := range strings.SplitSeq(*scopes, ",") {
			request.Scopes = append(request.Scopes, client.Scope(scope))
		}
		token, err := apiClient.CreateToken(command.Context(), request)
		if err != nil {
			return err
		}
		fields := []field{{"Name", token.Name}, {"Scopes", formatScopes(token)}, {"Limits", formatLimits(token)}, {"Expires", formatTokenExpiry(token)}, {"Token", token.Secret}}
		if slices.Contains([]string{"read", "read,read_memos"}, formatScopes(token)) {
			fields = append(fields, field{"Console", console.FormatLink(apiClient.GetURL(), token.Secret)})
		}
		return e.printResult(command, &token, fields)
	})
	return command
}

func formatScopes(token client.Token) string {
	var names []string
	for _, scope := range token.Scopes {
		names = append(names, string(scope))
	}
	return strings.Join(names, ",")
}

func formatTokenExpiry(token client.Token) string {
	if token.ExpiresAt.IsZero() {
		return "never"
	}
	return formatTime(token.ExpiresAt)
}

func formatLimits(token client.Token) string {
	var descriptions []string
	for _, limit := range token.Limits {
		var bounds []string
		for _, bound := range []field{
			{"per payment", limit.PerPayment}, {"daily", limit.Daily}, {"spent today", token.SpentToday[limit.Currency]}, {"approval above", limit.ApprovalThreshold},
		} {
			if bound.value != "" {
				bounds = append(bounds, bound.label+" "+bound.value)
			}
		}
		descriptions = append(descriptions, limit.Currency+" "+strings.Join(bounds, ", "))
	}
	return strings.Join(descriptions, "; ")
}

func (e *environment) listTokens(command *cobra.Command, apiClient *client.Client, _ []string) error {
	tokens, err := apiClient.ListTokens(command.Context())
	if err != nil {
		return err
	}
	return e.printRows(command, &client.TokenList{Tokens: tokens}, listTokenRows(tokens...))
}

func (e *environment) revokeToken(command *cobra.Command, apiClient *client.Client, arguments []string) error {
	token, err := apiClient.RevokeToken(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return e.printRows(command, &token, listTokenRows(token))
}

func listTokenRows(tokens ...client.Token) [][]string {
	rows := [][]string{{"NAME", "STATE", "SCOPES", "CREATED", "BY", "EXPIRES", "LIMITS"}}
	for _, token := range tokens {
		state := "valid"
		if token.IsRevoked {
			state = "revoked"
		} else if token.IsExpired {
			state = "expired"
		}
		rows = append(rows, []string{token.Name, state, formatScopes(token), formatTime(token.CreatedAt), token.CreatedBy, formatTokenExpiry(token), formatLimits(token)})
	}
	return rows
}

func (e *environment) listApprovals(command *cobra.Command, apiClient *client.Client, _ []string) error {
	approvals, err := apiClient.ListApprovals(command.Context())
	if err != nil {
		return err
	}
	return e.printRows(command, &client.ApprovalList{Approvals: approvals}, listApprovalRows(approvals...))
}

func (e *environment) approvePayments(command *cobra.Command, apiClient *client.Client, ids []string) error {
	var approvals []client.Approval
	for _, id := range ids {
		approval, err := apiClient.DecideApproval(command.Context(), id, client.ApprovalApproved)
		if err != nil {
			return fmt.Errorf("stopped at %s, after %d of %d: %w", id, len(approvals), len(ids), err)
		}
		approvals = append(approvals, approval)
	}
	return e.printRows(command, &client.ApprovalList{Approvals: approvals}, listApprovalRows(approvals...))
}

// declinePayments sends the declines concurrently, so that neither the error nor the retries of one leave another payment approved.
func (e *environment) declinePayments(command *cobra.Command, apiClient *client.Client, ids []string) error {
	approvals, failures := make([]client.Approval, len(ids)), make([]error, len(ids))
	semaphore := make(chan struct{}, maxConcurrentDeclineCount)
	var group sync.WaitGroup
	for index, id := range ids {
		semaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-semaphore }()
			var err error
			if approvals[index], err = apiClient.DecideApproval(command.Context(), id, client.ApprovalDeclined); err != nil {
				failures[index] = fmt.Errorf("%s: %w", id, err)
			}
		})
	}
	group.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("%d of %d declines failed:\n%w", len(failures), len(ids), errors.Join(failures...))
	}
	return e.printRows(command, &client.ApprovalList{Approvals: approvals}, listApprovalRows(approvals...))
}

func listApprovalRows(approvals ...client.Approval) [][]string {
	rows := [][]string{{"APPROVAL_ID", "STATUS", "TOKEN", "TYPE", "ID", "FROM", "TO", "AMOUNT", "COUNTER LEG", "MEMO"}}
	for _, approval := range approvals {
		operation := &approval.Operation
		rows = append(rows, slices.Concat([]string{approval.ID, approval.Status, approval.RequestedBy, operation.Type}, listPaymentCells(operation),
			[]string{formatCounterLeg(operation), formatMemo(operation.Memo, operation.IsMemoUnreadable)}))
	}
	return rows
}
