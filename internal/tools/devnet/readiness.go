package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 5 * time.Second
	// readyTimeout allows for many nodes that load millions of opening balances from one disk.
	readyTimeout = 10 * time.Minute
)

// StartAndWait starts every node, waits until all are ready, and writes devnet.json. It fails if a
// node exits first.
func (d *Devnet) StartAndWait(ctx context.Context) error {
	d.isStarting.Store(true)
	if err := d.StartNodes(); err != nil {
		return err
	}
	if err := d.waitUntilReady(ctx); err != nil {
		return err
	}
	d.isStarting.Store(false)
	if err := d.CheckNodes(); err != nil {
		return err
	}
	return d.WriteManifest()
}

// waitUntilReady waits until each node has responded to /readyz with 200.
func (d *Devnet) waitUntilReady(ctx context.Context) error {
	nodes, httpClient := d.Nodes, client.NewHTTPClient(nil)
	defer httpClient.CloseIdleConnections()
	deadline := time.Now().Add(readyTimeout)
	for len(nodes) > 0 {
		probeErr := probeReadiness(ctx, httpClient, nodes[0])
		if err := d.CheckNodes(); err != nil {
			return err
		}
		if probeErr == nil {
			nodes = nodes[1:]
		} else if Sleep(ctx, pollInterval) != nil || time.Now().After(deadline) {
			return fmt.Errorf("%s did not become ready: %w", nodes[0].GetName(), probeErr)
		}
	}
	return nil
}

func probeReadiness(ctx context.Context, httpClient *http.Client, node Node) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.APIURL+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz responded with %s: %s", response.Status, strings.TrimSpace(string(body)))
	}
	return err
}

// Sleep waits for duration, or returns the error of ctx when that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
