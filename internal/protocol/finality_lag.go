package protocol

import "time"

// MaxFinalityLag is the age of a node's last checkpoint beyond which finality is behind. No tolerated
// fault causes such a lag, so the node is cut off, is catching up, or the network has lost its quorum.
const MaxFinalityLag = 12 * time.Second

// IsFinalityBehind reports whether a node whose last checkpoint has finalSlot is behind at its time now.
func (n *Network) IsFinalityBehind(now time.Time, finalSlot Slot) bool {
	return now.Sub(n.GetSlotTime(finalSlot)) > MaxFinalityLag
}
