package protocol

import (
	"cmp"
	"errors"
)

// The account pool is the memory of every node that accounts opened after genesis may take.
const (
	// DefaultAccountPoolMiB is its size unless Parameters.AccountPoolMiB is set, which needs protocol version 4.
	DefaultAccountPoolMiB = 512
	// MaxAccountPoolMiB keeps the offsets in a shard of the account table within 32 bits, even if colluding members
	// aim all their names at one shard. It holds 138 million names of 12 bytes.
	MaxAccountPoolMiB = 4096
)

// GetAccountPoolBytes returns the size of the account pool.
func (p *Parameters) GetAccountPoolBytes() int64 {
	return int64(cmp.Or(p.AccountPoolMiB, DefaultAccountPoolMiB)) << 20
}

func (c *Configuration) validateAccountPool() error {
	if c.Parameters.AccountPoolMiB != 0 && !c.IsVersion4() {
		return errors.New("account_pool_mib needs protocol version 4 to be active")
	}
	return checkRange("account_pool_mib", c.Parameters.AccountPoolMiB, 0, MaxAccountPoolMiB)
}
