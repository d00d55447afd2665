package labnet

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	backupSuffix        = ".tar"
	backupRetryInterval = 250 * time.Millisecond
	backupRetryTimeout  = time.Minute
)

// downloadBackupWithRetries retries until retryDeadline, because a node refuses a backup while it
// is syncing, and closes its API port while it installs a snapshot.
func (c *Cluster) downloadBackupWithRetries(ctx context.Context, target devnet.Node, retryDeadline time.Time) error {
	for {
		err := c.downloadBackup(ctx, target)
		var requestErr *url.Error
		isTransient := client.HasCode(err, client.CodeSyncing) || errors.As(err, &requestErr)
		if !isTransient || time.Until(retryDeadline) < backupRetryInterval {
			return err
		}
		if sleepErr := devnet.Sleep(ctx, backupRetryInterval); sleepErr != nil {
			return err
		}
	}
}

// downloadBackup stores a backup of the running target beside its data directory.
func (c *Cluster) downloadBackup(ctx context.Context, target devnet.Node) error {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), DisableKeepAlives: true}}
	apiClient, err := client.New(client.Config{Node: client.Endpoint{URL: target.APIURL, Token: target.APIToken}, HTTPClient: httpClient})
	if err != nil {
		return err
	}
	archive, err := apiClient.OpenBackup(ctx)
	if err != nil {
		return err
	}
	defer archive.Close()
	return devnet.ReplaceFile(target.DataDirectory+backupSuffix, func(file io.Writer) error {
		_, err := io.Copy(file, archive)
		return err
	})
}

// restoreBackup replaces the data directory of the stopped target with its last backup.
func restoreBackup(target devnet.Node) error {
	nodeConfig, err := config.Load(filepath.Join(filepath.Dir(target.DataDirectory), config.FileName), io.Discard)
	if err != nil {
		return err
	}
	archive, err := os.Open(target.DataDirectory + backupSuffix)
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := os.RemoveAll(target.DataDirectory); err != nil {
		return err
	}
	_, err = node.Restore(context.Background(), nodeConfig, archive)
	return err
}
