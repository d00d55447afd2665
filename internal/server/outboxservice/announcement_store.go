package outboxservice

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The other node acknowledges a retry as soon as this one confirms its announcement, so a confirmed announcement must
// survive a restart. See journal/bugs/restarted-node-forgets-retry.md.

// announcementDeletionIntervalMs is the ledger time between two range deletions, each of which slows the reads.
const announcementDeletionIntervalMs = 60_000

// receivedMessage is an announcement message that awaits its confirmation.
type receivedMessage struct {
	sender   protocol.MemberIndex
	sequence uint64
	added    []outbox.Announcement
}

func encodeAnnouncementTime(timeMs int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{announcementKeyPrefix}, uint64(timeMs))
}

// runConfirmer confirms the received messages in order, each once its new announcements are durable.
func (s *Service) runConfirmer() error {
	for {
		select {
		case <-s.stopped:
			return nil
		case messages := <-s.receivedMessages:
			var added []outbox.Announcement
			for _, message := range messages {
				added = append(added, message.added...)
			}
			if len(added) > 0 {
				if err := s.expiries.storeAnnouncements(added, s.getFinalTimeMs()); err != nil {
					return fmt.Errorf("write the announcements: %w", err)
				}
			}
			for _, message := range messages {
				s.config.Send(protocol.NewEnvelope(message.sender, &confirmationMessage{sequence: message.sequence}))
			}
		}
	}
}

func (s *Service) getFinalTimeMs() int64 {
	return s.config.Network.GetSlotTimeMs(s.config.Store.GetHead().Checkpoint.Slot)
}

// restoreAnnouncements gives the machine the stored announcements, and the time from which on it has them all.
func (s *Service) restoreAnnouncements() error {
	stored, err := s.expiries.readAnnouncements(s.getFinalTimeMs())
	if err != nil {
		return err
	}
	s.machine.AddAnnouncements(stored)
	var joinTimeMs int64
	if s.config.Store.GetHead().Height == 0 {
		joinTimeMs = s.config.GetTime().UnixMilli()
	}
	joinTimeMs, err = s.expiries.updateJoinTime(joinTimeMs)
	s.machine.SetFirstAnnouncementTime(max(joinTimeMs, s.lostOffersTimeMs-s.config.Network.Timing.MaxLifetimeMs))
	return err
}

// storeAnnouncements also deletes those that expired before finalTimeMs. Only runConfirmer calls it.
func (e *expiryStore) storeAnnouncements(list []outbox.Announcement, finalTimeMs int64) error {
	batch := e.database.NewBatch()
	defer batch.Close()
	var err error
	if finalTimeMs >= e.announcementsPrunedAtMs+announcementDeletionIntervalMs {
		e.announcementsPrunedAtMs = finalTimeMs
		err = batch.DeleteRange([]byte{announcementKeyPrefix}, encodeAnnouncementTime(finalTimeMs), nil)
	}
	for _, announced := range list {
		err = errors.Join(err, batch.Set(appendAnnouncement(announced, encodeAnnouncementTime(announced.ExpiresAtMs)), nil, nil))
	}
	if err == nil {
		err = e.announcementWrites.RunWrite(e.directory, batch.CommitToLog)
	}
	return e.describeError(err)
}

// readAnnouncements returns those that expire at or after finalTimeMs.
func (e *expiryStore) readAnnouncements(finalTimeMs int64) (list []outbox.Announcement, _ error) {
	lowerBound := encodeAnnouncementTime(finalTimeMs)
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: []byte{announcementKeyPrefix + 1}})
	if err != nil {
		return nil, e.describeError(err)
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var announced outbox.Announcement
		announced, err = codec.Decode(iterator.Key()[min(len(lowerBound), len(iterator.Key())):], readAnnouncement)
		list = append(list, announced)
	}
	return list, e.describeError(errors.Join(err, iterator.Close()))
}

// updateJoinTime stores timeMs unless it is 0, and returns the stored time of the node's last start without a ledger, or 0.
func (e *expiryStore) updateJoinTime(timeMs int64) (int64, error) {
	key := []byte{joinTimeKeyPrefix}
	if timeMs > 0 {
		batch := e.database.NewBatch()
		defer batch.Close()
		return timeMs, e.describeError(errors.Join(batch.Set(key, codec.AppendUint(nil, uint64(timeMs)), nil), batch.Commit(pebble.Sync)))
	}
	value, closer, err := e.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, e.describeError(err)
	}
	timeMs, err = codec.Decode(value, readTimeMs)
	return timeMs, e.describeError(errors.Join(err, closer.Close()))
}
