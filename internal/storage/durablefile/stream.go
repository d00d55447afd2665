package durablefile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	// backgroundWriteSizeBytes is what a background writer produces before other goroutines run.
	backgroundWriteSizeBytes = 256 << 10
	// writebackSizeBytes bounds a background writer's dirty pages, behind which an fsync of another
	// file may have to wait.
	writebackSizeBytes   = 1 << 20
	frameHeaderSizeBytes = 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data. seed binds it to the address of data, so that a
// misplaced or zeroed block fails too.
func ComputeChecksum(seed uint64, data []byte) uint32 {
	return crc32.Update(uint32(seed^seed>>32)+1, checksumTable, data)
}

// ReplaceInBackground is Replace for a large file. It shares the processor and the disk with
// latency-critical work, and fails once ctx ends. write should produce large chunks.
func ReplaceInBackground(ctx context.Context, fs vfs.FS, path string, write func(io.Writer) error) error {
	return Replace(fs, path, func(file vfs.File) error { return write(&backgroundWriter{ctx: ctx, file: file}) })
}

type backgroundWriter struct {
	ctx                     context.Context
	file                    vfs.File
	offset, writebackOffset int64
}

func (w *backgroundWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, backgroundWriteSizeBytes) {
		if err := context.Cause(w.ctx); err != nil {
			return 0, err
		}
		if _, err := w.file.WriteAt(chunk, w.offset); err != nil {
			return 0, err
		}
		if w.offset += int64(len(chunk)); w.offset-w.writebackOffset >= writebackSizeBytes {
			if _, err := w.file.SyncTo(w.offset); err != nil {
				return 0, err
			}
			w.writebackOffset = w.offset
		}
		runtime.Gosched()
	}
	return len(data), nil
}

// WriteFrame writes payload with its size and checksums.
func WriteFrame(output io.Writer, payload []byte) error {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSizeBytes), uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, ComputeChecksum(0, payload))
	if _, err := output.Write(binary.LittleEndian.AppendUint32(header, ComputeChecksum(0, header))); err != nil {
		return err
	}
	_, err := output.Write(payload)
	return err
}

// ReadFrame returns the payload of the next frame, in buffer if it fits. The end of input is ErrCorrupt.
func ReadFrame(input io.Reader, buffer []byte) ([]byte, error) {
	header := make([]byte, frameHeaderSizeBytes)
	if _, err := io.ReadFull(input, header); err != nil {
		return nil, ClassifyReadError(err)
	}
	if binary.LittleEndian.Uint32(header[8:]) != ComputeChecksum(0, header[:8]) {
		return nil, fmt.Errorf("%w: a frame header fails its checksum", ErrCorrupt)
	}
	sizeBytes := int(binary.LittleEndian.Uint32(header))
	payload := slices.Grow(buffer[:0], sizeBytes)[:sizeBytes]
	if _, err := io.ReadFull(input, payload); err != nil {
		return nil, ClassifyReadError(err)
	}
	if binary.LittleEndian.Uint32(header[4:]) != ComputeChecksum(0, payload) {
		return nil, fmt.Errorf("%w: a frame fails its checksum", ErrCorrupt)
	}
	return payload, nil
}

// DecodeFrame decodes the payload of the next frame with read.
func DecodeFrame[T any](input io.Reader, read func(*codec.Reader) T) (value T, err error) {
	payload, err := ReadFrame(input, nil)
	if err != nil {
		return value, err
	}
	return codec.Decode(payload, read)
}

// ReplaceFrame is Replace for a file of one frame.
func ReplaceFrame(fs vfs.FS, path string, payload []byte) error {
	return Replace(fs, path, func(file vfs.File) error { return WriteFrame(file, payload) })
}

// DecodeFile decodes the first frame of the file at path with read.
func DecodeFile[T any](fs vfs.FS, path string, read func(*codec.Reader) T) (value T, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	if value, err = DecodeFrame(file, read); err != nil {
		return value, NewPathError("read", path, err)
	}
	return value, nil
}

// ClassifyReadError turns the end of a file that must have more data into ErrCorrupt.
func ClassifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the file is truncated", ErrCorrupt)
	}
	return err
}
