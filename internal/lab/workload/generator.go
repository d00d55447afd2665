package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// MaxMemoSizeBytes is the largest memo that the API accepts.
const MaxMemoSizeBytes = 2048

// MaxRequestCount bounds a workload, which is held in memory.
const MaxRequestCount = 200_000_000

// The shape of the traffic.
const (
	largestMemberShare = 0.2
	hotPercent         = 50
	emptyMemoPercent   = 10
	// memoScaleBytes is the scale of the exponential memo size distribution. With the empty memos, the
	// cap, the encryption envelope and the other fields, the mean encoded transfer has 500 bytes.
	memoScaleBytes  = 462
	maxAmount       = 1_000_00
	overdraftAmount = 1000 * hotBalance
	// Arrivals per 10,000 of each exceptional kind.
	retryShare, conflictShare, overdraftShare, doubleSpendShare = 100, 10, 50, 10
	// maxRepeatDelay bounds the age of a repeated request, so that repeats meet every status.
	maxRepeatDelay = 5 * time.Second
)

// Segment is an interval with a constant mean rate of Poisson arrivals.
type Segment struct {
	Duration      time.Duration
	RatePerSecond float64
}

// Traffic describes the load to generate.
type Traffic struct {
	Segments []Segment
	// Senders lists the members that submit transfers. Every member but ExcludedCreditors receives them.
	Senders, ExcludedCreditors []int
	// SmallMembers get the lowest shares of the traffic.
	SmallMembers []int
	// IsMaxSize gives every transfer the largest memo.
	IsMaxSize bool
	// A file of PayrollSize transfers is added halfway through every PayrollInterval, unless either is 0.
	PayrollSize     int
	PayrollInterval time.Duration
	// GreedySegments are in order of time.
	GreedyMember   uint16
	GreedySegments []GreedySegment
}

type generator struct {
	*Workload
	traffic            Traffic
	random             *rand.Rand
	debtors, creditors zipfMembers
	nextGreedyAt       time.Duration
}

// Generate returns the workload that the seed of accounts determines.
func Generate(accounts Accounts, traffic Traffic) (*Workload, error) {
	if len(traffic.Senders) == 0 {
		return nil, errors.New("no member is left to send transfers")
	}
	expectedCount, err := traffic.EstimateRequestCount()
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(accounts.Seed, 1))
	// A member has the same relative rank as debtor and as creditor, as large banks do.
	ranking := random.Perm(accounts.MemberCount)
	isSmall := func(member int) bool { return slices.Contains(traffic.SmallMembers, member) }
	ranking = append(slices.DeleteFunc(slices.Clone(ranking), isSmall), slices.DeleteFunc(ranking, func(member int) bool { return !isSmall(member) })...)
	senders := slices.DeleteFunc(slices.Clone(ranking), func(member int) bool { return !slices.Contains(traffic.Senders, member) })
	creditors := slices.DeleteFunc(ranking, func(member int) bool { return slices.Contains(traffic.ExcludedCreditors, member) })
	g := generator{
		Workload: &Workload{Accounts: accounts, Requests: make([]Request, 0, expectedCount)},
		traffic:  traffic, random: random, debtors: newZipfMembers(senders), creditors: newZipfMembers(creditors),
	}
	segmentStart, nextPayrollAt := time.Duration(0), traffic.PayrollInterval/2
	for _, segment := range traffic.Segments {
		for seconds := random.ExpFloat64() / segment.RatePerSecond; seconds < segment.Duration.Seconds(); seconds += random.ExpFloat64() / segment.RatePerSecond {
			scheduledAt := segmentStart + time.Duration(seconds*float64(time.Second))
			for ; traffic.hasPayroll() && nextPayrollAt <= scheduledAt; nextPayrollAt += traffic.PayrollInterval {
				g.appendPayroll(nextPayrollAt)
			}
			g.appendGreedy(scheduledAt)
			g.appendArrival(scheduledAt, segment.RatePerSecond)
		}
		segmentStart += segment.Duration
	}
	return g.Workload, nil
}

func (t Traffic) hasPayroll() bool { return t.PayrollSize > 0 && t.PayrollInterval > 0 }

// EstimateRequestCount returns a capacity that almost surely avoids copying the requests.
func (t Traffic) EstimateRequestCount() (int, error) {
	count := 0.0
	for _, segment := range t.Segments {
		if !(segment.RatePerSecond > 0) || segment.Duration < 0 {
			return 0, fmt.Errorf("rate %v for %v: expected a positive rate and duration", segment.RatePerSecond, segment.Duration)
		}
		count += segment.Duration.Seconds() * segment.RatePerSecond * 1.01
		if t.hasPayroll() {
			count += float64(t.PayrollSize) * float64(segment.Duration/t.PayrollInterval+1)
		}
	}
	for _, segment := range t.GreedySegments {
		count += (segment.End - segment.Start).Seconds() * segment.RatePerSecond
	}
	if count > MaxRequestCount {
		return 0, fmt.Errorf("rate and duration give %.0f requests, above the maximum %d", count, MaxRequestCount)
	}
	return int(count), nil
}

func (g *generator) appendArrival(scheduledAt time.Duration, ratePerSecond float64) {
	draw := g.random.IntN(10_000)
	if draw < retryShare+conflictShare && len(g.Requests) > 0 {
		window := min(len(g.Requests), 1+int(ratePerSecond*maxRepeatDelay.Seconds()))
		number := g.Requests[len(g.Requests)-1-g.random.IntN(window)].Number
		content := g.Requests[number].Content
		if draw < conflictShare {
			content.Amount++
		}
		g.appendRepeat(number, scheduledAt, content)
		return
	}
	debtor := g.debtors.drawMember(g.random)
	switch {
	case draw >= 10_000-doubleSpendShare:
		account := uint32(HotAccountCount + g.random.IntN(g.AccountsPerMember-HotAccountCount))
		for range 2 {
			g.appendTransfer(scheduledAt, KindDoubleSpend, debtor, account, g.GetOpeningBalance(debtor, account)*6/10)
		}
	case draw >= 10_000-doubleSpendShare-overdraftShare:
		g.appendTransfer(scheduledAt, KindOverdraft, debtor, g.drawAccount(), overdraftAmount)
	default:
		g.appendTransfer(scheduledAt, KindOrdinary, debtor, g.drawAccount(), 1+g.random.Uint64N(maxAmount))
	}
}

func (g *generator) appendPayroll(scheduledAt time.Duration) {
	debtor := g.debtors.drawMember(g.random)
	for range g.traffic.PayrollSize {
		g.appendTransfer(scheduledAt, KindPayroll, debtor, 0, 1+g.random.Uint64N(maxAmount))
	}
}

// appendTransfer adds a transfer to a random account of the same currency at another member.
func (g *generator) appendTransfer(scheduledAt time.Duration, kind Kind, debtor uint16, debitAccount uint32, amount uint64) {
	creditor := g.creditors.drawMember(g.random)
	for creditor == debtor && g.MemberCount > 1 {
		creditor = g.creditors.drawMember(g.random)
	}
	creditAccount := g.drawAccount()&^1 | debitAccount&1
	if int(creditAccount) == g.AccountsPerMember {
		creditAccount -= 2
	}
	g.appendNew(Request{ScheduledAt: scheduledAt, Kind: kind, MemoSizeBytes: g.drawMemoSize(), Content: Content{
		Amount: amount, Debtor: debtor, DebitAccount: debitAccount, Creditor: creditor, CreditAccount: creditAccount,
	}})
}

func (g *generator) drawAccount() uint32 {
	if g.random.IntN(100) < hotPercent {
		return g.random.Uint32N(HotAccountCount)
	}
	return g.random.Uint32N(uint32(g.AccountsPerMember))
}

func (g *generator) drawMemoSize() uint16 {
	switch {
	case g.traffic.IsMaxSize:
		return MaxMemoSizeBytes
	case g.random.IntN(100) < emptyMemoPercent:
		return 0
	}
	return uint16(min(g.random.ExpFloat64()*memoScaleBytes, MaxMemoSizeBytes))
}

// zipfMembers draws members with the Zipf exponent that gives the first one largestMemberShare. With
// five members or fewer the distribution is uniform.
type zipfMembers struct {
	members           []int
	cumulativeWeights []float64
}

func newZipfMembers(members []int) zipfMembers {
	weights := make([]float64, len(members))
	lowExponent, highExponent := 0.0, 4.0
	for range 40 {
		exponent, total := (lowExponent+highExponent)/2, 0.0
		for rank := range weights {
			total += math.Pow(float64(rank+1), -exponent)
			weights[rank] = total
		}
		if 1/total < largestMemberShare {
			lowExponent = exponent
		} else {
			highExponent = exponent
		}
	}
	return zipfMembers{members, weights}
}

func (z zipfMembers) drawMember(random *rand.Rand) uint16 {
	rank, _ := slices.BinarySearch(z.cumulativeWeights, random.Float64()*z.cumulativeWeights[len(z.members)-1])
	return uint16(z.members[rank])
}
