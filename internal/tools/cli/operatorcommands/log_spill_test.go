package operatorcommands

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRecordsThatABlockedOutputLacksAreWrittenAtTheNextStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), logSpillFileName)
		startQueue := func(output io.Writer) *logQueue {
			queue := newLogQueue(output)
			t.Cleanup(func() { close(queue.tasks) })
			require.NoError(t, queue.openSpill(path, slog.New(slog.NewTextHandler(queue, nil))))
			return queue
		}
		reader, writer := io.Pipe()
		defer reader.Close()
		crashed := startQueue(writer)
		for index := range maxQueuedLogRecordCount + 10 { // The last ones overflow the queue.
			fmt.Fprintf(crashed, "submission %d\n", index)
			crashed.syncRecords()
		}
		var output bytes.Buffer
		restarted := startQueue(&output)
		fmt.Fprintln(restarted, "written")
		restarted.syncRecords()
		require.Equal(t, maxQueuedLogRecordCount+10, bytes.Count(output.Bytes(), []byte("submission ")))
		require.NoFileExists(t, path)
	})
}
