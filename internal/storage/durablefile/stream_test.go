package durablefile

import (
	"bytes"
	"errors"
	"testing"
)

func FuzzDamagedFrameIsCorrupt(f *testing.F) {
	f.Add([]byte("payload"), uint(3), byte(0x80))
	f.Fuzz(func(t *testing.T, payload []byte, offset uint, mask byte) {
		var buffer bytes.Buffer
		if err := WriteFrame(&buffer, payload); err != nil {
			t.Fatal(err)
		}
		frame := buffer.Bytes()
		offset %= uint(len(frame))
		if _, err := ReadFrame(bytes.NewReader(frame[:offset]), nil); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("truncation at %d: expected ErrCorrupt, actual %v", offset, err)
		}
		frame[offset] ^= mask
		actual, err := ReadFrame(bytes.NewReader(frame), nil)
		if errors.Is(err, ErrCorrupt) != (mask != 0) || (mask == 0 && !bytes.Equal(payload, actual)) {
			t.Fatalf("mask %#x at %d: payload %x with error %v", mask, offset, actual, err)
		}
	})
}
