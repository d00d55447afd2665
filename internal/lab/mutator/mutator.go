// Package mutator makes new peer messages from the parts of observed ones, for the simulator's generic
// adversary. It finds the message types through the decoder and their parts by reflection, so it covers
// a new type without a change.
package mutator

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
)

const (
	// maxPoolSize bounds the values kept per type. A new one replaces a random one, so some are old.
	maxPoolSize = 32
	// maxPrototypeBytes bounds the search for a type's shortest encoding.
	maxPrototypeBytes = 256
)

// Mutator holds the values that an adversary has learned.
type Mutator struct {
	random *rand.Rand
	pools  map[reflect.Type]*pool
	// messageTypes is in the order of discovery.
	messageTypes []reflect.Type
}

type pool struct {
	values []reflect.Value
	newest reflect.Value
}

// listPrototypes returns a message of each type that decodes from zeros. Other types must be observed.
var listPrototypes = sync.OnceValue(func() (prototypes []protocol.Message) {
	for messageType := range math.MaxUint8 + 1 {
		for sizeBytes := range maxPrototypeBytes {
			frame := replica.EncodedFrame{Type: protocol.MessageType(messageType), Payload: make([]byte, sizeBytes)}
			if message, err := frame.DecodeMessage(); err == nil {
				prototypes = append(prototypes, message)
				break
			}
		}
	}
	return prototypes
})

// New returns a mutator that knows the message types and no other values.
func New(random *rand.Rand) *Mutator {
	m := &Mutator{random: random, pools: map[reflect.Type]*pool{}}
	for _, prototype := range listPrototypes() {
		m.LearnValue(prototype)
	}
	return m
}

// listParts appends value and everything that it exports, outermost first. Bytes are not parts.
func listParts(parts []reflect.Value, value reflect.Value) []reflect.Value {
	switch value.Kind() {
	case reflect.Pointer:
		if value.IsNil() {
			return parts
		}
		return listParts(parts, value.Elem())
	case reflect.Struct:
		parts = append(parts, value)
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() && field.Type().Size() > 0 {
				parts = listParts(parts, field)
			}
		}
		return parts
	case reflect.Slice:
		parts = append(parts, value)
		for index := 0; !isBytes(value) && index < value.Len(); index++ {
			parts = listParts(parts, value.Index(index))
		}
		return parts
	default:
		return append(parts, value)
	}
}

func isBytes(value reflect.Value) bool { return value.Type().Elem().Kind() == reflect.Uint8 }

// ListParts returns a pointer to each part of *root, outermost first.
func ListParts(root any) (pointers []any) {
	for _, part := range listParts(nil, reflect.ValueOf(root)) {
		pointers = append(pointers, part.Addr().Interface())
	}
	return pointers
}

// LearnValue adds *root and its parts to the pools. It retains them, and never changes them.
func (m *Mutator) LearnValue(root any) {
	for _, part := range listParts(nil, reflect.ValueOf(root)) {
		p := m.pools[part.Type()]
		if p == nil {
			p = &pool{}
			m.pools[part.Type()] = p
			if _, isMessage := part.Addr().Interface().(protocol.Message); isMessage {
				m.messageTypes = append(m.messageTypes, part.Type())
			}
		}
		p.newest = part
		if len(p.values) < maxPoolSize {
			p.values = append(p.values, part)
		} else {
			p.values[m.random.IntN(maxPoolSize)] = part
		}
	}
}

// GetMessageTypes returns the struct types of the known messages.
func (m *Mutator) GetMessageTypes() []reflect.Type { return m.messageTypes }

func (m *Mutator) drawValue(p *pool) reflect.Value {
	if m.random.IntN(2) == 0 {
		return p.newest
	}
	return p.values[m.random.IntN(len(p.values))]
}

// CloneMessage returns what a receiver decodes from message, which shares no memory with it. It returns
// nil for nil, and for a message that does not decode.
func CloneMessage(message protocol.Message) protocol.Message {
	if message == nil {
		return nil
	}
	clone, err := replica.EncodedFrame{Type: message.GetType(), Payload: message.AppendTo(nil)}.DecodeMessage()
	if err != nil {
		return nil
	}
	return clone
}

// WrapValue returns a message of carrierType that holds *value, or nil if none can.
func (m *Mutator) WrapValue(value any, carrierType reflect.Type) protocol.Message {
	carrier := CloneMessage(m.drawValue(m.pools[carrierType]).Addr().Interface().(protocol.Message))
	if carrier == nil {
		return nil
	}
	content := reflect.ValueOf(value).Elem()
	targets := slices.DeleteFunc(listParts(nil, reflect.ValueOf(carrier)), func(part reflect.Value) bool {
		return part.Type() != content.Type() && (part.Kind() != reflect.Slice || getElementType(part) != content.Type())
	})
	if len(targets) == 0 {
		return nil
	}
	if target := targets[m.random.IntN(len(targets))]; target.Type() == content.Type() {
		target.Set(content)
	} else {
		target.SetLen(m.random.IntN(target.Len() + 1))
		appendElement(target, content)
	}
	return CloneMessage(carrier)
}

// getElementType returns the type of a slice's elements, or of what they point to.
func getElementType(slice reflect.Value) reflect.Type {
	elementType := slice.Type().Elem()
	if elementType.Kind() == reflect.Pointer {
		return elementType.Elem()
	}
	return elementType
}

func appendElement(slice, element reflect.Value) {
	if slice.Type().Elem().Kind() == reflect.Pointer {
		element = element.Addr()
	}
	slice.Set(reflect.Append(slice, element))
}

// MutateMessage returns a copy of message with one part changed, or nil if that does not decode.
func (m *Mutator) MutateMessage(message protocol.Message) protocol.Message {
	clone := CloneMessage(message)
	if clone == nil {
		return nil
	}
	parts := listParts(nil, reflect.ValueOf(clone))
	// Preferring outer parts keeps a long list from taking most of the mutations.
	part := parts[m.random.IntN(1+m.random.IntN(len(parts)))]
	if p := m.pools[part.Type()]; p != nil && (part.Kind() == reflect.Struct || m.random.IntN(2) == 0) {
		part.Set(m.drawValue(p))
	} else {
		m.perturbValue(part)
	}
	return CloneMessage(clone)
}

func (m *Mutator) perturbValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanUint():
		value.SetUint(m.perturbNumber(value.Uint()))
	case value.CanInt():
		value.SetInt(int64(m.perturbNumber(uint64(value.Int()))))
	case kind != reflect.Slice && kind != reflect.Array:
	case isBytes(value) && value.Len() > 0:
		m.perturbValue(value.Index(m.random.IntN(value.Len())))
	case kind == reflect.Slice:
		if p := m.pools[getElementType(value)]; p != nil && m.random.IntN(2) == 0 {
			appendElement(value, m.drawValue(p))
		} else {
			start := m.random.IntN(value.Len() + 1)
			value.Set(value.Slice(start, start+m.random.IntN(value.Len()-start+1)))
		}
	}
}

func (m *Mutator) perturbNumber(number uint64) uint64 {
	distance := uint64(1) << m.random.IntN(1+m.random.IntN(64))
	choices := []uint64{0, number + 1, number - 1, number + distance, number - distance, distance - 1}
	return choices[m.random.IntN(len(choices))]
}
