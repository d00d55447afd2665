package main

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

func TestNoTokenOfACompromisedSecondaryOutlastsTheRunbook(t *testing.T) {
	testtier.RequireFull(t)
	c, runbook := startCooperative(t, "--nodes", "4", "--secondaries", "1"), readManual(t, "runbook.md")
	primary, secondary := c[0], c[4]
	planted, err := secondary.client.CreateToken(t.Context(), client.TokenRequest{Name: "planted", Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit}})
	require.NoError(t, err)
	devnettest.WaitUntil(t, "the primary has the token", func() bool {
		tokens, err := primary.client.ListTokens(t.Context())
		return err == nil && slices.ContainsFunc(tokens, func(token client.Token) bool { return token.Name == planted.Name })
	})
	secrets := []string{planted.Secret, primary.APIToken}

	signalAndWait(t, secondary.Node, syscall.SIGKILL)
	c[:4].updateMember(primary, "remove-secondary 1")
	primary.runScript(0, runbook.findBlock("api.token.new"))
	signalAndWait(t, primary.Node, syscall.SIGTERM)
	primary.startNode()
	primary.waitUntilReady()
	primary.runScript(0, runbook.findBlock("lindqvist token revoke"))

	for _, secret := range secrets {
		for _, command := range []string{transferCommand + "member-001/usd", "lindqvist statement usd"} {
			devnettest.RequireText(t, primary.runScript(1, command, "LINDQVIST_API_TOKEN="+secret), client.CodeUnauthenticated)
		}
	}
	primary.runScript(0, transferCommand+"member-001/usd")
}
