package paymentfile

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"unicode"

	"github.com/google/uuid"
	"golang.org/x/text/unicode/norm"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// The domains, firstStageLength and the derivation never change: a new ID for an old payment would pay it again.
const (
	idDomain = "lindqvist payment file 2"
	// contentIDDomain is that of release 0.1.0, which derived IDs from the content.
	contentIDDomain = "lindqvist payment file 1"
)

// firstStageLength is the ordinal after which a file without labels continues only once that payment is on the
// ledger. So the look-ups up to it show whether any run has sent a later one, whatever a node has lost.
const firstStageLength = 128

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

// hashID returns an ID in the form of a UETR.
func hashID(index int, fields ...string) string {
	const uetrVersion = 4
	hash := protocol.Hash(sha256.Sum256(codec.AppendList(nil, fields, func(field string, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(field)) })))
	return uuid.NewHash(sha256.New(), uuid.Nil, codec.AppendUint(hash.AppendTo(nil), index), uetrVersion).String()
}

// deriveID returns the ID of the payment with the given ordinal after rejectionCount rejections, each
// of which consumed an ID. It does not depend on the content, so it reveals none, and a changed
// payment meets its earlier attempt.
func (f *File) deriveID(ordinal, rejectionCount int) string {
	return f.deriveIDUnder(f.options.Reference, ordinal, rejectionCount)
}

func (f *File) deriveIDUnder(reference string, ordinal, rejectionCount int) string {
	return hashID(rejectionCount, idDomain, f.network.GenesisHash, f.network.Member, reference, strconv.Itoa(ordinal))
}

// deriveContentID returns the first ID that release 0.1.0 gave to the payment with the given index.
func (f *File) deriveContentID(index int, reference string) string {
	transfer := &f.Payments[index].Transfer
	fields := []string{contentIDDomain, reference, "", transfer.Creditor, transfer.Amount, transfer.Currency}
	if f.Message == nil {
		return hashID(0, append(fields, transfer.CreditAccount)...)
	}
	transaction := &f.Message.Transactions[index]
	return hashID(0, append(fields, strings.TrimSpace(transaction.InstructionID), strings.TrimSpace(transaction.EndToEndID), strings.TrimSpace(transaction.TransactionID))...)
}

var errMissingReference = iso20022.NewError("CH21", "there is no id or UETR, so the file needs a --reference, such as payroll-2030-01, that is the same in every run of it and differs from every other file's. "+
	"If release 0.1.0 sent any of the file, finish it with that release")
