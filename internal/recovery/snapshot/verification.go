package snapshot

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// unmarkedHistoryFlag is the content of UnconfirmedFileName until MarkRestoredHistory has run.
const unmarkedHistoryFlag = 1

// VerifyRestoredState checks the state store of an unauthenticated backup against the certificates in it. A store with all
// history follows from genesis. Any other follows from its latest snapshot, which Service.IsStateUnconfirmed then awaits.
// It passes a store that is right to useVerified, before it closes it.
func (d Directory) VerifyRestoredState(ctx context.Context, stateConfig statestore.Config, useVerified func(*statestore.Store) error) (err error) {
	state, err := statestore.Open(stateConfig)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	epochs := epochChain{network: protocol.NewNetwork(stateConfig.Network.Genesis)}
	for number, transition := range state.GetTransitions() {
		if err := epochs.addTransition(transition, stateConfig.Network.GetProvenEpochs()); err != nil {
			return fmt.Errorf("the end of epoch %d: %w", number, err)
		}
	}
	kept, err := d.keepBaseSnapshot(state)
	if err != nil {
		return err
	}
	stateConfig.Directory, stateConfig.NewReferences, stateConfig.Registerer = d.getPath(replayDirectoryName), nil, nil
	defer func() { err = errors.Join(err, d.FS.RemoveAll(stateConfig.Directory)) }()
	reference, err := d.openReference(stateConfig, kept, epochs.transitions)
	if err != nil {
		return err
	}
	if err := errors.Join(state.VerifyContent(ctx, reference), reference.Close()); err != nil {
		return err
	}
	return useVerified(state)
}

// keepBaseSnapshot removes every snapshot except the one, if any, on which the verification of state depends.
func (d Directory) keepBaseSnapshot(state *statestore.Store) ([]Descriptor, error) {
	err := errors.Join(durablefile.CreateDirectory(d.FS, d.getPath(chunkDirectoryName)), d.removeFile(installFileName), d.FS.RemoveAll(d.getPath(replayDirectoryName)))
	if err != nil {
		return nil, err
	}
	baseHeight, headHeight := state.GetCoverage().BaseHeight, state.GetHead().Height
	if baseHeight == 0 {
		return nil, d.keepSnapshots(nil)
	}
	snapshots, err := readRecord(d, indexFileName, readDescriptors)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot Descriptor) bool { return snapshot.Height < baseHeight || snapshot.Height > headHeight })
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("it has neither the history up to height %d nor a snapshot after it", baseHeight)
	}
	kept := snapshots[len(snapshots)-1:]
	return kept, errors.Join(d.keepSnapshots(kept), d.writeRecord(UnconfirmedFileName, []byte{unmarkedHistoryFlag}))
}

// openReference creates a store at the snapshot in kept, or at genesis if there is none.
func (d Directory) openReference(config statestore.Config, kept []Descriptor, transitions []statestore.Transition) (*statestore.Store, error) {
	genesis := config.Network.Genesis
	config.Network = protocol.NewNetwork(genesis)
	reference, err := statestore.Open(config)
	if err != nil || len(kept) == 0 {
		return reference, err
	}
	content, err := d.readManifest(kept[0])
	if err == nil {
		err = d.installState(reference, genesis, installation{kept[0], transitions[:min(len(transitions), int(kept[0].Epoch))]}, content)
	}
	if err := errors.Join(err, reference.Close()); err != nil {
		return nil, err
	}
	return d.openReference(config, nil, nil)
}

// MarkRestoredHistory makes the pruned history of an unauthenticated backup a gap, once. It runs at the first start
// and not in the restore, so that an operator who vouches for the backup by deleting UnconfirmedFileName can read all of it.
func (d Directory) MarkRestoredHistory(stateConfig statestore.Config) error {
	content, err := readRecord(d, UnconfirmedFileName, (*codec.Reader).ReadRemainder)
	if errors.Is(err, os.ErrNotExist) || (err == nil && len(content) == 0) {
		return nil
	}
	stateConfig.Network, stateConfig.Registerer = protocol.NewNetwork(stateConfig.Network.Genesis), nil
	state, err := statestore.Open(stateConfig)
	if err != nil {
		return err
	}
	if err := errors.Join(state.MarkPrunedHistoryUnverified(), state.Close()); err != nil {
		return err
	}
	return d.writeRecord(UnconfirmedFileName, nil)
}

// IsStateUnconfirmed reports whether the state rests on a restored snapshot that the signers have not attested yet.
func (s *Service) IsStateUnconfirmed() bool { return s.isUnconfirmed.Load() }

// confirmState ends IsStateUnconfirmed if attesters of the node's state must include an honest signer.
func (s *Service) confirmState(attesters []protocol.MemberIndex, threshold int) error {
	epoch := s.epochs.network.GetCurrentEpoch()
	isOnlySigner := len(epoch.Signers) == 1 && epoch.IsSigner(s.Self)
	if !s.IsStateUnconfirmed() || (len(attesters) < threshold && !isOnlySigner) {
		return nil
	}
	s.isUnconfirmed.Store(false)
	s.Logger.Info("the signers confirmed the restored state", "attester_count", len(attesters))
	return s.Directory.removeFile(UnconfirmedFileName)
}
