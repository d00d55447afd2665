package workload

// FollowUp is what the parties do with a transfer that is reserved.
type FollowUp uint8

// The follow-ups.
const (
	FollowUpAccept FollowUp = iota
	FollowUpRefuse
	// FollowUpTimeout leaves the transfer undecided.
	FollowUpTimeout
	// FollowUpReturn accepts, and then returns more than half of the amount twice.
	FollowUpReturn
	// FollowUpRecall accepts, and then declines the debtor's recall.
	FollowUpRecall
)

// followUpPeriod gives each follow-up other than the plain acceptance to one in so many transfers.
const followUpPeriod = 500

// GetFollowUp returns the follow-up of the transfer with a request number.
func GetFollowUp(number uint32) FollowUp {
	if remainder := number % followUpPeriod; remainder <= uint32(FollowUpRecall) {
		return FollowUp(remainder)
	}
	return FollowUpAccept
}
