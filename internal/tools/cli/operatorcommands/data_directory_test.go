package operatorcommands

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackagedNodeGetsADataDirectoryThatItsUnitCanWrite(t *testing.T) {
	unit, err := os.ReadFile("../../../../packaging/systemd/lindqvist.service")
	require.NoError(t, err)
	runbook, err := os.ReadFile("../../../../docs/runbook.md")
	require.NoError(t, err)
	actual := getDefaultDataDirectory("/etc/lindqvist/")
	require.Equal(t, "/var/lib", filepath.Dir(actual))
	require.Contains(t, string(unit), "\nStateDirectory="+filepath.Base(actual)+"\n")
	require.Contains(t, string(runbook), `data_directory = "`+actual+`"`)
	require.Equal(t, "data", getDefaultDataDirectory(t.TempDir()))
}
