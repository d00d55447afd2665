package config

import (
	"io"
	"testing"
)

func TestRetiredKeysLoadWithoutEffect(t *testing.T) {
	directory, _ := createMemberDirectory(t)
	actual, err := Load(writeConfig(t, directory, minimalText+"[consensus]\nignore_stalls = true\nbroadcast_mode = 'tree'\n"), io.Discard)
	if err != nil || actual.IgnoresStalls {
		t.Errorf("IgnoresStalls %t, error %v; expected neither", actual.IgnoresStalls, err)
	}
}
