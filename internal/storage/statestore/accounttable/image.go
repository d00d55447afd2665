package accounttable

import (
	"cmp"
	"fmt"
	"io"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// WriteImage writes all accounts, as frames of records and then an empty frame. Updates may run
// concurrently: an account that changes meanwhile has its old or its new value. It returns the result of
// ComputeDigest for the table that ReadImage must give, or ErrMemoryCorrupt.
func (t *Table) WriteImage(output io.Writer) (digest uint64, _ error) {
	for records, checksums := range t.iterateShards() {
		if len(records) == 0 {
			continue
		}
		if err := cmp.Or(checksums.verifyRange(records, 0, len(records)), durablefile.WriteFrame(output, records)); err != nil {
			return 0, err
		}
		digest = checksums.extendDigest(digest)
	}
	return digest, durablefile.WriteFrame(output, nil)
}

// ReadImage returns the table that WriteImage wrote.
func ReadImage(input io.Reader) (*Table, error) {
	return Build(func(addAccount func(ledger.AccountChange)) (err error) {
		var frame []byte
		for {
			if frame, err = durablefile.ReadFrame(input, frame); err != nil || len(frame) == 0 {
				return err
			}
			if err := decodeRecords(frame, addAccount); err != nil {
				return err
			}
		}
	})
}

func decodeRecords(data record, addAccount func(ledger.AccountChange)) error {
	for ; len(data) > 0; data = data[data.getSize():] {
		if len(data) < nameOffset || len(data) < data.getSize() {
			return fmt.Errorf("%w: a frame ends with a partial account of %d bytes", durablefile.ErrCorrupt, len(data))
		}
		addAccount(ledger.AccountChange{Member: data.getMember(), Name: data.getName(), Account: data.getAccount()})
	}
	return nil
}
