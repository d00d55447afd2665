package outbox

import (
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Execution rejects the later of two equal rows of different files. If both state their ID they may be separate payments, which
// only a check after the outcome of the earlier one can tell. See journal/bugs/concurrent-files-reject-separate-payment.md.

// EqualRowError refuses a row with a stated ID that an equal row has overtaken since its duplicate check. It is an ErrOverloaded,
// which a client repeats at the same node. Another node would not know the equal row.
type EqualRowError struct{}

func (EqualRowError) Error() string {
	return "an equal payment of another file is in transit, or has just been paid; repeat the request"
}

func (EqualRowError) Unwrap() error { return ErrOverloaded }

// statedRowCounts counts the unresolved transfers that have a fingerprint and a stated ID.
type statedRowCounts map[protocol.FingerprintDigest][]originCount

type originCount struct {
	origin protocol.Origin
	count  int
}

func getStatedFingerprint(operation *protocol.Operation) (protocol.Fingerprint, bool) {
	if operation.Kind != protocol.KindTransfer || len(operation.Extensions) == 0 {
		return protocol.Fingerprint{}, false
	}
	fingerprint, isPresent := operation.GetFingerprint()
	return fingerprint, isPresent && !fingerprint.Origin.IsDerived()
}

// countStatedRow adds delta to the count of the fingerprint of operation.
func (t *recordTable) countStatedRow(operation *protocol.Operation, delta int) {
	fingerprint, isStated := getStatedFingerprint(operation)
	if !isStated {
		return
	}
	if t.statedRows == nil {
		t.statedRows = statedRowCounts{}
	}
	rows := t.statedRows[fingerprint.Digest]
	index := slices.IndexFunc(rows, func(row originCount) bool { return row.origin == fingerprint.Origin })
	if index < 0 {
		index, rows = len(rows), append(rows, originCount{origin: fingerprint.Origin})
	}
	if rows[index].count += delta; rows[index].count == 0 {
		rows = slices.Delete(rows, index, index+1)
	}
	if t.statedRows[fingerprint.Digest] = rows; len(rows) == 0 {
		delete(t.statedRows, fingerprint.Digest)
	}
}

// checkEqualRows returns an EqualRowError if execution can be expected to reject operation as a duplicate.
func (t *recordTable) checkEqualRows(operation *protocol.Operation) error {
	fingerprint, isStated := getStatedFingerprint(operation)
	if !isStated || fingerprint.AllowsEqual {
		return nil
	}
	if t.hasPendingEqualRow(fingerprint) || t.final.Records.HasPaymentOfOtherOrigin(operation.Member, fingerprint) {
		return EqualRowError{}
	}
	return nil
}

func (t *recordTable) hasPendingEqualRow(fingerprint protocol.Fingerprint) bool {
	return slices.ContainsFunc(t.statedRows[fingerprint.Digest], func(row originCount) bool { return row.origin != fingerprint.Origin })
}

// postponeHeldFiles postpones s from the first row of each file that has a prepared row which checkEqualRows refuses. A row
// that was paid ahead of its file would pass as a separate payment in a concurrent export of that file.
func (m *Machine) postponeHeldFiles(s *Submission) {
	firstIndexes := map[protocol.Origin]int{}
	for index, result := range s.Results[:s.preparedCount] {
		if result.Err != nil {
			continue
		}
		fingerprint, isStated := getStatedFingerprint(result.Operation)
		if !isStated || fingerprint.Origin == (protocol.Origin{}) {
			continue
		}
		firstIndex, isListed := firstIndexes[fingerprint.Origin]
		if !isListed {
			firstIndex, firstIndexes[fingerprint.Origin] = index, index
		}
		if (s.Postponement.Err != nil && firstIndex >= s.Postponement.Index) || m.table.checkEqualRows(result.Operation) == nil {
			continue
		}
		if _, isAttempt := m.ids.classifyRequest(result.Operation, false); isAttempt { // A repeat gets its state, whatever it equals.
			s.Postponement = Postponement{Index: firstIndex, Err: EqualRowError{}}
		}
	}
}
