package protocol

import (
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// SequenceID identifies an ordered request among those of its member.
type SequenceID [8]byte

// Sequence is the batch extension that orders the batches of one request.
type Sequence struct {
	ID    SequenceID
	Index uint32 // The number of earlier batches in the sequence.
	// IsDue states that every operation of the earlier batches has a final entry or is past its expiry, so the batch waits for none.
	IsDue bool
}

// AppendTo appends the encoding of s.
func (s Sequence) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint(append(buffer, s.ID[:]...), s.Index), s.IsDue)
}

func readSequence(reader *codec.Reader) (s Sequence) {
	reader.ReadInto(s.ID[:])
	s.Index = uint32(reader.ReadBounded("batch index", math.MaxInt32))
	s.IsDue = reader.ReadBool("is due")
	return s
}

// GetSequence returns the Sequence of b.
func (b *Batch) GetSequence() (sequence Sequence, isPresent bool) {
	return decodeExtension(b.Extensions, ExtensionSequence, readSequence)
}
