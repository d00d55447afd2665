package governancecommands

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

var outcomeTexts = map[string]string{
	"":                "'lindqvist governance list' shows whether its change is in effect",
	outcomeEnacted:    "it was enacted, and its change is in effect",
	outcomeWithdrawn:  "it was withdrawn",
	outcomeNotEnacted: "it has since been withdrawn or has expired, so its change is not in effect",
}

func (e *environment) printResult(command *cobra.Command, result actionResult) error {
	if e.isJSON {
		return config.WriteJSON(command.OutOrStdout(), result)
	}
	text := "These values are already registered, so nothing was sent."
	if result.Position != nil {
		text = fmt.Sprintf("The action is final at position %d.", *result.Position)
	} else if result.EndedCount != nil {
		text = "The payment key is already revoked."
	}
	text += fmt.Sprintf(" The ledger is in epoch %d.\n", result.Epoch)
	if result.EndedCount != nil && *result.EndedCount > 0 {
		text += fmt.Sprintf("Pending operations that now have an outcome: %d.\n", *result.EndedCount)
	}
	if result.Proposal != nil {
		text += formatProposal(result.Proposal)
	} else if result.Hash != "" {
		text += fmt.Sprintf("Proposal %s is closed: %s.\n", result.Hash, outcomeTexts[result.Outcome])
	}
	_, err := io.WriteString(command.OutOrStdout(), text)
	return err
}

func formatProposal(proposal *client.Proposal) string {
	var text bytes.Buffer
	fmt.Fprintf(&text, "Proposal %s by %s, open until %s\n  Votes: %d of %d required (%s)\n", proposal.Hash, proposal.Proposer,
		proposal.ExpiresAt.Format(time.RFC3339), proposal.VoteCount, proposal.RequiredVoteCount, strings.Join(proposal.Voters, ", "))
	if proposal.RequiredReadyCount > 0 {
		fmt.Fprintf(&text, "  Ready signers: %d of %d required\n", proposal.ReadyCount, proposal.RequiredReadyCount)
	}
	if proposal.RequiredReadyProducerCount > 0 {
		fmt.Fprintf(&text, "  Ready producers: %d of %d required\n", proposal.ReadyProducerCount, proposal.RequiredReadyProducerCount)
	}
	if len(proposal.ReadyMembers) > 0 {
		fmt.Fprintf(&text, "  Declared ready: %s\n", strings.Join(proposal.ReadyMembers, ", "))
	}
	if proposal.Problem != "" {
		fmt.Fprintf(&text, "  Not applicable: %s\n", proposal.Problem)
	}
	text.WriteString("  Change: ")
	if json.Indent(&text, proposal.Change, "  ", "  ") != nil {
		text.WriteString("not held by this node")
	}
	return text.String() + "\n"
}

func printState(output io.Writer, state *administration.State) error {
	current, table := state.Current, tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Epoch %d, protocol version %d, configuration hash %s\n", current.Number, current.ProtocolVersion, current.ComputeHash())
	if !state.Checkpoint.IsCurrent {
		fmt.Fprintln(table, "Warning: the node is not current; other nodes may be ahead.")
	}
	fmt.Fprintln(table, "\nMEMBER\tSTATE\tREGION\tADDRESS\tPRODUCER\tSIGNER")
	for _, member := range current.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%q\t%t\t%t\n", member.Name, cmp.Or(member.State, "active"), member.Region, member.Address, member.IsProducer, member.IsSigner)
	}
	fmt.Fprintln(table, "\nCURRENCY\tISSUERS AND CAPS")
	for _, currency := range current.Currencies {
		var issuers []string
		for _, issuer := range currency.Issuers {
			issuers = append(issuers, issuer.Member+" "+protocol.FormatAmount(issuer.CapMinorUnits, currency.Exponent))
		}
		fmt.Fprintf(table, "%s\t%s\n", currency.Code, cmp.Or(strings.Join(issuers, ", "), "none"))
	}
	parameters, err := json.Marshal(current.Parameters)
	if err != nil {
		return err
	}
	fmt.Fprintf(table, "\nParameters: %s\n", parameters)
	for _, warning := range ceremony.ListWarnings(current) {
		fmt.Fprintf(table, "Warning: %s.\n", warning)
	}
	fmt.Fprintf(table, "\nOpen proposals: %d\n", len(state.Proposals))
	for index := range state.Proposals {
		fmt.Fprintf(table, "\n%s%s", formatProposal(&state.Proposals[index]), formatChangedRoles(state, state.Proposals[index].Hash))
	}
	return table.Flush()
}

// formatChangedRoles names the members whose roles a proposal would change, since it may also list unchanged ones.
func formatChangedRoles(state *administration.State, hash string) string {
	change, err := state.FindChange(hash)
	if err != nil {
		return ""
	}
	var text strings.Builder
	for _, roles := range change.Roles {
		if index := findMember(state.Current, roles.Member); index >= 0 {
			if member := state.Current.Members[index]; member.IsProducer != roles.IsProducer || member.IsSigner != roles.IsSigner {
				fmt.Fprintf(&text, "  New roles of %s: producer %t, signer %t\n", roles.Member, roles.IsProducer, roles.IsSigner)
			}
		}
	}
	return text.String()
}
