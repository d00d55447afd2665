package tokenstore

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The credential of a payment that counts against a daily limit names the day and the node of that charge. So the final ledger
// shows which charges to refund, and is a lower bound of each sum even if the usage file is outdated. See journal/decisions/security/token-limits.md.

// The protocol.Credential.NodeData of a charge is the day, followed by the start of the node's identity key.
const (
	chargeDayBytes  = 2
	chargeNodeBytes = 4
)

// ChargeEvent is what has happened to a charged payment.
type ChargeEvent uint8

// The events.
const (
	// ChargePaid is an entry that applied or reserved the payment.
	ChargePaid ChargeEvent = iota
	// ChargeUnpaid is an entry that rejected, expired or cancelled the payment.
	ChargeUnpaid
	// ChargeReleased is the refusal or timeout of a payment that had a ChargePaid.
	ChargeReleased
)

// Charge is an event of a payment of the member.
type Charge struct {
	Event      ChargeEvent
	Position   uint64 // Of the entry that is the event.
	Credential []byte
	Amount     uint64
	Currency   protocol.CurrencyCode
	// Offer is set for a counter leg.
	Offer Offer
}

// HasDailyLimit reports whether the payments of t have charges.
func (t *Token) HasDailyLimit() bool { return len(t.listUsageKeys()) > 0 }

// EncodeCredential returns the credential for the operations of a request of token. It must precede BeginSpending, so that the
// credential names no later day than that of the charge.
func (s *Store) EncodeCredential(token *Token) []byte {
	return s.getChargedCredential(token).AppendTo(nil)
}

func (s *Store) getChargedCredential(token *Token) protocol.Credential {
	credential := token.credential
	if token.HasDailyLimit() {
		var keyPrefix string
		if s.config.CountNodes() > 1 {
			keyPrefix = string(s.config.IdentityKey[:chargeNodeBytes])
		}
		credential.NodeData = encodeChargeData(getDay(s.config.GetLedgerTime()), keyPrefix)
	}
	return credential
}

func encodeChargeData(day int64, keyPrefix string) string {
	return string(binary.BigEndian.AppendUint16(make([]byte, 0, chargeDayBytes), uint16(day))) + keyPrefix
}

// listKeyPrefixesLocked returns every form in which a charge can name this node. A member's only node states no key. A later
// node may count those charges too: it has the whole limit as spent on the day of its registration, so their refunds leave that an upper bound.
func (s *Store) listKeyPrefixesLocked() []string {
	prefixes := []string{""}
	if s.config.CountNodes() == 1 {
		return prefixes
	}
	peers := s.config.ListPeers()
	for _, key := range s.identityKeys { // The disk image of another node has that node's key.
		if key == s.config.IdentityKey || !slices.Contains(peers, key) {
			prefixes = append(prefixes, string(key[:chargeNodeBytes]))
		}
	}
	return prefixes
}

// FindUncountedPosition returns the first position that ApplyCharges needs. There is none without a valid token with a daily limit.
func (s *Store) FindUncountedPosition() (position uint64, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tokens := *s.tokensByHash.Load()
	position = math.MaxUint64
	for key, current := range s.usages {
		if token := tokens[key.Token]; token != nil && !token.IsRevoked() && !current.isUndecided {
			position, isFound = min(position, max(current.countedSize, token.credential.LedgerSize)), true
		}
	}
	return position, isFound
}

// chargeKey selects the usages of a Charge. Two nodes can create tokens with equal credentials.
type chargeKey struct {
	credential string
	currency   protocol.CurrencyCode
}

// indexUsagesLocked returns the decided usages of the current day.
func (s *Store) indexUsagesLocked() map[chargeKey][]*usage {
	usages, tokens, today := map[chargeKey][]*usage{}, *s.tokensByHash.Load(), getDay(s.config.GetLedgerTime())
	keyPrefixes := s.listKeyPrefixesLocked()
	for key, current := range s.usages {
		token := tokens[key.Token]
		if token == nil || token.IsRevoked() || current.isUndecided {
			continue
		}
		if len(current.holds) == 0 { // A request in progress must be charged to the day under which the file has its hold.
			current.advanceDay(today)
		}
		for _, keyPrefix := range keyPrefixes {
			credential := token.credential
			credential.NodeData = encodeChargeData(current.day, keyPrefix)
			selector := chargeKey{string(credential.AppendTo(nil)), key.Currency}
			usages[selector] = append(usages[selector], current)
		}
	}
	return usages
}

// findUsagesOfFormerKeyLocked returns the elements of usages for a charge that names none of the member's present nodes, if the usage
// file was overwritten today. That copy can lack an identity key that this node has had since.
func (s *Store) findUsagesOfFormerKeyLocked(usages map[chargeKey][]*usage, charge Charge) []*usage {
	if getDay(s.overwriteTime) < getDay(s.config.GetLedgerTime()) {
		return nil
	}
	credential, err := protocol.DecodeCredential(charge.Credential)
	isNamed := func(key protocol.PublicKey) bool {
		return credential.NodeData[chargeDayBytes:] == string(key[:chargeNodeBytes])
	}
	if err != nil || len(credential.NodeData) != chargeDayBytes+chargeNodeBytes || slices.ContainsFunc(s.config.ListPeers(), isNamed) {
		return nil
	}
	credential.NodeData = credential.NodeData[:chargeDayBytes]
	return usages[chargeKey{string(credential.AppendTo(nil)), charge.Currency}]
}

// ApplyCharges counts charges, which are those of the positions from firstPosition up to endPosition, exclusive. Each
// position counts once, also after a restart, because the usage file holds a sum together with its countedSize.
func (s *Store) ApplyCharges(charges []Charge, firstPosition, endPosition uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usages, tokens := s.indexUsagesLocked(), *s.tokensByHash.Load()
	for key, current := range s.usages {
		if token := tokens[key.Token]; token != nil {
			current.countedSize = max(current.countedSize, token.credential.LedgerSize)
		}
	}
	for _, charge := range charges {
		s.closeOfferLocked(charge)
		candidates := usages[chargeKey{string(charge.Credential), charge.Currency}]
		if len(candidates) == 0 && charge.Event == ChargePaid {
			candidates = s.findUsagesOfFormerKeyLocked(usages, charge)
		}
		for _, current := range candidates {
			isAttributable := len(candidates) == 1 || charge.Event == ChargePaid
			if isAttributable && firstPosition <= current.countedSize && current.countedSize <= charge.Position {
				current.applyCharge(charge)
			}
		}
	}
	for _, candidates := range usages {
		for _, current := range candidates {
			if firstPosition <= current.countedSize {
				current.countedSize = max(current.countedSize, endPosition)
			}
		}
	}
}

func (u *usage) applyCharge(charge Charge) {
	if charge.Event == ChargePaid {
		u.paid = addSaturating(u.paid, charge.Amount)
	} else if !u.isRecounting {
		u.spent -= min(u.spent, charge.Amount)
	}
	if charge.Event == ChargeReleased {
		u.paid -= min(u.paid, charge.Amount)
	}
	u.spent = max(u.spent, u.paid)
}

// PrepareToSkipGap reports whether ApplyCharges may pass over entries of the current day that no node supplies. Their payments
// then stay charged, which needs a usage file that has every charge of the day.
func (s *Store) PrepareToSkipGap() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOverwritten || getDay(s.overwriteTime) >= getDay(s.config.GetLedgerTime()) {
		return false
	}
	for _, current := range s.usages {
		current.offers = nil // The gap may have their exchanges.
	}
	return true
}

// CompleteCount follows ApplyCharges up to a current checkpoint with ledgerSize and the ledger time timeMs.
func (s *Store) CompleteCount(ledgerSize uint64, timeMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tokens := *s.tokensByHash.Load()
	for key, current := range s.usages {
		if token := tokens[key.Token]; token != nil && !current.isUndecided && max(current.countedSize, token.credential.LedgerSize) >= ledgerSize {
			current.isRecounting = false
			current.refundExpiredOffers(timeMs)
		}
	}
}

// IncludePendingCharges raises each sum to its paid amount plus its part of pending, the payments that can still get an entry.
func (s *Store) IncludePendingCharges(pending []Charge) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usages, sums := s.indexUsagesLocked(), map[*usage]uint64{}
	for _, charge := range pending {
		candidates := usages[chargeKey{string(charge.Credential), charge.Currency}]
		if len(candidates) == 0 {
			candidates = s.findUsagesOfFormerKeyLocked(usages, charge)
		}
		for _, current := range candidates {
			sums[current] = addSaturating(sums[current], charge.Amount)
			current.spent = max(current.spent, addSaturating(current.paid, sums[current]))
		}
	}
}

// SyncUsage stores the progress of ApplyCharges, which shortens the recount after a restart.
func (s *Store) SyncUsage() error {
	s.usageFile.version.Add(1)
	return s.usageFile.syncChanges()
}
