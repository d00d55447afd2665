package devnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Manifest is the content of devnet.json.
type Manifest struct {
	GenesisFile string `json:"genesis_file"`
	Nodes       []Node `json:"nodes"`
}

// Node describes one node process.
type Node struct {
	Member        string `json:"member"`
	Region        string `json:"region"`
	IsProducer    bool   `json:"is_producer"`
	IsSigner      bool   `json:"is_signer"`
	IsSecondary   bool   `json:"is_secondary,omitzero"`
	PID           int    `json:"pid"`
	APIURL        string `json:"api_url"`
	APIToken      string `json:"api_token"`
	DataDirectory string `json:"data_dir"`
	// Command restarts the node, from any working directory.
	Command []string `json:"command"`
	LogFile string   `json:"log_file"`
}

// GetName returns the name of the node's directory, which also identifies it in messages.
func (n Node) GetName() string {
	if n.IsSecondary {
		return n.Member + "-secondary"
	}
	return n.Member
}

// WriteManifest writes env and then devnet.json, with the current process IDs.
func (d *Devnet) WriteManifest() error {
	manifest := Manifest{GenesisFile: d.GenesisFile}
	for index, node := range d.Nodes {
		node.PID = d.GetPID(index)
		manifest.Nodes = append(manifest.Nodes, node)
	}
	if err := ReplaceFile(filepath.Join(d.Directory, environmentFileName), func(file io.Writer) error {
		_, err := fmt.Fprintln(file, formatExports(d.Nodes[0]))
		return err
	}); err != nil {
		return err
	}
	return ReplaceFile(filepath.Join(d.Directory, manifestFileName), func(file io.Writer) error { return config.WriteJSON(file, manifest) })
}

func formatExports(node Node) string {
	return fmt.Sprintf("export LINDQVIST_API_URL=%s LINDQVIST_API_TOKEN=%s", node.APIURL, node.APIToken)
}

// ReplaceFile atomically writes a file that only its owner can read, since it may hold tokens.
func ReplaceFile(path string, write func(io.Writer) error) error {
	return durablefile.Replace(vfs.Default, path, func(file vfs.File) error {
		if err := os.Chmod(path+durablefile.TemporarySuffix, config.PrivateMode); err != nil {
			return err
		}
		return write(file)
	})
}

func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return durablefile.SyncDirectory(vfs.Default, filepath.Dir(path))
}
