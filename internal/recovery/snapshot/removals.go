package snapshot

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// A removed member may read the ledger up to its removal, but no later snapshot. So the signers keep a snapshot of each removal, from
// which its node backfills its own entries after the blocks are pruned. That node executes nothing more, so the snapshot has no IDs.

const (
	removalDirectoryName = "removals"
	// maxRemovalSnapshotCount bounds the snapshots of removals. The oldest is deleted.
	maxRemovalSnapshotCount = 8
)

func (s *Service) getRemovalDirectory() Directory {
	return Directory{s.Directory.FS, s.Directory.getPath(removalDirectoryName)}
}

// listRemovalSnapshots returns none for a damaged index.
func (s *Service) listRemovalSnapshots() []Descriptor {
	descriptors, err := readRecord(s.getRemovalDirectory(), indexFileName, func(reader *codec.Reader) []Descriptor {
		return codec.ReadList(reader, "snapshot count", maxRemovalSnapshotCount, readDescriptor)
	})
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.Logger.Warn("ignoring the stored snapshots of removals", "error", err)
		return nil
	}
	return descriptors
}

// keepRemovalSnapshot copies content, whose chunks the main directory has, without its IDs.
func (s *Service) keepRemovalSnapshot(ctx context.Context, capture *statestore.Capture, content manifest) error {
	directory := s.getRemovalDirectory()
	if err := durablefile.CreateDirectory(directory.FS, directory.getPath(chunkDirectoryName)); err != nil {
		return err
	}
	writer := &chunkWriter{ctx: ctx, directory: directory, yield: newPacer(ctx)}
	content.keys = nil
	for _, hash := range content.listChunks() {
		data, err := s.Directory.readChunk(hash)
		if err != nil {
			return err
		}
		writer.writeChunk(data)
	}
	descriptor := Descriptor{writer.writeChunk(content.appendTo(nil)), capture.Height, capture.Configuration.Number, capture.Checkpoint}
	if writer.err != nil {
		return writer.err
	}
	if err := s.storeRemovalOffer(descriptor, capture.Configuration); err != nil {
		return err
	}
	descriptors := s.listRemovalSnapshots()
	s.Logger.Info("took the snapshot of a removal", "height", capture.Height, "manifest", descriptor.Manifest)
	return directory.keepSnapshots(append(descriptors[max(0, len(descriptors)+1-maxRemovalSnapshotCount):], descriptor))
}

// listRemovalOffers returns none for an absent or damaged file.
func (s *Service) listRemovalOffers() []*Offer {
	offers, err := readRecord(s.getRemovalDirectory(), attestationsFileName, func(reader *codec.Reader) []*Offer {
		return codec.ReadList(reader, "offer count", maxRemovalSnapshotCount, readOffer)
	})
	if err != nil {
		return nil
	}
	return offers
}

// storeRemovalOffer signs the offer of descriptor in advance. The removed node knows only the keys of configuration, which the signer may destroy.
func (s *Service) storeRemovalOffer(descriptor Descriptor, configuration *protocol.Configuration) error {
	offer, offers := &Offer{Epoch: configuration.Number, BaseHeight: descriptor.Height, Snapshots: []Descriptor{descriptor}}, s.listRemovalOffers()
	offer.Sign(s.Network.GenesisHash, protocol.SelectSigner(s.Signer, configuration.GetMemberKeys(s.Self).Consensus))
	offers = append(offers[max(0, len(offers)+1-maxRemovalSnapshotCount):], offer)
	return s.getRemovalDirectory().writeRecord(attestationsFileName, codec.AppendList(nil, offers, (*Offer).AppendTo))
}

// buildRemovalResponse is buildResponse for a node that removal has removed. It discloses nothing later.
func (s *Service) buildRemovalResponse(request protocol.Message, removal statestore.Transition) (_ protocol.Message, sizeBytes int) {
	epoch, _ := s.Network.GetEpoch(removal.Configuration.Number) // The store has added it.
	snapshots := slices.DeleteFunc(s.listRemovalSnapshots(), func(snapshot Descriptor) bool { return snapshot.Checkpoint != removal.Certificate.Checkpoint })
	switch request := request.(type) {
	case *ChunkRequest:
		response, directory := &ChunkResponse{Hash: request.Hash}, s.getRemovalDirectory()
		for _, snapshot := range snapshots {
			if content, err := directory.readManifest(snapshot); err == nil && (request.Hash == snapshot.Manifest || slices.Contains(content.listChunks(), request.Hash)) {
				response.Data, _ = directory.readChunk(request.Hash) // Another peer has an absent or damaged chunk.
			}
		}
		return response, len(response.Data)
	case *TransitionRequest:
		return buildTransitionResponse(s.State.GetTransitions()[:epoch.Number], request)
	case *OfferRequest:
		if !request.IsAfterRemoval {
			snapshots = nil
		}
	}
	offer := &Offer{Epoch: epoch.Number, BaseHeight: s.State.GetCoverage().BaseHeight, Snapshots: snapshots}
	if !epoch.IsSigner(s.Self) {
		return offer, 0
	}
	key := epoch.GetMemberKeys(s.Self).Consensus
	signer, stored := protocol.SelectSigner(s.Signer, key), s.listRemovalOffers()
	index := slices.IndexFunc(stored, func(stored *Offer) bool { return slices.Equal(stored.Snapshots, snapshots) })
	if signer.GetPublicKey() != key && index >= 0 {
		return stored[index], 0
	}
	offer.Sign(s.Network.GenesisHash, signer)
	return offer, 0
}

// findOwnRemoval returns the last checkpoint of this node, if the verified epochs end with its removal.
func (s *Service) findOwnRemoval() (_ protocol.Checkpoint, isFound bool) {
	transitions := s.epochs.transitions
	if len(transitions) == 0 || !s.isMemberRemovedIn(s.epochs.network.GetCurrentEpoch()) {
		return protocol.Checkpoint{}, false
	}
	return transitions[len(transitions)-1].Certificate.Checkpoint, true
}

func (s *Service) isMemberRemovedIn(epoch *protocol.Epoch) bool {
	return int(s.Self) < len(epoch.Members) && epoch.Members[s.State.GetSelf()].State == protocol.MemberRemoved
}
