package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

// connectedSet is a PeerView of the members that it holds.
type connectedSet map[protocol.MemberIndex]bool

func (s connectedSet) GetRoundTripTime(member protocol.MemberIndex) (time.Duration, bool) {
	return time.Millisecond, s[member]
}

func TestPeerIsUnreachableExactlyWhileItLags(t *testing.T) {
	const laggingMember, observer = 0, 1
	epoch := protocol.NewNetwork(protocoltest.NewFixture(4, 4, 4).Genesis).GetCurrentEpoch()
	now, connected := time.Unix(1000, 0), connectedSet{}
	notifier := lagNotifier{self: laggingMember, connected: connected, notifiedAt: map[protocol.MemberIndex]time.Time{}}
	view := &currentPeers{connected: connectedSet{laggingMember: true}, getTime: func() time.Time { return now }}
	expectLiveness := func(duration time.Duration, isLagging, expected bool) (noticeCount int) {
		t.Helper()
		for end := now.Add(duration); now.Before(end); now = now.Add(lagCheckInterval) {
			if notice := notifier.takeDueNotice(now, epoch, isLagging); slices.Contains(notice.Recipients, observer) {
				noticeCount++
				if err := view.handleNotice(laggingMember, EncodedFrame{notice.Message.GetType(), notice.Message.AppendTo(nil)}); err != nil {
					t.Fatal(err)
				}
			}
			if _, actual := view.GetRoundTripTime(laggingMember); actual != expected {
				t.Fatalf("isLagging %t: expected liveness %t, actual %t", isLagging, expected, actual)
			}
		}
		return noticeCount
	}
	expectLiveness(time.Second, true, true)
	connected[observer] = true
	if actual := expectLiveness(10*lagNoticeLifetime, true, false); actual != 20 {
		t.Errorf("expected 20 notices in 10 lifetimes, actual %d", actual)
	}
	if actual := expectLiveness(time.Minute, false, true); actual != 1 {
		t.Errorf("expected one notice after the catch-up, actual %d", actual)
	}

	// A node that restarts does not withdraw its notice.
	expectLiveness(time.Second, true, false)
	clear(notifier.notifiedAt)
	now = now.Add(lagNoticeLifetime)
	expectLiveness(time.Second, false, true)
}
