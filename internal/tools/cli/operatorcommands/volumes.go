package operatorcommands

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// checkSeparateVolumes fails if an image of the data directory's volume would include the watermark of the vote log.
func checkSeparateVolumes(dataDirectory, tokensDirectory string) error {
	dataStatus, dataErr := statNearestDirectory(dataDirectory)
	tokensStatus, tokensErr := statNearestDirectory(tokensDirectory)
	if err := errors.Join(dataErr, tokensErr); err != nil || dataStatus.Dev != tokensStatus.Dev {
		return err
	}
	return fmt.Errorf("the tokens directory %s is on the volume of the data directory %s, so the node would not notice a return to an old image "+
		"of that volume, and could contradict its votes: mount another volume at either, or name one with --tokens-dir; "+
		"if this volume is never rolled back, add --single-volume", tokensDirectory, dataDirectory)
}

// statNearestDirectory returns the status of directory, or of its nearest ancestor that exists.
func statNearestDirectory(directory string) (*syscall.Stat_t, error) {
	info, err := os.Stat(directory)
	if parent := filepath.Dir(directory); errors.Is(err, os.ErrNotExist) && parent != directory {
		return statNearestDirectory(parent)
	} else if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}
