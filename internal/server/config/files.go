package config

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// The modes of created files.
const (
	PrivateMode fs.FileMode = 0o600
	PublicMode  fs.FileMode = 0o644
)

// secretMountMode is the mode of a secret that Kubernetes (fsGroup) or systemd (LoadCredential) shares with a
// service. Unlike 0640, no common umask produces it by accident.
const secretMountMode fs.FileMode = 0o440

const (
	maxPrivateFileSizeBytes = 64 << 10
	minTokenLength          = 16
)

// CreateFile durably creates path and its directory. It never overwrites a file.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return durablefile.Create(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// CheckAbsent returns an error if one of paths exists. A command that creates several files calls it
// first, so that a refusal changes nothing.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists and is never overwritten", path)
		}
	}
	return nil
}

// readPrivateFile reads a secret that only its owner can access, or that has secretMountMode.
func readPrivateFile(path string) ([]byte, error) {
	data, mode, err := readLimitedFile(path)
	if err != nil {
		return nil, err
	}
	return data, checkPrivateMode(path, mode)
}

func readLimitedFile(path string) ([]byte, fs.FileMode, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxPrivateFileSizeBytes))
	return data, info.Mode().Perm(), err
}

func checkPrivateMode(path string, mode fs.FileMode) error {
	if mode&0o077 != 0 && mode != secretMountMode {
		return fmt.Errorf("%s has mode %04o, which gives other users access; mount it with mode %04o, or run: chmod 600 %[1]s", path, mode, secretMountMode)
	}
	return nil
}

// GenerateToken returns a random API token.
func GenerateToken() string { return rand.Text() }

// WriteToken creates a token file.
func WriteToken(path, token string) error { return CreateFile(path, []byte(token+"\n"), PrivateMode) }

// ReadToken returns the API token in a private file, without surrounding white space.
func ReadToken(path string) (string, error) {
	data, err := readPrivateFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\uFEFF"))
	if len(token) < minTokenLength || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", fmt.Errorf("%s must hold one token of at least %d printable ASCII characters without spaces", path, minTokenLength)
	}
	return token, nil
}

// CreateJSONFile is CreateFile for a public, indented JSON document.
func CreateJSONFile(path string, document any) error {
	return durablefile.Create(path, PublicMode, func(file io.Writer) error { return WriteJSON(file, document) })
}

// WriteJSON writes an indented JSON document.
func WriteJSON(file io.Writer, document any) error {
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}
