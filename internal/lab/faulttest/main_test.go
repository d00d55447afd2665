package faulttest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/labcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

// diskFaultFileName is beside a node's configuration. While it exists, it describes a diskFault.
const diskFaultFileName = "disk-fault"

// diskFault fails the writes (ENOSPC) or the fsyncs (EIO) of every path that starts with pathPrefix.
type diskFault struct {
	errno      syscall.Errno
	pathPrefix string
}

func TestMain(m *testing.M) { devnettest.RunMain(m, runProgram) }

// runProgram runs the production commands over a file system that can fail, or the lab's node.
func runProgram() {
	root := &cobra.Command{Use: "lindqvist"}
	if slices.Contains(os.Args, "--conditions") {
		root.AddCommand(labcommands.NewNodeCommand())
	} else {
		root.AddCommand(operatorcommands.NewCommands()...)
		configPath := os.Args[slices.Index(os.Args, "--config")+1]
		vfs.Default = errorfs.Wrap(vfs.Default, newDiskFaultInjector(filepath.Join(filepath.Dir(configPath), diskFaultFileName)))
		vfs.Default = limitCapacity(vfs.Default, filepath.Join(filepath.Dir(configPath), diskCapacityFileName))
	}
	os.Exit(operatorcommands.Execute(root))
}

func newDiskFaultInjector(faultPath string) errorfs.InjectorFunc {
	failingKinds := map[syscall.Errno][]errorfs.OpKind{
		syscall.ENOSPC: {errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt},
		syscall.EIO:    {errorfs.OpFileSync, errorfs.OpFileSyncData},
	}
	var current atomic.Pointer[diskFault]
	loadFault := func() {
		var fault diskFault
		text, _ := os.ReadFile(faultPath)
		_, _ = fmt.Sscanf(string(text), "%d %q", &fault.errno, &fault.pathPrefix) // No file means no fault.
		current.Store(&fault)
	}
	loadFault()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			loadFault()
		}
	}()
	return func(operation errorfs.Op) error {
		if fault := current.Load(); slices.Contains(failingKinds[fault.errno], operation.Kind) && strings.HasPrefix(operation.Path, fault.pathPrefix) {
			return &os.PathError{Op: "injected", Path: operation.Path, Err: fault.errno}
		}
		return nil
	}
}
