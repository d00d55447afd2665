package codec_test

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

type record struct {
	number uint64
	isSet  bool
	name   []byte
	counts []uint16
}

func (r record) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBool(codec.AppendUint(buffer, r.number), r.isSet), r.name)
	return codec.AppendList(buffer, r.counts, func(count uint16, buffer []byte) []byte { return codec.AppendUint(buffer, count) })
}

func readRecord(reader *codec.Reader) record {
	return record{reader.ReadUint("number"), reader.ReadBool("flag"), reader.ReadBytes("name", 4),
		codec.ReadList(reader, "counts", 1<<30, func(reader *codec.Reader) uint16 { return uint16(reader.ReadBounded("count", 300)) })}
}

func TestRecordRoundTripsAndEveryPrefixFails(t *testing.T) {
	for _, number := range []uint64{0, 127, 128, 1 << 63, math.MaxUint64} {
		expected := record{number, true, []byte("name"), []uint16{0, 300}}
		encoded := expected.appendTo(nil)
		if actual, err := codec.Decode(encoded, readRecord); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
		for size := range encoded {
			if _, err := codec.Decode(encoded[:size], readRecord); err == nil {
				t.Fatalf("the first %d bytes of %x decode", size, encoded)
			}
		}
	}
}

func TestFirstErrorNamesFieldAndOffset(t *testing.T) {
	for encoded, expected := range map[string]string{
		"\x80\x00\x00\x00\x00":                 "offset 0: number is not a minimal",
		strings.Repeat("\xff", 9) + "\x02":     "offset 0: number is not a minimal",
		"\x00\x02\x00\x00":                     "offset 1: flag 2 exceeds the maximum 1",
		"\x00\x00\x05abcde\x00":                "offset 2: name 5 exceeds the maximum 4",
		"\x00\x00\x00\xff\xff\xff\x7f":         "offset 3: counts 268435455 exceeds",
		"\x00\x00\x00\x01\xad\x02":             "offset 4: count 301 exceeds the maximum 300",
		"\x00\x00\x00\x00" + "trailing-suffix": "offset 4: 15 trailing bytes",
	} {
		if _, err := codec.Decode([]byte(encoded), readRecord); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("decoding %x returned %v, expected %q", encoded, err, expected)
		}
	}
}

func TestAppendToDecodedBytesLeavesBufferIntact(t *testing.T) {
	reader := codec.NewReader([]byte("\x01abc"))
	extended := append(reader.ReadBytes("name", 4), 'x')
	if remainder := reader.ReadRemainder(); string(extended) != "ax" || string(remainder) != "bc" || reader.Finish() != nil {
		t.Fatalf("read %q and %q", extended, remainder)
	}
}

func FuzzDecodeIsCanonical(f *testing.F) {
	f.Add(record{1 << 40, true, []byte("ab"), []uint16{1, 200}}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := codec.Decode(data, readRecord); err == nil && !bytes.Equal(decoded.appendTo(nil), data) {
			t.Fatalf("%x decodes but is not canonical", data)
		}
	})
}
