package backup

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"
)

func FuzzArchiveNamesStayLocal(f *testing.F) {
	var seed bytes.Buffer
	writer := tar.NewWriter(&seed)
	if err := errors.Join(writer.WriteHeader(&tar.Header{Name: "state/savepoint"}), writer.WriteHeader(&tar.Header{Name: checksumFileName}), writer.Close()); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, archive []byte) {
		_, _ = ReadArchive(bytes.NewReader(archive), func(name string, _ io.Reader) error { // Most inputs are damaged.
			if !filepath.IsLocal(name) {
				t.Fatalf("visited %q, expected a local path", name)
			}
			return errors.ErrUnsupported // A sparse entry can claim terabytes.
		})
	})
}
