// Package slotvote holds the vote rules. History decides which votes are safe, and Pacer
// when a safe vote is cast. finality.Machine signs, logs, counts and sends them.
//
// A vote names a position: a view and a slot, in that order. Signers vote at every slot without waiting
// for a certificate, so a split needs no view change. A view ends only at the request of a signer that cannot
// vote in it. spec/slot_votes.pml models the rules.
package slotvote

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

const (
	slotBitCount = 36
	// skipSlot follows every other slot of a view.
	skipSlot = 1<<slotBitCount - 1
	// RecoveryViewMargin is added to the view that a recovering signer learns from a quorum. It may have voted in
	// the view after that one, whose skip certificate no other honest signer need hold.
	RecoveryViewMargin = 2
)

// PackPosition returns the protocol.View.Number of the votes at slot in view.
func PackPosition(view uint64, slot protocol.Slot) uint64 { return view<<slotBitCount | uint64(slot) }

// GetView returns the view of position.
func GetView(position uint64) uint64 { return position >> slotBitCount }

// GetSlot returns the slot of position.
func GetSlot(position uint64) protocol.Slot { return protocol.Slot(position & skipSlot) }

// GetSkipPosition returns the position of the votes that end view.
func GetSkipPosition(view uint64) uint64 { return PackPosition(view, skipSlot) }
