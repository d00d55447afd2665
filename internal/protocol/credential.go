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

// extensionVersion3Request describes the request for an operation that a node admits in protocol version 3, which lacks
// ExtensionCredential and ExtensionFingerprint. Its value is a byte of flags, followed by the Credential of a named token.
// That version reads the tag only in an exchange. See journal/decisions/payments/operations-across-the-activation.md.
const extensionVersion3Request = ExtensionAgreedMemo

// The credentials of no named token. They occur only until one maximum lifetime after the activation of protocol version 4.
var (
	// UnattributedCredential is implied by an exchange or a counter leg that states no credential and can date from version 3.
	UnattributedCredential = Credential{}
	// RootCredential distinguishes the exchanges and counter legs of the root token from those.
	RootCredential = Credential{NameHash: [8]byte{1}}
)

// plainTransferFlag is set for a transfer that is no row of a file.
const plainTransferFlag = 1

func (o *Operation) getVersion3Request() (flags byte, credential []byte) {
	value := o.Extensions.GetValue(extensionVersion3Request)
	if value == nil || o.Kind == KindExchange {
		return 0, nil
	}
	return value[0], value[1:]
}

// IsPlainTransfer reports whether o states that it is no row of a file.
func (o *Operation) IsPlainTransfer() bool {
	flags, _ := o.getVersion3Request()
	return flags&plainTransferFlag != 0
}

// SetVersion3Request states isPlainTransfer and the encoded credential, which may be nil, in a form that is valid in protocol
// version 3. It has no effect on an exchange, and does not update Hash.
func (o *Operation) SetVersion3Request(isPlainTransfer bool, credential []byte) {
	var value []byte
	if isPlainTransfer {
		value = append([]byte{plainTransferFlag}, credential...)
	} else if credential != nil {
		value = append([]byte{0}, credential...)
	}
	if o.Kind != KindExchange {
		o.Extensions = o.Extensions.ReplaceValue(extensionVersion3Request, value)
	}
}

// GetCredential returns the encoded Credential or list of credentials that o states, or nil.
func (o *Operation) GetCredential() []byte {
	if encoded := o.Extensions.GetValue(ExtensionCredential); encoded != nil {
		return encoded
	} else if _, encoded = o.getVersion3Request(); len(encoded) > 0 {
		return encoded
	}
	return nil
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
