package snapshot

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// installation is the content of the install file.
type installation struct {
	Descriptor
	transitions []statestore.Transition
}

func readInstallation(reader *codec.Reader) installation {
	return installation{readDescriptor(reader), statestore.ReadTransitions(reader)}
}

// InstallPending installs the snapshot that a Service has downloaded, if any. Call it at every start,
// before the state store of stateConfig is opened: it also completes an interrupted installation.
func (d Directory) InstallPending(stateConfig statestore.Config, blocks *blockstore.Store) error {
	pending, err := readRecord(d, installFileName, readInstallation)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	startTime, genesis := time.Now(), stateConfig.Network.Genesis
	stateConfig.Network, stateConfig.Registerer = protocol.NewNetwork(genesis), nil
	state, err := statestore.Open(stateConfig)
	if err != nil {
		return err
	}
	isStateOlder := state.GetHead().Height < pending.Height
	content, err := d.readManifest(pending.Descriptor)
	if err == nil {
		err = d.installState(state, genesis, pending, content)
	}
	if err = errors.Join(err, state.Close()); isStateOlder && errors.Is(err, errDamagedChunk) {
		stateConfig.Logger.Warn("the downloaded snapshot is damaged; continuing with the previous state", "error", err)
		return d.removeFile(installFileName)
	}
	// The previous state could not run with these records, whose blocks have no bodies.
	if err == nil {
		err = d.installRecords(blocks, content)
	}
	if err == nil {
		err = d.keepSnapshots([]Descriptor{pending.Descriptor})
	}
	if err != nil {
		return fmt.Errorf("install the snapshot at height %d: %w", pending.Height, err)
	}
	stateConfig.Logger.Info("installed a snapshot", "height", pending.Height, "ledger_size", pending.Checkpoint.LedgerSize, "duration", time.Since(startTime))
	return errors.Join(d.removeFile(joiningFileName), d.removeFile(installFileName))
}

func (d Directory) installState(state *statestore.Store, genesis *protocol.Genesis, pending installation, content *manifest) (err error) {
	network := protocol.NewNetwork(genesis)
	for _, transition := range pending.transitions {
		network.AddEpoch(transition.Configuration)
	}
	installed := statestore.Snapshot{Transitions: pending.transitions, FirstKeyPosition: pending.Checkpoint.LedgerSize}
	if installed.Summary, err = ledger.DecodeSummary(content.summary, network); err != nil {
		return err
	}
	if err := scanChunks(d, content.keyedState, (*codec.Reader).ReadRemainder, func(frame []byte) (err error) {
		installed.Summary.Records, err = installed.Summary.Records.ApplyFrame(frame)
		return err
	}); err != nil {
		return err
	}
	if err := scanChunks(d, content.references, readReference, func(reference protocol.Reference) error {
		installed.References = append(installed.References, reference)
		return nil
	}); err != nil {
		return err
	}
	// The records are installed after the state, which cannot be undone, so they are checked before it.
	if err := scanChunks(d, content.records, readDAGRecord, func(dagRecord) error { return nil }); err != nil {
		return err
	}
	if len(content.keys) > 0 {
		installed.FirstKeyPosition = content.keys[0].firstPosition
	}
	installed.ScanKeys = func(visit func(statestore.ConsumedKeys) error) error {
		return scanChunks(d, content.listChunks()[:len(content.keys)], readKeys, visit)
	}
	installed.ScanAccounts = func(visit func([]byte) error) error {
		return scanChunks(d, content.accounts, (*codec.Reader).ReadRemainder, visit)
	}
	return state.Install(installed)
}

func (d Directory) installRecords(blocks *blockstore.Store, content *manifest) error {
	for index := range content.records {
		if err := errors.Join(scanChunks(d, content.records[index:index+1], readDAGRecord, func(block dagRecord) error {
			blocks.AddRecord(block.header, block.record)
			return nil
		}), blocks.Flush()); err != nil {
			return err
		}
	}
	return nil
}
