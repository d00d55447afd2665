package operatorcommands

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

// releaseVersion is set by a release build, with -ldflags "-X PACKAGE.releaseVersion=VERSION".
var releaseVersion string

func getVersion() string {
	if info, hasInfo := debug.ReadBuildInfo(); releaseVersion == "" && hasInfo {
		return info.Main.Version
	}
	return releaseVersion
}

// NewVersionCommand returns the command that prints the program's and the formats' versions.
func NewVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this program and of its formats", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "%s %s\nprotocol version %d, disk format %d, %s %s/%s\n", command.Root().Name(),
				getVersion(), protocol.LatestVersion, node.DiskFormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
