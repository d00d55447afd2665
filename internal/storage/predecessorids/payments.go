package predecessorids

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// paymentsFileMode is private, because the file confirms a guessed memo.
const paymentsFileMode = 0o600

// ErrMissingPayments reports that the own member's payments file of a predecessor is not installed.
var ErrMissingPayments = errors.New("it lacks its member's payments on the preceding ledger")

// PaymentsWriter collects the keys of one member's transfers in memory. The zero value is empty.
type PaymentsWriter struct {
	records []record
}

// AddKey records that the transfer at position has key.
func (w *PaymentsWriter) AddKey(key string, position uint64) {
	digest := hashKey(key)
	w.records = append(w.records, record(binary.BigEndian.AppendUint64(digest[:], position)))
}

// WriteFile creates the payments file of member for closed in directory, and returns its path.
func (w *PaymentsWriter) WriteFile(directory string, closed protocol.ClosedLedger, member string) (string, error) {
	namePrefix := formatPaymentsPrefix(closed, member)
	fileHash, err := createSortedFile(directory, namePrefix, paymentsFileMode, w.records)
	return filepath.Join(directory, namePrefix+fileHash.String()), err
}

func hashKey(key string) protocol.OperationID {
	digest := sha256.Sum256([]byte(key))
	return protocol.OperationID(digest[:])
}

// formatPaymentsPrefix binds the file's name to its member and its closing, since genesis does not.
func formatPaymentsPrefix(closed protocol.ClosedLedger, member string) string {
	return fmt.Sprintf("payments-%s-%s-", member, closed.LogRoot)
}

// openPayments adds every payments file of member for closed, or an element without a file if there is none.
func (i *Index) openPayments(directory string, closed protocol.ClosedLedger, member string) error {
	names, err := fs.Glob(os.DirFS(directory), formatPaymentsPrefix(closed, member)+strings.Repeat("?", 2*sha256.Size))
	if len(names) == 0 {
		i.payments = append(i.payments, &memberFile{genesisHash: closed.GenesisHash})
	}
	for _, name := range names {
		file := &memberFile{genesisHash: closed.GenesisHash}
		i.payments, err = append(i.payments, file), errors.Join(err, file.openFile(filepath.Join(directory, name)))
	}
	return err
}

// FindPayment returns the location of a transfer of the own member that has one of keys, or nil.
// It fails with ErrMissingPayments if it finds none, and a file is not installed.
func (i *Index) FindPayment(keys []string) (_ *UsedError, missingErr error) {
	if i == nil {
		return nil, nil
	}
	for _, file := range i.payments {
		if file.file == nil {
			missingErr = fmt.Errorf("%w %s", ErrMissingPayments, file.genesisHash)
			continue
		}
		for _, key := range keys {
			err := file.checkID(hashKey(key))
			if location, isFound := errors.AsType[*UsedError](err); isFound {
				return location, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return nil, missingErr
}
