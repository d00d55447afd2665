package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/backup"
	"github.com/lindqvist-cooperative/ledger/internal/server/outboxservice"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// Quarantine describes what Restore did not adopt from an unauthenticated backup.
type Quarantine struct {
	// Operations has one line for each operation of the outbox whose outcome the restored ledger lacks.
	Operations []string
	// ListingError is set if Operations is incomplete.
	ListingError error
	// IsPruned is set if the backup lacks old history, and so may lack entries of the member.
	IsPruned bool
	// UnprovenEntryCount is the number of entries that the restored archive lacks because the ledger does not prove their files.
	UnprovenEntryCount uint64
}

// newOfflineNode returns a node that can open the stores of config, and runs nothing.
func newOfflineNode(config Config) *node {
	config.Logger = slog.New(slog.DiscardHandler)
	return &node{Config: config, network: protocol.NewNetwork(config.Genesis), fileSystem: backup.NewFileSystem(vfs.Default), registry: prometheus.NewRegistry()}
}

// verifyRestoredLedger checks the ledger of an unauthenticated backup, rebuilds the indexes that a node can, and
// keeps of the rest only what that ledger proves.
func verifyRestoredLedger(ctx context.Context, config Config) (quarantine *Quarantine, err error) {
	n := newOfflineNode(config)
	if err := durablefile.Rename(vfs.Default, n.getPath(outboxDirectoryName), n.getPath(UnconfirmedDirectoryName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	_, err = migrateDirectory(n.Config)
	err = errors.Join(err, n.findSelf())
	for _, name := range rebuildableIndexNames {
		err = errors.Join(err, os.RemoveAll(n.getPath(name)))
	}
	if err == nil {
		n.blocks, err = blockstore.Open(n.fileSystem, n.getPath(blocksDirectoryName), n.Logger)
	}
	if err == nil {
		err = n.getSnapshotDirectory().VerifyRestoredState(ctx, n.newOfflineStateConfig(), func(state *statestore.Store) (err error) {
			if quarantine, err = n.limitToProvenContent(state); err == nil {
				quarantine.UnprovenEntryCount, err = archive.RemoveUnprovenFiles(ctx, n.newArchiveConfig(state))
			}
			return err
		})
		err = errors.Join(err, n.blocks.Close())
	}
	if err != nil {
		return nil, describeVerificationError(err, config.DataDirectory)
	}
	return quarantine, nil
}

func describeVerificationError(err error, dataDirectory string) error {
	if isDiskFailure(err) {
		return fmt.Errorf("verify the backup: %w; free space on the disk of %s or repair it, then repeat the command", err, dataDirectory)
	}
	return fmt.Errorf("the backup is not signed by this node's keys, and its ledger fails verification: %w; use another backup, or start with an empty data directory", err)
}

func (n *node) newOfflineStateConfig() statestore.Config {
	config := n.newStateConfig()
	config.Registerer = nil
	return config
}

func (n *node) limitToProvenContent(state *statestore.Store) (*Quarantine, error) {
	unconfirmed := outboxservice.UnauthenticatedOutbox{
		FS: n.fileSystem, Directory: n.getPath(UnconfirmedDirectoryName), Network: n.network, Self: n.member, Store: state, Logger: n.Logger,
	}
	operations, listingErr := unconfirmed.ListUnresolvedOperations()
	quarantine := &Quarantine{ListingError: listingErr, IsPruned: state.GetCoverage().BaseHeight > 0}
	for _, operation := range operations {
		quarantine.Operations = append(quarantine.Operations, describeOperation(state.GetHead().Configuration, operation))
	}
	return quarantine, unconfirmed.CopyProvenExpiries(n.getPath(outboxDirectoryName))
}

// describeOperation quotes the texts of operation, which nothing has validated.
func describeOperation(configuration *protocol.Configuration, operation *protocol.Operation) string {
	description := fmt.Sprintf("id=%s type=%s debtor=%s", operation.ID, operation.Kind, configuration.GetMemberName(operation.Member))
	if currency := configuration.FindCurrency(operation.Currency); currency != nil {
		description += fmt.Sprintf(" debit_account=%q creditor=%s credit_account=%q amount=%s currency=%s", operation.DebitAccount,
			configuration.GetMemberName(operation.Creditor), operation.CreditAccount, protocol.FormatAmount(operation.Amount, currency.Exponent), currency.Code)
	}
	return description
}
