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

	"github.com/lindqvist-cooperative/ledger/internal/platform/backup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// buildArchive returns a backup of member that, like a copy of the whole directory, has a vote log.
func buildArchive(t *testing.T, config Config, member string) []byte {
	t.Helper()
	directory := t.TempDir()
	if err := errors.Join(Initialize(directory), checkIdentity(directory, config.Genesis.ComputeHash(), member),
		writeNewFile(filepath.Join(directory, blocksDirectoryName, "log"), strings.NewReader("blocks"))); err != nil {
		t.Fatal(err)
	}
	image, err := backup.NewFileSystem().CaptureImage(directory, func(string) bool { return false })
	var archive bytes.Buffer
	if err != nil || errors.Join(image.WriteArchive(&archive), image.Close()) != nil {
		t.Fatalf("back up %s: %v", directory, err)
	}
	return archive.Bytes()
}

func TestRestoreKeepsNoVoteLogAndNoPartialResult(t *testing.T) {
	config := Config{Genesis: protocoltest.NewFixture(4, 4, 4).Genesis, Member: "member-000", DataDirectory: t.TempDir()}
	archive := buildArchive(t, config, config.Member)
	requireRestore := func(input io.Reader, expectedMessage string, expectedNames ...string) {
		t.Helper()
		_, err := Restore(config, input)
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
	requireRestore(bytes.NewReader(archive), "", blocksDirectoryName, identityFileName)
	requireRestore(bytes.NewReader(archive), "never overwritten", blocksDirectoryName, identityFileName)
}
