package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
)

// maxListedNodeCount keeps the instructions on one screen.
const maxListedNodeCount = 10

// PrintInstructions tells the user of a ready devnet how to reach it, and runs the demo if asked.
func (d *Devnet) PrintInstructions(ctx context.Context, output io.Writer, runsDemo bool) error {
	examples, err := d.findExamples()
	if err != nil {
		return err
	}
	consoleLink, err := d.createConsoleLink(ctx)
	if err != nil {
		return fmt.Errorf("create the console's token: %w", err)
	}
	fmt.Fprintf(output, "%d nodes are ready. %s lists them.\n\n", len(d.Nodes), filepath.Join(d.Directory, manifestFileName))
	for _, node := range d.Nodes[:min(len(d.Nodes), maxListedNodeCount)] {
		fmt.Fprintf(output, "  %s  %-13s  %s  pid %d\n", node.GetName(), node.Region, node.APIURL, node.PID)
	}
	fmt.Fprintf(output, "\nTo watch the ledger in a browser:\n\n  %s\n", consoleLink)
	fmt.Fprintf(output, "\nTo use the client commands as %s, in another terminal:\n\n  %s\n", d.Nodes[0].Member, formatExports(d.Nodes[0]))
	if len(examples) > 0 {
		fmt.Fprintf(output, "\nTo send a transfer and wait until it is final:\n\n%s\n", d.formatCurlCommand(examples[0]))
	}
	if runsDemo && len(examples) == 0 {
		return errors.New("the demo needs two members with accounts in one currency, and a balance of " + demoAmount + " in one of them")
	} else if runsDemo {
		if err := d.runDemo(ctx, output, examples); err != nil {
			return err
		}
	}
	fmt.Fprintln(output, "\nThe devnet keeps running. Press Ctrl-C to stop it.")
	if d.isTemporary {
		fmt.Fprintln(output, "Its ledger is then deleted; use --data-dir to keep one.")
	}
	return nil
}

// createConsoleLink returns a link with a new read-only token, which replaces that of an earlier run.
func (d *Devnet) createConsoleLink(ctx context.Context) (string, error) {
	const tokenName = "devnet-console"
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: d.Nodes[0].APIURL, Token: d.Nodes[0].APIToken}})
	if err != nil {
		return "", err
	}
	tokens, err := apiClient.ListTokens(ctx)
	if slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == tokenName }) { // Any revocation writes ledger entries.
		_, err = apiClient.RevokeToken(ctx, tokenName)
	}
	if err != nil {
		return "", err
	}
	token, err := apiClient.CreateToken(ctx, client.TokenRequest{Name: tokenName, Scopes: []client.Scope{client.ScopeRead, client.ScopeReadMemos}})
	return console.FormatLink(d.Nodes[0].APIURL, token.Secret), err
}

func (d *Devnet) formatCurlCommand(example exampleTransfer) string {
	node := d.Nodes[example.Debtor]
	example.ID = protocol.NewDatedID().String()      // The demo must not consume it.
	body, _ := json.Marshal(example.TransferRequest) // It has only strings and a zero time.
	return strings.Join([]string{
		fmt.Sprintf("  curl '%s/v1/transfers?wait=final'", node.APIURL),
		fmt.Sprintf("-H 'Authorization: Bearer %s' -H 'Content-Type: application/json'", node.APIToken),
		fmt.Sprintf("-d '%s'", body),
	}, " \\\n    ")
}
