package protobuf

import (
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// DecodeRequest sets the zero struct to which message points, or returns an *Error. It refuses unknown fields.
func DecodeRequest(data []byte, message any) error {
	return decoder{isStrict: true}.decodeRoot(data, message)
}

// DecodeResponse is DecodeRequest, but skips unknown fields, which newer nodes may add.
func DecodeResponse(data []byte, message any) error { return decoder{}.decodeRoot(data, message) }

// decoder refuses a second occurrence of a field that is not repeated, as the JSON decoder does. Two programs could
// otherwise read different amounts from one message.
type decoder struct{ isStrict bool }

// input is a range of a message. If text is not empty, it is a copy of data, and backs all strings with one allocation.
type input struct {
	data []byte
	text string
}

func (i input) getRange(startOffset, endOffset int) input {
	if i.text == "" {
		return input{data: i.data[startOffset:endOffset]}
	}
	return input{i.data[startOffset:endOffset], i.text[startOffset:endOffset]}
}

func (d decoder) decodeRoot(data []byte, message any) error {
	value := reflect.ValueOf(message).Elem()
	if err := d.decodeMessage(getSchema(value.Type()), input{data: data}, value); err != nil {
		return err
	}
	return nil
}

func (d decoder) decodeMessage(schema *messageSchema, source input, message reflect.Value) *Error {
	if schema.hasStrings && source.text == "" {
		source.text = string(source.data)
	}
	var seenNumbers uint64
	for offset := 0; offset < len(source.data); {
		number, wireType, tagSize := protowire.ConsumeTag(source.data[offset:])
		if tagSize < 0 || wireType == protowire.StartGroupType { // Skipping nested groups would take a deep stack.
			return &Error{Cause: ErrMalformed}
		}
		offset += tagSize
		valueSize := protowire.ConsumeFieldValue(number, wireType, source.data[offset:])
		if valueSize < 0 {
			return &Error{Cause: ErrMalformed}
		}
		encoded := source.getRange(offset, offset+valueSize)
		offset += valueSize
		if number > maxFieldNumber || schema.fieldsByNumber[number] == nil {
			if d.isStrict {
				return &Error{strconv.Itoa(int(number)), ErrUnknownField}
			}
			continue
		}
		field := schema.fieldsByNumber[number]
		if wireType != field.wireType {
			return &Error{field.name, ErrWrongType}
		} else if seenNumbers&(1<<number) != 0 && !field.isRepeated {
			return &Error{field.name, ErrRepeatedField}
		}
		seenNumbers |= 1 << number
		if err := d.decodeField(field, encoded, message.Field(field.structIndex)); err != nil {
			return err.prependField(field.name)
		}
	}
	return nil
}

func (d decoder) decodeField(field *fieldSchema, encoded input, value reflect.Value) *Error {
	if field.isRepeated {
		index := value.Len()
		value.Grow(1)
		value.SetLen(index + 1)
		if err := d.decodeValue(field, encoded, value.Index(index)); err != nil {
			return err.prependField(strconv.Itoa(index))
		}
		return nil
	}
	if field.isPointer {
		value.Set(reflect.New(value.Type().Elem()))
		value = value.Elem()
	}
	return d.decodeValue(field, encoded, value)
}

// decodeValue takes a well-formed value of the wire type of field.
func (d decoder) decodeValue(field *fieldSchema, encoded input, value reflect.Value) *Error {
	varint, varintSize := protowire.ConsumeVarint(encoded.data) // The value, or the length of content.
	content := encoded.getRange(varintSize, len(encoded.data))
	switch field.kind {
	case kindString:
		if !utf8.ValidString(content.text) {
			return &Error{Cause: ErrInvalidUTF8}
		}
		value.SetString(content.text)
	case kindBool:
		value.SetBool(protowire.DecodeBool(varint))
	case kindInt:
		if value.OverflowInt(int64(varint)) {
			return &Error{Cause: ErrWrongType}
		}
		value.SetInt(int64(varint))
	case kindUint:
		if value.OverflowUint(varint) {
			return &Error{Cause: ErrWrongType}
		}
		value.SetUint(varint)
	case kindTimestamp:
		return decodeTimestamp(content.data, getTime(value))
	case kindMessage:
		return d.decodeMessage(field.message, content, value)
	}
	return nil
}

// decodeTimestamp refuses the zero time, which would be taken for an absent field.
func decodeTimestamp(data []byte, instant *time.Time) *Error {
	var values [nanosNumber + 1]int64
	var isSeen [nanosNumber + 1]bool
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || number > nanosNumber || wireType != protowire.VarintType || isSeen[number] {
			return &Error{Cause: ErrInvalidTime}
		}
		varint, varintSize := protowire.ConsumeVarint(data[tagSize:])
		if varintSize < 0 {
			return &Error{Cause: ErrInvalidTime}
		}
		values[number], isSeen[number], data = int64(varint), true, data[tagSize+varintSize:]
	}
	seconds, nanos := values[secondsNumber], values[nanosNumber]
	if seconds < minSeconds || seconds > maxSeconds || nanos < 0 || nanos >= int64(time.Second) || (seconds == minSeconds && nanos == 0) {
		return &Error{Cause: ErrInvalidTime}
	}
	*instant = time.Unix(seconds, nanos).UTC()
	return nil
}
