package archive

import (
	"context"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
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
	epoch := d.Network.GetPeerEpoch()
	for _, party := range d.listPartyNodes(core) {
		if _, isResponsive := d.findInventory(party); !isResponsive || time.Since(d.failedAt[party]) < d.mergeDepth {
			continue
		}
		sleepFor(ctx, time.Until(d.pacer.nextRequestAt))
		requestedAt := time.Now()
		received, _ := d.fetchOwnPage(ctx, party, core)
		if d.isWholeForm(received, core) {
			d.pacer.recordPage(requestedAt, received.Entries, protocol.GetUplink(d.Peers))
			d.metrics.downloadedEntries.Inc()
			core.Operation = received.Entries[0].Operation
			return core, true
		} else if len(received.Entries) > 0 {
			d.failedAt[party] = time.Now()
			d.metrics.falseResponses.Inc()
			d.Logger.Warn("a party's entry failed verification", "peer", epoch.Members[party].Name, "position", core.Position)
		} else if time.Since(requestedAt) >= d.responseTimeout/2 {
			d.failedAt[party] = time.Now()
		}
	}
	return core, false
}

// listPartyNodes returns the other nodes of the parties of entry.
func (s *Service) listPartyNodes(entry ledger.Entry) []protocol.MemberIndex {
	epoch := s.Network.GetPeerEpoch()
	return slices.DeleteFunc(s.listPeers(), func(peer protocol.MemberIndex) bool { return !entry.Operation.IsParty(epoch.GetOwner(peer)) })
}

// fetchOwnPage returns the result of buildOwnPage at party. The leaf hash of core covers the envelope, so the party needs no
// audit path, which it lacks after a gap in its ledger.
func (s *Service) fetchOwnPage(ctx context.Context, party protocol.MemberIndex, core ledger.Entry) (_ page, isReceived bool) {
	return fetchResponse[page](ctx, s, party, typePageRequest, pageRequest{Range: Range{core.Position, core.Position}, ledgerSize: core.Position})
}

// isWholeForm reports whether received has only core, with its envelope.
func (s *Service) isWholeForm(received page, core ledger.Entry) bool {
	format := s.State.GetLogFormat()
	return len(received.Entries) == 1 && countWholeEntries(received.Entries) == 1 && received.Entries[0].ComputeLeafHash(format) == core.ComputeLeafHash(format)
}

// buildOwnPage returns the entry at position from the history of the node's own member, without a proof. It is empty unless that has it whole.
func (s *Service) buildOwnPage(position uint64) (page, error) {
	entry, err := s.State.ReadOwnEntry(position)
	if err != nil || entry.Operation.LacksEnvelope() {
		return page{}, err
	}
	return page{statestore.ProvenPage{Entries: []ledger.Entry{entry}}}, nil
}
