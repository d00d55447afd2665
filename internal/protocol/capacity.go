package protocol

import (
	"cmp"
	"errors"
	"fmt"
)

// The capacity is the rate of transfers that the members' machines are sized for. The highest block limits, the quotas,
// the bounds on unfinalized work and admission control derive from it. See journal/decisions/consensus/governed-capacity.md.
const (
	// DefaultCapacityPerSecond applies unless Parameters.CapacityPerSecond is set, which needs protocol version 4.
	DefaultCapacityPerSecond = 50_000
	// MinCapacityPerSecond is what every supported machine carries.
	MinCapacityPerSecond = 10_000
	// MaxCapacityPerSecond keeps the scaled limits within 64 bits.
	MaxCapacityPerSecond = 5_000_000
	// nominalBytesPerTransfer is the block space for one transfer of the capacity: 512 bytes, also while a third of the producers are down.
	nominalBytesPerTransfer = 768
)

// GetCapacity returns the capacity in transfers per second.
func (p *Parameters) GetCapacity() int { return cmp.Or(p.CapacityPerSecond, DefaultCapacityPerSecond) }

// ScaleRate converts a rate for the default capacity to the one for this capacity.
func (p *Parameters) ScaleRate(defaultRate int) int {
	return int(int64(defaultRate) * int64(p.GetCapacity()) / DefaultCapacityPerSecond)
}

// ScaleLimit is ScaleRate for the size of a queue or a window, which a low capacity does not reduce.
func (p *Parameters) ScaleLimit(defaultLimit int) int {
	return max(defaultLimit, p.ScaleRate(defaultLimit))
}

// ComputeNominalBlockBytes returns the block size that carries the capacity.
func (p *Parameters) ComputeNominalBlockBytes(timing Timing) int {
	return int(int64(p.GetCapacity()) * nominalBytesPerTransfer * timing.SlotMs / (1000 * int64(max(1, p.ProducersPerSlot))))
}

func (c *Configuration) validateCapacity(timing Timing) error {
	parameters := &c.Parameters
	if parameters.CapacityPerSecond == 0 {
		return nil
	}
	if !c.IsVersion4() {
		return errors.New("capacity_per_second needs protocol version 4 to be active")
	}
	if err := checkRange("capacity_per_second", parameters.CapacityPerSecond, MinCapacityPerSecond, MaxCapacityPerSecond); err != nil || parameters.ProducersPerSlot < 1 {
		return err
	}
	if nominalBytes, highestBytes := parameters.ComputeNominalBlockBytes(timing), c.GetHighestBlockLimits(timing).SizeBytes; nominalBytes > highestBytes {
		remedy := "max_block_bytes"
		if nominalBytes > MaxBodySizeBytes {
			remedy = "producers_per_slot"
		}
		return fmt.Errorf("capacity_per_second %d needs blocks of %d bytes, but the highest limit is %d; raise %s",
			parameters.CapacityPerSecond, nominalBytes, highestBytes, remedy)
	}
	return nil
}
