package outboxservice

import (
	"bytes"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
	"github.com/lindqvist-cooperative/ledger/internal/storage/recordlog"
)

// A signed counter leg can debit the member until it expires. A copy on another volume keeps it listed after the data
// directory is lost, restored or rolled back. See journal/bugs/old-image-hides-signed-offer.md.

const offerSegmentSizeBytes = 1 << 20

// offerCopies is a log of the offers that may not have expired. expiryStore.exchangeSemaphore guards it.
type offerCopies struct {
	fs        vfs.FS
	directory string         // Empty if the node keeps no copies.
	log       *recordlog.Log // Nil before the first offer, and after a failed write.
	// segments are those of log, in order.
	segments []offerSegment
}

type offerSegment struct {
	start       recordlog.Location
	maxExpiryMs int64
}

type offerCopy struct {
	genesisHash, requestID protocol.Hash
	exchange               protocol.Operation
}

func readOfferCopy(reader *codec.Reader) offerCopy {
	return offerCopy{protocol.ReadHash(reader), protocol.ReadHash(reader), protocol.ReadOperation(reader)}
}

// openLog passes each stored offer to visit.
func (c *offerCopies) openLog(visit func(*offerCopy) error) (err error) {
	if c.log, err = recordlog.Open(c.fs, c.directory, recordlog.Options{SegmentSizeBytes: offerSegmentSizeBytes}); err != nil {
		return err
	}
	c.segments = nil
	return c.log.Scan(recordlog.Location{}, func(location recordlog.Location, payload []byte) error {
		offer, err := codec.Decode(bytes.Clone(payload), readOfferCopy)
		if err != nil {
			return err
		}
		c.trackExpiry(location, offer.exchange.ExpiresAtMs)
		return visit(&offer)
	})
}

func (c *offerCopies) trackExpiry(location recordlog.Location, expiresAtMs int64) {
	if len(c.segments) == 0 || c.segments[len(c.segments)-1].start.Segment != location.Segment {
		c.segments = append(c.segments, offerSegment{start: location})
	}
	last := &c.segments[len(c.segments)-1]
	last.maxExpiryMs = max(last.maxExpiryMs, expiresAtMs)
}

// appendOffer durably adds offer, and deletes the first segments whose offers have all expired by ledgerTimeMs.
func (c *offerCopies) appendOffer(offer *offerCopy, ledgerTimeMs int64) error {
	if c.log == nil {
		if err := c.openLog(func(*offerCopy) error { return nil }); err != nil {
			return err
		}
	}
	location, err := c.log.Append(offer.exchange.AppendTo(offer.requestID.AppendTo(offer.genesisHash.AppendTo(nil))))
	if err = errors.Join(err, c.log.Sync()); err != nil {
		return err
	}
	c.trackExpiry(location, offer.exchange.ExpiresAtMs)
	for len(c.segments) > 1 && c.segments[0].maxExpiryMs < ledgerTimeMs {
		c.segments = c.segments[1:]
	}
	return c.log.DeleteBefore(c.segments[0].start)
}

func (c *offerCopies) closeLog() (err error) {
	if c.log != nil {
		err, c.log = c.log.Close(), nil
	}
	return err
}

func (s *Service) getLedgerTimeMs() int64 {
	return s.config.Network.GetSlotTimeMs(s.config.Store.GetHead().Checkpoint.Slot)
}

// storeOffer writes exchange to the expiry store and to its copy. It only logs a failure of the latter.
func (s *Service) storeOffer(exchange *protocol.Operation, requestID protocol.Hash) error {
	if err := s.expiries.storeExchange(exchange, requestID); err != nil || s.offerCopies.directory == "" {
		return err
	}
	offer := &offerCopy{s.config.Network.GenesisHash, requestID, *exchange}
	return s.expiries.exchangeWrites.RunWrite(s.offerCopies.directory, func() error {
		if err := s.offerCopies.appendOffer(offer, s.getLedgerTimeMs()); err != nil {
			s.config.Logger.Warn("a signed offer has no copy, so a rollback of the data directory would hide it", "error", errors.Join(err, s.offerCopies.closeLog()))
		}
		return nil
	})
}

// recoverOffers adds the copies that have not expired to the expiry store. It deletes a corrupt log after its readable part.
func (s *Service) recoverOffers() error {
	copies := &s.offerCopies
	copies.fs, copies.directory = s.config.OfferCopyFS, s.config.OfferCopyDirectory
	if copies.directory == "" {
		return nil
	} else if _, err := copies.fs.Stat(copies.directory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	batch, ledgerTimeMs := s.expiries.database.NewBatch(), s.getLedgerTimeMs()
	defer batch.Close()
	err := copies.openLog(func(offer *offerCopy) error {
		if offer.genesisHash != s.config.Network.GenesisHash || offer.exchange.ExpiresAtMs < ledgerTimeMs {
			return nil
		}
		return addExchange(batch, &offer.exchange, offer.requestID)
	})
	if commitErr := s.expiries.commitExchanges(batch); commitErr != nil || !errors.Is(err, durablefile.ErrCorrupt) {
		return errors.Join(commitErr, err)
	}
	s.config.Logger.Warn("the copies of signed offers are corrupt, and are deleted", "error", errors.Join(err, copies.closeLog()))
	return durablefile.RemoveDirectory(copies.fs, copies.directory)
}
