package tokenstore

import "time"

// A new store has no share of an older token's limit on its first day. A node can start with a wrong clock, so it
// knows when the store began, and which day it is, only once its ledger is current.

// ConfirmTime corrects the times of the store, if the node's ledger is current for the first time since Open.
func (s *Store) ConfirmTime() {
	if s.isTimeConfirmed.Load() || !s.IsCurrent() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isTimeConfirmed.Swap(true) {
		return
	}
	now, ledgerTime := s.config.GetTime(), s.config.GetLedgerTime()
	if now.Before(ledgerTime) {
		now = ledgerTime
	}
	if s.startTime.IsZero() || s.startTime.After(now) {
		s.startTime = now.Add(-time.Since(s.openedAt))
	}
	if s.config.FindRegistrationTime != nil {
		s.restartUsageLocked(s.config.FindRegistrationTime())
	}
	tokens := *s.tokensByHash.Load()
	for key, current := range s.usages {
		current.day = min(current.day, getDay(now))
		if token := tokens[key.Token]; current.isUndecided && token != nil {
			s.decideShareLocked(token, current, now)
		}
	}
	s.usageFile.version.Add(1)
}

// restartUsageLocked treats a store that is older than its node's registration like a new one. Until then, the
// other nodes divided the whole daily limits among themselves.
func (s *Store) restartUsageLocked(registrationTime time.Time) {
	if !s.startTime.Before(registrationTime) {
		return
	}
	s.startTime = registrationTime
	tokens := *s.tokensByHash.Load()
	for key, current := range s.usages {
		if token := tokens[key.Token]; token != nil && token.CreatedAt.Before(registrationTime) && current.day <= getDay(registrationTime) {
			current.day, current.spent, current.isRecounting = getDay(registrationTime), token.findLimit(key.Currency).Daily, true
		}
	}
}

// decideShareLocked starts the sum of a token from another node. If the token is older than the store, a lost
// predecessor or the other nodes may have spent today's share, so none of it is left.
func (s *Store) decideShareLocked(token *Token, current *usage, now time.Time) {
	current.day, current.isUndecided = getDay(now), false
	if current.isRecounting = token.CreatedAt.Before(s.startTime); !current.isRecounting {
		current.spent = 0
	}
}
