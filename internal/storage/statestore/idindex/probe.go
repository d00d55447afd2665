package idindex

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/bloom"
)

// A run has one filter for each class of IDs. Few dated IDs reach theirs, so it is the first to shrink.
const (
	classUndated = iota
	classDated
	classCount
)

// keyBound summarizes keys of one member, so that a run can exclude a key without its filter.
type keyBound struct {
	maxTimeMs    int64 // Of the dated IDs and of the keys of their expiry markers, or 0.
	hasMarkerKey bool
}

func getKeyBound(key protocol.OperationKey) keyBound {
	base := key.GetMarkerBase()
	return keyBound{base.GetTimeMs(), base != key}
}

func (b keyBound) getClass() int {
	if b.maxTimeMs > 0 {
		return classDated
	}
	return classUndated
}

// memberBounds has the bound of all keys of each member in a run.
type memberBounds []keyBound

func (m *memberBounds) addKey(member protocol.MemberIndex, bound keyBound) {
	if missingCount := int(member) + 1 - len(*m); missingCount > 0 {
		*m = append(*m, make(memberBounds, missingCount)...)
	}
	stored := &(*m)[member]
	stored.maxTimeMs, stored.hasMarkerKey = max(stored.maxTimeMs, bound.maxTimeMs), stored.hasMarkerKey || bound.hasMarkerKey
}

func (m memberBounds) mayContain(member protocol.MemberIndex, bound keyBound) bool {
	return int(member) < len(m) && bound.maxTimeMs <= m[member].maxTimeMs && (m[member].hasMarkerKey || !bound.hasMarkerKey)
}

// probe is the part of a look-up that is the same for every run.
type probe struct {
	bloom.Probe
	target entry
	member protocol.MemberIndex
	bound  keyBound
}

// initializeKeyProbe prepares p for everything but a filter's bits.
func (i *Index) initializeKeyProbe(p *probe, key protocol.OperationKey) {
	p.target, p.member, p.bound = newEntry(key, ledger.Consumption{}), key.Member, getKeyBound(key)
	p.Hash = i.hashKey.computeHash(&p.target)
}

func (i *Index) initializeProbe(p *probe, key protocol.OperationKey) {
	i.initializeKeyProbe(p, key)
	p.SetHash(p.Hash)
}

// needsProbe reports whether candidate is in scope, and its bounds admit the key of p. A run of format 1 has no bounds.
func (i *Index) needsProbe(candidate *run, p *probe, scope Scope) bool {
	return (scope == ScopeHistory || i.isInWindow(candidate.LastSlot)) && (candidate.Version == formatVersion1 || candidate.bounds.mayContain(p.member, p.bound))
}

// mayContain reports whether a look-up must read r. The caller holds either mutex of the runs.
func (r *run) mayContain(p *probe) bool {
	return !r.hasFilters() || r.selectFilter(p.bound).MayContain(&p.Probe)
}

// selectFilter returns the filter for keys with bound, or nil outside the duplicate window.
func (c *runContent) selectFilter(bound keyBound) *bloom.Filter {
	if c.hasSharedFilter {
		return c.filters[classUndated]
	}
	return c.filters[bound.getClass()]
}
