package protocol

import (
	"encoding/binary"
	"fmt"
)

// From protocol version 5 on, the value of ExtensionCredential or ExtensionCounterCredential can be a list: the credential of the
// requesting token, and those of its ancestors, its approver and the approver's ancestors. A fence of any of them ends the operation.
// A list exceeds MaxCredentialBytes, so version 4 rejects it. See journal/decisions/security/fences.md.

const (
	// MaxTokenAncestorCount bounds the named tokens from which one token descends.
	MaxTokenAncestorCount = 8
	// MaxCredentialCount bounds a list.
	MaxCredentialCount = 2 * (1 + MaxTokenAncestorCount)
	// listedCredentialBytes is the size of a NameHash and a big-endian LedgerSize. The NodeData of the first credential is shorter, and ends the list.
	listedCredentialBytes = 16
)

// IsCredentialList reports whether encoded has the form that needs protocol version 5.
func IsCredentialList(encoded []byte) bool { return len(encoded) > MaxCredentialBytes }

// EncodeCredentials returns the list of requester and related, or the encoding of requester if related is empty.
func EncodeCredentials(requester Credential, related []Credential) (encoded []byte) {
	if len(related) == 0 {
		return requester.AppendTo(nil)
	}
	for _, credential := range append([]Credential{requester}, related...) {
		encoded = binary.BigEndian.AppendUint64(append(encoded, credential.NameHash[:]...), credential.LedgerSize)
	}
	return append(encoded, requester.NodeData...)
}

// DecodeCredentials is the inverse of EncodeCredentials. It appends the requester and the related credentials to buffer.
func DecodeCredentials(buffer []Credential, encoded []byte) ([]Credential, error) {
	if !IsCredentialList(encoded) {
		credential, err := DecodeCredential(encoded)
		return append(buffer, credential), err
	}
	if count := len(encoded) / listedCredentialBytes; count > MaxCredentialCount {
		return nil, fmt.Errorf("credential count %d exceeds the maximum %d", count, MaxCredentialCount)
	}
	firstIndex := len(buffer)
	for ; len(encoded) >= listedCredentialBytes; encoded = encoded[listedCredentialBytes:] {
		buffer = append(buffer, Credential{NameHash: [8]byte(encoded), LedgerSize: binary.BigEndian.Uint64(encoded[8:])})
	}
	buffer[firstIndex].NodeData = string(encoded)
	return buffer, nil
}

// GetRequesterCredential returns the encoding of the first credential of a list, and any other value unchanged.
func GetRequesterCredential(encoded []byte) []byte {
	if !IsCredentialList(encoded) {
		return encoded
	}
	credentials, err := DecodeCredentials(nil, encoded)
	if err != nil {
		return encoded
	}
	return credentials[0].AppendTo(nil)
}
