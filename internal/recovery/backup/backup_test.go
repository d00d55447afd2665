package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const category = vfs.WriteCategoryUnspecified

func requireNoError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func captureImage(t *testing.T, fileSystem *FileSystem, directory string) *Image {
	t.Helper()
	image, err := fileSystem.CaptureImage(directory, func(name string) bool { return name == "excluded" })
	requireNoError(t, err)
	return image
}

// finishBackup returns the archive of image, and its files.
func finishBackup(t *testing.T, image *Image) ([]byte, map[string][]byte) {
	t.Helper()
	var archive bytes.Buffer
	requireNoError(t, errors.Join(image.WriteArchive(&archive), image.Close()))
	files := map[string][]byte{}
	_, err := ReadArchive(bytes.NewReader(archive.Bytes()), func(name string, content io.Reader) (err error) {
		files[name], err = io.ReadAll(content)
		return err
	})
	requireNoError(t, err)
	return archive.Bytes(), files
}

// applyRandomChange ignores the errors of operations on files that do not exist.
func applyRandomChange(t *testing.T, fileSystem *FileSystem, directory string, source *rand.ChaCha8) {
	random := rand.New(source)
	path, otherPath := filepath.Join(directory, fmt.Sprint(random.IntN(5))), filepath.Join(directory, "sub", fmt.Sprint(random.IntN(3)))
	data := make([]byte, random.IntN(3*pageSizeBytes))
	_, _ = source.Read(data)
	var file vfs.File
	var err error
	switch random.IntN(8) {
	case 0:
		err = fileSystem.Remove(path)
	case 1:
		err = fileSystem.Rename(otherPath, path)
	case 2:
		err = errors.Join(fileSystem.RemoveAll(otherPath), fileSystem.Link(path, otherPath))
	case 3:
		file, err = fileSystem.Create(path, category)
	case 4:
		file, err = fileSystem.ReuseForWrite(path, otherPath, category)
	default:
		if file, err = fileSystem.OpenReadWrite(path, category); err == nil {
			_, err = file.WriteAt(data, random.Int64N(12*pageSizeBytes))
		}
	}
	if file != nil && err == nil {
		_, firstErr := file.Write(data[:len(data)/2])
		_, secondErr := file.Write(data)
		err = errors.Join(firstErr, secondErr, file.Close())
	}
	if !errors.Is(err, fs.ErrNotExist) {
		requireNoError(t, err)
	}
}

func TestImageIgnoresLaterChanges(t *testing.T) {
	fileSystem, directory, source := NewFileSystem(vfs.Default), t.TempDir(), rand.NewChaCha8([32]byte{1})
	requireNoError(t, errors.Join(os.Mkdir(filepath.Join(directory, "sub"), 0o700), os.WriteFile(filepath.Join(directory, "excluded"), []byte("x"), 0o600)))
	for round := range 100 {
		expected := map[string][]byte{}
		requireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && name != "excluded" {
				expected[name], err = os.ReadFile(filepath.Join(directory, name))
			}
			return err
		}))
		image := captureImage(t, fileSystem, directory)
		if _, err := fileSystem.CaptureImage(directory, nil); !errors.Is(err, ErrInProgress) {
			t.Fatalf("second image: error %v, expected %v", err, ErrInProgress)
		}
		for range 15 {
			applyRandomChange(t, fileSystem, directory, source)
		}
		if _, actual := finishBackup(t, image); !maps.EqualFunc(expected, actual, bytes.Equal) {
			t.Fatalf("round %d: the backup differs from the directory at its start", round)
		}
	}
}

func TestImageIsOneInstantOfAConcurrentWriter(t *testing.T) {
	fileSystem, directory := NewFileSystem(vfs.Default), t.TempDir()
	var files [2]vfs.File
	for index := range files {
		file, err := fileSystem.Create(filepath.Join(directory, fmt.Sprint(index)), category)
		requireNoError(t, err)
		defer file.Close()
		files[index] = file
	}
	// Each version overwrites the second file and then the first, the reverse of the archive's order.
	writeVersion := func(version uint64) error {
		data := bytes.Repeat(binary.BigEndian.AppendUint64(nil, version), 10_000)
		_, secondErr := files[1].WriteAt(data, 0)
		_, firstErr := files[0].WriteAt(data, 0)
		return errors.Join(firstErr, secondErr)
	}
	requireNoError(t, writeVersion(0))
	var writer errgroup.Group
	var isStopping atomic.Bool
	writer.Go(func() (err error) {
		for version := uint64(1); err == nil && !isStopping.Load(); version++ {
			err = writeVersion(version)
		}
		return err
	})
	defer func() { isStopping.Store(true); requireNoError(t, writer.Wait()) }()
	for range 100 {
		_, actual := finishBackup(t, captureImage(t, fileSystem, directory))
		first, second := actual["0"], actual["1"]
		isUniform := bytes.Equal(first[8:], first[:len(first)-8]) && bytes.Equal(second[8:], second[:len(second)-8])
		if binary.BigEndian.Uint64(second)-binary.BigEndian.Uint64(first) > 1 || !isUniform {
			t.Fatalf("versions %x and %x, uniform %t: no instant had this content", first[:8], second[:8], isUniform)
		}
	}
}

func TestExcessiveOverwritingFailsTheBackupAndNotTheWrite(t *testing.T) {
	fileSystem, directory := NewFileSystem(vfs.Default), t.TempDir()
	file, err := fileSystem.Create(filepath.Join(directory, "file"), category)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.Write([]byte("old"))
	requireNoError(t, err)
	image := captureImage(t, fileSystem, directory)
	defer image.Close()
	image.preservedBytes = maxPreservedBytes
	_, err = file.WriteAt([]byte("new"), 0)
	requireNoError(t, err)
	if image.WriteArchive(io.Discard) == nil {
		t.Fatal("the backup succeeded without the overwritten page")
	}
}

func TestDamagedArchiveIsRefused(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "segment"), bytes.Repeat([]byte("payment;"), 200), 0o600))
	archive, _ := finishBackup(t, captureImage(t, NewFileSystem(vfs.Default), directory))
	requireDamage := func(description string, damaged []byte) {
		if _, err := ReadArchive(bytes.NewReader(damaged), nil); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: error %v, expected %v", description, err, ErrDamaged)
		}
	}
	// The tar format pads with zeros and spaces, which hold no data.
	for offset, value := range bytes.TrimRight(archive, "\x00") {
		requireDamage(fmt.Sprintf("truncated at %d", offset), archive[:offset])
		if value != 0 && value != ' ' {
			damaged := bytes.Clone(archive)
			damaged[offset] ^= 0x40
			requireDamage(fmt.Sprintf("byte %d changed", offset), damaged)
		}
	}
}

func TestRecycledFilesNeedNoPreservedPages(t *testing.T) {
	fileSystem, directory, content := NewFileSystem(vfs.Default), t.TempDir(), bytes.Repeat([]byte("old "), pageSizeBytes)
	recycleFile := func(oldName, newName string) vfs.File {
		file, err := fileSystem.ReuseForWrite(filepath.Join(directory, oldName), filepath.Join(directory, newName), category)
		requireNoError(t, err)
		_, err = file.Write([]byte("record"))
		requireNoError(t, err)
		return file
	}
	requireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "1"), content, 0o600), os.WriteFile(filepath.Join(directory, "2"), content, 0o600)))
	recycledBefore := recycleFile("1", "3")
	image := captureImage(t, fileSystem, directory)
	image.preservedBytes = maxPreservedBytes
	for _, file := range []vfs.File{recycledBefore, recycleFile("2", "4")} {
		_, err := file.Write(make([]byte, len(content)))
		requireNoError(t, errors.Join(err, file.Close()))
	}
	if _, actual := finishBackup(t, image); !maps.EqualFunc(map[string][]byte{"2": content, "3": []byte("record")}, actual, bytes.Equal) {
		t.Fatalf("the backup has %.20q, expected file 2 whole and the record of file 3", actual)
	}
}

func TestSignatureDetectsAChangeWithMatchingChecksums(t *testing.T) {
	directory, original, forged := t.TempDir(), []byte("pay 10"), []byte("pay 99")
	requireNoError(t, os.WriteFile(filepath.Join(directory, "log"), original, 0o600))
	image := captureImage(t, NewFileSystem(vfs.Default), directory)
	image.Signers = []protocol.Signer{protocol.NewSigner([32]byte{1})}
	archive, _ := finishBackup(t, image)
	if summary, err := ReadArchive(bytes.NewReader(archive), nil); err != nil || !summary.IsSignedBy(image.Signers) {
		t.Fatalf("signing keys %v and error %v, expected the image's key", summary.SigningKeys, err)
	}
	archive = bytes.Replace(archive, original, forged, 1)
	archive = bytes.Replace(archive, fmt.Appendf(nil, "%x", sha256.Sum256(original)), fmt.Appendf(nil, "%x", sha256.Sum256(forged)), 1)
	if _, err := ReadArchive(bytes.NewReader(archive), nil); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "altered after key") {
		t.Fatalf("error %v, expected an invalid signature", err)
	}
}
