package config

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretsBehindSymbolicLinksMustBeOutsideTheDataDirectory(t *testing.T) {
	// Each case moves an entry, and then creates links as pairs of a name and a target.
	for name, test := range map[string]struct {
		source, destination string
		links               [][2]string
		isRefused           bool
	}{
		"key directory":         {"keys", "data/keys", [][2]string{{"keys", "data/keys"}}, true},
		"token file":            {"api.token", "data/state/token", [][2]string{{"api.token", "data/state/token"}}, true},
		"data directory":        {"data", "unused", [][2]string{{"data", "."}}, true},
		"link within a store":   {"keys", "keys2", [][2]string{{"keys", "keys2"}, {"data/state/link", "keys2"}}, true},
		"tokens directory":      {"data", "volume", [][2]string{{"data", "volume"}, {"tokens", "volume/state"}}, true},
		"keys on another disk":  {"keys", "volume", [][2]string{{"keys", "volume"}}, false},
		"store on another disk": {"data/state", "volume", [][2]string{{"data/state", "volume"}, {"volume/loop", "data"}}, false},
	} {
		directory, _ := createMemberDirectory(t)
		getPath := func(name string) string { return filepath.Join(directory, name) }
		require.NoError(t, errors.Join(os.MkdirAll(getPath("data/state"), 0o700), os.Rename(getPath(test.source), getPath(test.destination))))
		for _, link := range test.links {
			require.NoError(t, os.Symlink(getPath(link[1]), getPath(link[0])))
		}
		if _, err := Load(writeConfig(t, directory, "data_directory = 'data'\n"+minimalText), io.Discard); test.isRefused {
			require.ErrorContains(t, err, "which a backup would disclose", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
