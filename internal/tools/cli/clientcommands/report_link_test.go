package clientcommands_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportDoesNotReplaceALinkToStandardOutput(t *testing.T) {
	startLedger(t, 1).StartFinalizing()
	outputPath, linkPath := writeFile(t, "output", nil), filepath.Join(t.TempDir(), "stdout")
	require.NoError(t, os.Symlink(outputPath, linkPath))
	output, err := os.Open(outputPath)
	require.NoError(t, err)
	defer output.Close()
	commandLine := newFileCommand(t, formatRows("2")) + " --report "

	originalOutput := os.Stdout
	os.Stdout = output
	_, linkErr := runCommand(t, commandLine+linkPath)
	_, fileErr := runCommand(t, commandLine+outputPath)
	os.Stdout = originalOutput

	require.ErrorContains(t, linkErr, "is a symbolic link to a standard stream")
	require.NoError(t, fileErr)
	targetPath, err := os.Readlink(linkPath)
	require.NoError(t, err)
	require.Equal(t, outputPath, targetPath)
}
