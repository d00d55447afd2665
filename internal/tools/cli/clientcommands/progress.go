package clientcommands

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// unknownTotal selects a spinner instead of a bar.
const unknownTotal = -1

// progressBar draws on standard error if that is a terminal. A failure to draw affects no result.
type progressBar struct{ bar *progressbar.ProgressBar }

func newProgressBar(command *cobra.Command, description string, total int64) progressBar {
	output, isFile := command.ErrOrStderr().(*os.File)
	if !isFile || !term.IsTerminal(int(output.Fd())) {
		return progressBar{}
	}
	options := []progressbar.Option{
		progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description), progressbar.OptionSetWidth(30),
		progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish(), progressbar.OptionThrottle(50 * time.Millisecond),
	}
	if total != unknownTotal {
		options = append(options, progressbar.OptionShowCount())
	}
	return progressBar{progressbar.NewOptions64(total, options...)}
}

func (p progressBar) addCount(count int) {
	if p.bar != nil {
		_ = p.bar.Add(count)
	}
}

func (p progressBar) clearLine() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}
