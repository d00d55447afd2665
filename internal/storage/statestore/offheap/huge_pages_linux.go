package offheap

import "golang.org/x/sys/unix"

// PreferHugePages spares random reads of an array from Allocate most of their page table walks. It suits
// an array that will be written whole, and must precede those writes.
func PreferHugePages(array []byte) {
	if len(array) >= minMappedSizeBytes {
		_ = unix.Madvise(array, unix.MADV_HUGEPAGE) // A failure costs only time.
	}
}
