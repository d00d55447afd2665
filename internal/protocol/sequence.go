package protocol

import (
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// SequenceID is random, and identifies an ordered request among those of its member.
type SequenceID [8]byte

// Sequence is the batch extension that orders the batches of one request.
type Sequence struct {
	ID       SequenceID
	FirstRow uint32 // The index of the batch's first operation in the sequence.
}

// AppendTo appends the encoding of s.
func (s Sequence) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, s.ID[:]...), s.FirstRow)
}

func readSequence(reader *codec.Reader) (s Sequence) {
	reader.ReadInto(s.ID[:])
	s.FirstRow = uint32(reader.ReadBounded("first row", math.MaxInt32))
	return s
}

// GetSequence returns the Sequence of b.
func (b *Batch) GetSequence() (sequence Sequence, isPresent bool) {
	return decodeExtension(b.Extensions, ExtensionSequence, readSequence)
}
