package haproxy_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A reload parses the file again in the environment that the first parse has set.
func TestConfigurationTestsNoVariableThatItSets(t *testing.T) {
	text, err := os.ReadFile("haproxy.cfg")
	require.NoError(t, err)
	assignments := regexp.MustCompile(`(?m)^\s*setenv (\w+)`).FindAllSubmatch(text, -1)
	require.NotEmpty(t, assignments)
	for _, assignment := range assignments {
		require.NotRegexp(t, `(?m)^\s*\.(el)?if .*\b`+string(assignment[1])+`\b`, string(text))
	}
}
