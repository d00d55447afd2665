package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func FuzzReadFileNamesTheFile(f *testing.F) {
	f.Add("member = \"a\"\n[consensus]\nminimum_lead = 2\n[keys]\nmemo_files = [\"b\"]\n")
	path := filepath.Join(f.TempDir(), FileName)
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFile(path); err != nil && !strings.Contains(err.Error(), path) {
			t.Fatalf("expected an error that names %s, actual %v", path, err)
		}
	})
}
