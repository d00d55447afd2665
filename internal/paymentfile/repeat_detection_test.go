package paymentfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestEntryIsARepeatOnlyIfItPrecedesTheRunAndIsAnotherAttempt(t *testing.T) {
	sentAt := time.Unix(1000, 0)
	storedExpiry, otherExpiry := sentAt.Add(time.Minute), sentAt.Add(time.Minute+time.Millisecond)
	for name, test := range map[string]struct {
		entryTime, entryExpiry time.Time
		isRepeat               bool
	}{
		"earlier run":              {sentAt.Add(-time.Second), otherExpiry, true},
		"the local clock is ahead": {sentAt.Add(-time.Second), storedExpiry, false},
		"failover during the run":  {sentAt.Add(time.Second), otherExpiry, false},
	} {
		result := Result{Status: StatusUnsent}
		for _, response := range []*client.Operation{
			{Status: client.StatusPending, ExpiresAt: storedExpiry},
			{Status: client.StatusFinal, Position: new(uint64(1)), Time: test.entryTime, ExpiresAt: test.entryExpiry},
		} {
			result.detectRepeat(response, sentAt)
			result.setResponse(client.Result{Operation: response})
		}
		require.Equal(t, test.isRepeat, result.IsRepeat, name)
	}
}
