// Package ceremony founds a ledger without a central operator. Each member publishes a signed
// descriptor, and anyone assembles the same genesis from the descriptors and the agreed terms.
package ceremony

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

const (
	descriptorFormatVersion = 1
	// domainDescriptor is signed with a zero genesis hash, since no genesis exists yet.
	domainDescriptor protocol.Domain = "lindqvist/descriptor"
)

// Descriptor is a member's public statement of its identity, address, roles and keys.
type Descriptor struct {
	FormatVersion int             `json:"format_version"`
	Member        protocol.Member `json:"member"`
	// Signatures holds a signature over Member by each of its signing keys, which proves that the
	// author has them all. The memo key cannot sign; listing another's only exposes one's own memos.
	Signatures map[config.Purpose]protocol.Signature `json:"signatures"`
}

type signingKey struct {
	purpose config.Purpose
	key     protocol.PublicKey
}

func (d *Descriptor) listSigningKeys() []signingKey {
	keys := d.Member.Keys
	return []signingKey{
		{config.PurposeAdministration, keys.Administration}, {config.PurposeIdentity, keys.Identity},
		{config.PurposeConsensus, keys.Consensus}, {config.PurposePayment, keys.Payment},
	}
}

// NewDescriptor returns the signed descriptor of member with the public halves of keys, or of those that external replaces them with.
func NewDescriptor(ctx context.Context, member protocol.Member, keys config.PrivateKeys, external config.ExternalKeys) (*Descriptor, error) {
	member.Keys = keys.GetPublicKeys()
	member.Keys.Payment, member.Keys.Administration = external.GetPublicKey(keys, config.PurposePayment), external.GetPublicKey(keys, config.PurposeAdministration)
	d := &Descriptor{FormatVersion: descriptorFormatVersion, Member: member, Signatures: map[config.Purpose]protocol.Signature{}}
	for _, signing := range d.listSigningKeys() {
		signature, err := protocol.RequestSignature(ctx, external.GetSigner(keys, signing.purpose), d.buildSignedMessage())
		if err != nil {
			return nil, fmt.Errorf("%s key: %w", signing.purpose, err)
		}
		d.Signatures[signing.purpose] = signature
	}
	return d, d.Verify()
}

func (d *Descriptor) buildSignedMessage() []byte {
	content, err := json.Marshal(d.Member)
	if err != nil {
		panic(err) // A member contains nothing that JSON cannot encode.
	}
	return protocol.BuildSignedMessage(domainDescriptor, protocol.Hash{}, content)
}

// ReadDescriptor reads and verifies a descriptor file.
func ReadDescriptor(path string) (*Descriptor, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read descriptor: %w", err)
	}
	descriptor := &Descriptor{}
	if err = protocol.DecodeJSON(data, descriptor); err == nil {
		err = descriptor.Verify()
	}
	if err != nil {
		return nil, fmt.Errorf("descriptor %s: %w", path, err)
	}
	return descriptor, nil
}

// Verify checks the member's fields and every signature.
func (d *Descriptor) Verify() error {
	if d.FormatVersion != descriptorFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", d.FormatVersion, descriptorFormatVersion)
	}
	if err := validateMember(&d.Member); err != nil {
		return err
	}
	message := d.buildSignedMessage()
	for _, signing := range d.listSigningKeys() {
		signature := d.Signatures[signing.purpose]
		if !ed25519.VerifyWithOptions(signing.key[:], message, signature[:], &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}) {
			return fmt.Errorf("the signature of the %s key is missing or invalid: the file was changed, or its author lacks that key", signing.purpose)
		}
	}
	return nil
}

// ValidatePeerAddress checks that other members can dial address.
func ValidatePeerAddress(address string) error {
	if err := config.ValidateAddress(address); err != nil {
		return fmt.Errorf("address: %w", err)
	}
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("address %q has no host that other members can dial", address)
	}
	return nil
}

func validateMember(member *protocol.Member) error {
	if err := ValidatePeerAddress(member.Address); err != nil {
		return err
	}
	if member.BIC != "" && !protocol.IsBIC(member.BIC) {
		return fmt.Errorf("bic %q is not 8 or 11 upper-case letters and digits with a country code, such as LINDSESS", member.BIC)
	}
	if member.State != protocol.MemberActive {
		return fmt.Errorf("state is %q, expected none", member.State)
	}
	if member.QuotaWeight != 0 {
		return fmt.Errorf("quota_weight is %d, expected none: only a vote sets it", member.QuotaWeight)
	}
	for _, key := range member.Keys.Memo {
		if !key.IsSafeMemoKey() {
			return fmt.Errorf("memo key %s is not an X25519 point of large order", key)
		}
	}
	return member.Validate()
}
