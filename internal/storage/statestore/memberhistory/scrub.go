package memberhistory

// ScrubLog is recordlog.Log.ScrubSegments for the history's log.
func (h *History) ScrubLog(yield func(sizeBytes int) error) error { return h.log.ScrubSegments(yield) }
