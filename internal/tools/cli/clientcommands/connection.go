package clientcommands

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	urlVariable   = "LINDQVIST_API_URL"
	tokenVariable = "LINDQVIST_API_TOKEN"
	// maxAttemptCount is low, so that a person soon learns of a wrong address or a refusal.
	maxAttemptCount = 4
)

// Connection holds the flags that select a node.
type Connection struct {
	apiURL, tokenFile, caFile, devnetDirectory, member string
}

// AddConnectionFlags adds the connection flags to command and its subcommands.
func AddConnectionFlags(command *cobra.Command) *Connection {
	connection := &Connection{}
	flags := command.PersistentFlags()
	flags.StringVar(&connection.apiURL, "api-url", "", "`URL` of the node's API (default $"+urlVariable+")")
	flags.StringVar(&connection.tokenFile, "token-file", "", "`FILE` that holds the API token (default: the token in $"+tokenVariable+")")
	flags.StringVar(&connection.caFile, "ca-file", "", "PEM `FILE` with the certificates to trust, instead of the system's")
	flags.StringVar(&connection.devnetDirectory, "devnet", "", "connect to the devnet in `DIR`")
	flags.StringVar(&connection.member, "member", "", "with --devnet, use the node of member `NAME` (default: the first)")
	return connection
}

// NewClient returns a client for the selected node.
func (c *Connection) NewClient() (*client.Client, error) {
	endpoint, err := c.resolveEndpoint()
	if err != nil {
		return nil, err
	}
	var tlsConfig *tls.Config
	if c.caFile != "" {
		certificates, err := os.ReadFile(c.caFile)
		if err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
		if tlsConfig = (&tls.Config{RootCAs: x509.NewCertPool()}); !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--ca-file %s holds no PEM certificate", c.caFile)
		}
	}
	return client.New(client.Config{Node: endpoint, HTTPClient: client.NewHTTPClient(tlsConfig), MaxAttemptCount: maxAttemptCount})
}

func (c *Connection) resolveEndpoint() (client.Endpoint, error) {
	switch {
	case c.devnetDirectory != "" && c.apiURL+c.tokenFile != "":
		return client.Endpoint{}, errors.New("--devnet cannot be combined with --api-url or --token-file")
	case c.devnetDirectory != "":
		return readDevnetEndpoint(c.devnetDirectory, c.member)
	case c.member != "":
		return client.Endpoint{}, errors.New("--member selects a node of a devnet and needs --devnet")
	}
	endpoint := client.Endpoint{URL: cmp.Or(c.apiURL, os.Getenv(urlVariable)), Token: os.Getenv(tokenVariable)}
	if endpoint.URL == "" {
		return endpoint, fmt.Errorf("no node selected: pass --api-url or --devnet, or set %s", urlVariable)
	}
	if c.tokenFile != "" {
		token, err := os.ReadFile(c.tokenFile)
		if err != nil {
			return endpoint, fmt.Errorf("--token-file: %w", err)
		}
		endpoint.Token = strings.TrimPrefix(string(token), "\uFEFF")
	}
	if endpoint.Token = strings.TrimSpace(endpoint.Token); endpoint.Token == "" {
		return endpoint, fmt.Errorf("no API token: pass a --token-file that is not empty, or set %s", tokenVariable)
	}
	return endpoint, nil
}

func readDevnetEndpoint(directory, member string) (client.Endpoint, error) {
	path := filepath.Join(directory, "devnet.json")
	data, err := os.ReadFile(path)
	if err != nil {
		return client.Endpoint{}, fmt.Errorf("--devnet: %w (the file appears once every node is ready)", err)
	}
	var manifest devnet.Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return client.Endpoint{}, fmt.Errorf("decode %s: %w", path, err)
	}
	for _, node := range manifest.Nodes {
		if member == "" || node.GetName() == member {
			return client.Endpoint{URL: node.APIURL, Token: node.APIToken}, nil
		}
	}
	return client.Endpoint{}, fmt.Errorf("--member %q is not among the %d nodes of %s", member, len(manifest.Nodes), path)
}

// resolveName splits MEMBER/NAME. A plain NAME belongs to the node's own member.
func resolveName(ctx context.Context, apiClient *client.Client, qualifiedName string) (member, name string, _ error) {
	member, name, isQualified := strings.Cut(qualifiedName, "/")
	if member == "" || (isQualified && name == "") {
		return "", "", fmt.Errorf("argument %q has an empty part, expected NAME or MEMBER/NAME", qualifiedName)
	}
	if isQualified {
		return member, name, nil
	}
	status, err := apiClient.GetStatus(ctx)
	return status.Member, qualifiedName, err
}
