package governance

import (
	"encoding/json"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// actionLists has the lists of objects in an Action. Decoding it first refuses only payloads that are not canonical, and
// bounds the work for the others by their size: a list item of 2 bytes would otherwise expand to hundreds.
type actionLists struct {
	Change struct {
		Admit        []completeItem[protocol.Member]   `json:"admit"`
		Roles        []completeItem[Roles]             `json:"roles"`
		QuotaWeights []completeItem[QuotaWeight]       `json:"quota_weights"`
		Updates      []completeItem[MemberUpdate]      `json:"updates"`
		Currencies   []completeItem[protocol.Currency] `json:"currencies"`
	} `json:"change"`
}

// completeItem ends the decoding at the first item that is shorter than its canonical encoding.
type completeItem[Item canonicaljson.Object] struct{}

// UnmarshalJSON implements json.Unmarshaler. Later protocol versions only add fields to those of version 1.
func (*completeItem[Item]) UnmarshalJSON(data []byte) error {
	var item Item
	if err := json.Unmarshal(data, &item); err != nil {
		return err
	}
	if minSizeBytes := len(canonicaljson.Encode(item, protocol.Version1)); len(data) < minSizeBytes {
		return fmt.Errorf("a list item of %d bytes is not in its canonical encoding, which has at least %d", len(data), minSizeBytes)
	}
	return nil
}
