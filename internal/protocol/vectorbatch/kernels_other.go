//go:build !amd64

package vectorbatch

const unsupportedMessage = "vectorbatch requires AVX-512 IFMA"

// IsSupported reports whether this processor can run a Batch.
func IsSupported() bool { return false }

func addElements(_, _, _ *elements)      { panic(unsupportedMessage) }
func subtractElements(_, _, _ *elements) { panic(unsupportedMessage) }
func multiplyElements(_, _, _ *elements) { panic(unsupportedMessage) }

func selectMultiples(*addends, *[maxDigit + 1]signedAddends, *[laneCount]int8) {
	panic(unsupportedMessage)
}
