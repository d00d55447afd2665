package labcommands

import (
	"fmt"
	"strings"
	"testing"
)

func TestSimulateReportsResultsAndNamesInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--scenario crash --nodes 4 --duration 2s --seeds 2": "worst: seed ",
		"--scenario adversary --seeds 2":                     "2 seeds (2 with Byzantine members)",
		"--network harsh":                                    `--network does not apply to the scenario "random"`,
		"--scenario steady --network slow":                   `network "slow"`,
		"--scenario steady --nodes 3":                        "3 nodes",
		"--scenario byzantine --behaviors unknown":           `behavior "unknown"`,
		"--scenario unknown":                                 `scenario "unknown"`,
	} {
		var output strings.Builder
		command := NewSimulateCommand()
		command.SetArgs(strings.Fields(arguments))
		command.SetOut(&output)
		command.SilenceUsage, command.SilenceErrors = true, true
		err := command.ExecuteContext(t.Context())
		if actual := fmt.Sprint(&output, err); !strings.Contains(actual, expected) {
			t.Errorf("%s printed %q, expected %q", arguments, actual, expected)
		}
	}
}
