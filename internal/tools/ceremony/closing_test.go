package ceremony

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorCannotStartBeforeItsPredecessorClosed(t *testing.T) {
	t.Parallel()
	now := time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC)
	weekAgo := now.AddDate(0, 0, -7)
	for name, test := range map[string]struct {
		closingTime, startTime time.Time
		isRefused              bool
	}{
		"the predecessor's start time":        {weekAgo, now.AddDate(-1, 0, 0), true},
		"assembled again a week later":        {weekAgo, weekAgo.Add(time.Hour), false},
		"the old ledger's time was ahead":     {now.AddDate(1, 0, 0), now.Add(-time.Minute), false},
		"ahead, and the old start time":       {now.AddDate(1, 0, 0), weekAgo, true},
		"a closing of release 0.4.0 has none": {time.Time{}, weekAgo, false},
	} {
		err := (&Closing{Time: test.closingTime}).checkStartTime(test.startTime, now)
		require.Equal(t, test.isRefused, err != nil, "%s: error %v", name, err)
	}
}
