package labnet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

func TestBackupIsRetriedWhileTheNodeIsSyncing(t *testing.T) {
	for _, test := range []struct {
		name, firstCode string
		retryTimeout    time.Duration
		expectedArchive string
	}{
		{"syncing", client.CodeSyncing, time.Minute, "archive"},
		{"closed connection", "", time.Minute, "archive"},
		{"syncing at the deadline", client.CodeSyncing, 0, ""},
		{"internal error", client.CodeInternalError, time.Minute, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				requestNumber := requestCount.Add(1)
				switch {
				case requestNumber > 1:
					fmt.Fprint(writer, "archive")
				case test.firstCode == "":
					panic(http.ErrAbortHandler)
				default:
					http.Error(writer, fmt.Sprintf(`{"type":"urn:lindqvist:problem:%[1]s", "status": 503, "code": %[1]q}`, test.firstCode), http.StatusServiceUnavailable)
				}
			}))
			defer server.Close()
			target := devnet.Node{APIURL: server.URL, APIToken: "token", DataDirectory: filepath.Join(t.TempDir(), "data")}
			err := new(Cluster).downloadBackupWithRetries(t.Context(), target, time.Now().Add(test.retryTimeout))
			actual, _ := os.ReadFile(target.DataDirectory + backupSuffix)
			if string(actual) != test.expectedArchive || (err != nil) != (test.expectedArchive == "") {
				t.Errorf("expected archive %q, actual %q with error %v", test.expectedArchive, actual, err)
			}
		})
	}
}
