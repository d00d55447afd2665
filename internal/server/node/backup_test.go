package node

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
)

// buildArchive returns a backup of member that, like a copy of the whole directory, has a vote log.
func buildArchive(t *testing.T, config Config, member string, signers ...protocol.Signer) []byte {
	t.Helper()
	directory := t.TempDir()
	if err := errors.Join(Initialize(directory), describeDirectory(Config{DataDirectory: directory, Genesis: config.Genesis, Member: member}).Migrate(),
		writeNewFile(filepath.Join(directory, blocksDirectoryName, "notes"), strings.NewReader("blocks")),
		writeNewFile(filepath.Join(directory, outboxDirectoryName, "log"), strings.NewReader("operations"))); err != nil {
		t.Fatal(err)
	}
	image, err := backup.NewFileSystem(vfs.Default).CaptureImage(directory, func(string) bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	image.Signers = signers
	var archive bytes.Buffer
	if err := errors.Join(image.WriteArchive(&archive), image.Close()); err != nil {
		t.Fatalf("back up %s: %v", directory, err)
	}
	return archive.Bytes()
}

func TestRestoreKeepsNoVoteLogAndNoPartialResult(t *testing.T) {
	config := Config{Genesis: protocoltest.NewFixture(4, 4, 4).Genesis, Member: "member-000", DataDirectory: t.TempDir()}
	archive := buildArchive(t, config, config.Member, config.Keys.ListBackupSigners()...)
	requireRestore := func(input io.Reader, expectedMessage string, expectedNames ...string) {
		t.Helper()
		_, err := Restore(t.Context(), config, input)
		actualNames, _ := listData(config.DataDirectory)
		if (err == nil) != (expectedMessage == "") || (err != nil && !strings.Contains(err.Error(), expectedMessage)) ||
			!slices.Equal(actualNames, expectedNames) || checkRestoreIsComplete(config.DataDirectory) != nil {
			t.Fatalf("error %v and entries %q, expected %q and %q", err, actualNames, expectedMessage, expectedNames)
		}
	}
	requireRestore(bytes.NewReader(buildArchive(t, config, "member-001")), "another member")
	requireRestore(bytes.NewReader(archive[:len(archive)/2]), "undamaged backup")
	requireRestore(io.MultiReader(bytes.NewReader(archive[:2048]), iotest.ErrReader(os.ErrDeadlineExceeded)), os.ErrDeadlineExceeded.Error())

	// A crash leaves the marker and some of the files.
	if err := errors.Join(startRestore(config.DataDirectory), writeNewFile(filepath.Join(config.DataDirectory, "partial"), strings.NewReader(""))); err != nil {
		t.Fatal(err)
	}
	if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "interrupted restore") {
		t.Fatalf("start after an interrupted restore: error %v", err)
	}
	requireRestore(bytes.NewReader(archive), "", blocksDirectoryName, continuityFileName, identityFileName, outboxDirectoryName)
	requireRestore(bytes.NewReader(archive), "never overwritten", blocksDirectoryName, continuityFileName, identityFileName, outboxDirectoryName)
}

func TestOutboxIsRestoredOnlyUnderEveryPaymentKey(t *testing.T) {
	keys := Keys{Identity: [32]byte{1}, Payment: &[32]byte{2}, Memo: [][32]byte{{4}}, Rotated: RotatedKeys{Payment: [][32]byte{{3}}}}
	identity, retired, current := protocol.NewSigner(keys.Identity), protocol.NewSigner(*keys.Payment), protocol.NewSigner(keys.Rotated.Payment[0])
	for name, test := range map[string]struct {
		signers           []protocol.Signer
		expectedDirectory string
	}{
		"no key":              {nil, UnconfirmedDirectoryName},
		"identity key":        {[]protocol.Signer{identity}, UnconfirmedDirectoryName},
		"retired payment key": {[]protocol.Signer{retired}, UnconfirmedDirectoryName},
		"both payment keys":   {[]protocol.Signer{retired, current}, outboxDirectoryName},
	} {
		fixture := protocoltest.NewFixture(4, 4, 4)
		config := Config{Genesis: fixture.Genesis, BalancesFile: filepath.Join(t.TempDir(), "balances.csv"), Member: "member-000", DataDirectory: t.TempDir(), Keys: keys}
		requireNoError(t, os.WriteFile(config.BalancesFile, fixture.Balances, 0o600))
		_, restoreErr := Restore(t.Context(), config, bytes.NewReader(buildArchive(t, config, config.Member, test.signers...)))
		actual, globErr := filepath.Glob(filepath.Join(config.DataDirectory, "*", "log"))
		actual = slices.DeleteFunc(actual, func(path string) bool { return path == filepath.Join(config.DataDirectory, blocksDirectoryName, "log") })
		expected := []string{filepath.Join(config.DataDirectory, test.expectedDirectory, "log")}
		_, blockFileErr := os.Stat(filepath.Join(config.DataDirectory, blocksDirectoryName, "notes"))
		if err := errors.Join(restoreErr, globErr, blockFileErr); err != nil || !slices.Equal(expected, actual) {
			t.Errorf("%s: logs %q and error %v, expected %q", name, actual, err, expected)
		}
	}
}
