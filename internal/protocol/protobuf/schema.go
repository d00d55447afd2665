// Package protobuf encodes the API's own structs as Protocol Buffers, so that JSON and protobuf share one set of types.
// The tag proto holds a field's number, and the tag json its name. See journal/decisions/api/protobuf.md.
package protobuf

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// MediaType is that of every body in this encoding.
const MediaType = "application/protobuf"

// maxFieldNumber lets one word record which fields of a message have occurred.
const maxFieldNumber = 63

type fieldKind uint8

const (
	kindString fieldKind = iota
	kindBool
	kindInt
	kindUint
	kindTimestamp
	kindMessage
)

var scalarTypeNames = [...]string{kindString: "string", kindBool: "bool", kindInt: "int64", kindUint: "uint64", kindTimestamp: "google.protobuf.Timestamp"}

type fieldSchema struct {
	name, description     string
	structIndex           int
	number                protowire.Number
	wireType              protowire.Type
	kind                  fieldKind
	isPointer, isRepeated bool
	message               *messageSchema // Only for kindMessage.
}

type messageSchema struct {
	name           string
	fields         []*fieldSchema
	fieldsByNumber [maxFieldNumber + 1]*fieldSchema
	hasStrings     bool
}

var schemasByType sync.Map // From reflect.Type to *messageSchema.

// getSchema panics if structType has no encoding, so that a new field cannot be lost. structType must not be recursive.
func getSchema(structType reflect.Type) *messageSchema {
	if schema, isCached := schemasByType.Load(structType); isCached {
		return schema.(*messageSchema)
	}
	schema := &messageSchema{name: structType.Name()}
	for structField := range structType.Fields() {
		if structField.Tag.Get("json") == "-" {
			continue
		}
		number, _ := strconv.Atoi(structField.Tag.Get("proto"))
		if number < 1 || number > maxFieldNumber || schema.fieldsByNumber[number] != nil {
			panic(fmt.Sprintf("%s.%s needs a tag proto with an unused number from 1 to %d", structType, structField.Name, maxFieldNumber))
		}
		field := newFieldSchema(structField, protowire.Number(number))
		schema.fields, schema.fieldsByNumber[number] = append(schema.fields, field), field
		schema.hasStrings = schema.hasStrings || field.kind == kindString
	}
	cached, _ := schemasByType.LoadOrStore(structType, schema)
	return cached.(*messageSchema)
}

func newFieldSchema(structField reflect.StructField, number protowire.Number) *fieldSchema {
	jsonName, _, _ := strings.Cut(structField.Tag.Get("json"), ",")
	valueType := structField.Type
	field := &fieldSchema{
		name: cmp.Or(jsonName, strings.ToLower(structField.Name)), description: structField.Tag.Get("doc"), structIndex: structField.Index[0],
		number: number, wireType: protowire.BytesType, isPointer: valueType.Kind() == reflect.Pointer, isRepeated: valueType.Kind() == reflect.Slice,
	}
	if field.isPointer || field.isRepeated {
		valueType = valueType.Elem()
	}
	switch kind := valueType.Kind(); {
	case kind == reflect.String:
		field.kind = kindString
	case valueType == reflect.TypeFor[time.Time]():
		field.kind = kindTimestamp
	case kind == reflect.Struct:
		field.kind, field.message = kindMessage, getSchema(valueType)
	case kind == reflect.Bool && !field.isRepeated:
		field.kind, field.wireType = kindBool, protowire.VarintType
	case (kind == reflect.Int || kind == reflect.Int64) && !field.isRepeated:
		field.kind, field.wireType = kindInt, protowire.VarintType
	case (kind == reflect.Uint32 || kind == reflect.Uint64) && !field.isRepeated:
		field.kind, field.wireType = kindUint, protowire.VarintType
	default:
		panic(fmt.Sprintf("the type %s of the field %s has no protobuf encoding", structField.Type, structField.Name))
	}
	return field
}

// DescribeMessages returns the proto3 definitions of the struct types of values, and of the types that they contain.
func DescribeMessages(values ...any) string {
	var schemas []*messageSchema
	for _, value := range values {
		schemas = append(schemas, getSchema(reflect.TypeOf(value)))
	}
	var text strings.Builder
	for index := 0; index < len(schemas); index++ {
		fmt.Fprintf(&text, "\nmessage %s {\n", schemas[index].name)
		for _, field := range schemas[index].fields {
			if field.description != "" {
				fmt.Fprintf(&text, "  // %s\n", field.description)
			}
			fmt.Fprintf(&text, "  %s %s = %d;\n", field.formatType(), field.name, field.number)
			if field.message != nil && !slices.Contains(schemas, field.message) {
				schemas = append(schemas, field.message)
			}
		}
		text.WriteString("}\n")
	}
	return text.String()
}

func (f *fieldSchema) formatType() string {
	var name string
	if f.kind == kindMessage {
		name = f.message.name
	} else {
		name = scalarTypeNames[f.kind]
	}
	switch {
	case f.isRepeated:
		return "repeated " + name
	case f.isPointer && f.kind != kindMessage:
		return "optional " + name
	}
	return name
}
