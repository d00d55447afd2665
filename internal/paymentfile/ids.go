package paymentfile

import (
	"cmp"
	"crypto/sha256"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/google/uuid"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The domains and the derivations never change: a new ID for an old payment would pay it again.
const (
	rowIDDomain      = "lindqvist payment file 2"
	manifestIDDomain = "lindqvist payment file manifest 1"
)

// caseDependentMarkPattern matches the marks that a change of case adds or drops: Greek accents, and the dot of a Turkish i.
var caseDependentMarkPattern = regexp.MustCompile(`(\p{Greek})\p{Mn}+|(i)\x{0307}`)

// normalizeReference removes the differences that a person does not see or mean.
func normalizeReference(reference string) string {
	visible := strings.Map(func(character rune) rune {
		if unicode.IsGraphic(character) || unicode.IsSpace(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, norm.NFKC.String(reference))
	return strings.Join(strings.Fields(visible), " ")
}

// foldReference is normalizeReference with one result for each case of a reference, in any language.
func foldReference(reference string) string {
	folded := strings.ReplaceAll(cases.Fold().String(normalizeReference(reference)), "ı", "i")
	return norm.NFC.String(caseDependentMarkPattern.ReplaceAllString(norm.NFD.String(folded), "$1$2"))
}

// hashID returns an ID in the form of a UETR.
func hashID(index int, fields ...string) string {
	const uetrVersion = 4
	hash := protocol.Hash(sha256.Sum256(codec.AppendList(nil, fields, func(field string, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(field)) })))
	return uuid.NewHash(sha256.New(), uuid.Nil, codec.AppendUint(hash.AppendTo(nil), index), uetrVersion).String()
}

// referenceIDs derives the IDs of a normalized reference of the member whose node returned network.
type referenceIDs struct {
	network   *client.Network
	reference string
}

// deriveRowID returns the ID of the first attempt of the payment with ordinal if rejectionCount is 0. Only earlier releases
// used other counts. The ID does not depend on the content, so it reveals none, and a changed payment meets its earlier attempt.
func (r referenceIDs) deriveRowID(ordinal, rejectionCount int) string {
	return hashID(rejectionCount, rowIDDomain, getIDScope(r.network), r.network.Member, r.reference, strconv.Itoa(ordinal))
}

func (r referenceIDs) deriveManifestID(number int) string {
	return hashID(number, manifestIDDomain, getIDScope(r.network), r.network.Member, r.reference)
}

func (f *File) hasReference() bool { return normalizeReference(f.options.Reference) != "" }

// listStatedIDs is parallel to f.Payments, and has "" for a payment without an ID.
func (f *File) listStatedIDs() []string {
	ids := make([]string, len(f.Payments))
	for index := range f.Payments {
		ids[index] = f.Payments[index].Transfer.ID
	}
	return ids
}

var errMissingReference = iso20022.NewError("CH21", "there is no id or UETR, so the file needs a --reference, such as payroll-2030-01, that is the same in every run of it and differs from every other file's. "+
	"If release 0.1.0 sent any of the file, finish it with that release")

// getIDScope returns the hash from which IDs derive. A successor keeps it, so that it recognizes the files of its predecessors.
func getIDScope(network *client.Network) string {
	return cmp.Or(network.FirstGenesisHash, network.GenesisHash)
}
