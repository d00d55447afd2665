package protocol

import "github.com/lindqvist-cooperative/ledger/internal/protocol/codec"

// GetSettleByMs returns the last ledger time, in Unix milliseconds, at which the transfer o can credit its creditor.
func (o *Operation) GetSettleByMs() (timeMs int64, isPresent bool) {
	return decodeExtension(o.Extensions, ExtensionSettleBy, func(reader *codec.Reader) int64 {
		return int64(reader.ReadBounded("settle_by", maxUnixMs))
	})
}

// SetSettleByMs sets the result of GetSettleByMs. It does not update Hash.
func (o *Operation) SetSettleByMs(timeMs int64) {
	o.Extensions = o.Extensions.ReplaceValue(ExtensionSettleBy, codec.AppendUint(nil, uint64(timeMs)))
}
