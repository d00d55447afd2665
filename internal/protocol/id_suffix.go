package protocol

import (
	"bytes"
	"encoding/hex"
)

// IDSuffixLength is the number of hexadecimal digits of an IDSuffix that is not empty.
const IDSuffixLength = 8

// IDSuffix is the end of an ID that was created after the activation of protocol version 4, since nobody could know it earlier.
// Earlier versions ignored the time of an ID, so only the suffix shows that they have not executed it.
// See journal/bugs/unverifiable-id-pays-twice.md.
type IDSuffix []byte

// DeriveIDSuffix returns the suffix of a ledger whose chain block activation enacted protocol version 4. It is empty if that is zero.
func DeriveIDSuffix(activation Reference) IDSuffix {
	if activation.Slot == 0 {
		return nil
	}
	return activation.Block[:IDSuffixLength/2]
}

// IsSuffixOf is false for an empty suffix.
func (s IDSuffix) IsSuffixOf(id OperationID) bool { return len(s) > 0 && bytes.HasSuffix(id[:], s) }

// NewID returns a NewDatedID that ends with s.
func (s IDSuffix) NewID() OperationID {
	id := NewDatedID()
	copy(id[len(id)-len(s):], s)
	return id
}

func (s IDSuffix) String() string { return hex.EncodeToString(s) }
