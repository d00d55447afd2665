package config

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/consensus"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

const minimalText = "member = \"member-000\"\n[peer]\nlisten_address = \":7400\"\n"

// createMemberDirectory writes the files that the default configuration names.
func createMemberDirectory(t *testing.T) (string, PrivateKeys) {
	directory, keys := t.TempDir(), GenerateKeys()
	require.NoError(t, WriteKeys(filepath.Join(directory, KeyDirectoryName), keys))
	require.NoError(t, WriteToken(filepath.Join(directory, "api.token"), GenerateToken()))
	require.NoError(t, CreateJSONFile(filepath.Join(directory, "genesis.json"), protocoltest.NewFixture(4, 4, 4).Genesis))
	return directory, keys
}

func writeConfig(t *testing.T, directory, text string) string {
	path := filepath.Join(directory, FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), PublicMode))
	return path
}

func TestLoadAppliesDefaultsRelativeToTheFile(t *testing.T) {
	directory, keys := createMemberDirectory(t)
	actual, err := Load(writeConfig(t, directory, "\uFEFF"+strings.ReplaceAll(minimalText, "\n", "\r\n")), io.Discard)
	require.NoError(t, err)
	if actual.DataDirectory != filepath.Join(directory, "data") || actual.APIListenAddress != DefaultAPIListenAddress || actual.APICertificate != nil ||
		actual.StallTimeout != consensus.DefaultStallTimeout || actual.IgnoresStalls {
		t.Errorf("unexpected defaults: %+v", actual)
	}
	if actual.Keys.Identity != keys[PurposeIdentity] || actual.Keys.Consensus != keys[PurposeConsensus] ||
		*actual.Keys.Payment != keys[PurposePayment] || actual.Keys.Memo[0] != keys[PurposeMemo] {
		t.Error("the loaded keys differ from the written ones")
	}
	actual, err = Load(writeConfig(t, directory, minimalText+"[keys]\npayment_file = \"\"\n"), io.Discard)
	if err != nil || actual.Keys.Payment != nil {
		t.Errorf("payment key %v, error %v; expected neither", actual.Keys.Payment, err)
	}
}

func TestCreatedFileReadsBackAndIsNeverOverwritten(t *testing.T) {
	expected, path := GetDefaultFile(), filepath.Join(t.TempDir(), FileName)
	expected.Member, expected.DataDirectory, expected.Peer.ListenAddress = "bank", `a "quoted" \ <å> path`, "[::1]:7400"
	expected.Keys.MemoFiles = []string{"old.key", "new.key"}
	expected.API.TLSCertificateFile, expected.API.TLSKeyFile = "api.crt", "api.key"
	require.NoError(t, expected.Create(path))
	require.ErrorContains(t, new(GetDefaultFile()).Create(path), "exists")
	if actual, err := ReadFile(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("read %+v, error %v; expected %+v", actual, err, expected)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	directory, _ := createMemberDirectory(t)
	for text, expected := range map[string]string{
		"": "peer.listen_address",
		"genesis_file = 'absent'\n" + minimalText:                 "genesis_file: open",
		"data_directory = '.'\n" + minimalText:                    "contains keys/identity.key",
		"data_directory = ''\n" + minimalText:                     "data_directory: a path is required",
		minimalText + "[api]\nlisten = 1":                         "line 5: unknown key api.listen",
		minimalText + "[api]\nlisten_address = ':8480'":           "api.tls_certificate_file and api.tls_key_file are required",
		minimalText + "[api]\nlisten_address = '127.0.0.1'":       "api.listen_address",
		minimalText + "[api]\ntls_key_file = 'keys/memo.key'":     "api.tls_certificate_file: a path is required",
		minimalText + "[api]\ntoken_file = 'keys/memo.key'":       "api.token_file",
		minimalText + "[keys]\nconsensus_file = 'keys/memo.key'":  "not an Ed25519 private key",
		minimalText + "[keys]\nmemo_files = ['keys/payment.key']": "not an X25519 private key",
		minimalText + "[keys]\nmemo_files = []":                   "keys.memo_files",
		minimalText + "[consensus]\nstall_timeout = 30":           "line 5 (stall_timeout = 30)",
		minimalText + "[consensus]\nstall_timeout = '30'":         "consensus.stall_timeout",
		minimalText + "[history]\nmax_id_filter_mib = 0":          "history.max_id_filter_mib",
		minimalText + "[log]\nlevel = 'loud'\nformat = 'xml'":     "log.format",
		minimalText + "[log]\nlevel = 'info'\nlevel = 'debug'":    "level",
	} {
		_, err := Load(writeConfig(t, directory, text), io.Discard)
		require.ErrorContains(t, err, expected)
	}
}

func TestSecretsMustBePrivate(t *testing.T) {
	for name, key := range map[string]string{"keys/identity.key": "keys.identity_file", "api.token": "api.token_file"} {
		directory, _ := createMemberDirectory(t)
		path := filepath.Join(directory, name)
		for mode, isAccepted := range map[os.FileMode]bool{0o600: true, 0o400: true, 0o440: true, 0o640: false, 0o460: false, 0o444: false, 0o604: false} {
			require.NoError(t, os.Chmod(path, mode))
			_, err := Load(writeConfig(t, directory, minimalText), io.Discard)
			if isAccepted {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, fmt.Sprintf("%s: %s has mode %04o", key, path, mode))
			}
		}
	}
}

func TestWriteKeysChangesNothingIfOneExists(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteKey(GetKeyPath(directory, PurposeMemo), PurposeMemo, [32]byte{1}))
	require.ErrorContains(t, WriteKeys(directory, GenerateKeys()), "memo.key already exists")
	entries, _ := os.ReadDir(directory)
	if key, err := ReadMemoKey(GetKeyPath(directory, PurposeMemo)); err != nil || key != [32]byte{1} || len(entries) != 1 {
		t.Errorf("key %x, error %v, %d files; expected only the original key", key, err, len(entries))
	}
}

func TestShortestStallTimeoutOutlastsAnIdleInterval(t *testing.T) {
	directory, _ := createMemberDirectory(t)
	actual, err := Load(writeConfig(t, directory, minimalText+"[consensus]\nstall_timeout = '1s'"), io.Discard)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual.StallTimeout, 2*protocol.IdleInterval)
}
