package devnet

import "syscall"

// getProcessAttributes has the kernel kill a node when its supervisor dies. The separate process
// group leaves Ctrl-C to the supervisor, which then stops the nodes itself.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
