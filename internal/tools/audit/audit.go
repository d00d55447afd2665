package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/accounttable"
)

// maxQueuedFrameCount bounds how far decoding runs ahead of execution.
const maxQueuedFrameCount = 4

// Report describes an export that passed every check.
type Report struct {
	Ledger        string                    `json:"ledger"`
	GenesisHash   protocol.Hash             `json:"genesis_hash"`
	Checkpoint    receiptbuilder.Checkpoint `json:"checkpoint"`
	AppliedCount  uint64                    `json:"applied_count"`
	RejectedCount uint64                    `json:"rejected_count"`
	AccountCount  int                       `json:"account_count"`
	Supplies      []Supply                  `json:"supplies"`
	Issuers       []Issuer                  `json:"issuers"`
	// RepeatedIDs has the first of RepeatedIDCount entries that took effect under an ID which already had an outcome. The
	// ledger's rules permit that after the duplicate window, so the audit passes, but no honest node causes it.
	RepeatedIDs     []RepeatedID `json:"repeated_ids,omitzero"`
	RepeatedIDCount uint64       `json:"repeated_id_count"`

	receipt *receiptbuilder.Document // It certifies Checkpoint.
}

// CheckEpochs fails if the audited ledger is not the one of trusted, or if retired keys could have forged it.
func (r *Report) CheckEpochs(trusted *protocol.ProvenEpochs) error {
	return r.receipt.CheckEpochs(trusted)
}

type auditor struct {
	network    *protocol.Network
	replayer   *replayer
	duplicates *duplicateChecker
	usedIDs    *predecessorids.Writer // Nil unless the audit closes the ledger.
	supply     supplyChecker
	report     Report
}

// Verify replays export from genesis and its canonical balances file. It calls addProgress with each
// count of the export's bytes that it has read.
func Verify(ctx context.Context, genesis *protocol.Genesis, balances io.Reader, export *io.SectionReader, addProgress func(sizeBytes int)) (*Report, error) {
	return newAuditor(genesis).verifyExport(ctx, balances, export, addProgress, func() error { return nil })
}

// CloseLedger is Verify and Report.CheckEpochs. If both pass, it creates the absent directory with the files from which a successor is founded.
func CloseLedger(ctx context.Context, genesis *protocol.Genesis, balances io.Reader, export *io.SectionReader, addProgress func(sizeBytes int),
	trusted *protocol.ProvenEpochs, directory string,
) (*Report, error) {
	if err := config.CheckAbsent(directory); err != nil {
		return nil, err
	}
	a := newAuditor(genesis)
	a.usedIDs = predecessorids.NewWriter()
	defer a.usedIDs.Close()
	return a.verifyExport(ctx, balances, export, addProgress, func() error {
		if err := a.report.CheckEpochs(trusted); err != nil {
			return err
		}
		return durablefile.BuildDirectory(vfs.Default, filepath.Clean(directory), closingWriter{a.replayer, a.usedIDs}.writeFiles)
	})
}

func newAuditor(genesis *protocol.Genesis) *auditor {
	network := protocol.NewNetwork(genesis)
	return &auditor{network: network, supply: supplyChecker{sums{}, sums{}, sums{}, sums{}, sums{}}, report: Report{Ledger: genesis.Name, GenesisHash: network.GenesisHash}}
}

// verifyExport calls useState after the last check, while the replayed accounts are still in memory.
func (a *auditor) verifyExport(ctx context.Context, balances io.Reader, export *io.SectionReader, addProgress func(sizeBytes int), useState func() error) (*Report, error) {
	reader, err := newFrameReader(export, a.network.GenesisHash)
	if err != nil {
		return nil, err
	}
	if err := a.loadBalances(balances); err != nil {
		return nil, err
	}
	accounts := a.replayer.accounts
	defer accounts.Release()
	if a.duplicates, err = newDuplicateChecker(export.Size()); err != nil {
		return nil, err
	}
	defer a.duplicates.closeFiles() //nolint:errcheck // Their content is no longer needed.
	frames := make(chan frame, maxQueuedFrameCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(frames)
		return a.readFrames(ctx, reader, frames, addProgress)
	})
	group.Go(func() error { return a.replayFrames(frames) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if certifiedCount := a.report.Checkpoint.LedgerSize; certifiedCount == 0 || certifiedCount != reader.entryCount {
		return nil, fmt.Errorf("the export is incomplete: a certificate covers %d of its %d entries; run audit export again to finish it", certifiedCount, reader.entryCount)
	}
	if err := a.duplicates.checkPartitions(); err != nil {
		return nil, err
	}
	a.report.RepeatedIDs, a.report.RepeatedIDCount = a.duplicates.repeats.describeRepeats(a.replayer.head.Configuration), a.duplicates.repeats.count
	a.report.Issuers = listIssuers(a.replayer.head)
	if a.report.Supplies, err = a.supply.reconcileAccounts(accounts, a.replayer.head.Configuration.Currencies); err != nil {
		return nil, err
	}
	a.report.AccountCount = accounts.GetCount()
	if err := useState(); err != nil {
		return nil, err
	}
	return &a.report, nil
}

func (a *auditor) loadBalances(balances io.Reader) error {
	accounts, err := accounttable.Build(func(addAccount func(ledger.AccountChange)) error {
		return a.network.ReadOpeningBalances(balances, func(opening protocol.OpeningBalance) error {
			addAccount(ledger.AccountChange{Member: opening.Member, Name: opening.Account, Account: ledger.Account{Currency: opening.Currency, Balance: opening.Balance}})
			a.supply.opening.addAmount(opening.Currency, opening.Balance)
			return nil
		})
	})
	if err != nil {
		return err
	}
	supply := map[protocol.CurrencyCode]uint64{}
	for code, sum := range a.supply.opening {
		supply[code] = sum.Uint64()
	}
	a.replayer = newReplayer(a.network, accounts, supply)
	return nil
}

// readFrames also feeds the checks that need no execution.
func (a *auditor) readFrames(ctx context.Context, reader *frameReader, frames chan<- frame, addProgress func(sizeBytes int)) error {
	for {
		startOffset := reader.offset
		current, err := reader.readFrame()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, entry := range current.entries {
			if a.supply.addEntry(entry); a.usedIDs != nil {
				if err := a.usedIDs.AddID(getConsumedKey(entry.Operation), entry.Position); err != nil {
					return err
				}
			}
		}
		select {
		case frames <- current:
			addProgress(int(reader.offset - startOffset))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (a *auditor) replayFrames(frames <-chan frame) error {
	for current := range frames {
		for _, entry := range current.entries {
			if err := a.replayer.addEntry(entry); err != nil {
				return err
			}
			if err := a.duplicates.addEntry(entry, a.replayer.head, a.network.Timing); err != nil {
				return err
			}
			if !entry.Outcome.IsRejection() {
				a.report.AppliedCount++
			} else {
				a.report.RejectedCount++
			}
		}
		if current.receipt != nil {
			if err := a.checkReceipt(current.receipt); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkReceipt requires that the committees since genesis certified exactly the replayed log.
func (a *auditor) checkReceipt(receipt []byte) error {
	if err := a.replayer.executePending(); err != nil {
		return err
	}
	head := a.replayer.head
	document, err := receiptbuilder.Verify(a.network.Genesis, receipt)
	if err != nil {
		return fmt.Errorf("the certificate after %d entries is not valid: %w", head.Checkpoint.LedgerSize, err)
	}
	certified, lastEntryTime := document.Checkpoint, a.network.GetSlotTime(head.Checkpoint.Slot)
	// A chain block that ends an epoch is certified by the committee of that epoch.
	epoch := head.Configuration.Number
	if head.Checkpoint.EndsEpoch() && certified.Time.Equal(lastEntryTime) {
		epoch--
	}
	switch {
	case certified.LedgerSize != head.Checkpoint.LedgerSize || certified.LogRoot != head.Checkpoint.LogRoot.String():
		return fmt.Errorf("the replay gives %d entries with log root %s, but the certificate has %d entries with log root %s",
			head.Checkpoint.LedgerSize, head.Checkpoint.LogRoot, certified.LedgerSize, certified.LogRoot)
	case certified.Epoch != epoch || certified.Time.Before(lastEntryTime):
		return fmt.Errorf("the replay of %d entries ends in epoch %d at %s, but the certificate is of epoch %d at %s",
			certified.LedgerSize, epoch, lastEntryTime, certified.Epoch, certified.Time)
	}
	a.report.Checkpoint, a.report.receipt = certified, document
	return a.replayer.checkEpochEnds(document.ListStatements())
}
