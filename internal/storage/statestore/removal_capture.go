package statestore

// CaptureOwnRemoval sends the head to GetCaptures if it has removed the store's member, unless another capture is unreleased.
// No commit follows that head, so any goroutine may call it.
func (s *committer) CaptureOwnRemoval() {
	head := s.waitForAppliedHead()
	if removal, isRemoved := s.FindRemoval(s.config.Self); isRemoved && s.config.CapturesSnapshots && removal.Certificate.Checkpoint == head.Checkpoint {
		s.startCapture(head.Summary, CapturePurpose{IsRemoval: true})
	}
}
