package node

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullDiskIsNotReportedAsAFaultOfTheBackup(t *testing.T) {
	require.NotContains(t, describeVerificationError(&os.PathError{Op: "write", Path: "state", Err: syscall.ENOSPC}, "data").Error(), "another backup")
	require.ErrorContains(t, describeVerificationError(errors.New("a balance differs"), "data"), "use another backup")
}
