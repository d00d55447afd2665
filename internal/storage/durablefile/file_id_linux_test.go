package durablefile

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denyStatx makes statx fail with EPERM on the calling goroutine's thread, which ends with that goroutine.
func denyStatx(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1, K: unix.SYS_STATX},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
	require.Zero(t, errno)
}

func TestCopyHasAnotherIDWithoutStatx(t *testing.T) {
	denyStatx(t)
	original, copied := t.TempDir(), t.TempDir()
	id := GetFileID(original)
	require.False(t, HasFileID(copied, id))
	require.False(t, HasFileID(copied, ""), "release 0.4.0 stored an empty ID")
	renamed := filepath.Join(copied, "renamed")
	require.NoError(t, os.Rename(original, renamed))
	require.True(t, HasFileID(renamed, id))
	inode, _, _ := strings.Cut(id, " generation")
	require.True(t, HasFileID(renamed, inode), "release 0.4.0 stored no generation")
}

func TestUnidentifiedFileHasNoID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "loop")
	require.NoError(t, os.Symlink(path, path))
	require.False(t, HasFileID(path, GetFileID(path)))
}
