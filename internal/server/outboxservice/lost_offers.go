package outboxservice

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// lostOffersFileName holds the time in milliseconds until which a counter leg that the expiry store lacks can be
// spent. Zero stands for the maximum lifetime after the next Open.
const lostOffersFileName = "lost-offers"

// MarkOffersLost records that the outbox in directory may lack signed counter legs, as a restored one does.
func MarkOffersLost(fs vfs.FS, directory string) error { return writeLostOffersTime(fs, directory, 0) }

func writeLostOffersTime(fs vfs.FS, directory string, timeMs int64) error {
	if err := durablefile.CreateDirectory(fs, directory); err != nil {
		return err
	}
	return durablefile.ReplaceFrame(fs, fs.PathJoin(directory, lostOffersFileName), codec.AppendUint(nil, uint64(timeMs)))
}

// readLostOffersTime returns the time of lostOffersFileName, or 0 if no counter leg was ever lost. It must precede
// the creation of the expiry store.
func readLostOffersTime(config *Config) (timeMs int64, _ error) {
	fs := config.FS
	timeMs, err := durablefile.DecodeFile(fs, fs.PathJoin(config.Directory, lostOffersFileName), readTimeMs)
	_, storeErr := fs.Stat(fs.PathJoin(config.Directory, expiryDirectoryName))
	_, logErr := fs.Stat(fs.PathJoin(config.Directory, logDirectoryName))
	isNew := config.IsInitialized && logErr != nil && errors.Is(err, os.ErrNotExist)
	if isNew || (storeErr == nil && (timeMs > 0 || errors.Is(err, os.ErrNotExist))) {
		return timeMs, nil
	}
	nowMs := max(config.GetTime().UnixMilli(), config.Network.GetSlotTimeMs(config.Store.GetHead().Checkpoint.Slot))
	timeMs = nowMs + config.Network.Timing.MaxLifetimeMs
	return timeMs, writeLostOffersTime(fs, config.Directory, timeMs)
}

// HasLostOffersSince reports whether the outbox may lack a counter leg or a charge from instant or later.
func (s *Service) HasLostOffersSince(instant time.Time) bool {
	return s.lostOffersTimeMs >= instant.UnixMilli()
}

// DescribeMissingOffers returns why an offer that ReadSignedExchanges lacks may debit the member, or "".
func (s *Service) DescribeMissingOffers() string {
	network := s.config.Network
	switch {
	case s.lostOffersTimeMs >= max(1, network.GetSlotTimeMs(s.config.Store.GetHead().Checkpoint.Slot)):
		return fmt.Sprintf("this node's record of offers was lost or restored, so an offer that it signed earlier can debit the member until %s",
			time.UnixMilli(s.lostOffersTimeMs).UTC().Format(time.RFC3339))
	case len(network.GetCurrentEpoch().ListNodes(s.config.Self)) > 1:
		return "each of the member's nodes lists only the offers that it signed, so read the other nodes too"
	}
	return ""
}
