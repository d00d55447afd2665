package vectorbatch

import "golang.org/x/sys/cpu"

// IsSupported reports whether this processor can run a Batch. GODEBUG=cpu.avx512ifma=off makes it false.
func IsSupported() bool { return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ }

// The result of each function may alias its operands.

//go:noescape
func addElements(result, a, b *elements)

//go:noescape
func subtractElements(result, a, b *elements)

//go:noescape
func multiplyElements(result, a, b *elements)

// selectMultiples sets each lane of result to the multiple for that lane's digit, which must be from -8 to 8.
//
//go:noescape
func selectMultiples(result *addends, multiples *[maxDigit + 1]signedAddends, digits *[laneCount]int8)
