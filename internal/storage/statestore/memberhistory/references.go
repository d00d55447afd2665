package memberhistory

import (
	"runtime"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// References defines the keys by which FindByReference finds entries, such as an EndToEndId.
type References struct {
	// Version must change whenever Extract would give other keys for a stored entry. The history then
	// indexes the references of all entries again, in the background.
	Version string
	// Extract returns the keys of entry. It is called concurrently, and during commits. Only keyed
	// hashes of its results are stored. Nil means that no entry has any.
	Extract func(entry ledger.Entry) []string
	// ExtractVersion3, unless nil, replaces Extract for the entries that may have been signed before protocol version 4.
	// The owner of the history applies it.
	ExtractVersion3 func(entry ledger.Entry) []string
	// MemoKeys are the private keys with which Extract opens memos, by public key. A further one may only add results.
	MemoKeys map[protocol.PublicKey][32]byte
	// FindFirstUse, unless nil, returns the first position whose entry can need a memo key. The owner of the history sets it.
	FindFirstUse func(protocol.PublicKey) uint64
}

func (r References) listKeys(entry ledger.Entry) []string {
	if r.Extract == nil {
		return nil
	}
	return r.Extract(entry)
}

// minParallelItemCount is the number of items per goroutine from which listAllKeys is worth its start.
const minParallelItemCount = 256

// listAllKeys returns the keys of each record. A debtor can make each Extract cost a key agreement, so a large commit uses every core.
func (r References) listAllKeys(records []*record, itemCount int) [][]string {
	keys, workerCount := make([][]string, len(records)), min(runtime.GOMAXPROCS(0), 1+itemCount/minParallelItemCount)
	extractShare := func(firstIndex int) {
		for index := firstIndex; index < len(records); index += workerCount {
			keys[index] = r.listRecordKeys(records[index])
		}
	}
	var workers sync.WaitGroup
	for firstIndex := 1; firstIndex < workerCount; firstIndex++ {
		workers.Go(func() { extractShare(firstIndex) })
	}
	extractShare(0)
	workers.Wait()
	return keys
}

func (r References) listRecordKeys(stored *record) (keys []string) {
	for _, current := range stored.items {
		keys = append(keys, r.listKeys(current.Entry)...)
	}
	return keys
}
