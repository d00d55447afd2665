package protocol

import (
	"crypto/sha256"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// hashJSON covers the fields of every version, so that none is unauthenticated. Those that an earlier
// version lacks are zero in it, and so absent.
func hashJSON(object canonicaljson.Object) Hash {
	return sha256.Sum256(canonicaljson.Encode(object, LatestVersion))
}

// WriteFields implements canonicaljson.Object.
func (g *Genesis) WriteFields(w *canonicaljson.Writer) {
	w.StartField("format_version").WriteInt(int64(g.FormatVersion))
	w.StartField("name").WriteString(g.Name)
	w.StartField("start_time").WriteString(g.StartTime.UTC().Format(time.RFC3339Nano))
	w.StartField("timing").WriteObject(g.Timing)
	w.StartField("balances_hash").WriteHex(g.BalancesHash)
	w.StartField("configuration").WriteObject(&g.Configuration)
	if w.Version >= Version4 {
		canonicaljson.WriteOptionalList(w, "predecessors", g.Predecessors, canonicaljson.WriteItem)
		canonicaljson.WriteOptionalList(w, "opening_policies", g.OpeningPolicies, canonicaljson.WriteItem)
	}
}

// WriteFields implements canonicaljson.Object.
func (t Timing) WriteFields(w *canonicaljson.Writer) {
	w.StartField("slot_ms").WriteInt(t.SlotMs)
	w.StartField("merge_depth_ms").WriteInt(t.MergeDepthMs)
	w.StartField("epoch_grace_ms").WriteInt(t.EpochGraceMs)
	w.StartField("max_lifetime_ms").WriteInt(t.MaxLifetimeMs)
	w.StartField("duplicate_window_ms").WriteInt(t.DuplicateWindowMs)
	if w.Version >= Version4 && t.ArchiveSegmentEntries != 0 {
		w.StartField("archive_segment_entries").WriteInt(t.ArchiveSegmentEntries)
	}
	if w.Version >= Version4 && t.ArchiveKeeperCount != 0 {
		w.StartField("archive_keeper_count").WriteInt(t.ArchiveKeeperCount)
	}
}

// WriteFields implements canonicaljson.Object.
func (c *Configuration) WriteFields(w *canonicaljson.Writer) {
	w.StartField("epoch").WriteInt(int64(c.Number))
	w.StartField("protocol_version").WriteInt(int64(c.ProtocolVersion))
	w.StartField("parameters").WriteObject(&c.Parameters)
	canonicaljson.WriteList(w.StartField("currencies"), c.Currencies, canonicaljson.WriteItem)
	canonicaljson.WriteList(w.StartField("members"), c.Members, canonicaljson.WriteItem)
}

// WriteFields implements canonicaljson.Object.
func (p *Parameters) WriteFields(w *canonicaljson.Writer) {
	w.StartField("producers_per_slot").WriteInt(int64(p.ProducersPerSlot))
	w.StartField("k").WriteInt(int64(p.K))
	w.StartField("block_delay_bound_ms").WriteInt(int64(p.BlockDelayBoundMs))
	w.StartField("max_parents").WriteInt(int64(p.MaxParents))
	w.StartField("max_block_bytes").WriteInt(int64(p.MaxBlockBytes))
	w.StartField("max_block_operations").WriteInt(int64(p.MaxBlockOperations))
	w.StartField("max_block_signatures").WriteInt(int64(p.MaxBlockSignatures))
	w.StartField("max_mergeset_blocks").WriteInt(int64(p.MaxMergesetBlocks))
	w.StartField("max_mergeset_bytes").WriteInt(int64(p.MaxMergesetBytes))
	w.StartField("max_mergeset_operations").WriteInt(int64(p.MaxMergesetOperations))
	w.StartField("default_lifetime_ms").WriteInt(p.DefaultLifetimeMs)
	if w.Version >= Version4 && p.AccountPoolMiB != 0 {
		w.StartField("account_pool_mib").WriteInt(int64(p.AccountPoolMiB))
	}
	if w.Version >= Version4 && p.CapacityPerSecond != 0 {
		w.StartField("capacity_per_second").WriteInt(int64(p.CapacityPerSecond))
	}
}

// WriteFields implements canonicaljson.Object.
func (c Currency) WriteFields(w *canonicaljson.Writer) {
	w.StartField("code").WriteString(c.Code.String())
	w.StartField("exponent").WriteInt(int64(c.Exponent))
	canonicaljson.WriteOptionalList(w, "issuers", c.Issuers, canonicaljson.WriteItem)
}

// WriteFields implements canonicaljson.Object.
func (i Issuer) WriteFields(w *canonicaljson.Writer) {
	w.StartField("member").WriteString(i.Member)
	w.StartField("cap_minor_units").WriteString(strconv.FormatUint(i.CapMinorUnits, 10))
}

// WriteFields implements canonicaljson.Object.
func (m Member) WriteFields(w *canonicaljson.Writer) {
	w.StartField("name").WriteString(m.Name)
	w.StartField("region").WriteString(m.Region)
	w.StartField("address").WriteString(m.Address)
	w.WriteOptionalString("bic", m.BIC)
	w.WriteOptionalString("clearing_id", m.ClearingID)
	w.StartField("is_producer").WriteBool(m.IsProducer)
	w.StartField("is_signer").WriteBool(m.IsSigner)
	w.WriteOptionalString("state", string(m.State))
	w.StartField("keys").WriteObject(&m.Keys)
	if w.Version >= Version2 && m.QuotaWeight != 0 {
		w.StartField("quota_weight").WriteInt(int64(m.QuotaWeight))
	}
}

// WriteFields implements canonicaljson.Object.
func (k *MemberKeys) WriteFields(w *canonicaljson.Writer) {
	w.StartField("identity").WriteHex(k.Identity)
	w.StartField("consensus").WriteHex(k.Consensus)
	w.StartField("payment").WriteHex(k.Payment)
	w.StartField("administration").WriteHex(k.Administration)
	canonicaljson.WriteList(w.StartField("memo"), k.Memo, func(w *canonicaljson.Writer, key PublicKey) { w.WriteHex(key) })
}
