package archive

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The two parties keep an entry whole forever. So a node that has an entry's core completes it from them if no archive has it whole.

// envelopeRecovery is the progress of one pass over the entries that no node claims.
type envelopeRecovery struct {
	nextPosition uint64
	nextPassAt   time.Time
}

// recoverEnvelopes continues the pass over unclaimed, which the node must hold. It reports whether it has stored an entry.
func (d *downloader) recoverEnvelopes(ctx context.Context, unclaimed Ranges) (hasProgress bool, err error) {
	pass := &d.envelopes
	remaining := unclaimed.intersectRanges(d.GetReadableRanges()...).intersectRanges(Range{pass.nextPosition, protocol.MaxPosition})
	if len(remaining) == 0 && pass.nextPosition > 0 {
		*pass = envelopeRecovery{nextPassAt: time.Now().Add(d.mergeDepth)}
	}
	if len(remaining) == 0 || time.Now().Before(pass.nextPassAt) {
		return false, nil
	}
	first := remaining[0].First
	entries, err := d.ReadEntries(first, min(remaining[0].End, d.getChunkEnd(first), first+maxReadEntryCount))
	var frontier []protocol.Hash
	if err == nil {
		frontier, err = d.ReadSubtreeHashes(0, first)
	}
	if pass.nextPosition = first + 1; isMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	writer, startTime := newChunkWriter(d.Network.GenesisHash, d.State.GetLogFormat(), first, frontier), time.Now()
	for _, entry := range entries {
		isWhole := !entry.Operation.LacksEnvelope()
		if !isWhole {
			entry, isWhole = d.fetchFromParties(ctx, entry)
		}
		if pass.nextPosition = entry.Position + 1; isWhole {
			writer.addEntries([]ledger.Entry{entry})
			hasProgress = true
		} else if err := d.chunks.addChunk(writer); err != nil {
			return false, err
		} else { // The next chunk starts after the entry, whose core gives the same leaf.
			log := logBuilder{slices.Clone(writer.log.frontier)}
			log.appendNode(ledger.MerkleNode{Index: entry.Position, Hash: entry.ComputeLeafHash(writer.format)}, nil)
			writer = newChunkWriter(d.Network.GenesisHash, writer.format, pass.nextPosition, log.frontier)
		}
		if time.Since(startTime) >= maxSourceDuration || writer.isFull() || ctx.Err() != nil {
			break
		}
	}
	return hasProgress, d.chunks.addChunk(writer)
}

// fetchFromParties returns the whole form of core.
func (d *downloader) fetchFromParties(ctx context.Context, core ledger.Entry) (_ ledger.Entry, isFound bool) {
	if core.Operation.IsParty(d.State.GetSelf()) {
		if own, err := d.State.ReadOwnEntry(core.Position); err == nil && !own.Operation.LacksEnvelope() {
			return own, true
		}
	}
	// A party has the audit path of a pruned entry only in the ledger sizes from its base on.
	request := pageRequest{Range: Range{core.Position, core.Position + 1}, ledgerSize: d.previousSize}
	root, err := d.readLogRoot(request.ledgerSize)
	if err != nil {
		return core, false
	}
	epoch := d.Network.GetPeerEpoch()
	for _, party := range slices.DeleteFunc(d.listPeers(), func(peer protocol.MemberIndex) bool { return !core.Operation.IsParty(epoch.GetOwner(peer)) }) {
		if _, isResponsive := d.findInventory(party); !isResponsive || time.Since(d.failedAt[party]) < d.mergeDepth {
			continue
		}
		sleepFor(ctx, time.Until(d.pacer.nextRequestAt))
		requestedAt := time.Now()
		if received, isValid := d.fetchPage(ctx, party, request, root); isValid {
			d.pacer.recordPage(requestedAt, received.Entries, protocol.GetUplink(d.Peers))
			d.metrics.downloadedEntries.Inc()
			return received.Entries[0], true
		} else if time.Since(requestedAt) >= d.responseTimeout/2 {
			d.failedAt[party] = time.Now()
		}
	}
	return core, false
}

// buildOwnPage returns the one entry of request from the history of the node's own member. It is empty unless that has it whole.
func (s *Service) buildOwnPage(request pageRequest) (page, error) {
	proven, err := s.State.ReadOwnProvenPage(request.First, request.ledgerSize)
	if err != nil || proven.Entries[0].Operation.LacksEnvelope() {
		return page{}, err
	}
	return page{proven}, nil
}
