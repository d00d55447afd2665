package governance

import (
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// QuotaWeight sets the quota weight of a member. Zero selects the default.
type QuotaWeight struct {
	Member string `json:"member"`
	Weight uint16 `json:"weight"`
}

// WriteFields implements canonicaljson.Object.
func (q QuotaWeight) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(q.Member)
	w.StartField("weight").WriteInt(int64(q.Weight))
}

func (q QuotaWeight) applyTo(member *protocol.Member) { member.QuotaWeight = q.Weight }
