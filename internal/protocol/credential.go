package protocol

import (
	"crypto/sha256"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// MaxCredentialBytes bounds the encoding of a Credential.
const MaxCredentialBytes = 31

// Credential identifies the named API token for which a node signed an operation or a counter leg. It is the value of
// ExtensionCredential and ExtensionCounterCredential. As the Payload of a KindFence, it selects every credential of the member
// with the same NameHash and at most the same LedgerSize.
type Credential struct {
	NameHash [8]byte
	// LedgerSize is the size of the ledger at the creation of the token.
	LedgerSize uint64
	// NodeData is for the member's nodes. Execution ignores it.
	NodeData string
}

// ExtensionVersion3Credential holds the Credential of a transfer that a node admits in protocol version 3, which lacks
// ExtensionCredential. That version ignores this tag in a transfer. See journal/operations-across-the-activation.md.
const ExtensionVersion3Credential = ExtensionAgreedMemo

// The credentials of no named token. They occur only until one maximum lifetime after the activation of protocol version 4.
var (
	// UnattributedCredential is implied by an operation or counter leg of version 3 that states no credential.
	UnattributedCredential = Credential{}
	// RootCredential distinguishes the operations of the root token from those.
	RootCredential = Credential{NameHash: [8]byte{1}}
)

// GetCredential returns the encoded Credential that o states, or nil.
func (o *Operation) GetCredential() []byte {
	if encoded := o.Extensions.GetValue(ExtensionCredential); encoded != nil || o.Kind != KindTransfer {
		return encoded
	}
	return o.Extensions.GetValue(ExtensionVersion3Credential)
}

// NewCredential returns the credential of a token without NodeData.
func NewCredential(tokenName string, ledgerSize uint64) Credential {
	hash := sha256.Sum256([]byte("lindqvist/token-name/" + tokenName))
	return Credential{NameHash: [8]byte(hash[:8]), LedgerSize: ledgerSize}
}

// AppendTo appends the encoding of c.
func (c Credential) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUint(append(buffer, c.NameHash[:]...), c.LedgerSize), c.NodeData...)
}

// DecodeCredential is the inverse of Credential.AppendTo.
func DecodeCredential(value []byte) (Credential, error) {
	return codec.Decode(value, func(reader *codec.Reader) (c Credential) {
		if len(value) > MaxCredentialBytes {
			reader.Fail("credential size %d exceeds the maximum %d", len(value), MaxCredentialBytes)
		}
		reader.ReadInto(c.NameHash[:])
		c.LedgerSize, c.NodeData = reader.ReadUint("ledger size"), string(reader.ReadRemainder())
		return c
	})
}

// NewFence returns the fence of member that ends credential.
func NewFence(member MemberIndex, id OperationID, credential Credential, expiresAtMs int64) Operation {
	return Operation{Kind: KindFence, Member: member, Creditor: member, ID: id, ExpiresAtMs: expiresAtMs, Payload: credential.AppendTo(nil)}
}

// IsRevocable reports whether a fence or a cutoff ends an operation of the kind. The other kinds are the means of a revocation.
func (k OperationKind) IsRevocable() bool {
	return k != KindGovernance && k != KindExpiryMarker && k != KindCancellation && !k.RevokesToken()
}

// RevokesToken reports whether the kind revokes an API token. No load limit refuses it, since that token may cause the load.
func (k OperationKind) RevokesToken() bool { return k == KindTokenRevocation || k == KindFence }
