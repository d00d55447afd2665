// Package offheap allocates large pointer-free arrays outside the Go heap. The garbage collector
// lets the heap grow in proportion to its live size, so on the heap they would cost twice their size.
package offheap

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minMappedSizeBytes is the size from which an array gets its own mapping.
const minMappedSizeBytes = 16 << 10

var mappedBytes atomic.Int64

// GetMappedBytes returns the size of the process's arrays that are outside the Go heap.
func GetMappedBytes() int64 { return mappedBytes.Load() }

// Allocate returns count zero elements. T must not contain pointers. A page of the array becomes
// resident when it is first written. Like make, Allocate panics if no memory is left.
func Allocate[T any](count int) []T {
	sizeBytes := count * int(unsafe.Sizeof(*new(T)))
	if sizeBytes < minMappedSizeBytes {
		return make([]T, count)
	}
	memory, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Errorf("map %d bytes of memory: %w", sizeBytes, err))
	}
	mappedBytes.Add(int64(sizeBytes))
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
}

// Free releases an array from Allocate, of any length but with its original start and capacity.
func Free[T any](array []T) {
	sizeBytes := cap(array) * int(unsafe.Sizeof(*new(T)))
	if sizeBytes < minMappedSizeBytes {
		return
	}
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), sizeBytes)); err != nil {
		panic(fmt.Errorf("unmap %d bytes of memory: %w", sizeBytes, err))
	}
	mappedBytes.Add(-int64(sizeBytes))
}
