package clientcommands

import (
	"crypto/sha256"

	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
)

// expiryGenerationSize is the minimum number of recent expiries that an expiryFilter holds. It holds at most twice as many.
const expiryGenerationSize = 100_000

// expiryFilter detects the local expiry events that a node sends again under new cursors after it has lost its stored expiries.
// It compares whole operations, so it matches no event that was not delivered. The zero value is empty.
type expiryFilter struct {
	currentDigests, previousDigests map[[sha256.Size]byte]bool
}

// recordEvent reports whether event is an expiry without a marker position whose operation equals that of an earlier one.
func (f *expiryFilter) recordEvent(event *client.Event) (isDuplicate bool) {
	if event.Event != client.EventExpiry || event.MarkerPosition != nil {
		return false
	}
	encoded, err := json.Marshal(&event.Operation)
	if err != nil {
		return false
	}
	digest := sha256.Sum256(encoded)
	if f.currentDigests[digest] || f.previousDigests[digest] {
		return true
	}
	if f.currentDigests == nil || len(f.currentDigests) == expiryGenerationSize {
		f.previousDigests, f.currentDigests = f.currentDigests, map[[sha256.Size]byte]bool{}
	}
	f.currentDigests[digest] = true
	return false
}
