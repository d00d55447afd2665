package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// The pending operations of a removed member can get no entry, so its node stores their expiries itself. That member gets no later
// entry either, so its stream ends with those expiries.

// Each node has its own expiries, so memberevent.Cursor.ExpiryTags has one tag per node. A tag is a hash of the node's identity key,
// followed by a hash of the IDs that this node has sent. One tag fits in 63 bits, as the Go client of release 0.3.0 requires.
const (
	nodeHashLength  = 6
	expiryTagLength = nodeHashLength + 12
	// maxExpiryTagCount is the number of a member's nodes.
	maxExpiryTagCount = 1 + protocol.MaxSecondaryCount
)

// expiryPrefix stands for the node's expiries through sequence.
type expiryPrefix struct {
	sequence uint64
	// digest covers the IDs of those that follow the removal, in order. It is zero if there is none.
	digest protocol.Hash
}

// addExpiry returns p with expiry, which is the next one.
func (p expiryPrefix) addExpiry(expiry *outbox.Expiry, removalSlot protocol.Slot) expiryPrefix {
	if p.sequence = expiry.Sequence; expiry.Slot >= removalSlot {
		p.digest = sha256.Sum256(append(p.digest[:], expiry.Operation.ID[:]...))
	}
	return p
}

func (p expiryPrefix) formatDigest() string {
	return fmt.Sprintf("%012d", binary.BigEndian.Uint64(p.digest[:])%1e12)
}

// filterExpiryTags returns text if it has the length of a memberevent.Cursor.ExpiryTags, and otherwise "".
func filterExpiryTags(text string) string {
	if len(text)%expiryTagLength != 0 || len(text) > maxExpiryTagCount*expiryTagLength {
		return ""
	}
	return text
}

// splitExpiryTags takes a result of filterExpiryTags.
func splitExpiryTags(text string) (tags []string) {
	for ; text != ""; text = text[expiryTagLength:] {
		tags = append(tags, text[:expiryTagLength])
	}
	return tags
}

// replaceExpiryTag returns text with sent as the tag of this node.
func (s *queryService) replaceExpiryTag(text string, sent expiryPrefix) string {
	nodeHash := strconv.FormatUint(1e5+binary.BigEndian.Uint64(s.IdentityKey[:])%9e5, 10) // A leading zero would set IsDebitSent.
	tags := slices.DeleteFunc(splitExpiryTags(text), func(tag string) bool { return tag[:nodeHashLength] == nodeHash })
	return strings.Join(tags[max(0, len(tags)+1-maxExpiryTagCount):], "") + nodeHash + sent.formatDigest()
}

// findRemovalSlot returns the slot of the chain block that removed the node's member.
func (s *queryService) findRemovalSlot() protocol.Slot {
	for number := s.Store.GetHead().Configuration.Number; number > 0; number-- {
		previous, err := s.Network.GetEpoch(number - 1)
		if err != nil || int(s.Self) >= len(previous.Members) || previous.Members[s.Self].State != protocol.MemberRemoved {
			return s.Store.GetEpochEndSlot(number - 1)
		}
	}
	return 0
}

// skipSentExpiries advances e.sentExpiries past the expiries that precede the removal, and to the longest prefix that the cursor names.
// The tag of another node counts too, since a client that has failed over leaves the same IDs at several nodes.
func (e *eventStream) skipSentExpiries(removalSlot protocol.Slot) error {
	tags := splitExpiryTags(e.cursor.ExpiryTags)
	for prefix := e.sentExpiries; prefix.digest == (protocol.Hash{}) || len(tags) > 0; {
		expiries, err := e.Submissions.ReadExpiries(prefix.sequence, outbox.MaxStepOperationCount)
		if len(expiries) == 0 {
			return err
		}
		for index := range expiries {
			prefix = prefix.addExpiry(&expiries[index], removalSlot)
			digest := prefix.formatDigest()
			if prefix.digest == (protocol.Hash{}) || slices.ContainsFunc(tags, func(tag string) bool { return tag[nodeHashLength:] == digest }) {
				e.sentExpiries = prefix
			}
		}
	}
	return nil
}

// sendRemovalExpiries prepares one step of the expiries that follow the member's removal. The cursor must be at the head.
func (e *eventStream) sendRemovalExpiries(ctx context.Context) error {
	if e.member != e.Self || !e.isRemoved() {
		return nil
	}
	return e.historyWorkers.RunStep(ctx, func() (err error) {
		removalSlot := e.findRemovalSlot()
		// The comparison follows the first read, because the node can store its expiries after the stream has started.
		expiries, err := e.Submissions.ReadExpiries(e.sentExpiries.sequence, outbox.MaxStepOperationCount)
		if err == nil && len(expiries) > 0 && e.sentExpiries.digest == (protocol.Hash{}) {
			if err = e.skipSentExpiries(removalSlot); err == nil {
				expiries, err = e.Submissions.ReadExpiries(e.sentExpiries.sequence, outbox.MaxStepOperationCount)
			}
		}
		if err != nil {
			return fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
		}
		for index := 0; index < len(expiries) && e.output.Len() < stepSizeBytes; index++ {
			if err := e.appendRemovalExpiry(&expiries[index], removalSlot); err != nil {
				return err
			}
		}
		return nil
	})
}

// appendRemovalExpiry advances the cursor past expiry, and has an event for it unless the ledger has one.
func (e *eventStream) appendRemovalExpiry(expiry *outbox.Expiry, removalSlot protocol.Slot) error {
	resolution, err := e.Store.ResolveID(expiry.Operation.GetKey())
	if err != nil {
		return err
	}
	previousTags, sent := e.cursor.ExpiryTags, e.sentExpiries.addExpiry(expiry, removalSlot)
	e.cursor.ExpiryTags = e.replaceExpiryTag(previousTags, sent)
	if expiry.Slot >= removalSlot && outbox.DecideState(&resolution).Operation == nil {
		if err := e.appendEvent(client.EventExpiry, expiry.State); err != nil {
			e.cursor.ExpiryTags = previousTags
			return err
		}
	}
	e.sentExpiries = sent
	return nil
}
