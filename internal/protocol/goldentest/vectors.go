// Package goldentest compares encodings and hashes with committed vectors. A difference means that the build
// would fork the ledger, so a vector is never regenerated.
package goldentest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Vectors collects one line per vector: its name and its bytes in hexadecimal.
type Vectors struct{ lines strings.Builder }

// AddBytes appends a vector.
func (v *Vectors) AddBytes(name string, encoded []byte) {
	fmt.Fprintf(&v.lines, "%s %x\n", name, encoded)
}

// AddEncoding appends the encoding of value as a vector.
func (v *Vectors) AddEncoding(name string, value interface{ AppendTo(buffer []byte) []byte }) {
	v.AddBytes(name, value.AppendTo(nil))
}

// RequireFile fails the test unless the file at path holds exactly these vectors.
func (v *Vectors) RequireFile(t testing.TB, path string) {
	t.Helper()
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), v.lines.String(), "the vectors differ from %s", path)
}
