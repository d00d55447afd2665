package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/server/signerhealth"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

// A member's nodes send each other the age of their latest checkpoint. A node lags, and fails /readyz, if its own is
// older than that of another one that can pay. A stall ages all checkpoints alike (journal/decisions/submission/readiness.md).
const (
	typeAgeReport     = signerhealth.TypeReport + 1
	ageReportInterval = 250 * time.Millisecond
	// ageSampleCount samples span more than the time between the checkpoints of an idle network.
	ageSampleCount = 10
	// A lag starts above lagStartThreshold, and ends after lagHoldDuration below lagEndThreshold.
	lagStartThreshold = 1500 * time.Millisecond
	lagEndThreshold   = lagStartThreshold / 2
	lagHoldDuration   = 20 * time.Second
)

var errRelativeLag = errors.New("checkpoints reach this node later than another node of its member, so payments are faster there")

// ageReport describes its sender at the time of sending, so the delay of its own delivery does not distort it.
type ageReport struct {
	protocol.Unsigned
	// age is that of the latest checkpoint, and peakAge the maximum of the last ageSampleCount samples.
	age, peakAge time.Duration
	// canPay is set if /readyz passes, or fails only because of isLagging.
	canPay, isLagging bool
}

func (ageReport) GetType() protocol.MessageType { return typeAgeReport }

func (r ageReport) AppendTo(buffer []byte) []byte {
	for _, age := range []time.Duration{r.age, r.peakAge} {
		buffer = codec.AppendUint(buffer, uint32(min(max(age.Milliseconds(), 0), math.MaxUint32)))
	}
	return codec.AppendBool(codec.AppendBool(buffer, r.canPay), r.isLagging)
}

func readAgeReport(reader *codec.Reader) ageReport {
	return ageReport{
		age:     time.Duration(reader.ReadBounded("age", math.MaxUint32)) * time.Millisecond,
		peakAge: time.Duration(reader.ReadBounded("peak age", math.MaxUint32)) * time.Millisecond,
		canPay:  reader.ReadBool("payment flag"), isLagging: reader.ReadBool("lagging flag"),
	}
}

type receivedAgeReport struct {
	ageReport
	receivedAt time.Time
}

// lagDetector compares this node with the other nodes of its member. It is safe for concurrent use.
type lagDetector struct {
	mutex       sync.Mutex
	reports     map[protocol.MemberIndex]receivedAgeReport
	ages        [ageSampleCount]time.Duration
	sampleCount int
	// laggingUntil is zero or in the past unless the node lags.
	laggingUntil time.Time
}

func (d *lagDetector) recordReport(now time.Time, sender protocol.MemberIndex, report ageReport) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reports == nil {
		d.reports = map[protocol.MemberIndex]receivedAgeReport{}
	}
	d.reports[sender] = receivedAgeReport{report, now}
}

// recordOwnAge decides whether the node self lags, and returns its report. A node that cannot pay fails /readyz anyway, and
// starts no hold, so that it is ready as soon as it has caught up after a restart.
func (d *lagDetector) recordOwnAge(now time.Time, self protocol.MemberIndex, age time.Duration, canPay bool) ageReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ages[d.sampleCount%ageSampleCount] = age
	d.sampleCount++
	peakAge, threshold, hasAlternative := slices.Max(d.ages[:]), lagStartThreshold, false
	if now.Before(d.laggingUntil) {
		threshold = lagEndThreshold
	}
	for sender, other := range d.reports {
		elapsed := now.Sub(other.receivedAt)
		// If two nodes would defer to each other, the lower index stays ready. The higher one therefore ends its hold once it is ahead.
		// The lower one does not, since one late checkpoint at the other would move the clients back.
		isAhead := other.age-peakAge > lagEndThreshold
		if !other.canPay || elapsed > cutOffTimeout || (isAhead && sender < self) || (other.isLagging && sender > self) {
			continue
		}
		hasAlternative = true
		if canPay && age-(other.peakAge+elapsed) > threshold {
			d.laggingUntil = now.Add(lagHoldDuration)
		}
	}
	if !hasAlternative {
		d.laggingUntil = time.Time{}
	}
	return ageReport{age: age, peakAge: peakAge, canPay: canPay, isLagging: now.Before(d.laggingUntil)}
}

func (d *lagDetector) isLagging(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return now.Before(d.laggingUntil)
}

func (n *node) runAgeReports(ctx context.Context) error {
	return consumeQueue(ctx, time.Tick(ageReportInterval), func(time.Time) error {
		peers := n.listTokenPeers()
		canPay := len(peers) > 0 && n.apiHandler.Load().CanPay()
		report := n.lagDetector.recordOwnAge(time.Now(), n.self, n.getSlotAge(n.state.GetHead().Checkpoint.Slot), canPay)
		n.transport.Send(transport.LaneControl, protocol.Envelope{Recipients: peers, Message: report})
		return nil
	})
}

func (n *node) handleAgeReport(sender protocol.MemberIndex, payload []byte) error {
	report, err := codec.Decode(payload, readAgeReport)
	if err != nil {
		return fmt.Errorf("decode a report of a checkpoint's age: %w", err)
	}
	if slices.Contains(n.listTokenPeers(), sender) {
		n.lagDetector.recordReport(time.Now(), sender, report)
	}
	return nil
}

// CheckLag implements api.NodeView.
func (n *node) CheckLag() error {
	if n.lagDetector.isLagging(time.Now()) {
		return errRelativeLag
	}
	return nil
}
