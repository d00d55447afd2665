package outboxservice

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// FindRestoredEnvelope is outbox.Machine.FindRestoredEnvelope. It takes no lock.
func (s *Service) FindRestoredEnvelope(operation *protocol.Operation) []byte {
	return s.machine.FindRestoredEnvelope(operation)
}

// addUnauthenticatedEnvelopes gives the machine the envelopes in Config.UnauthenticatedDirectory. No failure stops the node, because
// anyone may have altered that directory.
func (s *Service) addUnauthenticatedEnvelopes() {
	directory := s.config.UnauthenticatedDirectory
	if directory == "" {
		return
	}
	if err := (UnauthenticatedOutbox{FS: s.config.FS, Directory: directory}).scanOperations(func(attempt *protocol.Operation) error {
		s.machine.AddUnauthenticatedEnvelope(attempt)
		return nil
	}); err != nil {
		s.config.Logger.Warn("the outbox of an unauthenticated backup is unreadable; continuing without its remaining memos", "directory", directory, "error", err)
	}
}
