package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitializeAcceptsOnlyAFreshVolume(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, lostAndFoundName), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Initialize(directory); err != nil {
		t.Fatalf("directory with only %s: %v", lostAndFoundName, err)
	}
	// A node that has lost only its vote log must recover instead.
	if err := os.RemoveAll(filepath.Join(directory, votesDirectoryName)); err != nil {
		t.Fatal(err)
	}
	if err := Initialize(directory); err == nil || !strings.Contains(err.Error(), "is not empty") {
		t.Fatalf("used directory: error %v, expected a refusal", err)
	}
}
