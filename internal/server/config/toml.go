// Package config reads and writes the files that an operator keeps beside a node: one TOML
// configuration, the private keys and the API token.
package config

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/template"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/snapshot"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/idindex"
)

// Defaults that commands share with the configuration.
const (
	FileName                = "node.toml"
	DefaultAPIListenAddress = "127.0.0.1:8480"
	// DefaultUsesDatagrams is the default of peer.datagrams (journal/decisions/network/datagrams.md).
	DefaultUsesDatagrams = true
)

// File is the content of a configuration file. node.toml.tmpl documents each key, also for docs/reference/configuration.md.
type File struct {
	Member         string    `toml:"member"`
	GenesisFile    string    `toml:"genesis_file"`
	BalancesFile   string    `toml:"balances_file"`
	EpochsFile     string    `toml:"epochs_file"`
	EpochsFileTime time.Time `toml:"epochs_file_time"`
	DataDirectory  string    `toml:"data_directory"`
	Keys           struct {
		IdentityFile     string   `toml:"identity_file"`
		ConsensusFile    string   `toml:"consensus_file"`
		PaymentFile      string   `toml:"payment_file"`
		MemoFiles        []string `toml:"memo_files"`
		RotatedDirectory string   `toml:"rotated_directory"`
	} `toml:"keys"`
	Peer struct {
		ListenAddress string `toml:"listen_address"`
		UsesDatagrams bool   `toml:"datagrams"`
	} `toml:"peer"`
	API struct {
		ListenAddress      string `toml:"listen_address"`
		TokenFile          string `toml:"token_file"`
		TokensDirectory    string `toml:"tokens_directory"`
		TLSCertificateFile string `toml:"tls_certificate_file"`
		TLSKeyFile         string `toml:"tls_key_file"`
	} `toml:"api"`
	Consensus struct {
		StallTimeout      string `toml:"stall_timeout"`
		VoteDissemination string `toml:"vote_dissemination"`
		// The files of earlier releases have these keys. They have no effect.
		RetiredMinimumLead   int    `toml:"minimum_lead"`
		RetiredIgnoreStalls  bool   `toml:"ignore_stalls"`
		RetiredBroadcastMode string `toml:"broadcast_mode"`
	} `toml:"consensus"`
	History struct {
		Retention        string `toml:"retention"`
		Archive          string `toml:"archive"`
		MaxReplayEntries uint64 `toml:"max_replay_entries"`
		AcceptedSnapshot string `toml:"accepted_snapshot"`
		MaxIDFilterMiB   int    `toml:"max_id_filter_mib"`
		// The files of earlier releases have this key. It has no effect.
		RetiredAcceptUnverifiableIDs bool `toml:"accept_unverifiable_ids"`
	} `toml:"history"`
	Log struct {
		Level  string `toml:"level"`
		Format string `toml:"format"`
	} `toml:"log"`
}

// GetDefaultFile returns the value of every key that a file may omit.
func GetDefaultFile() File {
	file := File{GenesisFile: "genesis.json", BalancesFile: "opening-balances.csv", DataDirectory: "data"}
	file.SetKeyDirectory(KeyDirectoryName)
	file.Peer.UsesDatagrams = DefaultUsesDatagrams
	file.API.ListenAddress, file.API.TokenFile, file.API.TokensDirectory = DefaultAPIListenAddress, "api.token", "tokens"
	file.Consensus.StallTimeout = consensus.DefaultStallTimeout.String()
	file.Consensus.VoteDissemination = voterelay.ModeAutomatic.String()
	file.History.Retention, file.History.MaxReplayEntries = RetainAll, snapshot.DefaultMaxReplayEntryCount
	file.History.Archive = ArchiveAll
	file.History.MaxIDFilterMiB = idindex.DefaultMaxFilterSizeBytes >> 20
	file.Log.Level, file.Log.Format = "info", "text"
	return file
}

// SetKeyDirectory names the key files that WriteKeys creates in directory.
func (f *File) SetKeyDirectory(directory string) {
	f.Keys.IdentityFile = GetKeyPath(directory, PurposeIdentity)
	f.Keys.ConsensusFile = GetKeyPath(directory, PurposeConsensus)
	f.Keys.PaymentFile = GetKeyPath(directory, PurposePayment)
	f.Keys.MemoFiles = []string{GetKeyPath(directory, PurposeMemo)}
	f.Keys.RotatedDirectory = filepath.Join(directory, RotatedKeyDirectoryName)
}

// ReadFile decodes the file at path over the defaults. It opens none of the files that it names.
func ReadFile(path string) (File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return File{}, fmt.Errorf("read the configuration: %w", err)
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	file := GetDefaultFile()
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&file); err != nil {
		return File{}, fmt.Errorf("%s: %w", path, describeDecodeError(err, data))
	}
	return file, nil
}

func describeDecodeError(err error, data []byte) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, _ := invalid.Position()
		lines := strings.Split(string(data), "\n")
		return fmt.Errorf("line %d (%s): %w", line, strings.TrimSpace(lines[min(line, len(lines))-1]), err)
	}
	return err
}

//go:embed node.toml.tmpl
var templateText string

// A JSON string or array of strings is also a TOML one.
var fileTemplate = template.Must(template.New(FileName).Funcs(template.FuncMap{
	"quote": func(value any) (string, error) {
		encoded, err := json.Marshal(value)
		return string(encoded), err
	},
	"isDefaultDatagrams":     func(usesDatagrams bool) bool { return usesDatagrams == GetDefaultFile().Peer.UsesDatagrams },
	"isDefaultIDFilterLimit": func(limitMiB int) bool { return limitMiB<<20 == idindex.DefaultMaxFilterSizeBytes },
}).Parse(templateText))

// Encode returns f as TOML, with a comment before each key.
func (f *File) Encode() ([]byte, error) {
	var text bytes.Buffer
	err := fileTemplate.Execute(&text, f)
	return text.Bytes(), err
}

// Create writes f with its comments to path, which must not exist.
func (f *File) Create(path string) error {
	text, err := f.Encode()
	if err != nil {
		return err
	}
	return CreateFile(path, text, PublicMode)
}
