package governance

import (
	"encoding/hex"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// WriteFields implements canonicaljson.Object.
func (a Action) WriteFields(w *canonicaljson.Writer) {
	w.StartField("type").WriteString(string(a.Type))
	if a.Change != nil {
		w.StartField("change").WriteObject(a.Change)
	}
	if a.Update != nil {
		w.StartField("update").WriteObject(a.Update)
	}
}

// WriteFields implements canonicaljson.Object.
func (c *Change) WriteFields(w *canonicaljson.Writer) {
	canonicaljson.WriteOptionalList(w, "admit", c.Admit, canonicaljson.WriteItem)
	canonicaljson.WriteOptionalList(w, "reinstate", c.Reinstate, (*canonicaljson.Writer).WriteString)
	canonicaljson.WriteOptionalList(w, "suspend", c.Suspend, (*canonicaljson.Writer).WriteString)
	canonicaljson.WriteOptionalList(w, "remove", c.Remove, (*canonicaljson.Writer).WriteString)
	canonicaljson.WriteOptionalList(w, "roles", c.Roles, canonicaljson.WriteItem)
	if w.Version >= 2 {
		canonicaljson.WriteOptionalList(w, "quota_weights", c.QuotaWeights, canonicaljson.WriteItem)
	}
	canonicaljson.WriteOptionalList(w, "updates", c.Updates, canonicaljson.WriteItem)
	canonicaljson.WriteOptionalList(w, "currencies", c.Currencies, canonicaljson.WriteItem)
	if c.Parameters != nil {
		w.StartField("parameters").WriteObject(c.Parameters)
	}
	if c.ProtocolVersion != 0 {
		w.StartField("protocol_version").WriteInt(int64(c.ProtocolVersion))
	}
	w.WriteOptionalHex("replaced_hash", c.ReplacedHash)
}

// WriteFields implements canonicaljson.Object.
func (r Roles) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(r.Member)
	w.StartField("is_producer").WriteBool(r.IsProducer)
	w.StartField("is_signer").WriteBool(r.IsSigner)
}

// WriteFields implements canonicaljson.Object.
func (u Update) WriteFields(w *canonicaljson.Writer) {
	w.WriteOptionalString("address", u.Address)
	w.WriteOptionalHex("identity_key", u.IdentityKey)
	w.WriteOptionalHex("consensus_key", u.ConsensusKey)
	w.WriteOptionalHex("payment_key", u.PaymentKey)
	w.WriteOptionalHex("administration_key", u.AdministrationKey)
	w.WriteOptionalHex("memo_key", u.MemoKey)
	if w.Version < protocol.Version2 {
		return
	}
	writeNumber := func(name string, number int) {
		if number != 0 {
			w.StartField(name).WriteInt(int64(number))
		}
	}
	writeNumber("secondary", u.Secondary)
	writeNumber("promote_secondary", u.PromoteSecondary)
	writeNumber("remove_secondary", u.RemoveSecondary)
	if u.Proofs != (KeyProofs{}) {
		w.StartField("proofs").WriteObject(u.Proofs)
	}
}

// WriteFields implements canonicaljson.Object.
func (p KeyProofs) WriteFields(w *canonicaljson.Writer) {
	for _, proven := range (&Update{Proofs: p}).listProvenKeys() {
		if *proven.proof != (protocol.Signature{}) {
			w.StartField(proven.purpose).WriteString(hex.EncodeToString(proven.proof[:]))
		}
	}
}

// WriteFields implements canonicaljson.Object.
func (u MemberUpdate) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(u.Member)
	u.Update.WriteFields(w)
}
