package ledger

import (
	"cmp"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// accountKey has a fixed size, so that a look-up does not allocate. Names contain no zero byte, so
// the padding is unambiguous.
type accountKey struct {
	member protocol.MemberIndex
	name   [protocol.MaxAccountNameBytes]byte
}

// layer is an executed chain block with the journals that apply or revert it.
type layer struct {
	*Diff
	parent        *layer              // Nil once the layer is committed.
	accountWrites []write[accountKey] // Parallel to Diff.Accounts.
	consumptions  []write[protocol.OperationKey]
	isDropped     bool
}

// branch is the state at the end of one chain of layers: the overlays over the final state. Every
// finalized layer is on it until it is released, so a concurrent commit changes only keys that the
// overlays hide.
type branch struct {
	state FinalState
	// layers starts at the committed head and has consecutive heights.
	layers       []*layer
	accounts     overlay[accountKey]
	consumptions overlay[protocol.OperationKey]
}

func (b *branch) getCommittedHeight() uint64 { return b.layers[0].Height }

func (b *branch) getTip() *layer { return b.layers[len(b.layers)-1] }

func (b *branch) getLayer(height uint64) *layer { return b.layers[height-b.getCommittedHeight()] }

func (b *branch) containsLayer(candidate *layer) bool {
	return candidate.Height <= b.getTip().Height && b.getLayer(candidate.Height) == candidate
}

// switchTo makes target the tip, in time proportional to the writes between the two tips.
func (b *branch) switchTo(target *layer) {
	var missing []*layer
	fork := target
	for ; !b.containsLayer(fork); fork = fork.parent {
		missing = append(missing, fork)
	}
	for b.getTip() != fork {
		b.revertTip()
	}
	for _, next := range slices.Backward(missing) {
		b.accounts.apply(next.accountWrites, next.Height)
		b.consumptions.apply(next.consumptions, next.Height)
		b.layers = append(b.layers, next)
	}
}

func (b *branch) revertTip() {
	tip := b.getTip()
	b.accounts.revert(tip.accountWrites, b.getCommittedHeight())
	b.consumptions.revert(tip.consumptions, b.getCommittedHeight())
	b.layers = slices.Delete(b.layers, len(b.layers)-1, len(b.layers))
}

// releaseOldest makes the layer above the committed head the committed head.
func (b *branch) releaseOldest() {
	head := b.layers[1]
	b.accounts.release(head.accountWrites, head.Height)
	b.consumptions.release(head.consumptions, head.Height)
	head.parent, head.accountWrites, head.consumptions = nil, nil, nil
	b.layers[0], b.layers = nil, b.layers[1:]
}

// hasChainBlock reports whether reference is on the branch.
func (b *branch) hasChainBlock(reference protocol.Reference) bool {
	if reference.Slot < b.layers[0].Checkpoint.Slot {
		return b.state.HasChainBlock(reference)
	}
	index, isFound := slices.BinarySearchFunc(b.layers, reference.Slot, func(candidate *layer, slot protocol.Slot) int {
		return cmp.Compare(candidate.Checkpoint.Slot, slot)
	})
	return isFound && b.layers[index].Checkpoint.Block == reference.Block
}

// findConsumption returns the slot in which key was last consumed, and its write if it is uncommitted.
func (b *branch) findConsumption(key protocol.OperationKey) (slot protocol.Slot, latest location, isFound bool, err error) {
	if latest, isFound = b.consumptions[key]; isFound {
		return b.getLayer(latest.height).Checkpoint.Slot, latest, true, nil
	}
	consumption, isFound, err := b.state.FindConsumption(key)
	return consumption.Slot, location{}, isFound, err
}

// loadedAccount is a copy of an account. Changes to it take effect in storeAccount.
type loadedAccount struct {
	AccountChange
	key    accountKey
	latest location
}

// loadAccount fills a zero account and reports whether it exists.
func (b *branch) loadAccount(account *loadedAccount, member protocol.MemberIndex, name []byte) (exists bool) {
	account.Member, account.Name, account.key.member = member, name, member
	copy(account.key.name[:], name)
	if account.latest, exists = b.accounts[account.key]; exists {
		account.Account = b.getLayer(account.latest.height).Accounts[account.latest.index].Account
	} else {
		account.Account, exists = b.state.GetAccount(member, name)
	}
	return exists
}

// storeAccount writes account to the tip, which is being executed. The account must not have been
// stored since it was loaded.
func (b *branch) storeAccount(account *loadedAccount) {
	tip := b.getTip()
	if account.latest.height == tip.Height {
		tip.Accounts[account.latest.index].Account = account.Account
		return
	}
	tip.accountWrites = b.accounts.record(tip.accountWrites, tip.Height, account.key, account.latest)
	tip.Accounts = append(tip.Accounts, account.AccountChange)
}
