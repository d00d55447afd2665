package node

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

const (
	// storedEpochsFileName is in the tokens directory, and has the ends of the epochs that the node has executed. It is the
	// node's trusted checkpoint after the loss of its data directory, so that retired keys cannot give it another ledger.
	storedEpochsFileName      = "epochs.trusted"
	storedEpochsRetryInterval = time.Minute
)

func (c *Config) getStoredEpochsPath() string {
	return filepath.Join(c.TokensDirectory, storedEpochsFileName)
}

// selectProvenEpochs returns the stored epochs if they extend c.ProvenEpochs. Otherwise the operator's epochs file decides.
func (c *Config) selectProvenEpochs() *protocol.ProvenEpochs {
	if c.TokensDirectory == "" {
		return c.ProvenEpochs
	}
	stored, err := durablefile.DecodeFile(vfs.Default, c.getStoredEpochsPath(), func(reader *codec.Reader) *protocol.ProvenEpochs {
		return readStoredEpochs(reader, c.Genesis.ComputeHash())
	})
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			c.Logger.Warn("ignoring the stored trusted checkpoint", "error", err)
		}
		return c.ProvenEpochs
	}
	configured := c.ProvenEpochs
	if configured == nil || (len(stored.Ends) > len(configured.Ends) && slices.Equal(stored.Ends[:len(configured.Ends)], configured.Ends)) {
		return stored
	}
	return configured
}

func readStoredEpochs(reader *codec.Reader, genesisHash protocol.Hash) *protocol.ProvenEpochs {
	storedHash, ends := protocol.ReadHash(reader), codec.ReadList(reader, "epoch count", math.MaxInt, protocol.ReadCheckpoint)
	last := &protocol.Configuration{}
	switch err := protocol.DecodeJSON(reader.ReadBytes("configuration size", math.MaxInt), last); {
	case err != nil:
		reader.Fail("configuration: %w", err)
	case storedHash != genesisHash:
		reader.Fail("it has the genesis hash %s, expected %s", storedHash, genesisHash)
	case len(ends) == 0 || int(last.Number) != len(ends) || last.ComputeHash() != ends[len(ends)-1].NextConfiguration:
		reader.Fail("the configuration of epoch %d does not follow the %d stored epochs", last.Number, len(ends))
	default:
		return &protocol.ProvenEpochs{Ends: ends, Last: protocol.NewEpoch(genesisHash, last)}
	}
	return nil
}

// requestEpochsWrite makes runEpochsWriter store the executed epochs. It never blocks.
func (n *node) requestEpochsWrite() {
	select {
	case n.epochChanges <- struct{}{}:
	default:
	}
}

// runEpochsWriter never fails, and no commit waits for it: an outdated file only excludes fewer retired keys.
func (n *node) runEpochsWriter(ctx context.Context) error {
	var retry <-chan time.Time
	for n.TokensDirectory != "" {
		select {
		case <-n.epochChanges:
		case <-retry:
		case <-ctx.Done():
			if len(n.epochChanges) == 0 {
				return nil
			}
			continue
		}
		retry = nil
		if err := n.writeStoredEpochs(); err != nil {
			n.Logger.Warn("the trusted checkpoint is not being stored, so set epochs_file if the data directory is lost", "error", err)
			retry = time.After(storedEpochsRetryInterval)
		}
	}
	return nil
}

func (n *node) writeStoredEpochs() error {
	transitions := n.state.GetTransitions()
	if len(transitions) == 0 || n.network.IsBeforeProvenEpoch(uint32(len(transitions))) {
		return nil
	}
	configuration, err := json.Marshal(transitions[len(transitions)-1].Configuration)
	if err := errors.Join(err, durablefile.CreateDirectory(vfs.Default, n.TokensDirectory)); err != nil {
		return err
	}
	encoded := codec.AppendUint(n.network.GenesisHash.AppendTo(nil), uint64(len(transitions)))
	for _, transition := range transitions {
		encoded = transition.Certificate.Checkpoint.AppendTo(encoded)
	}
	return durablefile.ReplaceFrame(vfs.Default, n.getStoredEpochsPath(), codec.AppendBytes(encoded, configuration))
}
