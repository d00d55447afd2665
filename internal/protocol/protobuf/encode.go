package protobuf

import (
	"reflect"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers and the range of google.protobuf.Timestamp.
const (
	secondsNumber, nanosNumber = 1, 2
	minSeconds, maxSeconds     = -62135596800, 253402300799
)

// AppendMessage appends the encoding of the struct to which message points.
func AppendMessage(buffer []byte, message any) ([]byte, error) {
	value := reflect.ValueOf(message).Elem()
	buffer, err := getSchema(value.Type()).appendFields(buffer, value)
	if err != nil {
		return buffer, err
	}
	return buffer, nil
}

// AppendItem appends the struct to which item points as one element of a list, which is a message with the repeated field 1.
func AppendItem(buffer []byte, item any) ([]byte, error) {
	buffer = append(protowire.AppendTag(buffer, itemNumber, protowire.BytesType), 0)
	startOffset := len(buffer)
	buffer, err := AppendMessage(buffer, item)
	return setLength(buffer, startOffset), err
}

// setLength replaces the byte before startOffset with the length of the bytes from there on.
func setLength(buffer []byte, startOffset int) []byte {
	var padding [9]byte
	length := uint64(len(buffer) - startOffset)
	buffer = slices.Insert(buffer, startOffset, padding[:protowire.SizeVarint(length)-1]...)
	protowire.AppendVarint(buffer[:startOffset-1], length)
	return buffer
}

func (m *messageSchema) appendFields(buffer []byte, message reflect.Value) (_ []byte, err *Error) {
	for _, field := range m.fields {
		switch value := message.Field(field.structIndex); {
		case field.isRepeated:
			for index := 0; index < value.Len() && err == nil; index++ {
				buffer, err = field.appendValue(buffer, value.Index(index))
			}
		case field.isPointer:
			if !value.IsNil() {
				buffer, err = field.appendValue(buffer, value.Elem())
			}
		case !field.isZero(value):
			buffer, err = field.appendValue(buffer, value)
		}
		if err != nil {
			return buffer, err.prependField(field.name)
		}
	}
	return buffer, nil
}

func (f *fieldSchema) isZero(value reflect.Value) bool {
	switch f.kind {
	case kindString:
		return value.Len() == 0
	case kindTimestamp:
		return getTime(value).IsZero()
	default:
		return value.IsZero()
	}
}

func getTime(value reflect.Value) *time.Time { return value.Addr().Interface().(*time.Time) }

func (f *fieldSchema) appendValue(buffer []byte, value reflect.Value) (_ []byte, err *Error) {
	buffer = protowire.AppendTag(buffer, f.number, f.wireType)
	startOffset := len(buffer) + 1
	switch f.kind {
	case kindString:
		if !utf8.ValidString(value.String()) {
			return buffer, &Error{Cause: ErrInvalidUTF8}
		}
		return protowire.AppendString(buffer, value.String()), nil
	case kindBool:
		return protowire.AppendVarint(buffer, protowire.EncodeBool(value.Bool())), nil
	case kindInt:
		return protowire.AppendVarint(buffer, uint64(value.Int())), nil
	case kindUint:
		return protowire.AppendVarint(buffer, value.Uint()), nil
	case kindTimestamp:
		buffer, err = appendTimestamp(append(buffer, 0), getTime(value))
	case kindMessage:
		buffer, err = f.message.appendFields(append(buffer, 0), value)
	}
	return setLength(buffer, startOffset), err
}

func appendTimestamp(buffer []byte, instant *time.Time) ([]byte, *Error) {
	seconds, nanos := instant.Unix(), instant.Nanosecond()
	if seconds < minSeconds || seconds > maxSeconds {
		return buffer, &Error{Cause: ErrInvalidTime}
	}
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, secondsNumber, protowire.VarintType), uint64(seconds))
	return protowire.AppendVarint(protowire.AppendTag(buffer, nanosNumber, protowire.VarintType), uint64(nanos)), nil
}
