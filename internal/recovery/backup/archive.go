package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A backup is a tar archive. Its last entry has the SHA-256 of every other, as sha256sum prints them.
const checksumFileName = "SHA256SUMS"

// ErrDamaged reports an archive that is truncated, altered or no backup.
var ErrDamaged = errors.New("not a complete, undamaged backup")

// Summary describes a verified archive.
type Summary struct {
	CapturedAt time.Time `json:"captured_at"`
	FileCount  int       `json:"file_count"`
	SizeBytes  int64     `json:"size_bytes"`
	// SigningKeys have valid signatures of the files. Only a caller that knows these keys can trust the files.
	SigningKeys []protocol.PublicKey `json:"signing_keys"`
}

func appendChecksum(checksums, hash []byte, name string) []byte {
	return fmt.Appendf(checksums, "%x  %s\n", hash, name)
}

// WriteArchive writes the image as a backup.
func (i *Image) WriteArchive(output io.Writer) error {
	archive := tar.NewWriter(output)
	var checksums []byte
	writeEntry := func(name string, content io.Reader, sizeBytes int64) error {
		hash := sha256.New()
		err := archive.WriteHeader(&tar.Header{Name: name, Size: sizeBytes, Mode: 0o600, ModTime: i.capturedAt.Truncate(time.Second)})
		if err == nil {
			_, err = io.CopyN(archive, io.TeeReader(content, hash), sizeBytes)
		}
		if err != nil {
			return fmt.Errorf("archive %s: %w", name, err)
		}
		checksums = appendChecksum(checksums, hash.Sum(nil), name)
		return nil
	}
	for _, file := range i.files {
		content, err := file.openContent()
		if content != nil {
			err = writeEntry(file.name, content, file.sizeBytes)
		}
		if err != nil {
			return err
		}
	}
	signatures, err := signChecksums(i.Signers, checksums)
	if err != nil {
		return err
	}
	if err := writeEntry(SignatureFileName, signatures, signatures.Size()); err != nil {
		return err
	}
	if err := writeEntry(checksumFileName, bytes.NewReader(checksums), int64(len(checksums))); err != nil {
		return err
	}
	return archive.Close()
}

// ReadArchive passes each file of a backup to visit, which may be nil and need not read it. The
// contents are verified only when it returns nil. A name is a local path with slashes.
func ReadArchive(input io.Reader, visit func(name string, content io.Reader) error) (summary Summary, _ error) {
	archive := tar.NewReader(input)
	var checksums, signedChecksums []byte
	var signatures bytes.Buffer
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return summary, fmt.Errorf("%w: it ends before %s", ErrDamaged, checksumFileName)
		} else if err != nil {
			return summary, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if header.Typeflag != tar.TypeReg || !fs.ValidPath(header.Name) {
			return summary, fmt.Errorf("%w: entry %q is not a regular file inside the data directory", ErrDamaged, header.Name)
		}
		if header.Name == checksumFileName {
			summary.CapturedAt = header.ModTime.UTC()
			if err := compareChecksums(archive, checksums); err != nil {
				return summary, err
			}
			summary.SigningKeys, err = verifySignatures(signatures.Bytes(), signedChecksums)
			return summary, err
		}
		signatures.Reset() // They do not cover a later entry.
		hash := sha256.New()
		if header.Name == SignatureFileName {
			signedChecksums = checksums
			_, err = signatures.ReadFrom(io.LimitReader(io.TeeReader(archive, hash), maxSignatureFileSizeBytes))
		} else if visit != nil {
			err = visit(header.Name, io.TeeReader(archive, hash))
		}
		if err == nil {
			_, err = io.Copy(hash, archive)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return summary, fmt.Errorf("%w: it ends inside %s", ErrDamaged, header.Name)
		} else if err != nil {
			return summary, err
		}
		checksums = appendChecksum(checksums, hash.Sum(nil), header.Name)
		summary.FileCount, summary.SizeBytes = summary.FileCount+1, summary.SizeBytes+header.Size
	}
}

func compareChecksums(stored io.Reader, actual []byte) error {
	expected, err := io.ReadAll(io.LimitReader(stored, int64(len(actual))+1))
	if err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrDamaged, checksumFileName, err)
	}
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("%w: its files do not match %s", ErrDamaged, checksumFileName)
	}
	return nil
}
