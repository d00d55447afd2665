package finality

import (
	"math"
	"time"
)

// MaxMessageCertificateCount is the number of certificates that one message may carry.
const MaxMessageCertificateCount = 256

// Limits on what peers can make a machine store or send.
const (
	// maxMessageVoteCount bounds the votes in one message. More votes take more messages.
	maxMessageVoteCount = 32
	// maxRetainedViewCount bounds the unfinalized views that are kept below the anchor.
	maxRetainedViewCount = 256
	// maxAnnouncedCount bounds the memory of certificates already output. The oldest is forgotten.
	maxAnnouncedCount = 2048
	// maxAttachedSkipCount bounds the skip certificates in one reply or nomination. The rest are pulled.
	maxAttachedSkipCount = 8
	// maxForwardedViewAge is the number of views after which a certificate is no longer forwarded.
	maxForwardedViewAge = 4
	// minRequestInterval limits each peer's requests of one type. Faster ones are dropped and counted.
	minRequestInterval = 400 * time.Millisecond

	defaultCompactionRecordCount = 1024
)

// Protocol parameters. They affect speed only, except recoveryViewMargin.
const (
	// recoveryViewMargin is added to the highest certified view that a recovering signer learns. A vote
	// in view v needs a certificate for v-1, whose honest voters have logged one for v-2.
	recoveryViewMargin = 3

	nominatorCount     = 16
	slotForwarderCount = 5

	requestRetryInterval   = 500 * time.Millisecond
	retransmissionInterval = time.Second
	// recentPeerDuration is how long a signer counts as heard in Status.
	recentPeerDuration = 10 * time.Second
)

// never is the deadline of a timer that is not set.
const never = time.Duration(math.MaxInt64)
