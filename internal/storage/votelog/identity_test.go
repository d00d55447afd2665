package votelog

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	verdictLatest = "latest"
	verdictCopy   = "copy"
	verdictLost   = "lost"
)

var voteRecord, stateRecord = []byte("vote"), []byte("state")

// testSigner has a vote log and a watermark in real directories.
type testSigner struct {
	t                                 *testing.T
	root, logDirectory, watermarkPath string
}

func newTestSigner(t *testing.T) *testSigner {
	root := t.TempDir()
	s := &testSigner{t, root, filepath.Join(root, "data/votes"), filepath.Join(root, "tokens/watermark")}
	s.markAsLatest(nil)
	return s
}

func (s *testSigner) newWatermark() *Watermark {
	watermark := NewWatermark(vfs.Default, s.watermarkPath, protocol.Hash{1})
	watermark.IsVoteRecord = func(record []byte) bool { return bytes.Equal(record, voteRecord) }
	return watermark
}

// markAsLatest acts as init with a nil watermark, and as an override otherwise.
func (s *testSigner) markAsLatest(watermark *Watermark) {
	log, contents := openLog(s.t, vfs.Default, s.logDirectory)
	require.NoError(s.t, errors.Join(log.Write([][]byte{stateRecord}, !contents.IsIntact), log.MarkAsLatest(watermark), log.Close()))
}

// runNode starts the signer, writes each record, stops, and returns the verdict of the start.
func (s *testSigner) runNode(records ...[]byte) string {
	watermark := s.newWatermark()
	log, contents, err := OpenWithWatermark(vfs.Default, s.logDirectory, watermark)
	require.NoError(s.t, err)
	isCopy, err := log.FlagCopy(&contents, [][]byte{[]byte("copy")})
	require.NoError(s.t, errors.Join(err, log.Write([][]byte{stateRecord}, !contents.IsIntact), log.Sync()))
	for _, record := range records {
		require.NoError(s.t, errors.Join(log.Write([][]byte{record}, false), log.Sync()))
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	cancel()
	require.NoError(s.t, errors.Join(log.Close(), watermark.Run(ctx)))
	s.waitForNextBirthTime()
	switch {
	case !contents.IsIntact:
		return verdictLost
	case isCopy:
		return verdictCopy
	}
	return verdictLatest
}

// waitForNextBirthTime waits for a tick of the kernel, which is the resolution of birth times.
func (s *testSigner) waitForNextBirthTime() {
	id := durablefile.GetFileID(s.t.TempDir())
	require.Eventually(s.t, func() bool { return durablefile.GetFileID(s.t.TempDir()) != id }, time.Minute, time.Millisecond)
}

// captureFiles returns a function that writes the current files below name back in place, as cp does.
func (s *testSigner) captureFiles(name string) (restoreFiles func()) {
	contents := map[string][]byte{}
	require.NoError(s.t, filepath.WalkDir(filepath.Join(s.root, name), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return func() {
		for path, content := range contents {
			require.NoError(s.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
		}
	}
}

// unmountVolume returns a function that replaces whatever name then holds with the original directory.
func (s *testSigner) unmountVolume(name string) (mountVolume func()) {
	path, unmountedPath := filepath.Join(s.root, name), filepath.Join(s.t.TempDir(), name)
	require.NoError(s.t, os.Rename(path, unmountedPath))
	return func() { require.NoError(s.t, errors.Join(os.RemoveAll(path), os.Rename(unmountedPath, path))) }
}

// convertToRelease4 leaves the files that release 0.4.0 would have written.
func (s *testSigner) convertToRelease4() {
	require.NoError(s.t, os.Remove(filepath.Join(s.logDirectory, identityFileName)))
	stored, err := s.newWatermark().readStored()
	if require.NoError(s.t, err); stored.isForThisLedger {
		var frame bytes.Buffer
		payload := codec.AppendBytes(stored.location.AppendTo(stored.genesisHash.AppendTo(nil)), []byte(durablefile.GetFileID(s.watermarkPath)))
		require.NoError(s.t, errors.Join(durablefile.WriteFrame(&frame, payload), os.WriteFile(s.watermarkPath, frame.Bytes(), 0o600)))
	}
}

func (s *testSigner) removeFile(path string) { require.NoError(s.t, os.RemoveAll(path)) }

func TestOnlyTheLogWithTheLatestVoteIsTrusted(t *testing.T) {
	for name, test := range map[string]struct {
		applyFaults func(s *testSigner)
		expected    string
	}{
		"a restart": {func(*testSigner) {}, verdictLatest},
		"an old image after a start on an empty volume": {func(s *testSigner) {
			restoreImage := s.captureFiles("data")
			s.runNode(voteRecord)
			mountVolume := s.unmountVolume("data")
			s.runNode()
			mountVolume()
			restoreImage()
		}, verdictLost},
		"one old image twice": {func(s *testSigner) {
			restoreImage := s.captureFiles("data")
			s.runNode(voteRecord)
			restoreImage()
			s.runNode()
			restoreImage()
		}, verdictLost},
		"the original volume after a start without votes": {func(s *testSigner) {
			defer s.unmountVolume("data")()
			s.runNode()
		}, verdictLatest},
		"the original volume after another log has voted": {func(s *testSigner) {
			defer s.unmountVolume("data")()
			s.runNode(voteRecord)
		}, verdictLost},
		"a replacement log without votes": {func(s *testSigner) {
			s.unmountVolume("data")
			s.runNode()
		}, verdictLatest},
		"a replacement log after the original has voted again": {func(s *testSigner) {
			mountOriginal := s.unmountVolume("data")
			s.runNode()
			defer s.unmountVolume("data")()
			mountOriginal()
			s.runNode(voteRecord)
		}, verdictLost},
		"a second init": {func(s *testSigner) {
			s.unmountVolume("data")
			s.markAsLatest(nil)
		}, verdictLost},
		"an overridden old image": {func(s *testSigner) {
			restoreImage := s.captureFiles("data")
			s.runNode(voteRecord, voteRecord)
			restoreImage()
			s.markAsLatest(s.newWatermark())
		}, verdictLatest},
		"an old image after an override": {func(s *testSigner) {
			defer s.captureFiles("data")()
			s.runNode(voteRecord)
			s.markAsLatest(s.newWatermark())
		}, verdictLost},
		"a copied log beside an overwritten watermark": {func(s *testSigner) {
			defer s.captureFiles("")()
			s.runNode(voteRecord)
			s.unmountVolume("data")
		}, verdictCopy},
		"both directories are overwritten in place": {func(s *testSigner) {
			defer s.captureFiles("")()
			s.runNode(voteRecord)
		}, verdictCopy},
		"a corrupt watermark": {func(s *testSigner) { require.NoError(s.t, os.Truncate(s.watermarkPath, 20)) }, verdictCopy},
		"a lost origin file":  {func(s *testSigner) { s.removeFile(filepath.Join(s.logDirectory, originFileName)) }, verdictCopy},
		"the watermark's volume returns": {func(s *testSigner) {
			defer s.unmountVolume("tokens")()
			require.Equal(s.t, verdictCopy, s.runNode(voteRecord))
		}, verdictLatest},
		"an upgrade from 0.4.0": {(*testSigner).convertToRelease4, verdictLatest},
		"an upgrade from 0.2.0": {func(s *testSigner) {
			s.convertToRelease4()
			s.removeFile(s.watermarkPath)
			s.removeFile(filepath.Join(s.logDirectory, originFileName))
		}, verdictLatest},
		"an old log without an origin file": {func(s *testSigner) {
			restoreSegment := s.captureFiles("data/votes/0000000001.log")
			s.runNode(voteRecord)
			s.convertToRelease4()
			s.removeFile(filepath.Join(s.logDirectory, originFileName))
			restoreSegment()
		}, verdictLost},
		"a longer log of 0.4.0 than the one that was upgraded": {func(s *testSigner) {
			s.runNode(voteRecord, voteRecord, voteRecord, voteRecord)
			s.convertToRelease4()
			defer s.unmountVolume("data")()
			s.runNode(voteRecord)
			s.convertToRelease4()
			s.runNode()
		}, verdictLost},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSigner(t)
			require.Equal(t, verdictLatest, s.runNode(voteRecord), "the first start")
			test.applyFaults(s)
			require.Equal(t, test.expected, s.runNode(voteRecord))
			require.Equal(t, verdictLatest, s.runNode(voteRecord), "the next start")
		})
	}
}

func TestImageFromBeforeTheFirstStartIsLost(t *testing.T) {
	s := newTestSigner(t)
	restoreImage := s.captureFiles("data")
	s.runNode(voteRecord)
	restoreImage()
	require.Equal(t, verdictLost, s.runNode())
}

func TestCopyFromBeforeTheFirstVoteIsFlaggedWithoutAWatermark(t *testing.T) {
	s := newTestSigner(t)
	require.Equal(t, verdictLatest, s.runNode(), "a start without a vote")
	restoreFiles := s.captureFiles("data")
	s.runNode(voteRecord)
	restoreFiles()
	s.removeFile(s.watermarkPath)
	require.Equal(t, verdictCopy, s.runNode())
	require.Equal(t, verdictLatest, s.runNode(), "the next start")
}

func TestReleasedLogWithoutVotesIsFlaggedWithoutAWatermark(t *testing.T) {
	for name, missingFileNames := range map[string][]string{
		"before its first start": {identityFileName, originFileName},
		"of a subscriber":        {identityFileName},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSigner(t)
			for _, fileName := range missingFileNames {
				s.removeFile(filepath.Join(s.logDirectory, fileName))
			}
			for range 2 { // Only the first start appends the flag.
				require.Equal(t, verdictLatest, s.runNode(), "no file indicates a copy")
			}
			log, contents := openLog(t, vfs.Default, s.logDirectory)
			require.NoError(t, log.Close())
			require.Equal(t, [][]byte{stateRecord, []byte("copy"), stateRecord, stateRecord}, contents.Records)
		})
	}
}

func TestLogTakesNoVoteBeforeTheWatermarkNamesIt(t *testing.T) {
	s := newTestSigner(t)
	log, contents, err := OpenWithWatermark(vfs.Default, s.logDirectory, s.newWatermark())
	require.NoError(t, err)
	_, err = log.FlagCopy(&contents, nil)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Dir(s.watermarkPath), nil, 0o600)))
	require.ErrorContains(t, log.Write([][]byte{voteRecord}, false), "write the watermark")
	require.NoError(t, log.Close())
	_, _, err = OpenWithWatermark(vfs.Default, s.logDirectory, s.newWatermark())
	require.Error(t, err, "an unreadable watermark is no match")
}
