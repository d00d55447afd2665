package protocol

import (
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// checkValues returns an error for the first malformed value of protocol version 4. The values of earlier tags are free-form.
func (e Extensions) checkValues() error {
	for tag, value := range e.iterateValues {
		reader := codec.NewReader(value)
		switch tag {
		case ExtensionFingerprint:
			readFingerprint(reader)
		case ExtensionSettleBy:
			reader.ReadBounded("settle_by", maxUnixMs)
		case ExtensionReturnedTotal:
			readReturnedTotal(reader)
		case ExtensionSequence:
			readSequence(reader)
		default:
			continue
		}
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("value of tag %d: %w", tag, err)
		}
	}
	return nil
}

// decodeExtension returns the value of tag, which checkValues has validated in a decoded operation or batch.
func decodeExtension[T any](extensions Extensions, tag ExtensionTag, read func(*codec.Reader) T) (value T, isPresent bool) {
	encoded := extensions.GetValue(tag)
	if encoded == nil {
		return value, false
	}
	value, err := codec.Decode(encoded, read)
	return value, err == nil
}

func readReturnedTotal(reader *codec.Reader) uint64 { return reader.ReadUint("returned total") }

// GetReturnedTotal returns the sum of earlier returns that the return o states, in minor units.
func (o *Operation) GetReturnedTotal() (amount uint64, isPresent bool) {
	return decodeExtension(o.Extensions, ExtensionReturnedTotal, readReturnedTotal)
}

// SetReturnedTotal sets the result of GetReturnedTotal. It does not update Hash.
func (o *Operation) SetReturnedTotal(amount uint64) {
	o.Extensions = o.Extensions.ReplaceValue(ExtensionReturnedTotal, codec.AppendUint(nil, amount))
}
