package statestore

import (
	"io"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	recordFrameSizeBytes = 1 << 20
	// typicalRecordSizeBytes estimates the encoding of a ledger.Record.
	typicalRecordSizeBytes = 32
)

// writeRecordImage writes the keyed state of summary as frames, and then an empty frame. In protocol
// version 1 it writes nothing.
func writeRecordImage(output io.Writer, summary *ledger.Summary) error {
	if !summary.Configuration.IsVersion2() {
		return nil
	}
	for frame := range summary.Records.IterateFrames(recordFrameSizeBytes) {
		if err := durablefile.WriteFrame(output, frame); err != nil {
			return err
		}
	}
	return durablefile.WriteFrame(output, nil)
}

// readRecordImage sets the keyed state of summary to what writeRecordImage wrote.
func readRecordImage(input io.Reader, summary *ledger.Summary) (err error) {
	if !summary.Configuration.IsVersion2() {
		return nil
	}
	var frame []byte
	for {
		if frame, err = durablefile.ReadFrame(input, frame); err != nil || len(frame) == 0 {
			return err
		}
		if summary.Records, err = summary.Records.ApplyFrame(frame); err != nil {
			return err
		}
	}
}
