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
	fromRegion, toRegion := devnet.GetRegionIndex(from), devnet.GetRegionIndex(to)
	switch {
	case network == NetworkLAN || from == to:
		return 0
	case network == NetworkHarsh && fromRegion != toRegion:
		return harshDelay
	}
	return wanRoundTripsMs[fromRegion][toRegion] * time.Millisecond / 2
}
