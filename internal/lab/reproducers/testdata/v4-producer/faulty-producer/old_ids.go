package main

import (
	"os"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// old-id includes the encoded batch in the trigger file in each own block, also with its own countersignature where that is valid.
func init() {
	modes["old-id"] = func(m *member) mode {
		return mode{selectBody: func(_ *protocol.Header, batches []*protocol.Batch) []*protocol.Batch {
			if *isControl || !isTriggered() {
				return batches
			}
			batch := requireValue(protocol.DecodeBatch(requireValue(os.ReadFile(*triggerFile))))
			if m.final.Configuration.IsVersion5() {
				batches = append(batches, requireValue(batch.Countersign(m.network.GenesisHash, protocol.NewSigner(m.config.Keys.Identity))))
			}
			return append(batches, batch)
		}}
	}
}
