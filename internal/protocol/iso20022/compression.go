package iso20022

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json"
)

// maxDecompressedSizeBytes bounds the work that another member's memo can cause.
const maxDecompressedSizeBytes = 32 << 10

// compressedMemo holds the JSON form of a Payment as an RFC 1951 stream in base64.
type compressedMemo struct {
	FormatVersion int    `json:"format_version"`
	Stream        []byte `json:"deflate"`
}

func compressMemo(document []byte) ([]byte, error) {
	var stream bytes.Buffer
	writer, _ := flate.NewWriter(&stream, flate.BestCompression) // It fails only for an invalid level.
	_, err := writer.Write(document)
	err = errors.Join(err, writer.Close())
	if err != nil {
		return nil, err
	}
	return json.Marshal(compressedMemo{memoFormatVersion, stream.Bytes()})
}

// MeasureExpansion returns by how many bytes the decompression of memo enlarges it.
func MeasureExpansion(memo string) int {
	document, _ := decompressMemo([]byte(memo)) // An invalid memo stays as it is.
	return max(0, len(document)-len(memo))
}

// decompressor is reused, because its allocation costs more than a decompression.
type decompressor struct {
	reader   io.Reader
	document bytes.Buffer
}

var decompressorPool = sync.Pool{New: func() any { return &decompressor{reader: flate.NewReader(nil)} }}

// decompressMemo returns a memo that is not compressed unchanged.
func decompressMemo(memo []byte) ([]byte, error) {
	if !bytes.Contains(memo, []byte(`"deflate"`)) {
		return memo, nil
	}
	var compressed compressedMemo
	if err := json.Unmarshal(memo, &compressed); err != nil || compressed.Stream == nil {
		return memo, err
	}
	state := decompressorPool.Get().(*decompressor)
	defer decompressorPool.Put(state)
	state.document.Reset()
	_ = state.reader.(flate.Resetter).Reset(bytes.NewReader(compressed.Stream), nil) // It never fails.
	_, err := state.document.ReadFrom(io.LimitReader(state.reader, maxDecompressedSizeBytes+1))
	if state.document.Len() > maxDecompressedSizeBytes {
		return nil, fmt.Errorf("the content of deflate exceeds the maximum size of %d bytes", maxDecompressedSizeBytes)
	}
	return bytes.Clone(state.document.Bytes()), err
}
