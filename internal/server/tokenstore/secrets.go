package tokenstore

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// A secret ends with the time of its creation, so that a node can tell a token that it has not received yet from a wrong one.
// See journal/bugs/unknown-token-cannot-be-revoked.md.

const (
	// randomSecretLength is that of rand.Text, and of a whole secret of release 0.4.0.
	randomSecretLength = 26
	// secretTimeBytes holds a Unix time in seconds, and is a whole block of base32.
	secretTimeBytes = 5
)

func generateSecret(creationTime time.Time) string {
	encodedTime := binary.BigEndian.AppendUint64(nil, uint64(creationTime.Unix()))
	return rand.Text()[:randomSecretLength] + base32.StdEncoding.EncodeToString(encodedTime[len(encodedTime)-secretTimeBytes:])
}

// MayBeAtPeer reports whether another node of the member can have created the unknown secret since it last sent its tokens.
func (s *Store) MayBeAtPeer(secret string) bool {
	if len(secret) != randomSecretLength+base32.StdEncoding.EncodedLen(secretTimeBytes) {
		return false
	}
	encodedTime, err := base32.StdEncoding.DecodeString(secret[randomSecretLength:])
	if err != nil || len(encodedTime) != secretTimeBytes {
		return false
	}
	age := s.config.GetTime().Sub(time.Unix(int64(binary.BigEndian.Uint64(append(make([]byte, 8-secretTimeBytes), encodedTime...))), 0))
	// The margin covers the difference of the clocks, and an export that was in transit.
	return age >= -protocol.MaxFinalityLag && !s.HasHeardEveryPeer(age-protocol.MaxFinalityLag)
}
