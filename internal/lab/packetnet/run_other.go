//go:build !linux

package packetnet

import "os/exec"

// Run returns ErrUnsupported.
func Run(Options, *exec.Cmd) error { return ErrUnsupported }
