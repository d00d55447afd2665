package labnet

import (
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// The emulated networks.
const (
	NetworkLAN   = "lan"
	NetworkWAN   = "wan"
	NetworkHarsh = "harsh"
)

// Networks lists the values of Spec.Network.
var Networks = []string{NetworkLAN, NetworkWAN, NetworkHarsh}

// DelayStepDuration is how long the scenario delay-step doubles the round trips.
const DelayStepDuration = 45 * time.Second

// UnevenJitter is the most that the scenario uneven adds to a round trip.
const UnevenJitter = 20 * time.Millisecond

// regionPeriod is the number of members after which the assignment to regions repeats.
const regionPeriod = 20

const harshDelay = 300 * time.Millisecond

// wanRoundTripsMs is indexed like devnet.Regions.
var wanRoundTripsMs = [len(devnet.Regions)][len(devnet.Regions)]time.Duration{
	{20, 90, 200, 160, 180},
	{90, 20, 130, 240, 200},
	{200, 130, 20, 300, 300},
	{160, 240, 300, 20, 260},
	{180, 200, 300, 260, 20},
}

// GetDelay returns the one-way delay between two members on one of Networks.
func GetDelay(network string, from, to int) time.Duration {
	if from == to {
		return 0
	}
	return GetRegionDelay(network, devnet.GetRegionIndex(from), devnet.GetRegionIndex(to))
}

// GetUnevenRegionIndex splits every 20 consecutive members 40/25/20/10/5% over the regions.
func GetUnevenRegionIndex(member int) int {
	pattern := [regionPeriod]int{0, 1, 2, 3, 4, 0, 1, 0, 2, 0, 1, 0, 2, 0, 1, 3, 0, 2, 1, 0}
	return pattern[member%len(pattern)]
}

func getRegionIndex(isUneven bool, member int) int {
	if isUneven {
		return GetUnevenRegionIndex(member)
	}
	return devnet.GetRegionIndex(member)
}

// GetUnevenClockOffset spreads the members' clocks evenly from -50 to 50 ms.
func GetUnevenClockOffset(member int) time.Duration {
	return time.Duration(member*37%101-50) * time.Millisecond
}

// GetRegionDelay returns the one-way delay between two different members, by their region indexes.
func GetRegionDelay(network string, fromRegion, toRegion int) time.Duration {
	switch {
	case network == NetworkLAN:
		return 0
	case network == NetworkHarsh && fromRegion != toRegion:
		return harshDelay
	}
	return wanRoundTripsMs[fromRegion][toRegion] * time.Millisecond / 2
}
