package protocol

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"regexp"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Compare orders hashes as byte strings.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

// AppendTo appends the encoding of h.
func (h Hash) AppendTo(buffer []byte) []byte { return append(buffer, h[:]...) }

// ReadHash decodes a hash.
func ReadHash(reader *codec.Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}

func decodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// MemberIndex is a member's index in Configuration.Members. It is never reused.
type MemberIndex uint16

// ReadMemberIndex decodes a member index.
func ReadMemberIndex(reader *codec.Reader) MemberIndex {
	return MemberIndex(reader.ReadBounded("member", MaxMemberCount-1))
}

// Slot numbers the block production intervals. Genesis has slot 0.
type Slot uint64

// maxSlot keeps slot times in milliseconds far from overflow for any valid slot length.
const maxSlot = 1 << 44

// ReadSlot decodes a slot.
func ReadSlot(reader *codec.Reader) Slot { return Slot(reader.ReadBounded("slot", maxSlot)) }

// View identifies one round of checkpoint voting. View 0 of an epoch is its first checkpoint:
// genesis, or the finalized end of the previous epoch.
type View struct {
	Epoch  uint32 `json:"epoch"`
	Number uint64 `json:"number"`
}

func (v View) String() string { return fmt.Sprintf("%d.%d", v.Epoch, v.Number) }

// Compare orders views by epoch, then number.
func (v View) Compare(other View) int {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Number, other.Number))
}

// AppendTo appends the encoding of v.
func (v View) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, v.Epoch), v.Number)
}

// ReadView decodes a view. The bounds leave room for arithmetic without overflow.
func ReadView(reader *codec.Reader) View {
	return View{
		Epoch:  uint32(reader.ReadBounded("epoch", math.MaxInt32)),
		Number: reader.ReadBounded("view", 1<<62),
	}
}

// OperationID is the member-chosen identifier of an operation: the UETR of a transfer.
type OperationID = uuid.UUID

// OperationKey identifies an operation across members. The ledger consumes each key once.
type OperationKey struct {
	Member MemberIndex
	ID     OperationID
}

// CurrencyCode is an ISO 4217 alphabetic code.
type CurrencyCode [3]byte

// ParseCurrencyCode parses three upper-case letters.
func ParseCurrencyCode(text string) (CurrencyCode, error) {
	var code CurrencyCode
	if copy(code[:], text); len(text) != len(code) || !code.isValid() {
		return CurrencyCode{}, fmt.Errorf("currency %q is not three upper-case letters", text)
	}
	return code, nil
}

func (c CurrencyCode) isValid() bool {
	return min(c[0], c[1], c[2]) >= 'A' && max(c[0], c[1], c[2]) <= 'Z'
}

// String returns the code, or the empty string for the zero value.
func (c CurrencyCode) String() string {
	if c == (CurrencyCode{}) {
		return ""
	}
	return string(c[:])
}

// MarshalText implements encoding.TextMarshaler.
func (c CurrencyCode) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *CurrencyCode) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCurrencyCode(string(text))
	return err
}

var bicPattern = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)

// IsBIC reports whether text has the form of an ISO 9362 code, in upper case.
func IsBIC(text string) bool { return bicPattern.MatchString(text) }

// ValidateName checks the name of an account, member or region: 1 to 64 ASCII letters, digits,
// '.', '_' or '-', starting with a letter or digit. Such a name is safe in a URL path, a file name
// and a spreadsheet cell.
func ValidateName[T ~string | ~[]byte](name T) error {
	if len(name) == 0 || len(name) > MaxAccountNameBytes {
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(name), MaxAccountNameBytes)
	}
	for index := range len(name) {
		character := name[index]
		isAlphanumeric := character-'0' < 10 || (character|0x20)-'a' < 26
		if !isAlphanumeric && (index == 0 || (character != '.' && character != '_' && character != '-')) {
			return fmt.Errorf("name %q must start with a letter or digit and contain only letters, digits, '.', '_' and '-'", string(name))
		}
	}
	return nil
}
