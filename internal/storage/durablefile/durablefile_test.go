package durablefile

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWrittenFileSurvivesAPowerLoss(t *testing.T) {
	const path, expected = "/keys/rotated/payment.key", "content"
	write := func(output io.Writer) error {
		_, err := io.WriteString(output, expected)
		return err
	}
	for name, writeFile := range map[string]func(vfs.FS) error{
		"Create": func(fs vfs.FS) error {
			return createFile(fs, path, write, func() (syncedFile, error) { return fs.Create(path, vfs.WriteCategoryUnspecified) })
		},
		"Replace": func(fs vfs.FS) error {
			return errors.Join(CreateDirectory(fs, fs.PathDir(path)), Replace(fs, path, func(file vfs.File) error { return write(file) }))
		},
	} {
		fs := vfs.NewCrashableMem()
		writeErr := writeFile(fs)
		file, err := fs.CrashClone(vfs.CrashCloneCfg{}).Open(path)
		if err != nil || writeErr != nil {
			t.Fatalf("%s: %v", name, errors.Join(writeErr, err))
		}
		if actual, err := io.ReadAll(file); err != nil || string(actual) != expected {
			t.Errorf("%s: expected %q, actual %q with error %v", name, expected, actual, err)
		}
	}
}

func TestCorruptPathIsTheInnermostAroundTheCorruption(t *testing.T) {
	corruption := NewPathError("read", "/state/chain", fmt.Errorf("%w: near /snapshots", ErrCorrupt))
	for expected, err := range map[string]error{
		"/state/chain": NewPathError("open", "/outbox", errors.Join(NewPathError("close", "/votes", io.EOF), fmt.Errorf("replay: %w", corruption))),
		"":             errors.Join(NewPathError("close", "/votes", io.EOF), ErrCorrupt),
	} {
		if actual := FindCorruptPath(err); actual != expected {
			t.Errorf("%v: expected path %q, actual %q", err, expected, actual)
		}
	}
}
