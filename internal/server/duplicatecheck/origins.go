package duplicatecheck

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// Execution compares origins only for equality. The node gives their bytes a structure, which stored entries fix forever.
const (
	// derivedOriginBit is set in the first byte exactly if the ID was derived from a reference.
	derivedOriginBit = protocol.DerivedOriginBit
	// Otherwise referenceOriginBit is set if the first referenceHashSizeBytes bytes identify the reference of a file
	// with stated IDs, or its content if it has none. The remaining bytes identify its IDs.
	referenceOriginBit     = 2
	referenceHashSizeBytes = 3
)

func isDerivedOrigin(origin protocol.Origin) bool { return origin.IsDerived() }

// hasReference reports whether the origin of a stated ID has a reference.
func hasReference(origin protocol.Origin) bool { return origin[0]&referenceOriginBit != 0 }

// hasSameReference reports whether two origins of stated IDs have one reference.
func hasSameReference(left, right protocol.Origin) bool {
	return hasReference(left) && [referenceHashSizeBytes]byte(left[:]) == [referenceHashSizeBytes]byte(right[:])
}

// GetIDsHash returns the part of origin that identifies a file's stated IDs, or nil if no part of origin can depend on the memo key.
func GetIDsHash(origin protocol.Origin) []byte {
	if isDerivedOrigin(origin) || !hasReference(origin) {
		return nil
	}
	return origin[referenceHashSizeBytes:]
}

// isSameFile reports whether two fingerprints are from one file. The hash of a file's content changes with the memo key.
func isSameFile(left, right protocol.Fingerprint) bool {
	idsHash := GetIDsHash(left.Origin)
	return left.Origin == right.Origin || (left.KeyGeneration != right.KeyGeneration && idsHash != nil && bytes.Equal(idsHash, GetIDsHash(right.Origin)))
}

// hashOrigin returns the zero Origin exactly for the empty name.
func hashOrigin(name string) (origin protocol.Origin) {
	if name != "" {
		digest := sha256.Sum256([]byte("lindqvist/origin" + name))
		origin = protocol.Origin(digest[:])
		origin[0] |= derivedOriginBit
	}
	return origin
}

// parseOrigin returns the origin with name, and whether it is that of a file with stated IDs. The only row of a
// CSV file without a reference has the zero Origin, so that execution lets equal ones pay at the same time.
func parseOrigin(name string, fingerprinter *memo.Fingerprinter) (origin protocol.Origin, isStatedFile bool) {
	digests, isStatedFile := strings.CutPrefix(name, operationbuilder.StatedOriginPrefix)
	if !isStatedFile {
		return hashOrigin(name), false
	}
	reference, ids, _ := strings.Cut(digests, ":")
	origin = hashOrigin(ids)
	origin[0] &^= derivedOriginBit | referenceOriginBit
	if strings.HasPrefix(reference, operationbuilder.ContentDigestPrefix) { // No other member may confirm a guess of the memos.
		digest := fingerprinter.ComputeDigest([]byte(reference))
		reference = string(digest[:])
	}
	if reference != "" {
		referenceHash := hashOrigin(reference)
		copy(origin[:referenceHashSizeBytes], referenceHash[:])
		origin[0] = origin[0]&^derivedOriginBit | referenceOriginBit
	}
	return origin, true
}
