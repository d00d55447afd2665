package voterelay

import (
	"fmt"
	"slices"
)

// Mode says where a signer sends its votes. Signers with different modes interoperate.
type Mode uint8

// The modes. journal/decisions/consensus/vote-dissemination.md has the measurements.
const (
	// ModeAutomatic is ModeRegional from MinRegionalSignerCount signers on, and ModeDirect below.
	ModeAutomatic Mode = iota
	// ModeDirect sends every vote to every signer. It saves a hop within the region per round of votes,
	// and depends on no relay. It is off in large committees because its messages per signer grow with
	// their size. Turn it on where signers have CPU to spare.
	ModeDirect
	// ModeRegional sends votes to three relays per region, whatever the size of the committee. It is off
	// in small committees because there it saves few messages and still adds the hop.
	ModeRegional
)

// MinRegionalSignerCount is the smallest committee for which ModeAutomatic uses relays.
const MinRegionalSignerCount = 60

var modeNames = []string{"auto", "direct", "regional"}

func (m Mode) String() string { return modeNames[m] }

// ParseMode returns the mode whose String is name.
func ParseMode(name string) (Mode, error) {
	index := slices.Index(modeNames, name)
	if index < 0 {
		return 0, fmt.Errorf("%q is not one of %q", name, modeNames)
	}
	return Mode(index), nil
}

func (m Mode) isRegional(signerCount int) bool {
	return m == ModeRegional || (m == ModeAutomatic && signerCount >= MinRegionalSignerCount)
}
