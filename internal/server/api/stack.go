package api

import "runtime"

// growStack gives the goroutine a stack of 16 KiB while it has few frames to copy. Each HTTP/2 request starts on a
// new goroutine, whose stack would otherwise be copied several times at its deepest (journal/decisions/api/request-pacing.md).
//
//go:noinline
func growStack() {
	var frame [8 << 10]byte
	runtime.KeepAlive(&frame)
}
