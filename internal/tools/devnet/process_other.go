//go:build !linux

package devnet

import "syscall"

// getProcessAttributes keeps a node in its supervisor's process group, since there is no
// parent-death signal: whatever ends the group ends the node.
func getProcessAttributes() *syscall.SysProcAttr { return nil }
