package clientcommands_test

import (
	"os"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

func TestMain(m *testing.M) {
	testtier.OverlapWaitingTests()
	m.Run()
}

// apiURLs and apiTokens replace the environment variables, which parallel tests cannot set.
var apiURLs, apiTokens testVariable

// testVariable maps the name of a test to a value, which its subtests inherit.
type testVariable struct{ values sync.Map }

func (v *testVariable) setValue(t *testing.T, value string) {
	v.values.Store(t.Name(), value)
	t.Cleanup(func() { v.values.Delete(t.Name()) })
}

func (v *testVariable) getValue(t *testing.T) string {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if value, isSet := v.values.Load(name); isSet {
			return value.(string)
		}
	}
	return ""
}

func setAPIURL(t *testing.T, url string) { apiURLs.setValue(t, url) }

func setAPIToken(t *testing.T, token string) { apiTokens.setValue(t, token) }

// buildEnvironment returns the environment of a program that connects as the commands of t do.
func buildEnvironment(t *testing.T) []string {
	return append(os.Environ(), "LINDQVIST_API_URL="+apiURLs.getValue(t), "LINDQVIST_API_TOKEN="+apiTokens.getValue(t))
}

// addConnectionFlags adds --api-url and --token-file with the values of t, unless the command lacks them or arguments have their own.
func addConnectionFlags(t *testing.T, root *cobra.Command, arguments []string) []string {
	command, _, err := root.Find(arguments)
	if err != nil || command.Flag("api-url") == nil || slices.Contains(arguments, "--devnet") {
		return arguments
	}
	if url := apiURLs.getValue(t); url != "" && !slices.Contains(arguments, "--api-url") {
		arguments = append(arguments, "--api-url="+url)
	}
	if token := apiTokens.getValue(t); token != "" && !slices.Contains(arguments, "--token-file") {
		arguments = append(arguments, "--token-file="+writeFile(t, "api.token", []byte(token)))
	}
	return arguments
}
