package paymentfile

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// ResumeWindow is how long after its start a run is continued by the same payments without a
// question. It is well under a day, so that a daily file with constant content is never skipped.
const ResumeWindow = 6 * time.Hour

// Marker records that this machine started to send exactly these payments. It is an empty file that
// only saves the user a question: without it the IDs are the same, and nothing is paid twice.
type Marker struct{ path string }

// GetMarker returns the file's marker in directory. It does not depend on how the file was saved or
// on the order of its payments.
func (f *File) GetMarker(directory string) Marker {
	hashes := make([]protocol.Hash, len(f.Payments))
	for index, payment := range f.Payments {
		transfer := &payment.Transfer
		hashes[index] = hashFields(transfer.ID, transfer.DebitAccount, transfer.Creditor, transfer.CreditAccount, transfer.Amount, transfer.Currency, f.getMemoContent(transfer.Memo))
	}
	slices.SortFunc(hashes, protocol.Hash.Compare)
	fields := []string{f.network.GenesisHash, f.network.Member, f.options.Reference}
	if f.Message != nil {
		fields = append(fields, f.Message.ID)
	}
	for _, hash := range hashes {
		fields = append(fields, string(hash[:]))
	}
	return Marker{filepath.Join(directory, hashFields(fields...).String())}
}

// IsRecent reports whether the marker was created within ResumeWindow before now.
func (m Marker) IsRecent(now time.Time) bool {
	info, err := os.Stat(m.path)
	return err == nil && now.Sub(info.ModTime()).Abs() < ResumeWindow
}

// Create creates the marker, and deletes the markers that are no longer recent.
func (m Marker) Create(now time.Time) error {
	directory := filepath.Dir(m.path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if other := (Marker{filepath.Join(directory, entry.Name())}); !other.IsRecent(now) {
			_ = os.Remove(other.path) // A concurrent run may have deleted it.
		}
	}
	return os.WriteFile(m.path, nil, 0o600)
}
