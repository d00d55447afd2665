package main

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/lab/reference"
	"github.com/lindqvist-cooperative/ledger/internal/server/api"
)

//go:generate go test -run ^TestReferencePagesAreCurrent$ -update-reference

var updatesReference = flag.Bool("update-reference", false, "rewrite the generated pages of docs/reference")

func TestReferencePagesAreCurrent(t *testing.T) {
	description, err := api.DescribeAPI()
	require.NoError(t, err)
	apiPage, err := reference.RenderAPI(description)
	require.NoError(t, err)
	configurationPage, err := reference.RenderConfiguration()
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"api.md": apiPage, "commands.md": reference.RenderCommands(newRootCommand()), "configuration.md": configurationPage,
	} {
		path := filepath.Join("..", "..", "docs", "reference", name)
		if *updatesReference {
			require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		}
		if string(readFile(t, path)) != expected {
			t.Errorf("docs/reference/%s is outdated; run `go generate ./cmd/lindqvist`", name)
		}
	}
}
