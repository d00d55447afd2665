package paymentfile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// The search for the rows to send shows only the latest payment of each. A payment that it leaves as a separate one can still belong to
// a file that shares further rows with this one: rows that have been sent, or that equal a later payment too.

// NewComparisonOrigin returns a DuplicateCheck.Origin with which a search compares a row with every other that states its ID.
func NewComparisonOrigin() string {
	return operationbuilder.StatedOriginPrefix + ":" + uuid.NewString()
}

// findPaymentsOfOverlappingFiles returns, for each row of separable that has one, an equal payment of a file that this one repeats.
func (p *Plan) findPaymentsOfOverlappingFiles(ctx context.Context, separable []client.EqualPayment) (repeated []client.EqualPayment, _ error) {
	if len(separable) == 0 || p.file.options.AllowsEqualPayments {
		return nil, nil
	}
	entriesByRow, err := p.findEntriesOfAllRows(ctx)
	if err != nil {
		return nil, err
	}
	isOwn := map[string]bool{}
	for index := range p.Results {
		isOwn[p.requests[index].ID] = p.requests[index].ID != ""
		for _, attempt := range p.history.payments[index].all {
			isOwn[attempt.ID] = true
		}
	}
	isForeign := func(entry client.EqualEntry) bool { return !isOwn[entry.ID] && !isOwn[entry.PaymentID] }
	isRepeatedOrigin := findRepeatedOrigins(entriesByRow, isForeign)
	for _, payment := range separable {
		entries, attempts := entriesByRow[payment.Index], p.history.payments[payment.Index].all
		if offset := slices.IndexFunc(entries, func(entry client.EqualEntry) bool {
			isPassed := len(attempts) > 0 && entry.PaymentID == entry.ID && hasPassedEntry(attempts[0], entry.Position, entries)
			return entry.PaymentID != "" && isForeign(entry) && isRepeatedOrigin[identifyFile(entry)] && !isPassed
		}); offset >= 0 {
			repeated = append(repeated, convertToEqualPayment(payment.Index, entries[offset]))
		}
	}
	return repeated, nil
}

// convertToEqualPayment returns the payment of entry, which equals the row at index.
func convertToEqualPayment(index int, entry client.EqualEntry) client.EqualPayment {
	payment := client.EqualPayment{Index: index, ID: entry.PaymentID, Status: client.StatusFinal, Position: entry.Position, Time: entry.PaymentTime}
	if entry.IsReserved {
		payment.Status = client.StatusReserved
	}
	if entry.PaymentID != entry.ID {
		payment.RetriedID = entry.ID
	}
	return payment
}

// findEntriesOfAllRows returns the equal entries of each row that states its ID, whatever its status. The result is parallel to p.Results.
func (p *Plan) findEntriesOfAllRows(ctx context.Context) ([][]client.EqualEntry, error) {
	search, origin := *p, NewComparisonOrigin()
	search.requests = make([]client.TransferRequest, len(p.requests))
	var indexes []int
	for index := range p.Results {
		if payment := &p.file.Payments[index]; payment.Transfer.ID != "" && payment.SkipDetail == "" {
			request := payment.Transfer
			request.ID, request.ExpiresAt, request.DuplicateCheck = "", time.Time{}, p.history.newDuplicateCheck(p.file, index)
			request.DuplicateCheck.Origin = origin
			search.requests[index], indexes = request, append(indexes, index)
		}
	}
	payments, err := search.findEqualPayments(ctx, indexes)
	entriesByRow := make([][]client.EqualEntry, len(p.Results))
	for _, payment := range payments {
		entriesByRow[payment.Index] = payment.Entries
	}
	mergeRotatedOrigins(entriesByRow)
	return entriesByRow, err
}

// mergeRotatedOrigins gives the entries of a file one Origin if they were sent under several memo keys, with which the origin changes.
func mergeRotatedOrigins(entriesByRow [][]client.EqualEntry) {
	generationsByHash, isRotated := map[string]uint8{}, map[string]bool{}
	for _, entries := range entriesByRow {
		for _, entry := range entries {
			if generation, isListed := generationsByHash[entry.IDsHash]; isListed && generation != entry.KeyGeneration {
				isRotated[entry.IDsHash] = true
			} else if entry.IDsHash != "" {
				generationsByHash[entry.IDsHash] = entry.KeyGeneration
			}
		}
	}
	for _, entries := range entriesByRow {
		for offset := range entries {
			if entry := &entries[offset]; isRotated[entry.IDsHash] {
				entry.Origin = entry.IDsHash
			}
		}
	}
}

// identifyFile returns the origin of entry. Neither a file of one row nor the command of release 0.4.0 states one, and
// the rows of such a file are told from separate payments by their common slot.
func identifyFile(entry client.EqualEntry) string { return cmp.Or(entry.Origin, entry.Time.String()) }

// findRepeatedOrigins applies repeatsFile to the entries of each result of identifyFile for which isForeign holds.
// One entry shows no file, however many rows equal it.
func findRepeatedOrigins(entriesByRow [][]client.EqualEntry, isForeign func(client.EqualEntry) bool) map[string]bool {
	matchesByOrigin := map[string]map[int]client.EqualPayment{}
	for index, entries := range entriesByRow {
		for _, entry := range entries {
			if !isForeign(entry) {
				continue
			} else if matchesByOrigin[identifyFile(entry)] == nil {
				matchesByOrigin[identifyFile(entry)] = map[int]client.EqualPayment{}
			}
			positions := append(matchesByOrigin[identifyFile(entry)][index].FilePositions, entry.Position)
			matchesByOrigin[identifyFile(entry)][index] = client.EqualPayment{Position: entry.Position, FilePositions: positions}
		}
	}
	isRepeated := map[string]bool{}
	for origin, matchesByRow := range matchesByOrigin {
		matches := slices.Collect(maps.Values(matchesByRow))
		hasSeveralEntries := slices.ContainsFunc(matches, func(match client.EqualPayment) bool {
			return len(match.FilePositions) > 1 || match.Position != matches[0].Position
		})
		isRepeated[origin] = hasSeveralEntries && repeatsFile(matches, len(entriesByRow))
	}
	return isRepeated
}

// SelectRepeatedPayments is the decision of a plan for a command that makes none. matches are the results of a search with
// NewComparisonOrigin for rowCount rows. It returns those payments that the rows would repeat.
func SelectRepeatedPayments(matches []client.EqualPayment, rowCount int) []client.EqualPayment {
	entriesByRow := make([][]client.EqualEntry, rowCount)
	for _, match := range matches {
		entriesByRow[match.Index] = match.Entries
	}
	mergeRotatedOrigins(entriesByRow)
	isPaid := func(entry client.EqualEntry) bool { return entry.PaymentID != "" } // An unpaid one can be an attempt of the same file.
	isRepeated, isRepeatedOrigin := repeatsFile(matches, rowCount), findRepeatedOrigins(entriesByRow, isPaid)
	return slices.DeleteFunc(slices.Clone(matches), func(match client.EqualPayment) bool {
		isInRepeatedFile := slices.ContainsFunc(match.Entries, func(entry client.EqualEntry) bool { return isPaid(entry) && isRepeatedOrigin[identifyFile(entry)] })
		return isUnpaidStatus(match.Status) || (match.MayBeSeparate && !isRepeated && !isInRepeatedFile)
	})
}
